# A locking read that found no row excluded nothing

**Found by** the independent model tester of application patterns.

**Symptom.** Under `REPEATABLE READ`, concurrent clients all committed a `FOR UPDATE` that found no row followed by an insert, an `INSERT ... SELECT ... WHERE NOT EXISTS`, or
an insert of `MAX(n) + 1`. With 4 clients and 30 values, each form in `empty_locking_read_excludes_nothing` stored 89 or 90 duplicates. It now stores none.

**Cause.** A locking read locked only the rows that it returned, and the query of an `INSERT` none.

**Fix.** [Predicate guards](../docs/transactions.md#predicate-guards). A guard is the lock of an absent row, so no format or protocol changes, and row locks and reservations order its retries.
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

**Cost.** One more key for each guarded row, usually in the table's last range. Reads with the same equalities share a guard even if their ranges or other conditions are disjoint,
so concurrent bookings of one room for different days now conflict.

**Open** (`unguarded_read_excludes_nothing`). Reads with equalities on different columns share no guard, and an `UPDATE` or `DELETE` by a range has none. Nor has a read that follows the insert, or that 256 others follow.

**Test.** `TestGateway/predicate_locks`, and the script.
