# The gateway's cost per statement

## Problem

A gateway spent about 430 us of CPU time per point statement on an idle host, and about 250 us on a saturated one. Its profile is
flat: 21% system calls, 9% scheduling, 8% allocation, 7% timers and contexts, and little SQL. The aim was half.

## Changes

- Timeouts of a second or more start their timer only when a wait outlasts a shared tick (`concurrency/timeout.go`).
- Client sockets use the raw system calls of [go-runtime](go-runtime.md).
- A point query requests its timestamp in parallel with its read ([one-phase-commit](one-phase-commit.md)).
- Row queues removed the conflicts of single-row writes ([hot-rows](hot-rows.md)).

They were measured only together, and with the new planner and wire protocol: `test/statements/scenarios.sh`, scenario `latency`, on a quiet
32-core AMD EPYC host, three alternating runs. The stores did not yet have their own event loop.

| | Gateway CPU (us) | Read p50 (ms) | Write p50 (ms) |
|---|---|---|---|
| 22dcf4d | 460, 431, 434 | 2.67, 2.52, 2.49 | 6.41, 6.16, 5.98 |
| With the changes | 394, 402, 420 | 1.81, 1.87, 1.96 | 6.04, 6.16, 6.54 |

Wrong guess: that a profile from a saturated host shows what an idle one spends. The difference between the two is probably thread wake-ups, which none of these changes removes.

## The thread count

The runtime wakes a thread for each ready goroutine while it has an idle processor. On a shared 32-core host, one gateway at 3,500 statements/s
used 329 us per statement with `GOMAXPROCS=8`, 243 with 2 and 180 with 1 (one run each). One thread would be busy 63% of the time there, and makes point
statements wait for a large query or for the garbage collector.

A gateway now samples its CPU time every 20 ms, doubles `GOMAXPROCS` above 85% utilization, and lowers it every 500 ms to no less than 2.
`ROWS=2000000 DURATION_SECONDS=9 test/scale/statement-cost.sh` on a quiet 32-core AMD EPYC virtual machine, three alternating runs:

| `GOMAXPROCS` | Gateway CPU (us) | Read p50; p99 (ms) | Write p50; p99 (ms) |
|---|---|---|---|
| 8 | 389, 372, 358 | 1.91, 1.98, 1.89; 21.2, 7.6, 7.0 | 3.86, 3.94, 3.71; 32.5, 10.7, 10.0 |
| Adaptive | 260, 278, 282 | 1.62, 1.89, 1.96; 5.8, 7.7, 7.2 | 3.23, 3.75, 3.90; 7.9, 10.4, 10.3 |

In a profile with 8 threads, socket writes were 22%, the scheduler 20% and allocation 7%, in which no site made more than 6% of the objects. Event loops
with statements as coroutines were not built: every blocking call in SQL would need a yield, for at most the difference to one thread.

## Large statements

Scenario `large`, one run each at a load average of about 95. Only the last row has a cause in this work; the others were not profiled.

| | 22dcf4d | Now |
|---|---|---|
| Queries for 400 scattered rows through an index, per second | 134 | 238 |
| Inserts of 500 rows per second | 53 | 85 |
| Point reads during an UPDATE of 2 million rows: p99; slowest (ms) | 4,615; 6,543 | 91; 451 |
