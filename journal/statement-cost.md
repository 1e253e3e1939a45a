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

## Tried and left out

The runtime wakes a thread for each ready goroutine while it has an idle processor. A prototype sampled the process's CPU time every
10 ms, doubled `GOMAXPROCS` above 90% utilization, and lowered it toward 65% every 250 ms. One run each of the same scenario, at a load average of about 100:

| `GOMAXPROCS` | 8 | Adaptive from 2 | Adaptive from 1 | 1 |
|---|---|---|---|---|
| Gateway CPU (us) | 244 | 214 | 184 | 178 |

That host's latencies mean nothing, and one thread makes point statements wait for a large query or for the garbage collector. The prototype
needs p99 figures from a quiet host before it can be the default.

## Large statements

Scenario `large`, one run each at a load average of about 95. Only the last row has a cause in this work; the others were not profiled.

| | 22dcf4d | Now |
|---|---|---|
| Queries for 400 scattered rows through an index, per second | 134 | 238 |
| Inserts of 500 rows per second | 53 | 85 |
| Point reads during an UPDATE of 2 million rows: p99; slowest (ms) | 4,615; 6,543 | 91; 451 |
