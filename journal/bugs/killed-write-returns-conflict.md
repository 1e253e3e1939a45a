# A killed autocommit write returned a conflict

- **Found by** the history recorder of an independent model tester, under disk stalls.
- **Symptom.** After `KILL QUERY`, an autocommit write returned 1213 instead of 1317. A client that repeats a statement after 1213 thus undid the kill.
- **Cause.** The retry loop ended at the interruption, and returned the error of its last attempt.
- **Fix.** A retryable error becomes the interruption. In an explicit transaction 1213 stays, because it reports the rollback.
- **Cost.** None.
- **Test.** `TestAutocommitWriteThatIsKilledAtConflictReturnsInterruption`.
