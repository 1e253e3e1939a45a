# DISTINCT rejected a quotient without a unique key

**Found by** the independent tester of the SQL fixes. `SELECT DISTINCT IF(n > 0, n / 3, price / 2) FROM t` was error 1235. MySQL and 3bddb47 give 1.666667.

**Cause.** MySQL gives 1.6667 if a unique key makes the `DISTINCT` redundant. 13984ea rejected the expression without looking for such a key.

**Fix.** It is rejected only if the selected columns and the constants of `WHERE` determine the row, by the dependencies of `ONLY_FULL_GROUP_BY`.
That still rejects more than necessary: MySQL 8.4.2 keeps the `DISTINCT` if one part of a key is selected and the other is a constant.

**Test.** `TestGateway/printed_values`.
