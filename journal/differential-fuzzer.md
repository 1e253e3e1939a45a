# Random statements against MySQL 8.4

`test/differential` runs each statement on MySQL, on tables with random indexes, and on the same tables without. It replaced the comparison with
MariaDB. The goal, a million statements without a difference, is not met.

## Result

Measured at commit 5bba2f9 against MySQL 8.4.2, with 1,191 fresh seeds of 1,000 executions, starting at 500000, 600000, 700000 and 800000. It took 20
minutes on 12 cores of a busy 32-core host.

| Outcome | Matching types | Mixed types |
|---|---|---|
| Executions | about 595,000 | about 595,000 |
| Other rows with an index than without; a crash | 0 | 0 |
| Not MySQL's answer | 112 | 119 |
| Rejected with 1235 | 5,273 (0.9%) | 103,312 (17%) |
| A value fails only with or only without an index | 6 | 1,308 |
| A value fails only in MySQL | 32 | 2,300 |
| MySQL gives our answer only under another plan | 348 | 269 |

In 78 of the 231 differences MySQL returns an error, such as 1270 or 1271 for mixed collations. The others were sampled, not all classified.

- Ours: the digits of a quotient under `IF`, and of `AVG(COALESCE(decimal, 1))`; three types in one `IN` or `GREATEST`; control characters under `PAD SPACE`.
- Apparently MySQL's: -1 equals 2^64-1 in `IN` and `CASE`; `NULL NOT IN` an empty correlated derived table is not true; `EXCEPT` converts its right
  rows to the left's narrower or non-null type; `IN` compares `TIME` expressions as text.

Twice a long run ended early. In the one whose log was kept, MySQL closed all connections; the cause was not found. Continue with later seeds.

## What it found

- A key on `DECIMAL(30,10)` missed values that equal a `DOUBLE`. This was the only answer that an index changed, once in 347,000 executions, so the
  9,000 of `make test` are no substitute for a long run.
- Quotients lost digits through `AVG`, `UNION` and `INSERT`.
- `HAVING` took an alias for a derived table's repeated column, and an aggregate's `TIME` was compared like a column's.
- `REPLACE` miscounted an identical row, and `GREATEST` returned the first of equal strings.

## Where MySQL is no oracle

After a difference, the test asks MySQL again with fewer optimizations, and accepts any of its answers. The grammar omits constructs that MySQL often
answered wrongly: `LATERAL` with `EXCEPT`, `INTERSECT`, `OFFSET` or `GROUP BY`; `MIN` and `MAX` over a window's own sort key; a `TIME` in a list of
strings; and lists of rows with NULL or unlike types.
