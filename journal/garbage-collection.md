# Garbage collection and folding

## Problem

Base files are immutable, so a deleted base row needs its tombstone for ever. A table written through
SQL lives in delta, which scans at 447 ns per row against 2 for base. And with 400,000 ranges,
collection must not wake a range that has nothing to collect.

## Decision

Only the safe point is replicated. A leader proposes it when the range's statistics predict that a
quarter of delta has become collectable, for at most 64 ranges per round. Each replica then collects
by itself. Replicating the deletions would send every dead key through Raft.

Once the old versions number an eighth of the base rows, the replica **folds**: it writes the rows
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
- **A snapshot can replace the replica during a fold.** Comparing segment lists does not detect it when
  both are empty. The sender may have dropped a row together with its tombstone, and the fold would
  bring the row back. Every local rewrite therefore sets a random id, which snapshots carry, and a
  collection stops if the id or the epoch changes.
- **A delayed prewrite can leave a lock below the safe point.** A fold stops at it.

`TestEngineMatchesReference` checks these against a reference that never collects. It interleaves
transactions, delayed duplicates, ingests, splits and merges with the batches of a collection.
