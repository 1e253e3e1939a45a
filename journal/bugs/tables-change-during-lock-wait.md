# Statements acted on what they had read before a lock wait

- **Found by** the independent model tester of locks and accounts (`waiting_lock_follows_renamed_table`,
  `drop_database_stops_at_later_lock`, `waiting_truncates_return_internal_error`).
- **Symptom.** `LOCK TABLES t` locked the former `t` after a swap. `DROP DATABASE` returned an SQL error with one table
  dropped. One of two `TRUNCATE` statements got 1105.
- **Cause.** Names, locks and versions were read once, before the wait.
- **Fix.** `LOCK TABLES` resolves its names again under the locks, and starts over if they differ. `DROP DATABASE` and `DROP
  TABLE` check all their tables after every wait. `TRUNCATE` retries an unapplied conflict.
- **Limit.** A table can still be locked between two drops of one statement, which then waits without a timeout. A failure
  there closes the connection, because an SQL error would deny the earlier drops. No test reaches that.
- **Tests.** `TestTableLockWaits`, `TestWaitingTruncationsAllSucceed`.
