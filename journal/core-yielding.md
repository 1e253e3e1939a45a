# Bulk work yields its core, and new ranges elect early

## Problem

[A build under traffic](build-disturbance.md) took 5.9 s against a target of 2.3, and never held the guard at 500 writes/s. Tuning the controller had gained little.

Figures are measured on otherwise idle 32-core AMD EPYC virtual machines with Linux 7.3 and the cluster and traffic of `rangefill bench --scenario live --rows 100000000`.
In the experiments, temporary switches selected a variant, and one cluster built and dropped the index repeatedly, without verifying it. Latencies are in ms, with baselines of 1.3 to 3.5 s in parentheses.

## Three errors of method

**A dropped index disturbs the next build.** The file system is mounted with `discard`, and the sweep deleted 1.5 GB at once, 3 s after the drop. For 0.2 s the mean sync was 9 to 14 ms.
Nearly every later build of a cluster thus had a write p99 of 23 to 65, whatever the variant, and a probe that met the sweep let the budget rise to 2. The repeated builds of the earlier entries may include this.
Sweeps now use 5% of the time under traffic. Two builds at 500 writes/s that followed a drop then had a p99 of 9.0 and 9.9 instead of 21.6 and 25.8. The other experiments disabled the sweep.

**The disk has a rate limit.** A series of builds less than 7 s apart ended in syncs of 50 to 80 ms.

**Wrong guess: a few busy threads of normal priority triple the p99.** That single figure did not repeat. Four such threads gave 7.7, 6.9, 8.1 and 7.5 against 7.2 and 7.7.
Fourteen idle-class threads that copy 32 MiB did repeat, at 21.8, and the stores needed 13 s of CPU time for the work of 7. With 1 MiB each they gave 10.1.

## Who waits for whom

`perf record -a -e sched:sched_switch,sched:sched_waking` covered 0.9 s. The table has the mean number of threads in a run-queue wait of over 0.5 ms.

| Waiting thread | No build: behind a store | Scan: behind a store; a worker | Scan with yields, at half the budget |
|---|---|---|---|
| Store | 0.13 | 1.43; 0.34 | 0.53; under 0.04 |
| Gateway | 0.16 | 0.26; 0.13 | 0.09; under 0.01 |
| Meta | 0.09 | 0.50; 0.09 | 0.37; under 0.02 |
| Client | 0.16 | 0.96; 0.34 | 0.66; under 0.05 |

Nine to ten cores were idle during both scans. Why the kernel does not choose them is unknown: it has neither scheduler statistics nor their debug files.
Even a worker under `SCHED_IDLE` holds a core once it has been picked. The likely reason is that the end of a time slice is noticed only at the next tick, every 4 ms, or at the next wakeup on that core.

## Yielding

While it has traffic, a store calls `sched_yield` after each unit of background work, and after every 128 KiB that it encrypts, decrypts or copies to the page cache.
A worker also does so between the batches of its sorts and merges. That needs no privilege and no spare core, and a thread that holds one of the runtime's locks keeps its priority.

| Fixed budget 0.5 | Seconds | Mean sync | Write p50 | Write p99 |
|---|---|---|---|---|
| Stores with 2 cores each, no yields | 3.5, 2.8, 2.2 | 0.92, 0.80, 0.85 | 4.9, 3.6, 3.3 | 24.6, 11.2, 25.6 (9.9, 5.0, 5.0) |
| **With yields** | 2.9, 2.7, 2.3 | 0.45, 0.39, 0.30 | 3.5, 2.8, 2.1 | 12.4, 8.6, 6.7 (9.0, 7.2, 3.9) |
| Also `runtime.Gosched` | 3.0, 2.7, 2.6 | 0.57, 0.36, 0.31 | 4.1, 2.7, 2.1 | 16.2, 10.9, 8.6 |
| Also `GOMAXPROCS=5` | 2.9, 2.8, 2.5 | 0.38, 0.37, 0.47 | 2.8, 2.8, 3.5 | 17.7, 11.7, 10.2 |
| 32 cores, no yields | 3.8, 4.0 | 0.97, 1.02 | 5.5, 5.8 | 18.2, 16.8 (9.0, 9.7) |
| **With yields** | 3.4, 4.0 | 0.77, 0.96 | 4.2, 5.3 | 12.2, 17.5 (8.8, 10.5) |

The first four rows alternated on ten cores of a shared Intel Xeon, with 20 million rows, 3 stores and 600 writes/s. Of the last four builds, all but that of 3.4 s lost a core to the host, so they prove little.
In one quiet series with sweeps, the p50 was 4.1 to 4.6 in seven builds with yields, and 4.8 to 5.1 in four without.

**A yield forfeits the rest of the time slice.** In a C program, a yielding thread of niceness 10 got 0.14% of a saturated core with the workers' slice of 30 ms, 4.2% with 0.1 ms, and 5.5% without yields.
The workers' slice is therefore 0.3 ms now.

| Rejected, one to three builds each | Result |
|---|---|
| A store's TLS, scans and writes on `SCHED_IDLE` threads, with 24 processors so that they hold none that a statement needs | The same p50 as yields, in 5.5 and 4.5 s instead of 4.1 and 3.1 |
| Those threads under `SCHED_BATCH` with a slice of 30 ms | As good as yields alone, and no gain together |
| Workers on 12 cores of their own; also 6 for gateways, meta and the client | A p99 of 37 and 69, against 22 to 27; sweeps included |
| `SCHED_RR` for all but the workers, as a bound | The read p50 fell from 2.5 to 1.5, but the write p50 rose from 6.4 to between 15 and 21 |
| A yield in each iteration of the poller; no garbage collection; huge pages for the heaps; encoded sort batches; no polling of the job | Within the noise |
| A timer slack of 50 us | 0.2 ms less at the p50, with and without a build |

A bulk process beside the store has still not been built. Its [bound](bulk-isolation.md#options-for-the-cpu) was 1.21 times the baseline's p50 at 4.4 s, and yields gave 1.15 and 1.24 at 4.3 s in two quiet builds.

## The first half second

At 500 writes/s, between a quarter and five sixths of a build's 24 slowest writes began within its first 0.45 s, in ten builds. Syncs and reads were nearly normal then.

**Wrong guess: the plan or the start of the scan needs pacing.** An initial budget of 0.12 instead of 0.3 changed nothing. A range elects its leader at its first request, and a new leader refused
its first one-phase commit, for lack of a low-water mark. So the first write to each of the index's ranges paid for an election and a second round.

Under traffic, the owner now reads all new ranges before it publishes the index, for at most 0.5 s. A leader requests its low-water mark when it is elected.
That is no new rule: it is what a refused commit did if it arrived at that moment, and the cache is still discarded with its term or epoch.

## The controller

| Change | Evidence |
|---|---|
| A probe starts no sort or merge, and lets the running ones finish on all threads | Each worker had kept one thread busy. At 500 writes/s the estimated p90 was 4.4 against a true 3.5; since then it was 0.97 to 1.19 times the true one in six builds. |
| The p90 may use 0.62 of the margin instead of 0.68 | One build raised the p90 by 1.57 and the p99 by 1.79. Not measured by itself. |

At 21,000 writes/s, a probe measured a p90 of 32 against a true 20.5, presumably because it ends before the queues have drained. That is not fixed.

## Result

The unchanged benchmark on one quiet machine, row by row. Every index was verified and every statement served. The new version is 173c28e1, but for a few unrelated commits. Bold figures miss the guard, which reads held in these runs.

| 3983302: seconds | Write p99 | New: seconds | Write p99 | New, 500 writes/s: seconds | Write p99 |
|---|---|---|---|---|---|
| 7.83 | 15.6 (11.7) | 5.35 | 13.7 (10.3) | 6.92 | 8.1 (5.4) |
| 7.19 | **18.8** (11.3) | 5.01 | 10.7 (9.0) | 4.32 | 7.8 (5.1) |
| 6.65 | 16.7 (11.9) | 4.24 | 10.5 (9.0) | 5.18 | **8.2** (4.1) |
| 6.21 | 15.4 (11.8) | 4.45 | 12.1 (10.5) | 4.57 | **9.8** (5.1) |

**The median is 0.68 times that of 3983302, so the target of 0.36 is still missed.** Even a fixed budget of 0.5 takes 2.6 s at 500 writes/s and 3.4 s at 5,000. The early elections were not measured by themselves.

**The ETA was within 20% in none of the eight builds.** Its errors ranged from -29% to +31% at 5,000 writes/s, and from -40% to +50% at 500. The three slowest ingests gave the earliest estimates.
The late ones may come from the probe, which falls into the first checkpoints and now stops them completely.

On a second machine:

| Scenario | Seconds | Read p99 | Write p99 | ETA error, % |
|---|---|---|---|---|
| `calm`, 3983302 | 2.92, 2.12, 2.22 | | | |
| `calm`, alternating with it | 2.04, 1.79, 1.89 | | | -14 to 14, -14 to 17, -3 to 34 |
| `churn` | 6.44 | 8.3 (8.4) | 18.2 (18.1) | -33 to -12 |
| 21,000 writes/s, contended, with a write p99 of 83 before the statement | 10.75 | **45** (18) | **101** (35) | -31 to 3 |
| 21,000 writes/s | 19.52 | 19.2 (13.3) | 37.3 (25.8) | -9 to 244 |

Still untried:

- A gradual start of the ingest. Its first quarter of a second was the worst one in four of the eight builds, with a p99 of up to 66.
- Leaving probes out of the forecast's rates, which was [only replayed offline](build-forecast.md#probes-and-the-budget).
- Longer probes near the capacity.
