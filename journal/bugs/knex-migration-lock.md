# A migration ran twice

**Found by** the independent tester of clients: `knex_migration_runs_twice`.

**Symptom.** Knex takes its lock with `UPDATE knex_migrations_lock SET is_locked = 1 WHERE is_locked = 0` in a transaction. Two runners
both changed one row. The loser failed with 1213 at its first DDL statement and released the winner's lock, and a third runner then repeated the migration.

**Cause.** Only a write by primary key waited for the row's earlier writers.

**Fix.** After a write of an open transaction has found its rows, it takes their row locks. If it had to follow another commit, the snapshot
advances by the [usual proof](snapshot-advance.md), and the statement runs again. That applies while the transaction has made no
other read that pins its snapshot, has at most 16 rows, and is not `SERIALIZABLE`.

**What remained** ([fixed later](slow-migration-runs-twice.md)). A row lock expires after 250 ms. If the winner takes longer than that from its lock to its first DDL statement, both runners
still proceed. Locks without an expiry would need deadlock detection and replication, since a leader keeps them only in memory, which amounts to pessimistic transactions.

**Cost.** Such a statement takes one more round trip per row, and delays the rows' other writers as a write by primary key does.

**Tests.** `TestGateway/matched_rows`. `TestInterleavedTransactions` includes such updates.
