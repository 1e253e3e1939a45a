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

The causes below are model-labelled from each statement and its two answers; most were not reduced to a minimal case.

| Count | Cause | Now |
|---|---|---|
| 67 | `GROUP_CONCAT` leaves a derived table with a column's coercibility, so MySQL refuses a `UNION` (1271) | Error 1267 |
| 10 | A `BIGINT` above 2^53 in a list with a string that is no integer | Rejected |
| 10 | A `TIME` and a string parameter in a row comparison | Rejected if text and `TIME` order differ |
| 9 | `GREATEST` or `LEAST` of unlike types, used as a number | Rejected in comparisons and `DIV` |
| 8 | The digits of a quotient of a `DATETIME(6)` without microseconds | Fixed |
| 5 | The digits of a quotient under `IF` or `CASE` | Fixed in the result of an ungrouped query |
| 5 | `IN` has one collation for all elements | Rejected |
| 11 | MySQL returns 1270 (9), 1366 or 3988 | Some are still answered |
| 3 | Control characters | Fixed for windows; open otherwise |
| 1 | The digits of `AVG(COALESCE(decimal, 1))` | Open |
| 19 | Unclassified; among them `-00:00:00`, and a column compared with `-1e-30` or `0.00000000005` | Open |
| 36 | Apparently MySQL's: `NOT IN` or `<> ALL` with NULL over a derived or grouped table | Kept |
| 27 | Apparently MySQL's: `EXCEPT` and `INTERSECT` convert right rows to the left's narrower or non-null type | Kept |
| 11 | Apparently MySQL's: -1 equals 2^64-1 in `IN` and `CASE` | Kept |
| 9 | Apparently MySQL's: a temporary table truncates a value | Kept |

After these changes, 35 of those seeds, chosen for the causes that were addressed, have 4 differences instead of 54. No fresh long run has been made.

A quotient of a derived table that MySQL merges has a second, hidden column with all its digits, which operators read. Rejecting it instead would have
refused common statements such as `SUM(ratio)`. Sorts that no index can supply use a key with MySQL's `PAD SPACE` order; the others keep the index's, so that adding one changes no answer.

A failed `CREATE UNIQUE INDEX` quotes a duplicate value to an account that has only `INDEX` in MySQL 8.4 too. Ours quotes up to 10.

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
