# `LOCK TABLES` did not exclude

- **Found by** the independent model testers of histories, transactions, clients and dependencies, and the model's design
  review (`commit_after_table_lock_expiry`, `commit_succeeds_after_table_lock_expired`, `reader_sees_state_under_table_lock`,
  `drop_database_ignores_table_lock`, `rename_overtakes_table_lock`, `import_ignores_table_lock`, and the locks of
  `etcd_transaction_limits_reach_clients`).
- **Symptom.** After a pause of the holder's gateway, a seat was booked twice. Without a fault, a query saw the holder's
  intermediate state, and a locked table was dropped, renamed or filled. Locking 1,025 tables gave error 1105.
- **Cause.** A lock was an etcd key that a statement read once, in no order with its snapshot, its commit or its publication.
- **Fix.** The locks are in the table's descriptor, so schema leases fence commits and activation timestamps order
  snapshots. An expired lock is published as revoked, and removed once the older leases have ended. `PublishTable` makes
  every rename, drop and replacement wait. Tables are locked one at a time, in the order of their ids.
- **Details that the design lacked.** Revoking one lock must revoke the holder's `WRITE` locks on other tables, or it could
  commit there what it derived from the first. `UNLOCK TABLES` does not wait for the gateways, so a transaction that
  finds a lock in its version reads the current one. A replacement accepts a version that differs only in its locks.
- **Rejected.** Reading the key at the commit misses the waiter's earlier snapshot. Making index jobs wait would deadlock
  the holder's own `CREATE INDEX`, and they change neither rows nor names.
- **Tests.** `TestTableLocksExclude`, `TestReplacementWaitsForTableLock`.
- **Cost.** The descriptor has a new field. A table's last unlock publishes a version, and may wait for one schema lease. A dead
  gateway's lock is removed by the first statement that meets it, which gets 1213 if it is in a transaction.
