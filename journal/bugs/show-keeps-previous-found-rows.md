# SHOW TABLES kept the previous FOUND_ROWS()

**Found by** the independent model tester of applications. So did `SHOW DATABASES` and `SHOW TABLE STATUS`.

**Cause.** The engine does not count the rows of those nodes.

**Fix.** `runShow` counts them.

**Test.** `TestGateway/application_queries`.

**Related.** The column name of `SHOW TABLES` and `SHOW DATABASES` lacked the pattern of `LIKE`, which `patternWriter` now appends, and `SHOW SCHEMAS LIKE` did not parse (`TestGateway/derived_column_names`).
