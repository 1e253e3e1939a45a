# A window beside a constant table sorts a repeated hour by local times (open)

**Found by** an independent model tester: `constant_table_changes_window_order`. Its three forms are a regression of [an earlier fix](later-window-orders-by-instant.md); 23a1ea9f fails them too.

**Symptom.** In the hour that a zone repeats, `RANK() OVER (ORDER BY at)` sorts by local times, and in MySQL by instants.

**Cause.** `listVaryingTables` sees no constant table in `id IN (1)`, in an `EXISTS` whose key equals a constant through the outer `WHERE`, or in an uncorrelated `NOT EXISTS`.

The tester also saw the opposite difference, which the script omits: with `IN (SELECT DISTINCT ...)`, `IN (... GROUP BY ...)`, `EXISTS (... LIMIT 1)`, a `LEFT JOIN` to a constant row, and `LATERAL (... LIMIT 1)`.
