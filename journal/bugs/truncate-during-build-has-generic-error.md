# `TRUNCATE TABLE` during an index build failed with the generic error 1105

- **Found by** a model developer, from a lead.
- **Symptom.** A `TRUNCATE` 0.1 s after the start of a `CREATE INDEX` returned 1105, which does not tell a client to retry. No row changed.
- **Cause.** `catalog.ErrTableBusy` had no MySQL error number.
- **Fix.** It is 1205, which MySQL returns when its wait for the metadata lock times out, and the message says when to retry.
- **Not changed.** Unlike MySQL, the statement does not wait. A build can be paused or take hours, and a `TRUNCATE` that ran after its client had given up would delete newer rows.
- **Test.** `TestTruncateDuringIndexJobIsLockWaitTimeout`.
- **Cost.** None.
