# A purge in batches deleted one row instead of its `LIMIT`

**Found by** an independent model tester: `delete_limit_stops_early`. A regression of [an earlier fix](delete-limit-depends-on-plan.md), in no release.

**Symptom.** On a table that cascades to itself, `DELETE ... WHERE day < 18 ORDER BY id LIMIT 1000` left most matching rows if `day` had a key. MySQL deleted them all.

**Cause.** `predictSort` assumed that MySQL reads any key that `WHERE` restricts and then sorts, so the statement stopped at the first row that a cascade had deleted. MySQL often scans the key that has the order instead.

**Fix.** The assumption is deleted. A statement stops only if no key has its order, so that MySQL must sort.

**Cost.** If MySQL's costs choose a sort although a key has the order, it stops, and this server continues up to the `LIMIT`. That was so for 16 of 600 random statements; none deleted fewer rows than MySQL.
`delete_limit_passes_cascaded_row` stays open for it. MySQL's choice depends on InnoDB's statistics, and an error would reject the ordinary purge.

**No rule on the statement and the rows gives MySQL's result.** With the same 60 rows, only `n_rows` in `mysql.innodb_table_stats` was changed (measured, MySQL 8.4.2). The rows that remain:

| Statement | 5 | 60 | 1,000 |
|---|---|---|---|
| `day IN (1, 2, 3) ORDER BY id LIMIT 5` | 50 | 58 | 58 |
| `day < 18 ORDER BY id LIMIT 1000` | 4 | 4 | 56 |

This server gives the first column. The second statement is the ordinary purge, so an error wherever the statistics decide would reject it.
The error of the replay cannot be limited to the runs in which the plans differ either: those are the runs that meet a cascaded row before the `LIMIT`, as that purge does.

**Test.** The script.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
