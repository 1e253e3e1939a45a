# lock_wait_timeout limited no wait

- **Found by** an independent model tester (`lock_wait_timeout_is_ignored`). Earlier entries admitted the unbounded wait of a multi-table drop, and the closed connection after its `KILL QUERY`.
- **Cause.** Nothing read the variable. Some waits had a constant limit of 2 minutes, and the others none.
- **Fix.** `catalog.WaitWithLockTimeout` surrounds each wait that precedes any effect: for a table lock, for older writers and for an earlier job. It gives 1205, and marks an interruption as without effect, which gives 1317.
  A statement watches its own job, and starts the rollback once that has waited as long for the same writers or lock. An index drop is irreversible, so with a timeout it first waits for the open writers.
  A `DROP TABLE` that has started completes despite `KILL QUERY`.
- **Gaps of the first version,** found by another model tester (`lock_wait_timeout_has_gaps`). A new foreign key waited for its parent's writers without a limit, and `LOCK TABLES` and `TRUNCATE` aborted the writer.
  A drop could time out after it had aborted the writer. With a session's own timeout, these now wait for the open writers first, and no wait after `EndRetention` has a timeout.
- **A wrong answer of the first version,** found by the same tester (`timed_out_change_rejects_writes`). After 1205, the job's constraint rejected valid rows until the blocker ended, because the rollback waits for it too.
  Every job now waits for the open writers before its submission, and the error follows only once no version enforces the job. With a writer that began later, the reply was thus late (`rollback_outlasts_lock_wait_timeout`).
- **The fix of the late reply.** A write that a job's constraint is about to reject lists the jobs that are rolling back, and ignores theirs. A gateway uses one list for 1 s, and the error 1205 waits that long instead of for the writer, from cluster version 7 on.
  Publishing the rollback's version beside two older ones was the alternative. The old writer itself would still have had its rows rejected.
- **Safety of that.** Ignoring a constraint matters only if the job still publishes it. No state follows `rolling_back` but `rolled_back`, and each publication is conditional on the job's record.
  The gateway first has the stores persist meta's position at that record, so that they refuse a recovered meta without it. After `accept-old-meta`, indexes and rows are verified again.
  A public index is never ignored, nor one that is being dropped. A list that is too old, or a wrong clock, only rejects a row. The simulation's gateways have no such list, so the test is a directed one: `timed_out_job_ignores_open_writer`.
  **Cost:** while a job rejects rows, each such gateway reads the job queue once per second.
- **A started drop** of an index that can reject no row now succeeds after the timeout, once no new transaction can read the index (`index_drop_outlasts_lock_wait_timeout`).
- **Changed.** As in MySQL, a wait for a table lock now ends with 1205 after the default of a year, not with 1213 after 2 minutes.
- **A narrower window.** Before the drop of an index that can reject a row, the wait for the open writers is repeated up to three times, until one takes under 250 ms. A writer that began during a long wait thus causes 1205 too (`unique_drop_ignores_second_writer`).
  Beside overlapping long writers, such a drop starts up to three of their durations later. A drop by a switch would close the window. It was rejected unbuilt, because an index change must delay no statement and fail no transaction.
- **Remains.** A writer that begins after the last such wait of the drop of a unique or expression index delays it without a limit (`unique_drop_outlasts_lock_wait_timeout`, open).
  That writer may still read the index, so others must keep it complete and unique, and success would be false. An error needs a version that makes the index public again beside two older ones, but a gateway retains only one. That was not built.
  A writer that begins after the first wait of another drop or of a lock is aborted after a TTL. The rollback of a timed-out job waits for the same writer, and later changes of the table wait for it.
- **Tests.** The script, and `schema_change_waits_are_bounded`, which asserts no speed.
