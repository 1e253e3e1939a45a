# ROLLBACK TO SAVEPOINT dropped locks

**Found by** the independent model tester of transactions: `savepoint_rollback_drops_for_update`.

**Symptom.** Under `READ COMMITTED`, a transaction read a row `FOR UPDATE` in a nested block, rolled the block back, and stored a
value that it derived from the read. That overwrote a concurrent update. MySQL keeps the lock.

**Cause.** A lock is a buffered write, and `RollbackTo` discarded it with the others. The next statement then began a new transaction.

**Fix.** `RollbackKeepingLocks` locks every existing row that was locked or written after the savepoint. Written rows count because
a write replaces the lock in the buffer. A row that was only inserted is released, as in InnoDB. The rows come from a list in the
order of their first write, so a rollback takes time only for what it undoes.

**Cost.** Such a transaction now has something to commit, and can fail with 1213.

**Tests.** `TestGateway/savepoint_locks`, and `TestInterleavedTransactions`, of whose 32 seeds 31 fail without the fix.
