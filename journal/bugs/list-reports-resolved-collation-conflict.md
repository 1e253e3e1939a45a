# A list reported a conflict of collations that MySQL resolves

**Found by** the fuzzer, with seed 9100824. Reduced, `name IN (data, label)` was error 1267 for two text columns of different collations and a binary one. Neither `GREATEST` nor the prepared statement mattered.

**Cause.** Each pair chose its collation. MySQL chooses one for the list, from left to right, and the binary string wins before the conflict is met. A simple `CASE` and a list of rows had the same error.

**Fix.** These lists are error 1235 with a rewrite, as other lists of several collations already were.

**Test.** `TestGateway/mixed_lists`.
