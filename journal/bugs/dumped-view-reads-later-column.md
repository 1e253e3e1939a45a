# A restored view read a later column instead of its alias

**Found by** an independent model tester: `dumped_view_reads_later_column`.

**Symptom.** After `ADD total`, a view with `price * 2 AS total ... ORDER BY total + 0` kept its rows, and its restored dump had others.

**Cause.** The [canonical text](../canonical-view-text.md) qualifies columns, but no syntax qualifies an alias. The stored view hides later columns; `CREATE VIEW` cannot.

**Fix.** `SHOW CREATE VIEW` renames an alias that a column could capture to `rangefill_alias_` and a hash, and keeps the result's names with a column list. It does so whether or not such a column exists, because a dump reads the table and the view at different times.

**Rejected.** Repeating the aliased expression, which evaluates `RAND()` twice and can double the text at each level. Reading the later column in both views, as MySQL does: a change of a table would then change a view's rows.

**Cost.** Such a view is printed with other aliases. `information_schema.views` has no column list, and keeps the original ones.

**Tests.** The script, and five queries of `TestViewsSurviveColumnChanges`.
