# A planner instead of corrections

## Problem

The SQL engine's binder and analyzer changed answers. It identified expressions by their text, resolved names in `HAVING` in another order than
MySQL, converted join keys to one side's type, typed a set operation pairwise, and lost rows of `LEFT JOIN LATERAL`. Earlier defects had been
[hidden from its rules](subquery-plans.md) one at a time, partly with regular expressions over the statement.

## Options

| Option | Result |
|---|---|
| More analyzer rules, and a list of accepted plan nodes | Not built. Names and expression identity are decided in the binder, before any extension point runs. |
| Fork the engine | Not built: the causes are spread over its binder, analyzer and executor. |
| **Bind and run queries and writes from the syntax tree** | Chosen: `internal/gateway/query`. |

The binder rejects a syntax node that it does not know. Each column and computed value has a slot in one row, so identity is a number. Operators
push rows to their consumer. A key or a hash table only proposes rows, and the written predicate decides; one is used only if it cannot miss a match
for the operands' types. The key is [chosen at each execution](key-choice.md), so a cached plan holds nothing that depends on values.

The cost is that there is no merge join, no union of two keys, and no search of all join orders. The engine still parses, and serves `SHOW`, `SET`
and `information_schema`.

## Large statements

Measured once each with the `mariadb` client, on a local cluster on a busy 32-core host.

| Statement | Engine's planner, s | Now, s |
|---|---|---|
| 19,000 additions | 15 | 0.18 |
| 2,000 unions | over 25 | 0.08 |
| 9,000 disjuncts | not measured | 1.9 |
| A join of 61 tables | not measured | 0.24 |

A prepared `SELECT` by primary key costs the same as before. In three alternating runs of `BenchmarkExecution` on that host, it took 2.8 to 3.8 us and 24
allocations, against 3.1 to 3.7 us and 23.

Small GORM 1.31 and Sequelize programs (migration, joins, groups, upserts, transactions) printed the same as on MySQL 8.4. They are not in the
repository.
