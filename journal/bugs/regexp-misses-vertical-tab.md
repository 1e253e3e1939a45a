# `\s` missed a vertical tab

**Found by** the independent model tester of the SQL fixes. `CHAR(11 USING utf8mb4) REGEXP '\\s'` was 0, and in MySQL 1.

**Cause.** Go's class lacks that character.

**Fix.** `\s` and `\S` on such text are error 1235. `[[:space:]]` matches it.

**Test.** `TestGateway/application_queries`.
