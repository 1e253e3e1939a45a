# How much of go-mysql-server to use

## Problem

The gateway must never report an error for a statement that committed, or success for one that did not, and a query must return the same rows
with and without an index. Reading the pinned engine's source showed that its usual integration points cannot give that:

- Its handler closes the row iterator, which commits, after a query has failed; and for single-row results it drops the error of that commit.
- Its range builder sorts an `IN` list by bytes whatever the collation, and knows nothing of descending parts.
- It removes a sort only if `ORDER BY` starts at the index's first column. `WHERE customer_id = ? ORDER BY created_at DESC LIMIT 20` would read
  and sort the whole customer.
- `MAX(id)` is rewritten to `ORDER BY id DESC LIMIT 1`, which has no row for an empty table.

## Options

1. Wrap the engine's handler and implement its transaction, index and DDL interfaces, with a hook for each defect. Not built: the list above
   came from one reading, and each hook depends on the order of calls inside the engine.
2. Use the engine only to bind, analyze and run a plan. The gateway has its own protocol handler, transactions, DDL and access paths. Chosen.

The engine never sees a transaction. A statement's writes are collected per row key and reach the transaction when it has succeeded. That gives
statement atomicity, keeps a statement from reading its own writes, lets values be swapped under `UNIQUE`, and batches the duplicate checks.
Access paths may return too many rows, and the engine applies every predicate again, so an imprecise bound costs time but not correctness.

## Bugs that the tests then found

All were in the engine's evaluation or protocol library, so the index and the table scan agreed with each other and were both wrong. Comparing
the two would have found none of them; scripts with expected rows and the differential test against MariaDB did.

| Symptom | Cause | Fix |
|---|---|---|
| `name IN ('A')` misses `'a'` in a case-insensitive column; so does `<=>` | Both ignore the collation | Rewritten to equalities |
| `y.id = x.id / 2` joins 0.5 with 1 | A join key is rounded to the column's type, and the predicate is dropped | Keys reach the table unconverted |
| `DECIMAL(5,2)` 1.23 equals 1.234 | The literal is rounded when it is bound, and again when it is compared | The literal becomes a sum; the column gets an unrounded type |
| `NOT IN (-1, 18446744073709551615)` drops the value below the maximum | Mixed signedness is compared as float64 | Compared as decimals |
| `LIKE 'a\_%'` matches `'ab'` | The parser drops the backslash | It is doubled before parsing |
| `status >= 'z'` on an `ENUM` compares positions | | Compared as strings |
| Statements after a failed one in a multi-statement query still run | The library runs the remainder | No remainder after an error |
| `REPLACE` reports the insert id of an earlier statement | | Reset unless the statement used `AUTO_INCREMENT` |

Found by reading, with a test each: `UPDATE` skips a change from `'a'` to `'A'` because the rows are equal under the collation, and no comparison
ignores trailing spaces under a `PAD SPACE` collation.

My wrong guess was that giving a decimal column an unrounded type would be enough. The same queries still failed, because the binder had already
rounded the literal.

## Plan cache

In a CPU profile of the gateway under `workload run`, binding and analysis were 26% of the samples. A session now keeps the analyzed plan of a
prepared statement on one table, with placeholders for the parameters, and recomputes only the key spans. The statement must use syntax from a
short list, because the engine folds `NOW()` and variables into constants and keeps the first pattern of a `LIKE`.

Measured with 20,000 executions in an open transaction on a row that it had written, so that no request leaves the process; process CPU time,
alternating, three runs each, 3 cores of a busy 32-core AMD EPYC host:

| Statement | Planned each time | Cached plan | Allocations |
|---|---|---|---|
| `SELECT` by primary key | 73, 80, 85 us | 11, 16, 16 us | 396 to 73 |
| `UPDATE` by primary key | 62, 63, 66 us | 21, 24, 24 us | 311 to 119 |

The alternative was a second executor for simple statements that bypasses the engine. It was not built: it could save at most what is left in
the third column, while system calls for the client and the stores were 23% of the gateway's profile by then, and it would duplicate the engine's
conversion and default rules.

## Round trips inside one statement

Timing statements that no benchmark had used showed that the engine asks for one row at a time. Measured with the `mariadb` client on a local
cluster on 3 cores of a busy AMD EPYC host. The first four rows are single runs.

| Statement | Before, s | After, s | Change |
|---|---|---|---|
| Plain `INSERT` of 2,000 rows with a unique key, for comparison | 0.50 | 0.33 | None; this is the noise |
| The same with `IGNORE` | 4.8 | 0.31 | Duplicates are searched 256 rows ahead |
| The same with `ON DUPLICATE KEY UPDATE` | 9.6 | 0.34 | The same |
| `REPLACE` of 2,000 rows | 1.7 | 0.08 | The same |
| `IN` with 2,000 values on an index | 1.13, 1.02, 2.03 | 0.17, 0.17, 0.20 | Up to 32 spans are started at once |
| `SUM` over 1.9 million rows | 1.72, 1.35, 2.54 | 1.67, 1.82, 2.11 | Requesting the next page ahead. No gain here, so it was dropped. |

A store also decoded a whole block for each key of a batch, 87% of its profile while an index lookup fetched the rows of the largest customer. It now
decodes a block once for consecutive keys. A lookup join still waited for each row, 1.3 s for 2,000 rows; see [statement-speed](statement-speed.md).
