# Where a statement waits during a build

## Problem

At a fixed budget of 0.6, a build of 100 million rows doubled the p50 and the p99 of writes while half of the host's cores were idle.
[Pacing](pacing.md) can only trade that for time.

All figures are measured on AMD EPYC virtual machines with Linux 7.3. *Large* is `bench --scenario live --rows 100000000` on 32 cores. *Small* is a
quarter of the rows and the traffic on 8 cores, with 3 stores. Temporary switches fixed the budget, and one cluster built and dropped the index
repeatedly. A figure is from one build unless stated. Identical builds differ by a third in their p99, and by a factor of 3 when the
machine's own host takes several cores, so only large differences count.

## Run queues

A build raised the read p99 from 4.4 to 9.0 ms even with all data on tmpfs. So `perf record -a -e sched:sched_switch,sched:sched_wakeup`
traced 2 s of a large build, and each wait of a store, gateway, meta or client thread was attributed to the thread that held its core.

| The core was held by | Waits above 1 ms, total |
|---|---|
| A store | 3.7 s |
| A worker, although under `SCHED_IDLE` | 1.6 s |
| A gateway, meta or the client | 0.9 s |
| Nobody | 0.4 s |

This kernel wakes a thread on a busy core although others are idle, and lets the running thread finish a time slice of 2.8 ms. Stack samples
of a small build showed the stores mostly receiving and writing files, and in gRPC's reader and writer. A kernel that prefers idle cores would gain less below.

| Option | Result | Verdict |
|---|---|---|
| **A time slice of 0.1 ms for stores, gateways and meta** | Small: the waits above 1 ms fell from 0.8 to 0.4 s. Large: read and write p99 from 9.3 and 15.3 to 8.0 and 13.7 ms, at 4.3 and 4.5 s. | Chosen. It needs no privilege. |
| A store's bulk handlers and their connections on `SCHED_IDLE` threads | Small, medians of five: write p50 from 4.1 to 3.4 ms, p99 from 13.1 to 13.9, build from 3.3 to 3.6 s | Dropped. It also needs a privilege, and such a thread holds the runtime's locks. |
| The same with niceness 10 | 3.9 and 13.2 ms, 3.7 s | Dropped |
| `sched_yield` after each large transfer | 4.1 and 15.0 ms | Dropped |
| A time slice of 0.1 ms for workers too | 4.3 and 14.4 ms | Dropped |
| `GOMAXPROCS=8` for stores, instead of 3 | 4.4 and 20.1 ms | Dropped |
| Separate cores for workers; no affinity at all | Large: no visible change | Dropped |

**Wrong guess: timer slack.** A runnable goroutine of a store waited 0.2 to 0.3 ms on average, ten times as long as a gateway's. The runtime sleeps 3 us before it
steals a goroutine, and the [slack of 1 ms](go-runtime.md) stretches that sleep. With the slack on the monitor thread only, the wait fell to 0.1 ms. Statements gained
nothing measurable, and cost about 5% more CPU. Threads that the monitor creates also inherit its slack.

## The sample

The first 250 ms of a cluster's first build had a write p99 of 15 to 42 ms. One stall of 40 ms delays 200 writes, and a build of 5 s may have only 250 slow ones.
Elections in the new index's ranges were the suspect, but intervals of 20 ms placed the stall in the plan's sample. About ten requests per store read
random blocks at once, outside admission.

| Sample under traffic, 60 million rows on a shared host | Its duration, ms | Worst write p90 of an interval, ms |
|---|---|---|
| Unpaced | 66, 50, 45 | 28, 23, 17 |
| Each request pauses for twice its busy time (728d24f) | 62, 59, 50 | 9, 10, 7 |
| **Admitted as bulk work** | 173, 172, 155 | 2.5, 2.5, 2.9 |

A request waits for admission only during its first 0.5 s, so that a low budget cannot make it time out. The schema steps and the elections follow with 7 to 11 ms.

## What remains

| Cause | Evidence, large builds | Tried |
|---|---|---|
| Log syncs | Their mean rises from 0.47 ms to 0.60, 0.68 and 0.92 ms at budgets of 0.15, 0.3 and 0.6. | Nothing beyond [small writes](admission.md) |
| A worker's first use of its memory | 220,000 to 270,000 page faults in a first build, and mostly under 100,000 later | Touching 300 MB per worker beforehand gave 4.9 s at 12.3 ms, against 5.7 s at 14.7 ms. Not adopted, because idle workers would hold that memory. Smaller slots under pacing were not tried. |
| Garbage collection in stores | It overlaps 4 to 9% of the writes, whose p99 is 18 to 22 ms instead of 13 to 17. | `GOGC=800` quadrupled the page faults and gave a p99 of 23 ms; 250 gained nothing. |
