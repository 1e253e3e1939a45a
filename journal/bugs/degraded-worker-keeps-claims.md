# A degraded worker kept its claims beside idle, healthy workers

Found by the independent tester of the build fixes. Covers `failing_uploads_keep_claims` and `slow_worker_keeps_claims`.
Both were regressions of the fix for `slow_ingest_never_finishes`.

**Symptom.** One of three workers uploaded at 1 Mbit/s, or had its connections reset after 1 MB. A build that used to take about 70 s was
still in its scan after 180 s. If the worker's large packets were dropped, its claims were revoked, but it claimed the same subtasks again.

**Cause.** Any transferred message renewed a claim, including those of failed attempts. A revoked worker gave the others only 200 ms,
which they also waited, because the subtask was assigned to it.

**Fix.**

- Transfers keep a claim beyond its timeout only while no other candidate is faster. The owner observes how long each worker's recent checkpoints
  took, and revokes a claim whose unfinished checkpoint is three times as old. A worker without recent claims counts as fast.
- A subtask records the workers that it was revoked from. They leave it to the others, and take turns once all have been revoked.
  They ignore this after 30 s in which a preferred worker has a free slot and does not claim it.

Excluding the messages of failed attempts would not have covered the slow worker. Never counting transfers would repeat work whenever all links are slow.

**Cost.** If a store is slow and a worker is idle, the owner tries that worker in vain. The timeout doubles each time, so the discarded attempts
take less than twice the checkpoint's duration. A degraded worker still delays each phase by one timeout.

**Tests.** `TestHealthyWorkerTakesOverFromDegradedWorkers` and `TestRevokedSubtaskIsLeftToOtherWorkers` show the bugs.
`TestEquallySlowWorkersKeepTheirClaims` guards the earlier fix.
