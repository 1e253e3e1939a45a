# Constraint checks neither waited for writers nor kept their result

- **Found by** independent model testers: `duplicate_check_then_update_loses_increment` and `constraint_checks_ignore_pending_writes`.
- **Symptom.** `INSERT IGNORE` found a counter, another client deleted it, and the following increment matched nothing and committed. `INSERT IGNORE` also skipped a row whose parent or unique value an open transaction was about to provide.
- **Cause.** Only `IGNORE` and upserts under `REPEATABLE READ` recorded a duplicate, a transaction without writes validated nothing, and no failed check waited.
- **Fix.** A duplicate, a missing parent and a restricting child are recorded, or under `READ COMMITTED` shared. The statement waits for their writers before it reports its outcome, and runs again if one has committed.
- **What failed.** The first version recorded them under `READ COMMITTED` too. An independent model tester found 1213 for 31% of its transactions beside deletions (`read_committed_constraint_check_fails_commit`).
- **Rejected.** Sharing the duplicate at every level. InnoDB locks only the index entry of a unique value, so two clients that ignore a duplicate and then update its row by id would deadlock only here.
- **Test.** The scripts, `TestGateway/serial_order` and `TestSerialOrder`. `TestIndexes/unique_histories` had expected 1062 for a value that an open transaction was removing, and now expects the wait.
- **Cost.** One more request for a statement with a violation. Where MySQL would delay the deletion of a duplicate, the transaction that has found it may get 1213. `READ COMMITTED` has that deadlock instead.
