# A slow migration ran twice

- **Found by** the independent model tester of clients; `slow_migration_runs_twice` is what [the first fix](knex-migration-lock.md) left.
- **Symptom.** If the first Knex runner took over 250 ms from its lock to its first DDL statement, a third runner repeated the migration.
- **Cause.** The second runner took the expired row lock, and correctly failed with 1213 at its implicit commit. Knex then releases its
  lock in what it takes for its transaction, and rolls back. The session was already in autocommit mode, so that released the first runner's lock.
- **Fix.** After a rollback that MySQL would not perform, the session rejects writes until `ROLLBACK`, `COMMIT` or `BEGIN`. Those rollbacks are a
  failed implicit commit and a schema change under a transaction with writes. This depends on no timing, and survives the loss of a row lock with its leader.
- **Rejected.** Renewed row locks would still be lost with a leader, and need deadlock detection. Accepting the writes into a new transaction
  would silently lose them for a client that never ends it.
- **Test.** `TestGateway/failed_implicit_commit`. Three runners of Knex 3.3.0 on two gateways ran a slow migration twice before the fix, and once after it.
  The script required the release to succeed, whereas Knex ignores its error. With that corrected, it fails before the fix and passes after it.
- **Cost.** The second runner gets 1213 where MySQL makes it report a held lock, and has by then run the migration's code up to its first DDL statement,
  without an effect on the database. A client that continues after such an error must first end the transaction.
