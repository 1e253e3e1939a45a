# A subquery in `HAVING` read an alias where MySQL reads the column

**Found by** an independent model tester, as a lead from random views. Its `NATURAL RIGHT JOIN` was irrelevant.

**Symptom.** `SELECT b - 1 AS b FROM t HAVING (SELECT b) = 1` returned another row than MySQL. A column that was not selected was error 1054 there.
Conversely, the `HAVING` of a subquery in the select list or in `ORDER BY` read the enclosing query's column, where MySQL reads its alias.

**Cause.** The clause of the enclosing query decided between an alias and a column. In MySQL, the clause in which the name is written decides, for all enclosing queries.

**Fix.** `findInScope` and the qualifier of views take that clause. Where MySQL rejects a column that is neither grouped nor selected, an alias of its name still applies.

**Differences left.** Of 960 combinations of items, groups and subqueries, 18 that MySQL accepts still differ. In them a subquery's `HAVING` reads an aggregate of the enclosing query, or aggregates its column under `GROUP BY` or `DISTINCT`.
MySQL then returns NULL, the previous group's value or no row. Three of them are error 1056 here.
In the other 15, MySQL's answer depends on its plan (`having_subquery_reads_current_group`). It evaluates the subquery on a stale row of its temporary table.
With `SQL_BIG_RESULT`, which only makes it sort, MySQL 8.4.2 returned this product's answer for each of the nine distinct shapes, and with an index on the key for the seven without `DISTINCT`.
These are now error 1235 unless a declared key has the groups (`checkStaleReference`). A matrix of 270 statements showed two causes: the alias of an aggregate in the `HAVING` of a subquery outside `HAVING`, and a column in any aggregate of a subquery of `HAVING`.
In it, no answer differs from MySQL's, and two statements with `DISTINCT` that had MySQL's answer are rejected.

**Cost.** The error replaces the answer that SQL defines.

**Test.** `testdata/having_subqueries.sql` of `TestGateway`, whose results are those of MySQL 8.4.
