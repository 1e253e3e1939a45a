# A later window, or one over a join, sorted a repeated hour by instants

**Found by** a model, with generated windows: `later_window_orders_by_instant`.

**Symptom.** Ranks, `LAG` and running sums differed from MySQL's for the rows of the hour that a zone repeats.

**Cause.** [An earlier fix](repeated-hour-selects-other-rows.md) made every window sort by instants. MySQL does so only while it reads the column from its table, and a temporary table keeps just the local time.

**Fix.** `selectWindowKeys` keeps the instants only for the windows that share the first sort of one table without grouping. The tables of a semi join count, but not a table of one constant row, nor a `GROUP BY` that MySQL omits. The other windows sort by local times, and need no error 1235.
`CUME_DIST` and `PERCENT_RANK` with a `ROWS` frame differed in a sort by instants, and are error 1235 there.

**Wrong guesses.** That the plan makes the rule unpredictable: 29 forms of `FROM` with 16 of windows had one answer each, with and without an index. That the select list orders the windows: the named ones come first, even one that is only extended.

**Tests.** The script, and `testdata/repeated_hour.sql` of `TestGateway`, whose values are MySQL 8.4.2's.
