# Garbage collection and compaction

## Problem

Base files are immutable, so a deleted base row needs its tombstone for ever. A table written through
SQL lives in delta, which scans at 447 ns per row against 2 for base. And with 400,000 ranges,
collection must not wake a range that has nothing to collect.

## Decision

Only the safe point is replicated. A leader proposes it when the range's statistics predict that a
quarter of delta has become collectable, for at most 64 ranges per round. Each replica then collects
by itself. Replicating the deletions would send every dead key through Raft.

Once the old versions number an eighth of the base rows, the replica **compacts**: it writes the rows
visible just below the safe point to new segments with that timestamp. Every older version in delta
is then redundant under the ordinary read rule, so the deletions need not be atomic with the new
segment. They follow in batches of 1,024, and a crash between any two is harmless.

## Cases that the design had to cover

- **Replicas collect at different times, but must apply commands alike.** So only versions strictly
  below the safe point are touched, and a command of an older transaction that finds no lock writes
  nothing. Committing such a primary reports `BELOW_SAFE_POINT`: its record may be gone, and
  "rolled back" could be false.
- **A tombstone must go last.** A batch may end in the middle of a key, and deleting the tombstone
  before the versions under it would resurrect the row.
- **A snapshot can replace the replica during a compaction.** Comparing segment lists does not detect it when
  both are empty. The sender may have dropped a row together with its tombstone, and the compaction would
  bring the row back. Every local rewrite therefore sets a random id, which snapshots carry, and a
  collection stops if the id or the epoch changes.
- **A delayed prewrite can leave a lock below the safe point.** A compaction stops at it.

`TestEngineMatchesReference` checks these against a reference that never collects. It interleaves
transactions, delayed duplicates, ingests, splits and merges with the batches of a collection.

## The sweep for locks

Before the safe point advances, every lock below it must be resolved. The first sweep made one
linearizable read per range, which wakes its Raft group. Unpaced, that took 15 cores at 400,000 ranges;
paced to 500 ranges/s, it took 13 minutes and about half a core.

Asking each leader for its local locks is unsafe: it may be deposed, or hold the lock unapplied in its log.
Instead the sweep asks a quorum, in one request per store and 8,192 ranges. A replica answers "none" only
if it has applied its whole log, is at the requested epoch outside any range change, and may campaign,
which excludes an old disk. Every committed entry is in one of those logs. Any other range gets the
linearizable read. The sweep runs at 2,000 ranges/s. Since [parallel-commit](parallel-commit.md), it asks all replicas.

The stores' own maintenance rounds were spaced by their measured duration, up to 10 s; now by 2 ms per
replica. With 12 idle stores of 20,000 replicas on an 8-core AMD EPYC virtual machine, profiles of 10 s
showed the rounds falling from 1.03 to 0.20 s, and the stores in all from 5.8 to 2.3 s.

The same quorum could replace a scan's read index round, which costs the stores about 240 us per range
and dominates when ranges have 500 rows. That was not built. A one-phase commit relies on the leader
seeing every read, and a delayed one could otherwise commit below the barrier after the scan.

## Building on a table that was just rewritten

After three SQL updates of every row, a build took 7 times as long as on a loaded table, and the delta
cursor was the suspect. But the cores were 60% idle: the stores still paced the build for the traffic
that had just ended, and Pebble was still compacting.

`rangefill bench --rows 3000000 --ranges 30 --workers 1 --stores 3 --rewrites 3` on an 8-core AMD EPYC
virtual machine, with a pause inserted before the build, one run each:

| Pause | Seconds | CPU ns per row |
|---|---|---|
| No rewrites | 0.66, 0.69 | 1,197, 1,217 |
| None | 1.94 | 2,830 |
| 6 s | 1.05 | 2,160 |
| 130 s, so that delta has been compacted | 0.59 | 1,110 |

Two changes to the scan took it from 1,210 to 1,000 ns per row of three versions, in one profile each of
one million rows: Pebble's `NextPrefix` instead of stepping over old versions, and trying
the next base row before a binary search for a shadowed key. Seven tenths of the rest is
Pebble's iterator, so only a compaction removes it.
