# A window beside a constant table sorted a repeated hour by local times (partly open)

**Found by** an independent model tester: `constant_table_changes_window_order`. Its first three forms were a regression of [an earlier fix](later-window-orders-by-instant.md); 23a1ea9f fails them too.

**Symptom.** In the hour that a zone repeats, `RANK() OVER (ORDER BY at)` sorted by local times, and in MySQL by instants. With `IN (SELECT DISTINCT ...)`, `EXISTS (... LIMIT 1)` or `LATERAL (... LIMIT 1)` it was the reverse.

**Cause.** `listVaryingTables` saw no constant table in `id IN (1)`, in an `EXISTS` whose key equals a constant through the outer `WHERE`, or in an uncorrelated `NOT EXISTS`. It also missed the clauses that MySQL removes before a semi join.

**Fix.** It follows those rules. The first version let the table of a correlated `NOT EXISTS` be constant, which a comparison with MySQL showed to be wrong.

**Test.** The script. In 4,000 random statements on MySQL 8.4.2, the `FROM` and `WHERE` forms with a difference fell from 31 to 11, and none was new.

**Open**, as `outer_join_changes_window_order`, with no code tried: a `LEFT JOIN` to a constant row; `IN (SELECT key ...)` of a column that equals a constant; and a `LATERAL (... LIMIT 1)` or an `EXISTS` with a further correlation on such a key.
The other three of the 11 forms repeat each row, so they may differ only in the order of peers; that was not checked.
