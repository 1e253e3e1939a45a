# Status values were placeholders

**Found by** a model that ran monitoring tools.

**Symptom.** `Uptime` and `Questions` stayed 0, `innodb_trx` was empty beside open transactions, `@@port` was 3306, and the process list's `Host` was the account's. Two unused status names made an exporter fail.

**Cause.** The engine supplies all of MySQL's names with constant values.

**Fix.** `SHOW STATUS` lists only what is counted, and the `innodb_` tables are error 1235, except those of compressed pages, which exporters read by default. Each session has its own counters, which a listing sums. That also removed two increments of a global counter from each statement.

**Rejected.** Filling `innodb_trx` from one gateway's sessions would hide the transactions of the others.

**Test.** `testdata/server_status.sql` of `TestGateway`.
