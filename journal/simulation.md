# Deterministic simulation

## Problem

The faults that matter to a build lie between two etcd writes, or between a store's check of a claim
and the apply. Real processes reach a few such interleavings per second and cannot replay one.

## Design

`test/simulation` runs the production `backfill.RunNode`, catalog, schema leases, range client and
range state transitions as coroutines of one thread, on an in-memory etcd and modeled stores.

- `testing/synctest` was not used: it gives a simulated clock, but goroutine order and `select` stay
  random, so a seed would not replay. The production code blocks only through
  `concurrency.Runtime`.
- A standard context has no deterministic way to notify a waiter. The scheduler polls the contexts
  of blocked tasks whenever nothing is runnable, which costs 6% of the run time.
- Faults are injected just before and after a worker's etcd transactions, so every write is a crash
  point without a hook in the production code.
- An ingest that applies after its claim has ended is given different entries. With identical
  bytes, removing the fence or span replacement would go unnoticed.
- With the fence in place, a late ingest never passes it, so the seal looks redundant. It matters
  once garbage collection rewrites a range's base and forgets the fence, which the model does.
- Each seed leaves out some kinds of fault, so that one kind cannot always mask another.

Raft and two-phase commit are modeled, not run. The chaos suite covers them.

## Results

The first 20,500 seeds found no violation and no stuck build. Seeds 501 to 20,500 took 234 s on 2 to
3 cores, and included 19,832 public jobs, 5,210 rollbacks, 41,667 elections, 78,849 stale epochs,
1,930 ingests by zombies and 12,665 unknown commit outcomes.

A simulation that finds nothing may be blind, so `TestSimulationFailsWithoutSafeguard` removes one
safeguard at a time. The first failing seed, when the test was written:

| Safeguard | Seed | Violation |
|---|---|---|
| `epoch_check` | 1 | missing entry |
| `conditional_checkpoint` | 2 | checkpoint without a claim |
| `garbage_collection_hold` | 1 | deleted entry is back |
| `schema_lease_wait` | 3 | missing entry |
| `seal` | 3 | zombie's entry |
| `span_replacement` | 43 | zombie's entry |
| `fence` | 51 | zombie's entry |
| `activation_timestamp` | 119 | missing entry |
