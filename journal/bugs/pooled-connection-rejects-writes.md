# A pooled connection rejected all writes

- **Found by** the independent model tester of the transaction fixes; a regression of [the fix for Knex](slow-migration-runs-twice.md).
- **Symptom.** After `CREATE INDEX` had rolled back a transaction of TypeORM or PDO, every later autocommit write on that connection failed with 1213.
- **Cause.** Neither sent `ROLLBACK`. PDO saw no transaction in the status flags, and TypeORM repeats a failed `ROLLBACK TO SAVEPOINT` instead.
- **Fix.** The flags show a transaction, and the repeated statement ends it. For other clients the rejection ends after 10 s or three row writes.
- **Rejected.** Ending it at the first `ROLLBACK TO SAVEPOINT` would admit Knex's cleanup after a nested transaction.
- **Test.** `TestGateway/failed_implicit_commit`, `TestAbortedTransactionExpires`. The flag was checked only with PDO itself; it and TypeORM lose no write.
- **Cost.** Autocommit applies a cleanup that comes after those limits, as it does in MySQL after a deadlock. [That lost atomicity, and was replaced](write-lands-in-other-transaction.md).
