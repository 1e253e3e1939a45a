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
