# `recover-meta` issued range ids again

Found by an independent model tester: `recovered_meta_reissues_range_ids`.

**Symptom.** A survivor that was under a second behind had missed the ids of a split, and the stores accepted it. A later split of another table took the same ids, and both tables became unreadable on all replicas.

**Cause.** The stores used ids from a write that no persisted position covered, as they [executed drops](recovered-meta-forgets-drop.md). The creation of a keyspace advanced the position, but did not wait for the stores, so its id had the same gap.

**Fix.** A batch of range ids is used, and a keyspace gets its ranges, only once a position after the counter's write is persisted. The stores then refuse a history that would issue those ids again, and `accept-old-meta` skips them.
`range recover` allocates without that wait, since it must work before a history is confirmed; the confirmation persists a later position. No clock matters. The simulation never restores etcd, so no scenario covers this.

| Rejected | Why |
|---|---|
| Skipping ids at each recovery | It misses a restored copy, and nothing bounds what a survivor has missed. |
| The same wait for blocks of `AUTO_INCREMENT` values | An insert would wait for a sync on every store. In two runs with a forgotten block, tables with a primary key, a plain key and no key kept all rows, with distinct ids. |

The values of deleted rows were issued again, which [a margin](recovered-meta-reissues-deleted-id.md) has fixed.

**Cost.** Each new keyspace, each `range split` command, and each 256 splits of the scheduler wait for one sync on a majority of the stores. It was not timed.

**Tests.** The script, which now accepts the survivor that the stores refuse, and `TestIDsAreUsedOnlyOnceStoresHavePersistedThem`.
