# What a build's disturbance consists of, and the third controller

## Problem

After [bulk isolation](bulk-isolation.md), 100 million rows took 2.0 s idle and 5.4 s under traffic. The aim was 2.3 s, which is 0.36 times 3983302,
with the guard held at any load. **The time was missed.** No switch below removed the disturbance, and the controller can only choose a point between time and latency.

Figures are measured on otherwise idle 32-core AMD EPYC virtual machines with the cluster and traffic of `rangefill bench --scenario live --rows 100000000`. In the experiments,
temporary switches selected a variant, and one cluster built and dropped the index repeatedly, in random order and without verifying it. Their baselines last 1.5 s.
Latencies are in ms. Equal builds differ by a quarter in their p99.

## What a sync waits for

`perf record -a` traced the block and scheduler events of 2.3 s of a build at c8e8d15, with requests of 512 KiB. The file system is ext4 without a journal, and the disk has no FUA.

| Request | Per second | Mean, us | Share of the disk's time |
|---|---|---|---|
| Write of a log | 6,616 | 176 | 27% |
| Write of its inode, whose modification time changes every 4 ms | 2,265 | 181 | 9% |
| Flush, of which the kernel sends one at a time | 4,730 | 128 | 26% |
| Point read | 1,037 | 221 | 6% |
| Bulk read | 393 | 283 | 4% |
| Bulk write | 1,158 | 283 | 16% |

So a sync passes the queue about three times, and a kernel thread, which waits 44 us for its core, issues each further step. It waits for no journal and
no allocation: the log's files are already recycled, and written with `O_DIRECT` and `RWF_DSYNC`.

## Switches

Fixed budgets at c8e8d15, without the scrub. Without a build, a sync takes 0.43, and writes have a p50 of 4.2 and a p99 of about 10.

| Variant | Seconds | Mean sync | Write p99 |
|---|---|---|---|
| Requests of 512 KiB, half of the workers' threads | 3.4, 3.4, 3.6, 3.6 | 0.72 to 0.81 | 18.8, 14.8, 17.7, 19.9 |
| No syncs of bulk files | 3.6 | 0.86 | 19.5 |
| Segments only in the page cache (a bound) | 2.4, 3.1 | 0.58, 0.80 | 16.8, 27.7 |
| The log without flushes (a bound; baseline 9.7) | 3.2, 3.7 | 0.39, 0.41 | 13.3, 14.1 |
| The log synced by a blocking thread (baseline 11.4) | 3.5, 3.8 | 0.95, 1.03 | 16.5, 19.9 |
| `GOMAXPROCS=16` and no timer slack in stores | 3.6, 4.0 | 0.72, 0.79 | 16.0, 17.5 |
| The stores' bulk threads under `SCHED_IDLE` | 5.5, 6.0 | 0.58, 0.68 | 12.4, 15.7 |
| Requests of 1 MiB, all threads | 2.9, 3.0, 3.5 | 0.81 to 0.97 | 20.8, 20.8, 22.0 |
| That with `GOGC=400` in stores | 3.0 | 0.90 | 19.5 |
| No pacing | 2.2 | 1.22 | 284 |

Keeping all nodes off the core of the disk's interrupt gave 15.7 at 3.4 s in a first build, and 19 to 26 in later ones. In those, changing a worker's affinity had probably
kept it from entering `SCHED_IDLE`, so they say nothing.

A second series met a contended host, where the mean sync was about 0.7 plus 0.2 per stolen core in every variant. Allowing for that, none of these gained, in one or two builds each:
holding a bulk request back for up to 0.5 ms while logs sync, a short time slice for workers, a long one for the stores' bulk threads, niceness 4 and 10 for stores, no affinity,
two cores for a store's bulk threads, more gateway threads, and no polling of the job by the benchmark.

## Synthetic neighbours

A C program ran for 1.8 s beside the traffic, without a build. From here on, indexed writes commit in one round.

| Neighbour | Mean sync | Write p50 | Write p99 |
|---|---|---|---|
| None, before and after | 0.44, 0.43 | 2.8, 2.9 | 8.2, 7.9 |
| Direct writes of 512 KiB at 400 MB/s | 0.49 | 3.0 | 7.7 |
| The same at 800 MB/s, the rate of an ingest of 2 s | 0.68 | 3.5 | 9.6 |
| Direct reads at 800 MB/s | 0.51 | 3.0 | 7.7 |
| 7 and 14 threads under `SCHED_IDLE` that copy 64 KiB | 0.46, 0.50 | 3.1, 3.4 | 8.6, 9.5 |
| 7 and 14 such threads that copy 32 MiB | 0.66, 1.19 | 5.3, 9.6 | 14.9, 25.1 |
| 4 threads at normal priority that copy 64 KiB | 0.47 | 3.0 | 24.3 |

A repetition confirmed the rows of the disk; its other rows lost up to 7 cores to the host. The last row [did not repeat](core-yielding.md#three-errors-of-method).

**Wrong guess: the disk dominates.** The mean sync predicts the p50, but it also rises without any bulk I/O, presumably because the hypervisor's disk thread and the
stores miss the shared cache. The disk's traffic alone would fit the guard twice. A build adds three such costs: its I/O, its memory traffic, which no priority
isolates, and the stores' bulk threads, on whose cores this kernel wakes statements although 11 cores are idle on average. A store's poller is busy 60% of the time without a build, so it amplifies each.

## The roofline

A build costs 19 s of CPU in the workers and about 14 s in the stores. It raises the write p99 by about 2.5 ms at 5.5 s, by 3.4 at 4.7 s, and by 6.6 at 3.05 s, where the guard allows 4.
So a build of **3.8 s** would hold the guard in half of the runs, and one of about 5 s in nine of ten (projected). Time and latency trade almost inversely, so 2.3 s needs less than half of the
bytes and CPU time per row, or workers on another host.

## The controller

| Change | Evidence |
|---|---|
| The scrub no longer yields to bulk work | It ran at full rate only in the baseline, which favoured the guard. |
| `bench` keeps the churn running in the baseline | The churn's own stalls had counted against the build. |
| A probe's p90 is derived from its median | In one series, probes' p90s were 5.1 to 6.4 and their medians 3.5 to 4.1, against 6.7 and 4.0 after the build. The ratio of the two is the same without the index. In the model, the mean budget rose from 0.30 to 0.33, where 0.5 is the limit. |
| At most 0.3 until the first probe | The budget grew while a build planned. The worst 100 ms at the start of a first build's scan had a p99 of 17 to 31 with 0.4, and of 13 to 16 with 0.25. |
| The p90 may use 0.68 of the margin instead of 0.55, but 0.36 with few statements or after a backlog | At 500 writes/s, the old controller and the one without this change missed the guard in three of four builds. In the model of a light, sensitive load it held in 40 of 40 seeds instead of 32. |
| Statements above the guard are ignored if a probe also has them | In the model, the mean budget of the 4 s after a range saturates is 0.32 instead of 0.14 if it has 3% of the statements, and 0.29 instead of 0.08 at 30%. Not measured on a cluster. |

| Rejected | Why |
|---|---|
| Requests of 512 KiB with pauses, instead of smaller ones | The [disk's figures](bulk-isolation.md#the-disk) promised a quarter less delay per byte. Builds took 4.7, 4.8 and 4.9 s at a p99 of 14.2, 12.5 and 11.9, against 4.6, 4.9 and 4.8 s at 11.4, 11.4 and 10.4. |
| A probe whenever the budget has fallen by 40% | A short build made three or four, and took 4.8 and 5.8 s, or 5.3 to 9.9 s with the pauses above, where the old controller took 4.7 to 5.1. It now also needs statements above the guard. |
| No reduction before the first probe | 5% more budget in the model, but a sensitive load held the guard in 16 of 40 seeds. |
| A linear CPU budget | Not built. The square changes the loop's gain, not its equilibrium. The recorded budgets suggest that low probes caused the slow ingests. |
| Exempting undisturbed stores from the cluster's budget | Not built. A build must read and write on every store, so it ends with the slowest one. Only ignoring the unrelated latency makes it shorter. |

Stalls of all statements that recur every second still hold the model's budget near 0.1 for tens of seconds, as before, because a probe either misses them or takes them for a new baseline.

## Result

The unchanged benchmark on one machine, in this order. Every index was verified and every statement served. A p99 is followed by its baseline, and by its value before the statement.

| Version and load | Seconds (ingest) | Read p99 | Write p99 | Guard |
|---|---|---|---|---|
| 3983302 | 8.33 (2.23) | 8.2; 4.8 | 22.7; 11.8 | Missed |
| b282896 | 7.05 (4.04) | 6.6; 4.6; 2.8 | 11.1; 8.5; 5.4 | Held |
| b282896, 500 writes/s | 6.27 (3.25) | 4.6; 2.3; 2.0 | 10.1; 4.7; 4.9 | Missed |
| b282896, churn | 5.57 (3.50) | 7.7; 7.4; 3.7 | 14.8; 15.9; 6.4 | Held |
| b282896 | 4.69 (2.53) | 5.8; 4.4; 2.8 | 10.5; 8.3; 5.1 | Held |
| 3983302 | 6.45 (3.01) | 6.5; 4.7 | 15.9; 11.1 | Held |
| b282896 | 4.68 (2.41) | 6.9; 4.6; 3.1 | 11.2; 8.0; 5.6 | Held |
| b282896, 21,000 writes/s | 9.84 (5.34) | 32.2; 14.1; 7.5 | 68.5; 29.4; 12.5 | Missed |
| b282896 | 6.05 (3.08) | 6.3; 4.8; 3.2 | 10.5; 8.3; 6.5 | Held |
| 3983302 | 5.90 (2.69) | 6.5; 4.9 | 17.0; 11.3 | Missed |
| PostgreSQL 18.6, contended | 66.46 | 201; 0.8 | 201; 1.7 | |
| b282896, contended | 9.59 | 8.4; 5.7 | 19.6; 10.0 | Missed |
| 3983302, contended | 11.37 (6.42) | 8.4; 5.7 | 23.6; 13.7 | Missed |
| b282896 | 5.91 (3.36) | 7.2; 4.7; 3.6 | 15.1; 8.9; 6.5 | Missed |
| b282896, 500 writes/s | 5.46 (3.24) | 5.4; 2.3; 2.1 | 10.1; 5.1; 4.4 | Missed |
| b282896, churn | 9.16 (6.81) | 8.0; 6.8; 3.8 | 17.0; 14.1; 6.7 | Held |
| b282896, 21,000 writes/s | 14.25 (8.35) | 19.4; 13.7; 8.9 | 36.6; 26.9; 18.6 | Held |
| b282896 | 4.69 (2.49) | 6.2; 4.6; 2.8 | 10.7; 7.8; 5.0 | Held |
| b282896, 500 writes/s | 4.85 (2.57) | 5.3; 2.3; 2.2 | 11.1; 4.6; 5.0 | Missed |

The capacity was about 30,700 writes/s, from one `workload run --rate 90000 --duration 5s` with the index public.

The median time is 0.80 times that of 3983302, against 0.84 before, which is within the noise. The guard is now stricter, since one-round commits lowered the baseline from 10.9 to 8.3.
The final controller was not compared with the previous one on the same code.

**Wrong guess: a larger reserve holds the guard at 500 writes/s.** It did in the model, which scales all latencies alike. On the cluster a build lengthens mostly the tail, and
25 slow writes break the guard. In each of the three runs, one of the first two quarters of a second had a p99 of 15 to 27, before the controller can react.

Still untried:

- Pacing the plan, which samples the table and creates the index's ranges at once.
- Applying the larger reserve to the p99 itself, and saving less of its growth, when statements are few.
- Encoded sort batches while paced (`KeepsRawBatches`), for about 20 instead of 84 bytes of memory traffic per row (projected).
- Fewer timestamp requests. Waits for the meta leader were part of most of the slowest intervals of 40 ms.
