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

**Fix.** Renewal would not suffice, since a writer that finds its row through an index takes no row lock in its first attempt. The retry instead
[reserves its rows](../../docs/transactions.md#contention), one request per range and 2,048 keys. Reservations do not exclude each other, but are ordered by age, so none waits for a younger one.
A rejected commit is treated as one that may have applied, and its primary key is rolled back before the failure is reported.

The table has the slowest statement and the number of statements in 10 s of load, on 3 stores and 2 gateways. It is one run each, side by side, at a load average of about 250 on 32 cores.
A time above 10 s means that the statement ended only after the load.

| Connections | Before | After |
|---|---|---|
| 1 on 3,000 rows, beside 8 by primary key | 10.9 s; 1 | 1.7 s; 11 |
| The same beside transactions, a hot row and writers by a unique key | 10.6 s; 1 | 1.4 s; 10 |
| 1 on all rows, beside 4 that insert and update new rows | 10.3 s; 2 | 1.2 s; 16 |
| 8 on overlapping ranges of 300 rows | 8.1 s; 96 | 2.1 s; 74 |
| 32 on such ranges | 14.0 s; 63 | 11.3 s; 59 |
| 16 on 17 of 30 rows, beside 4 on one of them | 7.5 s; 170 | 2.4 s; 110 |
| 1 that runs for 2.5 s on a hot row | 22.7 s; 1 | 7.6 s; 2 |

**Cost.** Overlapping large statements commit up to a third less often. Small writers wait their turn: beside the first workload they made 287 statements instead of 938,
and in the second 12 of 86 transactions got 1213 instead of none. A leader keeps the reserved keys in memory. A paused gateway holds its rows for 3 s. The fix caused [four regressions](reservations-block-writers.md).

**Test.** `TestRowLocks`. [The lock table](../lock-table.md) has replaced this fix and its test.
