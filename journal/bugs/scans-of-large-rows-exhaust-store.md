# Concurrent scans of large rows exhausted a store's memory

**Found by** the independent model tester of clients (`scans_of_large_rows_exhaust_store`). 300 scans of three rows of 15 MB took a store to 3,750 MiB.

**Cause.** A page holds at least one row, and only Gets needed one of the three slots for large responses.

**Fix.** A scan takes a slot before it loads a row above 1 MiB, which the block index or the row's record shows. The peak was 857 MiB.

**Cost.** Such scans queue. Two of the 300 clients timed out with error 1205, and 201 statements failed at the gateway's memory limit.

**Test.** `TestScansOfLargeRowsNeedResponseSlot`.
