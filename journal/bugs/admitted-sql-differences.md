# The differences that earlier entries admitted

**Found by** an independent model reader of the journal and the manual, without reproductions, and by the leads of an independent model tester. Each was run against MySQL 8.4.2.

## Fixed

| Symptom | Cause | Fix |
|---|---|---|
| A condition on a quotient through a view matched other rows. 360 generated queries on real views showed two cases. | MySQL pushes no condition onto a subquery's result, and does push one into an `ALGORITHM=TEMPTABLE` view. Here that view counted as one with a `LIMIT`. | Both rules follow MySQL. |
| `ROUND(price, 7)` stored `1.5000000` in a string, and `ROUND(n / d, 7)` kept seven digits in arithmetic. | MySQL rounds to at most the operand's scale. | So does a statement. |
| A cascade violated a `CHECK` on a virtual column, so no backup of the table restored. | MySQL does not check it either. | Error 3819. |
| A new primary key of an orphan succeeded. | Only a changed foreign key was checked. InnoDB inserts all entries again. | Error 1452. Such an update now also reads and locks its parents. |

The first fix of `ROUND` made a query miss a row through an index on `TRUNCATE(n / d, 7)`, whose entries keep their digits. No query uses such an index now, and a new one is error 1235 except in a dump.
Lowering the scale in the stored text would have been wrong after a later `MODIFY` of the operand.

**Tests.** `testdata/view_quotients.sql` and `testdata/cascaded_reads.sql` of `TestGateway`.

## Fixed earlier, or not reproduced

| Admission | Result |
|---|---|
| Text variables compare as bytes in `EXECUTE ... USING` | Only one with a binary collation did; [fixed](prepared-statement-takes-later-collation.md). |
| `CONCAT(id) IS NULL` is `false` in JSON; aggregates; `MIN` on blocks | [Fixed earlier](aggregates-differ-from-mysql.md). |
| Upserts differ after a primary key is exchanged with a unique key | Four upserts that collide with several rows, after two such exchanges, changed the same rows as in MySQL. The record had compared with an unchanged table, whose keys have another order. |
| Nine comparisons of quotients with subqueries | `checkQuotients` of `TestDifferential` has these forms, and requires MySQL's answer or an error. |
| `ALTER TABLE` of -0.25 to unsigned fails | Fixed earlier; `TestConversionsFollowRulesOfChange`. |
| A wrong error for an alias in `HAVING` beside two derived columns | Three such queries had MySQL's result or error. |

## Unchanged

- A condition on a quotient of a `UNION ALL` view sees the rounded value. So does MySQL with `derived_condition_pushdown=off`.
- A `CHECK` or an index of 3bddb47 with `JSON_VALUE` stays case-sensitive. Its entries hold those values, and no query uses it where that matters.
- These stay error 1235, without effect: `DATE(MIN(d))` of a zero date, `IN` over a `UNION` of numbers and strings, and `HAVING` on an alias that is also a repeated column of a derived table (`three_rare_queries_are_rejected`).
