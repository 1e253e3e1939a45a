# Merging small ranges

## Problem

A table that is purged from one end leaves empty ranges behind for ever. Each costs about 12 KB on three stores and a
read index round in every build. But many small ranges are deliberate: a build or a load pre-splits its keyspace, an
operator runs `range split`, and the scheduler splits a hot range. A plain size threshold would undo all of these.

## Options

They were compared by their cases, not measured.

| Option | Assessment |
|---|---|
| A permanent mark on each deliberate boundary | A bulk-loaded table has only such boundaries, so its purged ranges never merge. Format 2 has no marks. It changes a replicated structure. |
| A mark that expires | An operator's split is undone later, by surprise. |
| A minimum range count per keyspace | Does not merge a purged table either. |
| **A size limit per keyspace: half its typical range when it was split** | Chosen. Only ranges that have shrunk since can merge. |

The scheduler records the limit from the median range when it first sees a keyspace while no build has runs, so no
creator of a keyspace has to take part, and existing clusters need no migration. `range split` overwrites it. A
keyspace of one range has no limit of its own. A merged range is at most a quarter of the split size, and the parts
of a split are at least half, so the two cannot alternate.

A load split leaves no record. A range is not merged for 5 minutes after a store last reported it as busy. A new meta
leader forgets that, and learns within one 5 s window which ranges are still busy.

## Costs

Each round merges disjoint pairs and is followed by 30 s without a change, so 1,000 empty ranges need at least ten
rounds (projected). A single empty range between two full ones stays. While any build is unfinished, new keyspaces get
no limit and are not merged.
