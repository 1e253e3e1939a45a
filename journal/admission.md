# Admission control

## Problem

Foreground p99 must stay within 1.5x of its value without a build, with no tuning. A fixed rate
limit is too slow on an idle store and too fast on a loaded one.

## Decision

- Bulk work in a store runs in units of at most 1 MB that each hold a slot. The *budget* is the number
  of slots, and a fraction is a duty cycle.
- Every 100 ms a store compares the mean of its slowest 5% of requests with a baseline, and moves the
  budget in proportion to the error.
- Workers follow the lower quartile of the budgets with their number of claims and with `GOMAXPROCS`.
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
below 1, to the Raft journal, and to writes of 256 KB while paced (at budget 0.3, sync p99 fell from 3.4 to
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

