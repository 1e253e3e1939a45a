# Scans on column blocks

**Problem.** Users run a query without its index first. In 3983302 the stores turned column blocks into rows, and one gateway thread fetched, decoded and
interpreted them: `COUNT(*)` took five times as long as a whole index build.

**Method.** All figures are measured on a shared 32-core VM with a load average of 15 to 80, with 3 stores and 1 gateway on tmpfs. *Reserved* means 10 logical cores that nothing
else was scheduled on; others had to compete for 22 cores and are only indicative. The table is `rangefill workload init --rows 20000000 --seed 401918494`, and the command is
`go run ./test/scans OLD_DSN NEW_DSN`, which alternates the servers and compares their answers. Query numbers are the lines of its `queries.sql`.

## Result

Reserved, in ms, median (range) of three runs, or a single run. 3983302 aged the table (`--state aged`), and a copy was upgraded. Those two clusters were restarted alternately, so each
of their runs is a first one, and their answers were not compared. The new figures precede the limits for a busy gateway, which do not apply without traffic.

| Query | Loaded, 3983302 | Loaded, new | Aged, 3983302 | Aged, new |
|---|---|---|---|---|
| 1: `COUNT(*)` | 9,410 (9,259-9,458) | 96 (95-107) | 9,992 (9,876-10,427) | 202 (192-237) |
| 2: two comparisons | 19,264 (19,119-20,239) | 242 (229-261) | 18,412 | 245 (232-307) |
| 5: few groups | 21,308 (21,051-22,541) | 278 (270-294) | 21,211 (20,162-21,343) | 303 (285-310) |
| 6: a group per customer | | 1,356 (1,205-1,486) | 26,204 | 1,111 (1,036-1,125) |
| 7: `COUNT(DISTINCT)` | | 984 (964-1,024) | 23,039 | 851 (822-907) |
| 9: top 10 | | 324 (323-349) | | 327 (293-359) |
| 10: arithmetic | | 446 (423-507) | 39,402 | 422 (395-439) |
| 13: `DOUBLE` sum and deviation | | 8,503 (8,382-8,564) | 30,835 | |

The same command and loaded table on an idle 32-core AMD EPYC virtual machine, on disk, in three alternating runs with equal answers:

| Query | 3983302 | 5b0e5411 | Ratio |
|---|---|---|---|
| 1 | 8,642 (8,269-9,191) | 123 (112-153) | 70 |
| 2 | 15,907 (14,321-16,453) | 163 (160-198) | 98 |
| 5 | 16,983 (15,891-17,372) | 160 (152-164) | 106 |

On 5b0e5411 alone, the medians of queries 1 to 13 were 113, 161, 202, 185, 175, 752, 619, 140, 193, 193, 178, 256 and 6,621 ms.

## Why the rows are right

No store rule is new. A query sends the `ScanBlocks` of backups and `index verify` with its own snapshot timestamp. Any replica serves it after a read index, which also voids the leader's
timestamp cache, so no one-phase commit lands below that timestamp. A lock ends a chunk and is resolved. A retry resumes at a key, so splits, moves and lost replies neither skip nor repeat a row.
A pause past the safe point fails the read, as it does by rows. An index page is checked against the schema lease after it is read.

The stores lack a transaction's own writes, so a transaction that has changed the table stays on rows. So does every read that locks or that the commit validates.
An open transaction records its first 65,536 rows and then the whole table, so it switches only after those and gets no new conflicts.
`TestBlockScans` fails without the test for own writes, with a fresh timestamp for each page, and without that record. The simulation does not run SQL, and covers only `ScanBlocks` itself.

## Decisions

**When to switch.** An estimate would cost small queries a round trip. A scan instead reads two pages by rows, and hands over the rest. With that rule alone, `SELECT * ... LIMIT 1500` on
3.3 KB rows rose from 126-144 to 174-253 ms, so a `LIMIT` up to 16,384 now delays the switch.

**Pages, not streams.** A request ends after about 2 MB, and no stream waits for the client. A slow reader therefore pins no snapshot of Pebble.

**The order of one thread.** Rows, groups and ties keep the order of the row path, so tests compare text. A sum of doubles stays on one thread, because
partial sums would differ between runs; that is query 13. If a filter fails or warns in a chunk whose rows go to the statement, the statement's thread filters it again, and so reports only what precedes its `LIMIT`.
Under a parallel aggregate, warnings have no fixed order.

**One evaluator.** The interpreter in `scalar` has many special cases, and a second set of kernels would drift from it. Workers run copies of it, and avoid calling it:

| Technique | Effect, contended |
|---|---|
| A comparison of a column with constants is a step function. The interpreter evaluates a few values, and those between two of one step reuse the result. | A binary search per row was 22% of the gateway's profile. One pass per interval replaced it. |
| Results are cached by the bytes of a single column | A filter on `CHAR(3)` in 100,000 wide rows: 3,087-3,323 ms by rows, 61-87 on blocks, with the gain of the projection |
| Partial groups compare stored bytes; the statement merges `a` and `A` | Not measured alone |
| Exact arithmetic on `int64` vectors, through the interpreter's own `applyIntegerOperator`; an overflow sends the batch to the interpreter | Query 10: 2,369-4,532 to 439 ms |
| `DATE` or `YEAR` is evaluated only at a batch's extremes if they agree; with the above | Query 11: 3,236-5,118 to 438 ms |
| Linear probing in place of Go's map for one key | Query 6: 1,715-2,812 to 1,430 ms, within the noise |

Wrong guess: that the interpreter on many threads would do for arithmetic. It takes about 400 ns per row for two operators and a comparison.

**Descending keys.** Stores have no reverse block scan. `ORDER BY id DESC LIMIT n` continues as a top-N over the remainder, once it has spent a tenth of that cost: query 12 fell from 28.8 s to 0.43 s, contended.

**Admission.** Reserved, three runs of 5 s: `workload run --rate 1500`, beside one client that repeats a `GROUP BY` and a second that runs it three or four times. The first two variants alternated; the third ran later.

| Limits | Read p99, ms | Write p99, ms | Scan, s |
|---|---|---|---|
| No scan | 2.9-4.1 | 3.9-5.4 | |
| None | 48-72 | 78-110 | 0.47-0.59 |
| A quarter of each busy store's threads, three quarters of the gateway's (3a5b3435) | 15-31 | 24-40 | 0.57-0.65 |
| Also a quarter of a busy gateway's threads, and as many concurrent reads (chosen) | 3.9-4.9 | 5.0-6.8 | 1.6-1.7 |

Wrong guess: that idle processors in the gateway would suffice. TLS and copying run outside of both limits. The class is separate from that of builds, whose budget may be paused.

**Evaluation stays in the gateway.** Reserved, over loopback, with three evaluating threads:

| Query | MB sent | Gbit/s | CPU ms of the gateway | CPU ms of the stores |
|---|---|---|---|---|
| 1 | 31 | 2.3 | 76 | 193 |
| 2 | 61 | 1.5 | 630 | 303 |
| 3, all columns | 169 | 3.8 | 916 | 490 |
| 5 | 62 | 1.6 | 726 | 320 |

The gateway's CPU is the limit here. Projected: a link of 10 Gbit/s takes over at 7 to 15 busy cores, or 150 to 400 million rows/s, and one of 1 Gbit/s at once.
No real link was measured. Evaluation in the stores would pay beyond that, and would put the SQL engine's expressions into their protocol.

## Hash joins

With block scans, a quarter of the gateway's time in CH-benCHmark went into filling hash tables, at three allocations per row. They now fill pages. A join that hashes no longer copies
its outer rows into batches, or evaluates again the inner table's own filter and equalities of integers. Calls take their state from a pool. These were not measured singly.

go-tpc 1.0.7, `tpcc --warehouses 2 prepare` and `ch prepare`, dumped into MySQL 8.4.2 with a buffer pool of 1 GB and analyzed. All 22 answers equal MySQL's; those of Q11, Q21 and Q22 are empty.
Medians of three alternating runs, in ms. Q1 to Q17 are reserved, and the others contended.

| Query | Ours | MySQL | Query | Ours | MySQL |
|---|---|---|---|---|---|
| 1 | 53 | 830 | 12 | 1,096 | 1,015 |
| 2 | 772 | 2,830 | 13 | 123 | 468 |
| 3 | 228 | 195 | 14 | 1,765 | 2,061 |
| 4 | 642 | 627 | 15 | 2,945 | 7,096 |
| 5 | 1,500 | 1,843 | 16 | 1,666 | 1,557 |
| 6 | 34 | 319 | 17 | 891 | 3,796 |
| 7 | 1,211 | 778 | 18 | 1,804 | 4,178 |
| 8 | 725 | 736 | 19 | 1,180 | 3,966 |
| 9 | 745 | 3,565 | 20 | 407 | 1,881 |
| 10 | 1,763 | 2,343 | 21 | 818 | 729 |
| 11 | 534 | 1,683 | 22 | 141 | 102 |

**Not built.** Writes and `INSERT ... SELECT` on blocks; parallel joins; fetching the other columns only for selected rows, for lack of which
`SELECT * ... ORDER BY ... LIMIT 10` on 62 columns gains only 6x; a parallel final merge of groups.
