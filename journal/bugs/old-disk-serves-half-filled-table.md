# `accept-old-disk` served a half-filled table

Found by an independent model tester: `old_disk_serves_half_filled_table`.

**Symptom.** The stores' copies were taken during a rewrite and a restore. After `accept-old-disk`, the first table was empty and the second had a third of its rows, and both looked healthy.

**Cause.** Meta listed the published keyspaces, and the disks had unsealed replicas of them. Only `range recover` [checked the seal](accepted-loss-deletes-rewritten-rows.md).

**Fix.** A store's registration lists its unsealed keyspaces. Before meta admits an old disk, it renames each table whose rows are in one of them to `incomplete_ID`, and the command prints both names.
A keyspace is sealed on every live voter before it is published, so a table that is not renamed has all its ingested rows on that disk. The rename waits for the gateways, and precedes the admission.

| Rejected | Why |
|---|---|
| Refusing until the table is dropped | No gateway is served while the refused stores leave meta's history unconfirmed. |
| Deleting the replicas, or giving the table an empty keyspace | Current stores may still have the whole table. |
| Stores refuse reads of unsealed ranges | Builds and rewrites write such ranges, and a store does not know which are published. |

**Limit.** [The rename had three more bugs](old-disk-with-foreign-key-is-never-accepted.md). The simulation accepts no loss.

**Test.** The script.
