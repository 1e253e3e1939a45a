# Locks among the versions

## Problem

Percolator keeps one lock per key in a separate column. In an LSM tree every transaction on a hot key
then sets and deletes the same Pebble key. Pebble's iterator steps over all shadowed entries of a
deleted key, so each lock check costs as much as the number of updates since the last flush. Every
read also needs two seeks, one for the lock and one for the version.

## Options

These were compared by reading Pebble's iterator, not by building them.

- A separate lock key: the cost above.
- An in-memory lock table: no seeks, but it must be consistent with each Pebble snapshot and be
  rebuilt after splits, merges, Raft snapshots and restarts.
- **The lock as a version at its start timestamp.** A prewrite fails if a version at or above its
  start timestamp exists, so a lock is always its key's newest record. One seek at the read timestamp
  finds the blocking lock or the visible version, and skips a newer lock for free. Each transaction
  uses its own Pebble key, so tombstones lie behind the newest version.

## Decision

The last. `BenchmarkHotKey` prewrites, commits and reads one key: 28 us per round on average over
51,000 accumulated versions. Prewrite and commit of random keys take 40-48 us, of which skip-list
seeks in the memtable are the largest part (2 cores of a shared AMD EPYC host).

Listing locks would need a pass over all versions, so each lock also has a one-byte marker under a
second prefix. A rollback overwrites the marker, and that is what rejects a delayed prewrite. Markers
are whole keys to the Bloom filter, so the check for one usually reads no table block.

Keys are arbitrary bytes and may be prefixes of each other. They are escaped and terminated, which
keeps Pebble's order bytewise. The default `ImmediateSuccessor` appends a zero byte, which would sort
before the key's own versions, so the comparer replaces it.

## Cost of apply on a running store

A CPU profile of one of three stores showed a third of its time in memtable skip-list searches, at
several times the cost per seek of the microbenchmark. The first guess was cache misses. The cause was
the number of memtables: after a start Pebble doubles its memtable from 256 KiB and flushes nothing
until half the full size is queued, so each seek searched up to seven skip lists. A lightly loaded
store, and every short benchmark, stays in that state.

`workload run --rate 700` on 3 million rows with one index, the whole cluster pinned to 3 cores of a
busy host, 14 s profiles, one run each:

| Change | CPU in `Apply` | Store CPU |
|---|---|---|
| None | 1.71 s | 6.41 s |
| Flush whenever memtables are queued | 0.84 s | 5.97 s |
| Also skip the marker seek above the range's newest rollback timestamp | 0.59 s | 5.39 s |

Storing rollbacks among the versions would save the same seek without new state. It was rejected
because a key that only aborts, such as a repeated duplicate insert, would make each read step over
all its rollbacks until the next collection.

A store now starts with full-sized memtables, which replaces that flush ([store-event-loop](store-event-loop.md)).
