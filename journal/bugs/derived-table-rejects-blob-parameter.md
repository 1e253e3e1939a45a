# A write rejected a BLOB parameter in a derived table

**Found by** the independent tester of the SQL fixes. `INSERT INTO t SELECT * FROM (SELECT ? a, ? b) q` with an integer and bytes that are not UTF-8 was error 1235. MySQL 8.4 and 3bddb47 store the bytes.

**Cause.** 2f2520d rejected the parameter in every statement, because MySQL truncates it in a `SELECT`.

**Fix.** Only a query rejects it. With the `BLOB` as the only parameter, MySQL 8.4.2 failed eight forms of strict writes with error 1366, and truncated the value under `INSERT IGNORE`.
All of those keep the bytes here, as in 3bddb47.

**Test.** `TestGateway/mismatched_parameter_types`.
