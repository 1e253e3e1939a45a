# A window beside a constant table sorted a repeated hour by local times

**Found by** an independent model tester: `constant_table_changes_window_order`. Its first three forms were a regression of [an earlier fix](later-window-orders-by-instant.md); 23a1ea9f fails them too.

**Symptom.** In the hour that a zone repeats, `RANK() OVER (ORDER BY at)` sorted by local times, and in MySQL by instants. With `IN (SELECT DISTINCT ...)`, `EXISTS (... LIMIT 1)` or `LATERAL (... LIMIT 1)` it was the reverse.

**Cause.** `listVaryingTables` saw no constant table in `id IN (1)`, in an `EXISTS` whose key equals a constant through the outer `WHERE`, or in an uncorrelated `NOT EXISTS`. It also missed the clauses that MySQL removes before a semi join.

**Fix.** It follows those rules. The first version let the table of a correlated `NOT EXISTS` be constant, which a comparison with MySQL showed to be wrong.

**Test.** The script. In 4,000 random statements on MySQL 8.4.2, the `FROM` and `WHERE` forms with a difference fell from 31 to 11, and none was new.

**Later**, as `outer_join_changes_window_order`: the inner side of an outer join, and a `LATERAL` table, are constant only if the tables that they depend on are. The equality of `IN` can make a key constant, and a further correlation does not prevent that.
Rules for the remaining forms made as many answers wrong as right: a nested outer join, a false `ON`, `STRAIGHT_JOIN`, and a derived table or a subquery in a semi join.
So `listVaryingTables` now gives a lower and an upper bound. If only the lower one is a single table, the window is error 1235 for rows whose two orders differ.
A tester's `more_constant_keys_change_window_order` added `BETWEEN 1 AND 1`, `IN` of one row, and a prepared `LIMIT ?`, which prevents a semi join. `ListEqualities` has those, and `<=>`.
Of the first 188 forms, none has another answer than MySQL 8.4.2, and 52 get the error, 30 of which had its answer before. The tests are that script and `testdata/repeated_hour.sql` of `TestGateway`.
