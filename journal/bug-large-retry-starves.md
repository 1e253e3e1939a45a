# A large autocommit statement starved

**Found by** the independent tester of the transaction fixes: `bulk_update_starves_beside_row_writer`.

**Symptom.** An `UPDATE` of 3,000 rows was retried for 20 s to 2 minutes while one connection updated single rows among them.

**Cause.** A retry of more than 16 rows locked only the row of its last conflict, and then lost on another.

**Fix.** It locks its first row, which orders statements on the same rows, and then all others, 64 at a time. The statement took 0.4 s.
Concurrent locking can deadlock until a row lock expires after 2 s. Eight connections that each updated 30 random rows of 200 still completed
1,056 statements in 8 s, against 725 before (one run each, on a busy host).

**What remains.** A statement with more than 16,384 rows, or one that outlasts its row locks, can still starve and fail with 1213 after 2 minutes.

**Test.** `TestLargeRetryLocksAllItsRows`.
