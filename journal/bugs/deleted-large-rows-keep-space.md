# Deleted large rows kept their space

Reproduction: `deleted_large_rows_keep_space`.

**Found by** the independent tester of the storage engine. Deleting the 60 rows of 1 MiB among 6,000 freed nothing.

**Cause.** A compaction was due by the number of changed rows or the bytes of the new versions, and a deletion has none.

**Fix.** A deletion also counts the size of its block if the row is the last one of a block above 64 KiB. A large row ends its
block, so the block index shows that without a read of the rows.

An `UPDATE` that shrinks such rows was [fixed later](shrunken-rows-keep-space.md).

**Test.** `TestDeletionOfFewLargeRowsFreesTheirSpace`.
