# DROP TABLE freed no space on full disks

Reproductions: `drop_beside_live_table_frees_nothing`, `reserve_blocks_freeing_compaction`.

**Found by** the independent tester of the fix for [full disks](full-disks-stall-stores.md). Three tables filled the
disks. Dropping one freed nothing, and writes kept failing with `disk_full`.

| Cause | Fix |
|---|---|
| The range deletions stayed in the memtable, because refused writes cause no flush. | A flush follows 2 s after a range deletion. |
| The compaction that applies them also rewrites the live tables beside them, which did not fit. While it was retried it held its inputs, so Pebble did not delete the covered files either. | A store below the reserve for bulk data excises dropped keyspaces, which rewrites nothing. |
| By reading: a range of up to 256 large rows got point deletions, for which Pebble deletes no file. | More than 1 MiB of values gets a range deletion too. |

The flush alone was tried first: two of three stores stayed full.

An excision changes open snapshots and is durable at once. It therefore waits until the keyspace has no view, and the
removal of its replicas is synced. The span of a replica that moved away is not excised, because the replica may return.

**Cost.** At most one more flush per 2 s while replicas are removed.

**Tests.** `TestRangeDeletionFreesSpaceWithoutFurtherWrites`, `TestDroppedKeyspaceIsExcisedAfterItsLastView`,
`TestOnlyStoreWithLowSpaceExcisesDroppedKeyspaces`, `TestSpanWithFewLargeValuesGetsRangeDeletion`.
