# The unique key of a timed-out job still failed writes

Found by an independent model tester: `timed_out_unique_key_fails_writes`. [The early reply](lock-wait-timeout-is-ignored.md) caused it.

**Symptom.** After the job's error 1205, a second writer of an open writer's value waited for it. With a new primary key it made that writer's `COMMIT` fail.

**Cause.** Writes ignored the rejections of a job that is rolling back, but still locked its guards. A conflict cannot be ignored afterwards.

**Fix.** A write that would lock a job's guard first lists the rollbacks. It then omits the guard of such a build, and the whole target of such a table change.

**Safety.** It is that of ignoring a rejection: a listed rollback is final and persisted, and deletes those keyspaces. Without a list, the guard is locked. The simulation's gateways have no list, so the test is directed.

**Cost.** While a job adds a unique key, each gateway that writes the table reads the job queue once per second, and those writes wait for that read. It now skips most subtasks, of which a large build has thousands. If it takes over 1 s, they continue, and omit it for 10 s, in which the bug can recur.

**Tests.** The script, and `TestListRollbacksFindsEveryJobAmongSubtasks`.
