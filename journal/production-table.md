# A production table

## Problem

Builds had been tuned on five freshly loaded integer columns, without another index, under single-row statements. A table in service has none of those properties.
`rangefill bench --scenario production` has aged rows of 3.3 KB, five indexes, transactions on four tables, index reads, a purge, a row with 2,000 updates/s, and the binlog.
It builds `(customer_id, created_at)`, and then a unique index on text of 160 characters, during which a store is killed.

## Choices in the scenario

- **The guard applies to each class.** The hot row is four fifths of the writes, so a combined p99 would hide the others. The price is noise: a build of 0.6 s sees 6 purges.
- **The second baseline has the same fault**, at the same offset, and is as long as the build. It is not quite equal, because the restarted store may lead fewer ranges by then.
- **No slow disk.** Limiting one needs root and a control group, so that fault is left to the runs on separate machines.
- **Aging uses a retention of 2 s**, and the meta nodes restart with the default before the builds. Four waits of a minute would otherwise dominate a run.
- **A failure of the first draft.** A new order read its balance from the snapshot and then wrote it. That is a documented conflict, and failed 2 of about 12,000 transactions without any build. It now locks the row.

## Result

Measured with `--rows 500000`, alternately, on a 32-core AMD EPYC virtual machine with one disk. The d859ed1e nodes ran under `--node-binary`, without a binlog. The virtual cores waited
for 182, 869 and 14 s in its three runs, and for 176, 35 and 11 s in those of 787670f4, of about 8,000 core-seconds each. Every index was verified.

| | d859ed1e | 787670f4 |
|---|---|---|
| First index, s | 19.0, 22.5, 21.2 | **0.67, 0.55, 0.56** |
| Plan; scan; ingest; finalize, median | 21.0; 0.08; 0.07; 0.07 | 0.32; 0.11; 0.07; 0.08 |
| Guard held | 0 of 3 | 2 of 3 |
| Text index, s | 40.8, 46.1, 43.9 | **1.68, 1.51, 1.39** |
| Plan; scan; ingest; validate; finalize, median | 28.7; 1.07; 0.49; 13.6; 0.12 | 0.36; 0.51; 0.34; 0.20; 0.08 |
| Bytes per entry; read from disk per row | 335; 6,500 to 6,700 | 195; 430 to 510 |
| Guard held | 0 of 3 | **0 of 3** |
| Transactions served | 99.8%: most purges time out | All |

The p99 of each class on 787670f4, in ms, as during the build (baseline), medians:

| Class | Before the first build | First index | Text index, with the fault |
|---|---|---|---|
| `order_read` | 5.8 | 6.7 (5.4) | 55 (63) |
| `index_read` | 10.7 | 13.7 (10.0) | 131 (47) |
| `new_order` | 58 | 56 (51) | 211 (168) |
| `order_change` | 38 | 41 (31) | 175 (108) |
| `purge` | 32 | 27 (30) | 146 (55) |
| `hot_row` | 14.8 | 17.2 (12.1) | 23 (26) |

**The limit**, projected. The first index reads 9 bytes per row and writes 5 to three replicas, 11 MB in all, which takes under 0.02 s at 1 GB/s. The text index reads 120 bytes, and writes about 150 to two
runs and three replicas: 0.4 GB, or 0.4 s. Both builds are within twice that plus 2 s, but at this size that allowance decides, and not the rate.

**Where the time goes.** Half of the first build is its plan, in which two schema versions wait for the open transactions. During the text build the stores used 12 s of CPU, the gateways 7.7, the workers 2.8 and meta 2.5, about half
of the machine, and about four fifths of that served the traffic. The builds are too short for a tail. Under the fault, a class's p99 is that of the failover, and depends on which ranges the dead store led.

## The worst gap was a plan

**Wrong guess: compaction of the aged rows.** It took a tenth of a store's CPU in a profile with a retention of 3 s, and the scan 2%.
The purge is `DELETE ... WHERE canceled_at IS NOT NULL ORDER BY canceled_at LIMIT n`, and `IS NOT NULL` was no range of an index. Each purge read and locked the 97% of rows without a value, for 2 to 10 s.
It held a schema lease meanwhile, and a build waits for those at every change of state. With the range, a purge takes 10 ms. The waits are nearly all of the difference in time above, though the change was not timed by itself.

The other gaps, each by itself: [long columns](wide-rows.md#every-column), [dead entries](empty-spans.md), [expensive keys](index-kinds.md#json-paths-and-text) and [plans](key-choice.md#covering-indexes-and-expressions).

## Not measured

Separate machines, capped disks, more data than memory, and a small block cache. The projection for 40 TB still rests on bytes per row.
