# A large autocommit statement starves

**Found by** the independent tester of the transaction fixes: `bulk_update_starves_beside_row_writer`.

**Symptom.** An `UPDATE` of 3,000 rows was retried for 20 s to 2 minutes while one connection updated single rows among them.

**Cause.** A retry of more than 16 rows locked only the row of its last conflict, and then lost on another.

**A fix that was reverted.** The retry locked its first row, and then up to 16,384 others, 64 at a time. The statement took 0.4 s.
The independent tester of locks then found `overlapping_range_updates_deadlock`: retries with different first rows deadlocked until a
row lock expired after 2 s, and lost their earlier locks meanwhile. With 8 connections on overlapping ranges of 300 rows, a statement took up to
21 s instead of 2.3 s; with 32, some failed with 1213. That hits smaller statements than the starvation does. A check of throughput had missed it, because total commits rose.

**A second attempt.** Locking one row at a time in key order cannot deadlock, and the statement took 1.7 s. But with 32 connections
on overlapping ranges, one statement waited for the whole run of 45 s, against 12.5 s after the revert (one run each, on a busy host).
Its earlier locks probably expire while it waits for a later one, so a fix would have to renew them.

**Open.** `bulk_update_starves` in `test/knownbugs` reproduces it.
