# A failed COMMIT or ROLLBACK left its transaction open

**Found by** the independent model tester of histories. Without meta, these statements of any account but root failed after 60 s, or at `KILL QUERY`. The next `BEGIN` committed the transaction, and autocommit writes joined it and were lost at the disconnect.

**Cause.** `runCommand` returned the error of the account check before the statement ran.

**Fix.** `ROLLBACK` and `ROLLBACK TO SAVEPOINT` skip the check. If it fails for `COMMIT` or `UNLOCK TABLES`, the transaction is rolled back. The error is 1213, or 1045 for a dropped account.

**Rejected.** Exempting `COMMIT` would let a dropped account commit on an isolated gateway. After error 1205, a client may repeat only the `COMMIT`, which would then succeed with nothing.

**Test.** `TestTransactionEndsAlthoughAccountCheckFails`.
