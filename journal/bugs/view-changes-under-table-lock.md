# A locked view could be dropped or replaced

- **Found by** an independent model tester, by reading.
- **Symptom.** After `LOCK TABLES v READ`, another session's `DROP VIEW`, `CREATE OR REPLACE VIEW` or `DROP DATABASE` succeeded, and the holder read another definition.
- **Cause.** Only the view's tables were locked.
- **Fix.** The holder writes a key under its etcd lease for each view that it names or reads through one, and then resolves the names again. A change of a view waits for those keys, and is conditional on their absence.
- **Rejected.** Waiting for the locks on the view's tables also delays a change if only a table is locked, and misses a view without tables.
- **Remains.** If the holder's lease expires, a view can change without an error for the holder, unless its table locks are revoked too. A gateway of 23a1ea9f ignores the keys.
- **Test.** `TestTableLocksExclude/*view*`.
