# Two references to one common table saw different rows

**Found by** an independent model tester: `common_table_references_disagree`.

**Symptom.** `WITH page AS (... LIMIT 5) ... FROM page WHERE id IN (SELECT id FROM page)` counted 0 rows, and an `UPDATE` changed none.

**Cause.** Each reference had its own plan, and chose its key for its own columns.

**Fix.** The references share one result unless the query has only joins, filters, projections and `UNION ALL`. That covers every order dependence, such as `GROUP_CONCAT` and the spelling of a group, without a list of them.

**Test.** The script, and `testdata/grouped_values.sql` of `TestGateway`.

**Cost.** As in MySQL, such a table is kept in memory, and a reference's filters no longer reach its keys.
