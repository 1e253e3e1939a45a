# Two statements that exchanged named locks waited for their whole timeout

- **Found by** the independent model tester of admitted limits (`named_lock_exchange_hangs`).
- **Symptom.** `SELECT RELEASE_LOCK('a'), GET_LOCK('b', 20)` and its mirror both timed out, without error 3058.
- **Cause.** `checkDeadlock` skipped a session without acquisitions, although a released key stays until its statement ends.
- **Fix.** It skips only a session without other keys. One of the statements gets 3058. MySQL answers both, because it
  releases at once; here a statement can be retried, so its releases wait for its end.
- **Test.** `TestCycleThroughLocksReleasedInTheStatementIsADeadlock`.
- **Cost.** None.
