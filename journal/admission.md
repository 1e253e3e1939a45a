# Admission control

## Problem

Foreground p99 must stay within 1.5x of its value without a build, with no tuning. A fixed rate
limit is too slow on an idle store and too fast on a loaded one.

## Decision

- Bulk work in a store runs in units of at most 1 MB that each hold a slot. The *budget* is the number
  of slots, and a fraction is a duty cycle.
- Every 100 ms a store compares the mean of its slowest 5% of requests with a baseline, and moves the
  budget in proportion to the error.
- Workers follow the median budget with their number of claims and with `GOMAXPROCS`.
  On a shared host they run as `SCHED_IDLE` while that is safe.

All figures are from `bench --scenario live --rows 100000000` on a 32-core AMD EPYC virtual machine,
one build per line. For the fixed settings, the constants were made switchable and one cluster built and
dropped the index repeatedly, with a baseline of 3 s after each build. Runs in which the virtual
machine's own host was busy are left out of the tables; they were up to twice as slow on both sides.

## First design: 30 s, and the guard still missed

It counted the requests above 1.25 times the baseline's p99, and cut the budget to 0.6 of the usage when
they exceeded 1%. Early mistakes, all still avoided:

- It started every build at the full budget. For a build of a few seconds, the first window alone is
  more than 1% of the requests.
- It took any window without bulk work as baseline, also while workers were busy sorting.
- The budget grew to 16 while usage stayed near 0.2, so the next burst was not limited at all.
- A long queue could outlast the clients' timeouts. No unit now waits longer than 500 ms.
- Reads of a segment by a peer were throttled, although that peer's Raft log waits for the file.

| Variant (p99 without a build: reads 9-11 ms, writes 21-27 ms) | Build, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| No admission | 3.9 | 91 | 399 |
| No admission, workers `SCHED_IDLE` | 4.3 | 94 | 305 |
| The same, all data on tmpfs | 3.9 | 71 | 183 |
| Back-pressure only, 96 claims | 16.4 | 27 | 80 |
| No admission, 4 claims | 10.6 | 15 | 40 |
| Claims follow the budget | 28.7 | 20 | 57 |

Back-pressure alone is worse than fewer claims on both axes. It slows all subtasks equally, so they
finish reading together and then sort and write in one burst.

From this table I concluded that neither the kernel's scheduler nor the disk mattered, and that the
build slowed everything through the cache. **Both conclusions were wrong.**

## The scheduler did matter

Each node was started with `setsid`. With `sched_autogroup_enabled`, the default of most distributions,
each session is a scheduling group of equal weight, and niceness and `SCHED_IDLE` count only within a
group. The experiment had changed nothing. With all nodes in one session, no admission, and 2,100
statements/s (p99 without a build: reads 5-6 ms, writes 12-18 ms):

| Workers | Build, s | Read p99, ms | Write p99, ms | Log sync p99, ms |
|---|---|---|---|---|
| Normal (also the first build of the cluster) | 5.3 | 57 | 166 | 20 |
| Niceness 19 | 4.6 | 30 | 89 | 17 |
| Niceness 19, time slice 30 ms | 4.2 | 23 | 79 | 14 |
| `SCHED_IDLE` | 4.9 | 14 | 71 | 9 |
| `SCHED_IDLE`, budget 1 | 5.0 | 11 | 32 | 7 |

At the full 7,000 statements/s, `SCHED_IDLE` alone gave 6.7 s at 2.1 and 2.5 times the baseline, instead of 10 times.

`SCHED_IDLE` gets 0.3% of a saturated core, which could cost a worker its lease, and an unprivileged
process cannot leave it. So a worker enters it only if it may leave, and while a fifth of the CPU time is
left over. Otherwise it has niceness 10 and the long time slice.

## So did the disk

It was hidden behind the scheduler. Six logs syncing beside direct writes of 6 MB files, in a throwaway program:

| Bulk writes | MB/s | Sync p50, ms | Sync p99, ms |
|---|---|---|---|
| None; the log appends to allocated space | 0 | 0.54 | 0.98 |
| 24 writers of 1 MB | 2,596 | 9.9 | 39 |
| 6 writers of 1 MB | 3,351 | 2.9 | 7.9 |
| None; the log overwrites | 0 | 0.33 | 0.72 |
| 6 writers of 256 KB, evenly spaced | 700 | 0.46 | 1.6 |
| The same; the log overwrites with `O_DIRECT` and `O_DSYNC` | 700 | 0.31 | 0.88 |

The disk carries the build's bytes with little harm if they arrive evenly. That led to the duty cycle
below 1, to the Raft WAL, and to writes of 256 KB while paced (at budget 0.3, sync p99 fell from 3.4 to
2.0 ms, and the build slowed from 8.4 to 9.6 s). The idle I/O class could not be judged, because the disk was
rate-limited during those samples.

## Limiting the workers

At 3,500 statements/s. Ratios are read and write p99 over the baseline.

| Budget | Claims | Threads per worker | Build, s | Ratios |
|---|---|---|---|---|
| 0.5 | 96 | 8 | 6.1 | 1.84, 2.12 |
| 0.5 | 12 | 8 | 8.7, 9.7 | 1.39, 1.49 and 1.55, 1.64 |
| 0.5 | 16 | 2 | 9.2 | 1.50, 1.58 |
| 0.35 | 24 | 2 | 9.2 | 1.24, 1.42 |
| 0.35 | 16 | 1 | 14.6 | 1.19, 1.30 |

Few claims leave the CPU use bursty, as each alternates between fetching and computing. Enough claims on
few threads keep it level. `GOMAXPROCS` does that for decoding, TLS and garbage collection alike, with no
hook in any loop.

## The controller

A fixed budget of 0.4 to 0.5 built in 7.0 to 9.0 s, at ratios of 1.3 to 1.8. The controller has to find
such a point by itself, and each version below fell short for a different reason. They were measured on
successive commits while the foreground was also getting faster, so only large differences count.

| Version | Builds, s | Write p99 ratios | What was wrong |
|---|---|---|---|
| Proportional control on the mean of the slowest 5%, against a pooled histogram | 20.6 to 27.4 (five) | 1.3 to 1.8, and two stalls | The host was busy, and index maintenance seemed to use up the margin. |
| A *probe*: 300 ms without bulk work at the start, to measure what maintaining the index costs (3a453f9) | 8.5 to 18.0 (eleven) | 1.6 to 2.7, and stalls | Any window below the baseline lowered it, so noise alone drove the budget to its floor. |
| The baseline cannot fall below its initial value | 9.9, 6.5, 5.9 | 3.1, 2.0, 2.2 | The pooled baseline still held the slow requests of the warm-up: measured ratios were near 0.6. With a gain of 0.3 the budget oscillated with a period of 2.5 s, because workers follow it 0.6 s late. |
| Geometric means of the windows, gain 0.15 | 13.2, 9.5, 19.2 | 1.9, 1.3, 1.2 | Six stores on one host cause each other's latency but adapted separately. The store with the lowest baseline went to 0.12 and throttled the build, while others rose above 1. |
| Each store's target moves by up to 20% towards the median budget (e603080) | 12.4, 14.2, 7.3 | 1.9, 1.8, 1.5 | The probe coincided with the first writes to the index's ranges, and raised the baseline by up to 28%, where maintenance costs about 10%. |

The probe was then removed (f62020d). If the foreground really is slower, the budget reaches its floor and
the baseline is relearned there. With a target of 1.4, four builds took 8.4, 10.7, 10.8 and, on a busy host,
16.7 s, at write ratios of 1.31, 1.56, 1.49 and 3.2, so the target is now 1.35, with a gain of 0.17 that recovers as fast. [docs/performance.md](../docs/performance.md) has the current figures.

That change was within the noise. Alternating afterwards, 1.35 gave 11.8, 10.5 and 10.3 s at write ratios of 1.61,
1.46 and 1.30, and 1.4 gave 12.5, 12.3 and 10.2 s at 1.43, 1.60 and 1.18. Unpaced, two earlier commits built in 5.5
and 6.4 s at ratios of 3.3 to 8.

Commit f62020d also starts the benchmark's churn with its traffic, 8 s before the statement. Churn that
began together with the build was counted against the build, which then took 22 s.

## A stall that was the client's

Three builds in eight had a p99 of about 180 ms for reads and writes alike. I suspected discards after
`DROP INDEX`, and then Pebble's memtable rotation. A probe of the disk and the scheduler saw nothing, and the stalls
grew with the length of the run. The benchmark appended its samples to one slice, and copying it into
untouched memory blocked all clients. It now keeps chunks.

## Limits

- Stores see their own requests, not statements. The target of 1.35 is calibrated on this workload.
- The baseline is learned before the index exists, while the guard compares with the time after. A
  slowdown that persists at the smallest budget is accepted as the new baseline after 0.6 s.
- When the virtual machine's own host is busy, the build's CPU demand takes time from the foreground's
  cores, whatever the priority inside the guest.
