# A large `DELETE ... LIMIT` with a grouped list was rejected

**Found by** an independent model tester: `batched_delete_of_group_keys_is_rejected`. [An earlier fix](limited-delete-ignores-cascade.md) caused it; 23a1ea9f runs the statement.

**Symptom.** With several hundred matches, `IN (SELECT MAX(parent) ... GROUP BY ...) LIMIT 500` was error 1235, although no cascade changed another row's match.

**Cause.** Beyond its budget, the replay read the list in its final state, from which each row's own cascade has removed it.

**Fix.** After that failure, `recheckGroups` runs two more replays. In the first, each group also aggregates the index of the first row that cascades into it, and each deleted row must match a group that no earlier row has changed.
The second fails if the final state adds a match. It omits that test for `MAX` of the column that orders the target, since MySQL has passed the next lower value.

**Rejected.** Exempting `MIN` and `MAX` of the foreign key: with three rows in a group, MySQL deletes the second minimum too.

**Cost.** Only statements that failed before run the two replays. The error remains if an earlier row changes a group harmlessly, and for a list under `OR` or over a view or an outer join.

**Open**, under `large_delete_ignores_cascade`: a match that only an intermediate state has, or that a cascade from another row adds to such a `MAX`.
As `unordered_delete_skips_added_match`: within the budget, a statement without `ORDER BY` that reaches its `LIMIT` is not checked for added matches. Its result is that of another scan order.

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.
