# A commit could take effect after its named lock had passed to another session

- **Found by** the model's [audit of the promises](../promise-audit.md), by reading. It was documented as a limit.
- **Symptom.** A gateway that paused inside a commit could write after the next holder had read.
- **Cause.** The lock's lease was checked only before the commit began.
- **Fix.** It is checked again once the commit timestamp is issued, so that timestamp precedes the next holder's
  snapshot. A session with a named lock forwards no statement, because another gateway cannot make that check.
- **Test.** `TestStartedCommitFailsAfterNamedLockIsLost`. No test pauses a process at that point.
- **Cost.** Such a session's writes to a hot row are not grouped across gateways. The check depends on clock rates, as the lock does.
