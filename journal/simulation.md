# Deterministic simulation

[docs/simulation.md](../docs/simulation.md) lists the commands, faults and checks.

## Problem

Real processes reach a few dangerous interleavings per second and cannot replay one. The first simulation ran the
backfill on models of Raft and two-phase commit, so it could not find the three defects that were in those layers: the
borrowed timestamp, the deferred heartbeat and the damaged log.

## Design

The production stores, meta leader, transaction client and backfill run as coroutines of one thread.

- They block only through `concurrency.Runtime`. `testing/synctest` has a simulated clock, but goroutine order and
  `select` stay random, so a seed would not replay. A patched Go runtime would have to follow every Go release.
- A standard context cannot notify a waiter deterministically, so the scheduler polls the contexts of blocked tasks. One
  `context.AfterFunc` in production code made 18 of 300 seeds differ between runs.
- Pebble keeps its own goroutines. A crash therefore keeps only what Pebble has synced, and its memtable is large
  enough not to fill: a full one syncs Pebble's log at a point that depends on unseeded skip list heights.
- Pebble's `MemFS` copies a whole file at each sync and loses data in map order, so the simulation has its own file system.
- The history check is a cycle search that uses no timestamp of the system, since wrong timestamps are what it must find.

## What it took to find known defects

A simulation that finds nothing may be unable to, so `TestSimulationFailsWithoutSafeguard` disables one safeguard at a time.

- Independent faults reached a state that can lose an acknowledged write in under 1 of 400 seeds. Some faults are now
  sequences, such as isolating one store before another loses its disk.
- The deferred heartbeat occurred, but a later snapshot overwrote its effect. The terms of applied entries are now
  compared during the run.
- The borrowed timestamp needs a commit whose schema lease check fails. A missing sync of an ingest needs wide rows.
- A disabled safeguard can cause unbounded messages at one simulated instant, so a run has a step limit.

| Fix disabled | Failures in 2,000 random seeds | First seed |
|---|---|---|
| Borrowed timestamp | 6 | 159 |
| Deferred heartbeat | 4 | 877 |
| Damaged log | 10 | 115 |

Any change of the code changes which seeds fail, so CI searches scenarios with higher failure rates instead of pinning seeds.

## Findings

- A store that crashed within a few milliseconds of its registration lost every
  [restart proof](restart-proofs.md) (3 of 300 seeds). It now registers twice.
- A range that has two voters and loses the disk of one needs `range recover`. That is intended, and the simulated
  operator does it.

## Seeds 1 to 100,000

Twenty virtual machines ran 5,000 seeds each.

| Code | Safety violations | Runs without progress |
|---|---|---|
| 35b94f9 | 1 (seed 20482) | 5 |
| With the fix of e1cc4f7 | 0 | The same 5 |

In seed 20482 a committed transaction was reported as a conflict. The client took `BELOW_SAFE_POINT` as proof that its
one-phase request had no effect, but the range gives that answer without looking for the transaction. The likely trigger is a
duplicated request; the trace was not followed that far. The client now resolves the outcome. No process-level fault test had found this.

The five runs without progress are **not diagnosed**. Jobs do not end in seeds 15044, 16122, 28221 and 99963; in the first and the
last, a range has no quorum after a disk replacement. In seed 82763 one replica serves no read.

A seed costs about 0.17 CPU-seconds, so 100,000 take about 5 core-hours.
