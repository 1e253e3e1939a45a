# A write landed in another transaction than its client believed

- **Found by** an independent model tester: `rejected_ddl_rolls_back_later_writes` and `expired_rejection_commits_partial_transaction`.
- **Symptom.** After valid DDL had got 1064, acknowledged writes joined the open transaction and were lost at the disconnection. After a forced rollback, writes autocommitted from the fourth on, and survived `ROLLBACK`.
- **Cause.** Both were deliberate: [the first](failed-commit-leaves-transaction-open.md) spared a typing error, and [the second](pooled-connection-rejects-writes.md) a client that never sends `ROLLBACK`.
- **Fix.** A rejected text that would commit rolls the transaction back. Writes then fail until the client ends it. The connection is closed 10 s after the first rejected write, or at a repeated `ROLLBACK TO SAVEPOINT`.
- **What failed.** The first version also rolled back at a failed prepare. A driver that then sends the text hides that error, so its `COMMIT` lacked the earlier writes (`rejected_prepare_discards_writes`, by an independent model tester). Only the next write rolls back now.
- **Rejected.** Committing is wrong after a typing error, which a client answers with `ROLLBACK`. Closing at once lets a client that reconnects by itself autocommit the rest of its transaction.
- **Test.** The scripts, `failed_transaction_end.sql`, `failed_implicit_commit.sql` and `TestAbortedTransactionNeverAdmitsWrites`. Four tests had asserted the old behaviour.
- **Cost.** A typing error in DDL discards the open transaction, which MySQL keeps. TypeORM loses the connection after such a rollback.
