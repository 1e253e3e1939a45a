# A write drew a mergeable random sample for each row

**Found by** the independent model tester of the SQL fixes. `UPDATE ... WHERE id = (SELECT id FROM (SELECT id FROM t ORDER BY RAND()) x LIMIT 1)` changed 0 to 3 rows, also in 3bddb47.

**Cause.** `markMaterialized` applied the rules of a `SELECT`. MySQL merges no derived table into a subquery of an `UPDATE`, a `DELETE` or an `INSERT`.

**Fix.** Such a table is evaluated once.

**Test.** `TestGateway/random_samples`.
