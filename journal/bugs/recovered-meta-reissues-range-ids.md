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

**Open.** The value of a row that was inserted and deleted within the forgotten second is issued again (`recovered_meta_reissues_deleted_id`), as it is after `accept-old-meta`.
Continuing after the table's greatest value cannot see that row, and a margin on every counter would exhaust small types. Only the rejected wait would prevent it; it was not built.
With it the stores would refuse that survivor, and `accept-old-meta` would issue the value again all the same. Two other designs were weighed, and not built either:

| Design | Obstacle |
|---|---|
| A recovery adds a margin to each counter, and a gateway waits for the stores only when it passes that margin. | The first insert of each table on each gateway would wait for a majority of the stores. |
| A recovery continues after the greatest key that has any version, including a deletion. | Stores have no such read, and meta would have to decode the keys of tables and indexes before the next garbage collection. |

**Cost.** Each new keyspace, each `range split` command, and each 256 splits of the scheduler wait for one sync on a majority of the stores. It was not timed.

**Tests.** The script, which now accepts the survivor that the stores refuse, and `TestIDsAreUsedOnlyOnceStoresHavePersistedThem`.
