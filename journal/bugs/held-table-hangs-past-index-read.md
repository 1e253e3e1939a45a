# `AS OF` through an index of a held table blocked for two minutes

Found by an independent model tester: `held_table_hangs_past_index_read`. [The collection beside an unavailable range](unavailable-range-stops-collection.md) caused it.

**Cause.** That range held the safe point of a linked table's rows, but not of its indexes. `AS OF` compared only the first, and the store's rejection counted as a conflict, which was retried until error 1213.

**Fix.** A past version's index is unreadable below its own safe point. The statement reads the rows, and ignores a hint for that index. The first version omitted the index, which made the hint error 1176.

**Test.** The script.
