# The speed of statements in the gateway

## Problem

Gateways spent about 500 us of CPU per point statement, and a 500-row `INSERT` ran at 8.3 per core-second. Most other statements had never been timed.

Unless stated otherwise, times are from an 8-core AMD EPYC virtual machine, old and new alternately, three runs each. Its speed varied by up to
a factor of 2 between minutes, so counts of allocations are given too.

## Point statements

My wrong guess was that the SQL engine was most of the 500 us. In a profile of prepared point reads it was about a fifth of the gateway, the
process list included; system calls were 28%, and the rest was the protocol library, TLS and the requests to the stores. Text statements spent a
further 35% on parsing and planning.

| Option | Result |
|---|---|
| A second executor for point statements | Not built. It could save at most the 4 to 6 us of a `SELECT` below, of about 200, and would repeat the engine's conversions and defaults. |
| Skipping the read that finds the socket empty after each reply | Not built. Go's poller is edge-triggered, so a pipelined request would never be read. |
| **An own process list, session variables in a struct, and no traversals of a cached plan** | Column 2 |
| **Templates: the integers and simple strings of a text statement become parameters** | Column 3, `text` |
| **Hashed `IN` lists** | Column 3, lists |

`go test -tags gms_pure_go ./internal/gateway/sqlexec -run '^$' -bench Execution`, in which no request leaves the process; us, then allocations:

| Statement | 1: before | 2: trimmed | 3: with templates and hashing |
|---|---|---|---|
| `SELECT`, prepared | 10.9, 8.5, 12.6; 49 | 7.7, 6.2, 4.8; 22 | 5.4, 6.3, 4.1; 22 |
| `SELECT`, text | 93, 65, 78; 358 | 73, 114, 71; 345 | 10.3, 6.7, 9.2; 27 |
| `UPDATE`, prepared | 40, 31, 36; 124 | 38, 35, 27; 88 | 29, 38, 29; 88 |
| `UPDATE`, text | 101, 167, 76; 427 | 125, 149, 102; 414 | 31, 28, 39; 96 |
| `IN` with 200 integer parameters | 5,158, 5,985, 5,195 | 7,346, 5,779, 5,766 | 462, 419, 499 |
| `IN` with 1,000 strings, text | 675,830, 656,680, 453,915 | 602,920, 474,601, 548,646 | 13,586, 9,298, 11,149 |

A template must behave as its literals would. I ran 13,132 inserts, updates and predicates, over 28 column types and 26 values, both ways. One
differed: the product of an `INT UNSIGNED` column and 4000000000 overflowed as a signed number. `testdata/templates.sql` keeps it. The engine's
suites and the differential test now run through templates.

## Whole statements

`go test -tags gms_pure_go ./internal/tools/bench -run '^$' -bench Statements -benchtime 1s`, statements per core-second of all nodes. Both sides have
column 2 above and the same stores, except for the allocation of scan pairs.

| Statement, clients | Before | After | Change |
|---|---|---|---|
| Point read, prepared, 64 | 1,765, 1,333, 1,880 | 1,611, 1,789, 1,793 | None; this is the noise |
| Point read, text, 64 | 1,145, 1,293, 1,309 | 1,838, 1,945, 1,941 | Templates |
| Lookup join of 500 rows, 2 | 2.6, 2.6, 3.5 | 39.6, 38.3, 33.8 | The inner rows of 8, 64, then 256 outer rows are read at once. p50 fell from 347-593 ms to 21-22. |
| `IN` with 100 ids, 64 | 58, 65, 69 | 73, 76, 70 | Hashing. The requests to 100 ranges dominate. |
| Range of 500 rows, 64 | 204, 226, 239 | 272, 267, 249 | A first page of 256 rows; pairs and result values are allocated in blocks |
| Latest 20 orders, 64 | 518, 590, 681 | 629, 584, 591 | None. Its rows were already fetched in one batch. |
| `COUNT(*)` of 100,000 rows, 2 | 3.4, 3.3, 3.7 | 5.4, 5.2, 5.0 | Pairs are allocated in blocks, in the store and the gateway |
| Top 10 of 100,000 rows, 2 | 2.4, 2.5, 2.4 | 4.2, 4.6, 3.9 | The same, and a sort that compares most rows once |
| `GROUP BY id % 10` of 100,000 rows, 2 | 1.3, 1.2, 1.8 | 4.3, 4.3, 3.7 | The same, and `%` on integers; the engine derived a decimal type for each row |

Of a 500-row `INSERT`, 87% of the CPU time was in the stores, about half of it in Pebble's memtable seeks and inserts for locks and versions
on three replicas. The gateway's planning was 1% of the total, so I left it.

## Plans that read a whole table

I timed 42 ordinary statements on 100,000 orders and 20,000 users against MariaDB 10.11, with the `mariadb` client on 8 busy cores. These are
single runs, in seconds, of which 0.07 is the connection. All results were equal.

| Statement | Before | After | MariaDB | Change |
|---|---|---|---|---|
| A join with `ORDER BY o.id DESC LIMIT 3` | 1.39 | 0.08 | 0.02 | A lookup join keeps the order of its outer key |
| `WHERE uid IN (SELECT ...)` of one row | 0.22 | 0.08 | 0.02 | The subquery runs first and restricts the key, also in `UPDATE` and `DELETE` |
| `MIN(at), MAX(at)` | 0.19 | 0.08 | 0.02 | One row is read for each |
| `(SELECT * FROM o) x WHERE id = 5` | 0.26 | 0.08 | 0.02 | The engine's rule for this is off. Restoring the column ids that it loses broke its own index assignment. |
| 1,000 inserts with `NOW()` in a transaction | 3.34 | 1.35 | 0.18 | No reads of etcd; see below |
| `COUNT(*)` | 0.17 | 0.18 | 0.04 | Open: there is no pushdown |
| `id = 5 OR uid = 77` | 0.25 | 0.26 | 0.02 | Open: there is no index merge |
| `NOT EXISTS` on an index, for 20,000 rows | 3.73 | 3.91 | 0.06 | Open: each span is one request |
| A correlated subquery in the select list, for 2,000 rows | 1.02 | 1.33 | 0.03 | Open: one round trip per row |

Large scans could use the build's block scans, which decode only the needed columns. I did not build that: their chunks are not ordered, and they
wait for admission, so a build under the latency guard would delay a query.

## Reads of etcd

I expected logins to read it. They do not. A prepare read each table twice, and now uses the version that the gateway has leased, or the current one
if binding fails. Worse, an engine rule listed all databases twice for each table of every statement that it planned in full. `information_schema`
read each table again after listing it, and failed if any table had been dropped meanwhile. A test now counts a new connection's reads, which are 0.

## A hang

The engine's `GROUP BY` reads its input on a second goroutine. If an aggregate fails while their channel is full, that goroutine blocks forever,
and the statement keeps its snapshot and its lease even after the client has gone. The gateway now groups on one goroutine.
