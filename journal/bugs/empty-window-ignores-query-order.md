# ROW_NUMBER() OVER () ignored the order of its query

**Found by** the independent model tester of applications. `SELECT ROW_NUMBER() OVER () FROM t ORDER BY score DESC` gave 3, 1, 2, where MySQL gives 1, 2, 3. 3bddb47 does the same.

**Cause.** The sort always followed the windows. MySQL sorts first if no window has `PARTITION BY` or `ORDER BY`, the query is neither grouped nor `DISTINCT`, and its order reads only the first table of the join.

**Fix.** `sortsBeforeWindows` applies that rule. It takes any one inner-joined table for the first, except under `STRAIGHT_JOIN`, which the tester of this fix found. Where MySQL chooses another join order, or removes a `GROUP BY` of a unique key, the numbers depend on its plan, and SQL leaves them open.

**Test.** `TestGateway/unordered_windows`, whose results were checked on MySQL 8.4.2.

**Cost.** With a `LIMIT`, such a query sorts all rows. Its window already held them.
