# The digits of a quotient

## Problem

MySQL computes `1 / 3` as 0.333333333, and rounds it to the 0.3333 of its type only when it prints or stores it. So its plan decides the answer.
An [audit](promise-audit.md) left 9 of 219 comparisons with subqueries different. A wider set, `checkQuotients` in `test/differential`, crosses 24 kinds of left
operand with 186 comparisons, on quotients that tie at four digits. Random statements had missed all of this, because their values rarely tie.

## Options

Measured against MySQL 8.4.2. Each row includes the ones above it.

| Design | Differ, of 4,464 | Rejected |
|---|---|---|
| Round both sides where a subquery has lost its digits, with exceptions (90de42d) | 1,565 | 0 |
| Keep the digits everywhere, and round where MySQL writes a temporary table; `IN` must agree rounded and unrounded | 294 | 674 |
| An alias in `HAVING` is its expression; `IN` on a divided aggregate must also agree with one side rounded | 0 | 882 |

Rejecting every comparison of a quotient with a subquery was not built: `HAVING AVG(x) >= ALL (SELECT AVG(x) ...)` exists for its ties. All 882 have `IN` or a `UNION`.
`IN` is still answered if no two quotients differ only beyond their scale.

## Where MySQL rounds

| Rounds | Keeps the digits |
|---|---|
| The state of an aggregate after each row, if `GROUP BY` uses a temporary table | Groups that are read or sorted in order: by a prefix of the primary key, or beside `DISTINCT` or `GROUP_CONCAT` |
| The argument of a window or a `DISTINCT` aggregate; an aggregate under a window | `MIN` and `MAX`; a scalar subquery; a user variable |
| A materialized derived table | A condition on that table alone, which it pushes into `HAVING` |
| `INSERT ... SELECT` from the target | Any other `INSERT` |

An index on the grouped column changes MySQL's own `SUM(n / 3)` from 0.6666 to 0.6667. Ours must not, so the model is MySQL without secondary indexes.

## Wrong guesses

- **That `IN` has two behaviours.** `n / d IN (SELECT AVG(m) ...)` matched two of three rows that all hold 1 / 3, apparently by reusing the previous row's result.
- **That a join is a filter.** MySQL's hash join matches 1 / 3 with a column that holds 0.3333, and its `WHERE` does not. Such a match is rejected.
