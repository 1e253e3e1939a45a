# Random statements against MySQL 8.4

`test/differential` runs each statement on MySQL, on tables with random indexes, and on the same tables without. It replaced the comparison with
MariaDB. The goal, a million statements without a difference, is not met.

## Result

Measured at commit f369088 against MySQL 8.4.2, with fresh seeds from 4,000,000 on four VMs of 8 cores and from 1,800,000 on a shared host.

| Outcome | Matching types | Mixed types |
|---|---|---|
| Executions | 610,416 | 610,193 |
| Other rows with an index than without; a crash | 0 | 0 |
| Not MySQL's answer | 0 | 5 |
| Rejected with 1235 | 1.66% | 18.85% |
| A value fails only with or only without an index | 51 | 1,319 |
| A value fails only in MySQL | 46 | 2,261 |
| MySQL gives our answer only under another plan, or when prepared again | 114 | 165 |

The table omits one process that stalled in MySQL after about 130,000 executions, with a sixth difference. At commit 5bba2f9 there were 231
differences in 1.19 million, and 0.9% and 17% were rejected. Runs between the two had 14 and 13 differences in about 1.3 and 1.4 million.

The six have five causes, which commit 8c2e025 rejects:

| Construct | MySQL |
|---|---|
| `u >= ALL (SELECT u ...)` with a value of 2^63 or more | Returns more rows than `u >= (SELECT MAX(u) ...)` |
| `NULLIF(-0.01, set_column)` | Returns NULL, although `-0.01 = set_column` is false |
| `1 / ABS(datetime)` | Prints 0 |
| `FIELD(...)` in a list that is compared with a string | Error 1270 for the collation of an integer |
| A parameter outside latin1 in a list of numbers | Error 3988, for some types of the other elements |

At that commit, 657,338 executions on seeds from 5,000,000 had two differences. No index changed an answer, and 1.65% and 19.10% were rejected.

These, and three differences from the [review](review-of-gateway.md), are now cases of `regressions_test.go`:

| Statement | MySQL | Change |
|---|---|---|
| Seed 5000117: `INSERT ... SELECT n + id * time3` into a `VARBINARY` | Stores any computed `DECIMAL` unpadded (`2`, not `2.000`), unless a temporary table has held it. Fractional seconds have 0 or 6 digits. | Fixed. Rejected through a merged derived table or an aggregate, whose slots hold padded values. |
| Seed 5001197: `time IN (NULL, CAST('23:59:59' AS TIME))` | Misses the equal row, also without the join or preparation, and with a typed NULL. It finds the row for `TIME '23:59:59'`. | Rejected |
| `0X41`, `0x` | Reads an identifier | Fixed |
| `2 ^ 1 \|\| 0` under `PIPES_AS_CONCAT` | Concatenates first | Rejected by token, because the syntax tree does not distinguish `\|\|` from `CONCAT` |
| `COALESCE(@v, 'a') = 'A'` after `SET @v = NULL` | Keeps the variable's previous type and collation; a new variable is binary | Rejected. Storing a binary NULL would also change the type in comparisons and in `EXECUTE ... USING`. |

Two variants outside the grammar also differed, and were rejected after the run below:

| Statement | MySQL | Here |
|---|---|---|
| `SELECT @v UNION SELECT 'a' UNION SELECT 'A'` after `SET @v = NULL`. A derived table and a subquery also lose the binary type. | 3 rows | 2 rows |
| `(SELECT 2 + 7 * price ...)` with a price of 0.000, inserted into a `VARCHAR` | `2` | `2.000` |

At commit b1e9625, 422,219 executions (211,812 with matching types) had no wrong answer, no rows changed by an index and no crash; 1.58% and 19.03% were rejected.
In 79, MySQL agreed only on a retry. A value failed under only one plan in 487, and only in MySQL in 738. Two processes shared 6 cores, with
`-seed 6100000` or `6200000` and `-seed-count 90000 -duration 11m30s`. The earlier rate predicts about one difference, so this run does not show a lower rate.

Every long run has found new causes, and about 60 of 280 hand-written statements outside the grammar were wrong before they were
[fixed](review-of-gateway.md). Widening the grammar should find more than further seeds.

One statement (seed 3364045) kept a gateway busy for over 10 minutes: it joins three copies of a common table expression under
`x < NULL XOR ...`. MySQL returned no rows without that delay, presumably because it folds the condition. That folding is not implemented; `KILL QUERY` and `max_execution_time` end a join of that shape (`checkJoinCancellation`). MySQL itself crashes on some statements;
the test then restarts it and ends the seeds that were running.

A quotient of a derived table that MySQL merges has a second, hidden column with all its digits, which operators read. Rejecting it instead would have
refused common statements such as `SUM(ratio)`. See [quotient digits](quotient-digits.md).

A failed `CREATE UNIQUE INDEX` quotes a duplicate value to an account that has only `INDEX` in MySQL 8.4 too. Ours quotes up to 10.

## What it found

- A key on `DECIMAL(30,10)` missed values that equal a `DOUBLE`. This was the only answer that an index changed, once in 347,000 executions, so the
  9,000 of `make test` are no substitute for a long run.
- Quotients lost digits through `AVG`, `UNION` and `INSERT`.
- `HAVING` took an alias for a derived table's repeated column, and an aggregate's `TIME` was compared like a column's.
- `REPLACE` miscounted an identical row, and `GREATEST` returned the first of equal strings.

## Where MySQL is no oracle

After a difference, the test asks MySQL again with fewer optimizations, and accepts any of its answers. It also prepares the statement again,
because MySQL keeps the type of an earlier NULL parameter. The grammar omits constructs that MySQL often
answered wrongly: `LATERAL` with `EXCEPT`, `INTERSECT`, `OFFSET` or `GROUP BY`; `MIN` and `MAX` over a window's own sort key; a `TIME` in a list of
strings; and lists of rows with NULL or unlike types.

## Strictness of the comparison

These findings come from reading the test.

| Rule | Finding |
|---|---|
| The retry prepares again | Strict: it uses the same statement and arguments, needs an equal answer, and cannot excuse a difference that an index causes. |
| Where one string stands for several equal ones, `\x01` is ignored, and `\x00` in text | Too broad. Like the case folding, it covers every column of such a query, also under collations that give these bytes a weight, and the comparison with and without indexes. Other queries and written tables keep these bytes. |
| MySQL restarts after a crash | Recorded differences still fail the test. However, a seed's set-up or `COMMIT` error from the gateway is only logged if MySQL is down too, and the number of seeds that end early has no limit. |
