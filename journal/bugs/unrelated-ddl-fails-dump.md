# DDL on an unrelated table failed a dump

The independent model tester of the operator's procedures saw 1 of 2 dumps beside DDL and imports fail with error 1213 on `information_schema.tables`.

**Cause.** That query reads the `AUTO_INCREMENT` value of every table. For a table without a stored counter, `readGreatestValue` starts its own transaction. DDL at that moment failed it, and the error rolled back the session's transaction.

**Fix.** `PeekNextAutoIncrementValue` resolves the table again and retries, for at most 20 attempts. Each retry costs 50 ms.

**Test.** `TestTableListingSurvivesUnrelatedDDL` truncates another table before each of the query's metadata reads in turn.
