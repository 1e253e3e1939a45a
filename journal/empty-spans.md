# Skipping dead entries

## Problem

A scan stepped over every tombstone before its first row, at about 0.7 us each forwards and 3 us backwards. Three things put many there:

- An index on `updated_at` collects nothing until its seal, so a build of 100 s at 8,000 updates/s left 800,000. `ORDER BY ... LIMIT 10` then took 547 ms.
- A queue or a purge leaves a retention's worth of them, and Pebble then keeps their deletions until it compacts.
- Tombstones of less than an eighth of a segment stay for ever, since they are not worth a rewrite. `MAX` took 100 ms instead of 1.

## Options

1. **Collect more eagerly**, or before the seal. It cannot touch the retention, which was 300 to 700 ms by itself. Before the seal, even an entry that
   was inserted after the barrier may be in a run, because scans read at fresh timestamps. Not built.
2. **A block property in Pebble** for "only tombstones". An entry and its tombstone are in different blocks, and the memtable has no properties. Not built.
3. **Remember the empty spans in memory.** It changes no stored format and deletes nothing, and covers all three causes. Chosen.

## The rule

A scan that has taken 128 steps between two rows adds that gap to its replica's cache, with its read timestamp T. The steps include those that Pebble takes over its own deletions.
A later scan at or above T skips the span. Each dead entry is thus visited about once per leader, and a read pays for at most 128 more.

The claim is: *after the cache's Raft index, the span has no lock, and no row at any timestamp from T on.*

| It could be false because | Safeguard | Fails without it |
|---|---|---|
| The scan passed a lock, or a version above T | The span omits everything from the first to the last such key | `empty_span_pending_keys` |
| A later prewrite writes a key in it. One-phase commits and redone entries are prewrites too, and a resolve needs an earlier lock. | The apply path cuts the key out before it commits its batch | `empty_span_writes` |
| A prewrite was applied while the scan was running | A log of 32 KiB has the keys since the scan's view. If it does not reach back that far, nothing is cached. | `TestScansAreEqualWithAndWithoutEmptySpans`, `TestSpanOfAnOldViewLacksTheLaterWrites` |
| A snapshot, or a split and a later merge, brought writes that the replica never applied | Any index that the apply path has not reported empties the cache, and a view beyond the cache's index uses none of it | `empty_span_gaps` |
| The reader is older than T | It ignores the span | `empty_span_timestamp` |
| An ingest adds rows, or a segment is newer than T | Only a sealed range without such a segment caches | `TestScansAreEqualWithAndWithoutEmptySpans` |

The lowercase names are safeguards that the simulation's scenario `empty_spans` needs. The simulation has no scheduling point between a view and its scan,
so a model test holds old views instead. All simulated runs cache from 2 steps on.

No clock, lease or message is involved. The cache is lost with the process, and a follower maintains it like a leader, so a change of leadership needs no rule.
Collection and compaction change no read at or above the safe point, which the scan has checked. A reader whose view is *older* than the one that found the span
may skip a lock of its view. That lock's outcome is known by then: every commit at or below the reader's timestamp has a lock or a version in its view,
and so in the newer one, which had no lock and no row. The timestamp cache records the request's whole span, as before.

## Readers with older timestamps

Extending one span would raise its timestamp with every read, and a transaction that began a millisecond earlier would walk all of it again. Up to 8 spans
that touch therefore stay apart. The two whose timestamps differ least, relative to their age, are merged, which spaces them about geometrically.

## Results

A shared host with a load average of 60 to 110, five cores, one run. 10 million rows, a retention of 10 s, and 4,000 to 6,000 updates/s of the indexed column:

| `ORDER BY created_at LIMIT 10`, median | d859ed1e, on 8 cores and 8,000 updates/s | With the cache |
|---|---|---|
| Steady state | 68 ms | 9 ms |
| The 10 s after a build of 100 s | 547 ms | 17 ms |

## What remains

- The first read on each leader still walks all dead entries: 1.2 s in that run.
- Scans on column blocks do not use the cache. They start only after 1,280 rows.
- Pebble's deletions *between* live rows of base form no empty span. After 200,000 appended entries were compacted, `MAX` took 11 ms instead of 0.5, because the iterator searched all of them for
  a record. A scan therefore reads its span in parts that end at a block of base, beyond the rows that it expects to need: 0.7 ms.
- For about a second after a deletion of 20,000 rows in one transaction, reads took 11 ms instead of 1. Guess: its locks are still being resolved, and are pending keys until then.
