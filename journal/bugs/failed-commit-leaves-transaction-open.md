# A failed COMMIT or ROLLBACK left its transaction open

**Found by** the independent model tester of histories. Without meta, these statements of any account but root failed after 60 s, or at `KILL QUERY`. The next `BEGIN` committed the transaction, and autocommit writes joined it and were lost at the disconnect.

**Cause.** `runCommand` returned the error of the account check before the statement ran.

**Fix.** `ROLLBACK` and `ROLLBACK TO SAVEPOINT` skip the check. If it fails for `COMMIT` or `UNLOCK TABLES`, the transaction is rolled back. The error is 1213, or 1045 for a dropped account.

**Rejected.** Exempting `COMMIT` would let a dropped account commit on an isolated gateway. After error 1205, a client may repeat only the `COMMIT`, which would then succeed with nothing.

**Test.** `TestTransactionEndsAlthoughAccountCheckFails`.

## The rest of the kind

That fix covered one check and two statements. Every other error that precedes a statement's commit had the same effect, and three of them need no fault. All were reproduced on 3983302.

| Statement in a transaction | MySQL 8.4 | 3983302 | Now |
|---|---|---|---|
| `BEGIN`, `COMMIT`, `ROLLBACK` or `UNLOCK TABLES` with a comment outside ASCII under latin1 | Runs | 1235, stays open | Runs |
| DDL, an account statement or `FLUSH` that is rejected as unsupported before it runs | Commits | 1235, stays open | Commits, then 1235 |
| DDL in a `READ WRITE` transaction of a `READ ONLY` session | Commits, then 1792 | 1792, stays open | As MySQL |
| `BEGIN`, DDL or `LOCK TABLES` whose account check fails | No such case | Stays open | Rolled back, 1213 |
| `BEGIN` whose implicit commit conflicts | No such case | 1213, and autocommit applies the next writes | 1213, also for those writes |
| A syntax error, or `EXECUTE` with wrong arguments | Stays open | Stays open | Stays open |

**Fix.** `finishFailedStatement` runs after every failed statement, instead of a repair inside each check, so a later check cannot bring the bug back. It recognizes an implicit commit by keywords, since a rejected statement has no syntax tree.

**Rejected.** Leaving the transaction open after 1235 has a precedent: MySQL does so for the errors of its parser, such as 1059, 1273 and 1426. But a script that ignores the error would keep its later writes in MySQL and lose them here. `COMMIT AND CHAIN` does stay an error without effect, because its client expects to be in a transaction afterwards.

**A wrong guess.** We expected MySQL to refuse DDL after `START TRANSACTION READ ONLY`. It commits and runs the DDL. Here the transaction ends too, but the DDL still gets 1792, on which a program may rely.

**Test.** `internal/gateway/testdata/failed_transaction_end.sql`, whose rows MySQL 8.4 also returned, and `failed_implicit_commit.sql`.

## The three cases that remained

`COMMIT RELEASE` and `AND CHAIN` were rejected, and so left the transaction open. They are implemented now.

Valid MySQL DDL that the parser lacks gets 1064, and DDL can be rejected at prepare. We considered rolling back with 1213 whenever a statement with a DDL keyword
has a syntax error. The parser cannot tell missing syntax from a typing error, so one typing error would discard an interactive user's transaction, which MySQL keeps.
MySQL also leaves the transaction open after its own 1064 and after a failed prepare, and the status flags say so. Both cases were therefore deliberate, [until they were shown to lose writes](write-lands-in-other-transaction.md).
