# Pacing by statement latency

## Problem

Each store paced itself by its own requests ([admission](admission.md)), against a baseline from before the index existed.
Maintaining the index takes the write p99 from about 6 to 12 ms, and that was counted against the build. It took 10 to 20 s
under traffic, against 2.5 s idle. The aim was 5 s with the latency guard held in ten of ten runs. **Both were missed.**

All figures are from `bench --scenario live --rows 100000000` on an idle 32-core AMD EPYC virtual machine. The experiments
made the constants switchable and shortened the baseline to between 2 and 4 s. A *ratio* is write p99 over its baseline.

## Decision

- Gateways report histograms to the meta leader, which sets one budget for the cluster.
- A *probe* pauses the build for about 0.2 s to measure the baseline with the index being maintained.
- Integral controllers hold the p90 at half of the guard's margin and the p99 at 0.85 of it. The lowest budget applies.

## Controlling the p99 alone

One cluster built and dropped the index repeatedly.

| Version | Builds, s | Write p99, ms |
|---|---|---|
| Fixed budget 0.4 | 6.3, 6.3, 6.2 | 17.5, 15.7, 16.0, against about 11.5 |
| The same with three times the worker threads | 7.1, 5.9, 6.8 | 20.8, 17.2, 19.2 |
| Fixed budget 0.8 | 5.5, 4.6, 5.0 | 24.8, 22.2, 21.0 |
| Margin 0.75, penalty of up to 0.4 per window | 19.3, 8.2, 11.8 | Ratios 1.18, 1.60, 1.31. The first build fell to the smallest budget at once. |
| The same without probes, later builds | 6.0, 7.1, 7.2 | 27.1, 16.7, 16.7 |
| With the store's poller: fixed budget 0.8 | 3.8 to 3.9 | 19.7 to 20.8, against 12.6 |
| With the poller: margin 0.85, penalty 0.2, and a probe undoes needless reductions | 5.4, 6.4, 9.9, 4.7, 4.6, 4.7 | Ratios 1.15, 1.73, 1.99, 1.26, 2.07, 1.42 |

The poller by itself cut a statement's CPU from 1,403-1,543 to 1,009-1,258 us, at about the same p50.

A probe sees about 750 writes, so its p99 rests on seven. In eleven builds, the ratio of the p50 was mostly within 0.15 of that of
the p99: a build slows all statements. That led to the second controller, on the p90. The first probe also moved from 0.6 to
0.25 s, because until then the outdated baseline drives the budget down. These two changes were not measured separately.

## A cluster's first build

It was the worst, and it is the one that `bench` times. A store's write-ahead log appends during its first pass, about 10 s at this
load. Each such sync commits the file system's journal, in which the build's files are presumably the competing work.
Each build below had a new cluster and both controllers.

| Log files | CPU affinity | p90 margin | Builds, s | Ratios |
|---|---|---|---|---|
| Appended | 4 cores per store and gateway | 0.7 | 10.2, 7.3 | 1.72, 1.83 |
| Appended | None | 0.7 | 6.2 | 1.69 |
| Zeroed at start | 4 cores per store and gateway | 0.7 | 7.3; 8.6 with the p99's limit loosened; 25.7 on a busy host | 1.49; 1.35; 3.8 |
| Zeroed at start | None | 0.7 | 8.5, 7.4 | 1.43, 1.36 |
| Zeroed at start | Per role | 0.7 | 8.0, 8.4 | 1.59, 1.44 |
| Zeroed in steps | None | 0.6 | 7.8, 7.2 | 1.51, 1.28 |
| Zeroed in steps | Per role | 0.7 | 7.1, 6.2, 6.2 | 1.59, 1.12, 1.45 |
| **Zeroed in steps** | **Per role** | **0.5** | 6.6, 11.2, 7.2, 8.2 | 1.46, 1.30, 1.45, 1.15 |

Zeroing at start would cost every store 32 MiB of writes, also an idle one. So a store begins once a file holds 1 MiB, and adds 256 KiB per sync.

## CPU affinity

Three cores for each store and gateway cut the read and write p50 from 2.1 and 5.7 ms to 1.3-1.4 and 3.6-4.0, and the p99 from 6.4 and 13
to 4.5 and 8.8. Keeping workers off those cores changed little: 16.5 against 17.5 ms at budget 0.4, one build each.

Disjoint cores would limit a gateway to an eighth of the host, so each role divides all cores instead. That gains less: a p50 of 1.8-2.0 and
5.1-5.6 ms, against 2.3-2.4 and 6.3-6.5. Idle builds took 2.82 (the machine's first), 2.38, 2.51 and 2.41 s with it, and 2.45, 2.31 and 2.40 s without.
Affinity lowers the baseline more than the latency during a build, so it makes the guard harder to hold.
It is a setting of the host, and 22dcf4d would gain from it too. The comparison below gives it only to the new version.

## Result

The unchanged benchmark, alternating:

| | 22dcf4d | b114362 |
|---|---|---|
| `calm`, s | 3.18, 2.49, 2.40 | 2.42, 2.28, 2.45 |
| `live`, s | 15.9, 11.5, 10.0 | 7.8, 8.1, 15.9 |
| Ratios | 1.33, 1.32, 1.37 | 1.61, 1.39, 1.30 |
| CPU per statement, us | 1,478, 1,380, 1,391 | 1,043, 1,016, 1,103 |
| Read and write p50, medians, ms | 2.4, 5.1 | 1.8, 5.0 |

The ranges of `live` overlap, and the release held the guard more often. Three more builds, beside PostgreSQL, took 7.6, 11.1 and 11.7 s at
ratios of 1.78, 1.42 and one with a stalled baseline. So the four of four above was partly luck. At 15,000 writes/s one build took 9.0 s,
but the run was interrupted before its baseline and verification. [docs/performance.md](../docs/performance.md) has the other scenarios.

## Limits

- The p99 depends only weakly on the budget: a ratio of 1.22 at 0.2 and 1.28 at 0.4, for 9.0 and 6.0 s, one build each. A small error in a probe thus changes the time a lot.
- Workers keep one thread during a probe, and the first probe meets cold index ranges. Both may raise its baseline.

## The second controller

A review of the first one confirmed three faults in a model, and runs on separate machines showed two more.

| Fault | Evidence | Change |
|---|---|---|
| A declining load counted as a backlog | After a decline of 5%, no probe ran for 290 s | A backlog also needs twice the usual concurrency, which is the sum of a window's latencies over its length |
| A new meta leader took the failover's backlog for the baseline | The budget rose to 4.7, where 0.5 was the limit | The state travels with the budget, and pollers return it to the next leader |
| One stall cost seconds | After 0.6 s of stall, the budget needed 5 s to recover | Half the penalty, and triple growth below the recent mean |
| A lasting overload kept the minimum budget | [310 s instead of 66 s](scale.md) | The work yields only to a backlog that drains within 30 s. Otherwise it alternates 10 s of work with 2 s at the minimum, and aims at a tenth of the throughput. |
| Stalls with other causes lowered the budget | 67 s on 36 stores at a ratio of 1.2, with a stall of 1 s every 8 s | A percentile saves unused growth for later stalls, the gain falls with time, and latency that persists at the minimum budget joins the baseline |

With slow statements, only a probe at a low budget could raise the baseline, so the cost of maintaining the index counted against the build. Now the first three can.
Probes follow 0.4, 1.2 and 3.6 s of work, then take a thirtieth of the time, and the last three or so are pooled. The reserve within the guard's margin shrinks at low budgets, where
a further reduction gains little, and with the number of probes. None of these changes was measured by itself on a cluster.

Two versions failed in the model. Taking the latency at any budget up to 0.15 for the baseline ratcheted a sensitive load to a ratio of 1.84. Growing at the usual rate
after a backlog caused the next one, so the budget then stays within 5% of its moving average.

Fixed budgets show what a controller can reach, here in a cluster's later builds and with the [short time slice](interference.md):

| Budget | Seconds | Read p99, ms (baseline) | Write p99, ms (baseline) |
|---|---|---|---|
| 0.15 | 9.6 | 6.1 (4.9) | 10.6 (8.3) |
| 0.3 | 5.4 | 6.6 (5.3) | 12.2 (8.5) |
| 0.45 | 4.1 | 7.4 (5.7) | 14.3 (9.9) |
| 0.6 | 3.7 | 7.8 (5.0) | 15.9 (8.7) |

Between the first two rows the write p90 differs by 3%, which is less than a probe's error. That probably explains the spread of the
times below, which are from the unchanged benchmark at 397c076. Every index was verified and every statement served.

| Scenario | Seconds | Read p99, ms (baseline) | Write p99, ms (baseline) | Guard |
|---|---|---|---|---|
| `live` | 10.2 | 8.2 (6.2) | 14.2 (10.3) | Held |
| `live` | 5.3 | 8.9 (6.1) | 14.5 (10.0) | Held |
| `live` | 7.2 | 7.5 (5.9) | 13.4 (10.0) | Held |
| `live` | 8.4 | 6.5 (5.8) | 12.1 (10.1) | Held |
| `live` | 4.8 | 7.2 (5.5) | 11.9 (9.3) | Held |
| `live --write-rate 500` | 5.1 | 4.8 (2.5) | 11.7 (5.3) | Missed |
| `churn` | 6.1 | 9.7 (6.4) | 20.5 (11.1) | Missed |
| `chaos` | 10.8 | 10.0 (5.8) | 22.5 (10.5) | Missed |

A later alternation with the release met a busy host, on which the machine's cores waited 111 to 887 s per run instead of at most 6 s:

| `live` | Seconds | Write p99, ms (baseline) | Guard held |
|---|---|---|---|
| 22dcf4d | 38.2, 22.8, 15.0 | 114 (64), 71 (28), 35 (10) | 0 of 3 |
| 3916dfc | 8.5, 8.2, 18.6 | 98 (21), 35 (14), 24 (19) | 1 of 3 |

The first two builds should have slowed down more. Either the host's load fell before their baselines, or their probes were too slow; that was not examined.

## Repair and balancing

The scheduler ran four moves per receiving store under any traffic, and gave all replicas of a lost store to its empty replacement. Pacing alone would have
multiplied the time without redundancy. So a store now runs the budget's share of four moves, at least one; balancing also pauses between moves; and
once 32 operations wait for one store, further repairs go to others. Those replicas move a second time when balancing fills the replacement.
On 36 stores, 4,000 replicas were restored in under 75 s. The bytes of one snapshot are not paced, because a slow snapshot of a busy range can fall behind its log.

## Ten builds of 3bddb47

`rangefill bench --scenario live --rows 100000000`. Every statement was served.

| Seconds | Read p99, ms (baseline) | Write p99, ms (baseline) | Guard | Slowest statement, ms |
|---|---|---|---|---|
| 11.94, contended | 38.8 (17.4) | 60.2 (29.1) | Missed | 189 |
| 5.24 | 7.0 (5.7) | 12.0 (9.6) | Held | 27 |
| 6.38 | 8.3 (5.7) | 16.0 (9.2) | Missed | 37 |
| 3.79 | 7.5 (4.8) | 13.00 (8.65) | Missed | 27 |
| 5.87 | 5.9 (5.2) | 10.2 (8.2) | Held | 19 |
| 4.66 | 6.8 (4.7) | 11.5 (8.1) | Held | 43 |
| 5.85 | 8.1 (5.9) | 13.8 (9.6) | Held | 43 |
| 5.31 | 7.9 (6.0) | 13.3 (10.0) | Held | 34 |
| 4.44 | 7.5 (5.9) | 13.4 (9.8) | Held | 28 |
| 5.46 | 7.0 (5.1) | 11.7 (8.6) | Held | 22 |

## 9edc586 against 3bddb47

Three alternating runs of each on one machine. Latencies are those of `live` with the index public.

| Measure | 3bddb47 | 9edc586 |
|---|---|---|
| `calm` build, s | 2.27, 1.74, 1.83 | 2.20, 1.93, 2.06 |
| `live` build, s | 5.39, 4.55, 5.65 | 7.48, 7.61, 6.73 |
| Bytes written per row in `live` | 23.7, 23.3, 24.0 | 29.9, 30.2, 29.7 |
| Read p50, ms | 1.56, 1.36, 1.43 | 1.47, 1.36, 1.40 |
| Write p50, ms | 3.39, 3.01, 3.20 | 5.00, 4.62, 4.90 |
| Write p99, ms | 9.8, 7.9, 8.7 | 11.5, 11.0, 11.2 |
| Write p99 during the build, ms | 11.3, 11.8, 10.3 | 17.9, 13.5, 15.7 |
| Runs in which the guard held | 3 | 2 |

A write that changes an index takes two Raft rounds, and a build keeps two synced copies of its runs. In 3bddb47 these
were one round and, for a short build, one unsynced copy.
