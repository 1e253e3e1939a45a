# Random statements against MySQL 8.4

`test/differential` runs each statement on MySQL, on tables with random indexes, and on the same tables without. It replaced the comparison with
MariaDB. The goal, a million statements without a difference, is not met.

## Runs without the excuse for error 1366

| First seed | Executions | Differences | Rejected with matching types |
|---|---|---|---|
| 8100000 | 160,092 | 4, of which [2 were changed by an index](bugs/column-bound-loses-rows.md) | 1.82% |
| 7002 | 48,017 | 0 | 1.56% |
| 8200000 | 202,096 | 0 | 1.71% |
| 8400000 | 418,780 | 4, with 3 causes | 1.55% |

None needed that excuse. All but that of seed 8400224 were [fixed](bugs/values-differ-from-mysql.md) after their run, as were the type differences of `TestNestedExpressions` below.

## Result of the strict comparison

Measured against MySQL 8.4.2 on 6 cores of a heavily loaded host, while the [fixes](bugs/conversions-of-operands.md) were made. Each cell is matching types, then mixed types.

| Outcome | From seed 7100000 | From seed 7200000 | From seed 7300000 |
|---|---|---|---|
| Executions | 37,892; 37,148 | 42,738; 43,312 | 24,436; 24,585 |
| Equal | 37,052; 28,196 | 41,740; 33,208 | 23,908; 18,857 |
| Rejected | 1.65%; 19.01% | 1.74%; 18.75% | 1.56%; 19.00% |
| Equal errors | 140; 854 | 173; 926 | 92; 505 |
| Rejected, and an error in MySQL | 3; 665 | 8; 710 | 4; 341 |
| Only MySQL evaluates a failing value | 0; 148 | 7; 133 | 0; 91 |
| Another of several equal strings | 55; 47 | 51; 45 | 40; 21 |
| Only one plan evaluates a failing value | 3; 72 | 1; 90 | 3; 51 |
| Only the cluster evaluates a failing value | 0; 65 | 1; 64 | 0; 28 |
| MySQL agrees under another plan | 10; 13 | 13; 6 | 7; 7 |
| Another value fails first | 0; 16 | 0; 4 | 0; 8 |
| Wrong | 3; 3 | 1; 1 | 0; 0 |
| MySQL agrees when prepared again | 0; 4 | 0; 2 | 0; 0 |
| Other trailing zeros of IF or CASE | 0; 0 | 0; 0 | 0; 4 |
| Wrong error | 0; 2 | 0; 0 | 0; 0 |

No index changed an answer, and nothing crashed. Of the 8 wrong answers of the first two runs, 6 were the trailing zeros of `IF` or `CASE`, which then became an excuse.
The other two, and both wrong errors, are fixed. An earlier run of 20,000 found the errors of mixed collations. The goal of a million after the last fix is still open.

`TestNestedExpressions` ran 1,000,000 expressions on each of the seeds 7002 and 7003, and rejected 2.0%. Of 15 differences, 3 were values and are now rejected, and 1 came from the test,
which omitted the gateway's rounding of a branch. The other 11 remain: equal values whose type is `DECIMAL` for `BIGINT` or the reverse, 10 of a negated negative constant and one of
`GREATEST` over an unsigned `GREATEST`. Seeds 5 and 7001 had none in 100,000 each.

## Earlier results, with a looser comparison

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
| `t >= ALL (SELECT t ...)` of a `TIME` column that holds `100:00:00` (seed 12000175) | True for `23:59:59` |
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
`x < NULL XOR ...`. MySQL returned no rows without that delay, presumably because it folds the condition. That folding is [now implemented](bugs/quadratic-queries.md); `KILL QUERY` and `max_execution_time` end other joins of that size (`checkJoinCancellation`). MySQL itself crashes on some statements;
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

A review found that the test ignored case and accents in all columns of many queries, all trailing zeros, the sign of zero and error numbers. It counted any error as a rejection,
did not compare a plan whose sibling had failed, and accepted MySQL's answer for literals in place of parameters. Now each plan is compared with MySQL byte for byte, or by
its error number; only 1235 is a rejection. `TestComparisonIsStrict` checks the comparison itself. Each remaining excuse is counted, and `-output-directory` lists its statements.

| Excuse | Reason | Scope |
|---|---|---|
| Another of several equal strings | SQL does not say which stands for a group, an extremum or a tie. | Only those columns, but still under any collation |
| Other trailing zeros | MySQL pads `IF` and `CASE` only in a temporary table, which a key can remove. | `DECIMAL` columns of a statement with either; never between our two plans |
| A value fails on one side, under one plan, or before another error | SQL does not say for which rows an expression is evaluated. | 12 error numbers, and 1235 under one plan |
| MySQL agrees under another plan, or when prepared again | It contradicts itself. | The same arguments and protocol |
| MySQL fails in a temporary table, or crashes | It gives no answer. | Only MySQL's own errors end a seed, and about one crash in 100 seeds is allowed. |

The errors 1267, 1270 and 1271, an illegal mix of two, three or more collations, count as equal. Rejections are limited to 2% with matching types and 22% with mixed ones.
The grammar still omits the constructs listed above.
