# `DELETE ... LIMIT` on a table that references itself followed the wrong plan

**Found by** an independent model tester: `delete_limit_depends_on_plan`.

**Symptom.** With `ON DELETE CASCADE` to the table itself, other rows were deleted than in MySQL whenever only one of the two servers sorted.

**Cause.** Whether a row that a cascade had deleted counted towards the `LIMIT` followed this server's own plan.

**Fix.** `predictSort` derives MySQL's plan from the declared keys: a key that `WHERE` restricts, or else any, must have the order. Without a sort such a row is skipped. If this server has sorted and
its first rows do not suffice, the sort runs again for four times as many. Sorting all rows instead would have made a deletion in batches need memory for the whole table.

**Wrong guess.** That MySQL counts such a row after a sort. 73 of 400 random statements differed under that rule: MySQL 8.4.2 *stops* at the row, without a warning. With a `LIMIT`, so does this server now.
It also stops without a `LIMIT`, and leaves matching rows. That is not copied: MySQL deletes them all under any plan without a sort, and nothing tells the client that rows remain.

**Remaining difference.** 17 of those 400 statements, on 20 rows, still differ. In each, a secondary key has the order and MySQL's costs choose a sort or another key, so both results are MySQL's.

**Later.** Preferring a key that `WHERE` restricts [stopped ordinary purges early](delete-limit-stops-early.md), and was undone.

**Tests.** The script, and `testdata/own_cascades.sql` of `TestGateway`.
