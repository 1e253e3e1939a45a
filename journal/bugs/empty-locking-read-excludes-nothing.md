# A locking read that found no row excluded nothing

**Found by** the independent model tester of application patterns.

**Symptom.** Under `REPEATABLE READ`, concurrent clients all committed a `FOR UPDATE` that found no row followed by an insert, an `INSERT ... SELECT ... WHERE NOT EXISTS`, or
an insert of `MAX(n) + 1`. With 4 clients and 30 values, each form in `empty_locking_read_excludes_nothing` stored 89 or 90 duplicates.

**Cause.** A locking read locked only the rows that it returned, and the query of an `INSERT` none.

**Failed fix** (fc9f42f9, reverted). A transaction that added a row to the result of its own locking read locked a *predicate guard*: an absent row whose key is a hash of the equalities of that read. The script then stored no duplicates.
The first version missed `MAX(n)`, whose order is not that of the table's query.

**Rejected** (by reading; none was built).

- Repeating the read's spans at the commit, as `SERIALIZABLE` does, fails a queue's worker whenever a producer inserts, and starves a copy of a live table. Plain inserts need no exclusion: MySQL only delays them, and stores the same rows.
- A guard for each span of an index depends on the plan, and makes all full scans conflict.

The table has the commits in 4 s, with the errors 1213 in parentheses. The host had a load average of about 100 on 32 cores, so only the errors are comparable.

| Connections | Before | After, two runs |
|---|---|---|
| 3 workers on a queue each, which also add jobs, beside 3 producers | 325 (0) | 262 (0), 224 (0) |
| The same on one queue | 89 (133) | 83 (132), 52 (70) |
| 4 with `FOR UPDATE` of existing rows | 975 (0) | 1,356 (0), 323 (0) |
| 6 with an empty `FOR UPDATE` and an insert, for distinct values | 887 (0) | 1,330 (0), 774 (0) |
| 6 with `NOT EXISTS` for distinct values without an index | 385 (0) | 816 (0), 624 (0) |
| 6 with `MAX(n) + 1` under `READ COMMITTED` | 738 (0) | 877 (0), 444 (0) |
| 1 that copies 30,000 rows with `NOT EXISTS`, between live tables | 6 (0) | 5 (0), 2 (0) |
| 16 with `MAX(n) + 1` for one value, in autocommit mode | 1,576 (0), of which 140 distinct | 287 (0), 155 (0), all distinct |

The independent model tester of predicate guards found three regressions, whose scripts remain as tests:

| Script | Without guards | With guards |
|---|---|---|
| `guard_makes_join_quadratic`, with 10,000 rows | 0.1 to 0.3 s | 11 to 23 s |
| `disjoint_writes_share_guard` | Both commit, as in MySQL. 32 autocommit clients insert 2,094 rows in 8 s | One gets 1213. They insert 251 |
| `guarded_append_fails_beside_large_update` | No error | 70 of 358 transactions get 1213 |

The fix was also incomplete. `MAX(n) ... FOR UPDATE` shared no guard with `INSERT ... SELECT MAX(n)`, and neither did reads with equalities on different columns.

**Two smaller versions failed too.** The figures are of one run each.

1. Only reads whose whole condition is single-value equalities took a guard, including ordered ones, and no join probe did. That fixed the first two scripts and `MAX(n)`. In the third, 62 of 308 transactions still got 1213, because the reservation of a whole range covers the guard.
2. The guard was also locked as an index entry instead of a row. The third script passed. But once its transaction also updated a row of another table by a secondary key, and so sent its age, 65 of 304 got 1213, against 0 of 270 without guards.

A leader would have to distinguish guards from rows, which was not built. These errors in working programs are worse than the documented write skew, which a unique key or `SERIALIZABLE` prevents.

**Fix.** The commit [validates selected spans](../latest-reads.md#gaps). All four scripts pass.
