# Rows that an UPDATE had shrunk kept their space

**Found by** the review of the fix for [deleted large rows](deleted-large-rows-keep-space.md) (`shrunken_rows_keep_space`). Setting 60 values of 1 MiB to NULL freed nothing.

**Cause.** Only a deletion counted the size of a large row. Counting it for every change would rewrite a segment for each update of a small column.

**Fix.** For a large row, a collection reads the fields that the change replaces, and counts the difference.

**Cost.** A collection of a range with at least 1 MiB of base reads the records of its delta once more, and the old values of changed fields of rows above 64 KiB.

**Test.** `TestOnlyShrinkageOfLargeRowsRewritesTheirFile`.
