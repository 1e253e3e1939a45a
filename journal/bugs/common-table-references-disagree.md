# Two references to one common table saw different rows

**Found by** an independent model tester: `common_table_references_disagree`.

**Symptom.** `WITH page AS (... LIMIT 5) ... FROM page WHERE id IN (SELECT id FROM page)` counted 0 rows, and an `UPDATE` changed none.

**Cause.** Each reference had its own plan, and chose its key for its own columns.

**Fix.** The references share one result if the query has a `LIMIT`, a window, a recursion, an aggregate that depends on the order, or a column of an arbitrary row of a group. Other references can differ only in the spelling of equal strings.

**What failed.** The first fix shared every table that MySQL materializes. An independent model tester showed that two point lookups in a `DISTINCT` then read the whole table, or failed with 1038 (`shared_common_table_exhausts_memory`).

**Test.** The script, and `testdata/grouped_values.sql` of `TestGateway`.

**Cost.** As in MySQL, such a table is kept in memory, and a reference's filters no longer reach its keys.
