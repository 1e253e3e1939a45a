# A `DELETE` with `EXISTS` ignored its own cascade

**Found by** an independent model tester, in 4 of 2,340 random `DELETE` statements whose data cascades across parents.

**Symptom.** `DELETE FROM users WHERE EXISTS (...)` deleted a row that MySQL kept. So did `IN` and a join. Meanwhile `NOT EXISTS` got 1235 although MySQL's plans agreed (`harmless_cascade_is_rejected`).

**Cause.** A statement does not read its own writes. MySQL does under each plan that deletes a row before it reads the next. Two guards decided by syntax and by chains of foreign keys whether that could matter,
and [three](cascade-changes-other-rows.md) [earlier](subquery-misses-cascade.md) [patches](delete-with-subquery-is-refused.md) had moved their error from one side to the other. `EXISTS`, `IN` and joins were exempt.

**Fix.** One rule replaces both. If the cascades of an `UPDATE` or a `DELETE` have changed a column that it reads, the statement is bound again and replayed without effect.
A changed table then has all versions of its rows, and a conjunct lets each row of the target see the cascades of the rows before it, in the order of `ORDER BY` and the primary key.
If the replay matches the same rows with the same values, reading first and deleting first agree, and the statement succeeds. Otherwise it is error 1235.
The conjunct reads only slots, so lookups, hash tables and semi joins need no change, and an uncorrelated `IN` still runs once. What MySQL materializes or sorts first sees no cascade.

**Rejected.**

- Returning the replay's result. It is MySQL's only under some plans, and the first difference invalidates all later cascades.
- Evaluating `WHERE` twice for each row as it is deleted. That loses the batches of cascades, and turns `id IN (SELECT ...)` into a scan of the target.

**Cost.**

- Such a statement reads twice, and one without `ORDER BY` or `LIMIT` sorts its matches by primary key.
- `EXISTS`, `IN` and joins can now get 1235, where they gave the result of one of MySQL's plans. With 20,000 users, `id IN (SELECT editor FROM posts ...)` deleted 3,921 in MySQL, and 4,999 through a derived table.
- A correlated `COUNT(*)` whose result a cascade changes is still rejected, although MySQL has one result for each order of the rows.

**Unchanged.** A `REPLACE` or an upsert of several rows is rejected for any cascade into what it reads. A write of several tables reads first, as MySQL can.
So does an uncorrelated `IN` with an outer join, a nested subquery, `INTERSECT` or `EXCEPT`, or with groups unless it is a conjunct that selects their key. MySQL may evaluate those again for each row. A replay that did would take quadratic time.

**A wrong guess** was that MySQL materializes every uncorrelated `UNION` and `GROUP BY`. A second generator, with other kinds of keys, showed 27 differences in 1,260 statements, all of these two forms. The replay now expands them.

**Tests.** `TestWritesBesideOwnCascades` generates such writes. Each must give MySQL's rows, and may be rejected only if MySQL, writing one row at a time, writes other rows than match at the start.
Of 2,000 statements on rows that nearly all reference each other, 1,565 agreed and 435 were rejected so. Also `harmless_cascade_is_rejected`, and `testdata/cascaded_reads.sql` of `TestGateway`.
