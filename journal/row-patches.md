# Updates and upkeep in proportion to what changed

## Problem

An update of `status` logged and stored a row of 3.3 KB. Each collection read the base block of every key in
delta, and a compaction rewrote the whole range once an eighth of its rows had changed. At 500 scattered updates per second that took
75 MB/s of a store's 150. The deleted versions then stayed in Pebble's tables, since nothing else was written.

## Roofline

Per store, 500 updates/s need at most 500 log writes of 4 KiB (2 MB/s), and a cold read of 24 KB for the third of them that
it leads (4 MB/s). The change itself is 30 bytes.

## Changes

MB/s per store, read + written, from `/proc/PID/io` during `workload run --rate 500 --read-share 0 --uniform-share 1 --updates-only`
on `freight`, with three stores, a retention of 3 s, and the files evicted from the page cache every 0.3 s. One run each
on a busy 32-core AMD EPYC host.

| Design | 150,000 aged rows, 120 s | 64,000 loaded rows, 60 s |
|---|---|---|
| 22dcf4d | 58.1 + 16.7 | |
| All changes but patches from the gateway | | 13.7 + 14.7 |
| All changes but patch files: a segment is rewritten at an eighth of its rows | | 11.1 + 8.5 |
| **All changes** | 4.4 + 1.6 | 4.0 + 1.2 |

The longer run updates two fifths of the rows, which is about ten patch files per segment. On a store whose files exceed
the index cache, a read also fetches up to two indexes: at most 4 MB/s more (projected).

**Patches.** The conflict check already guarantees that a row is unchanged since the transaction read it, so a patch needs no new
commit rule. A hot row would collect a minute of patches for each read to merge. Cumulative patches would bound that, but they copy
a changed long field for ever. Instead the store writes the whole row after 16 patches, which averages 200 bytes per update.

**Patch files.** Rewriting only the changed columns was the first plan. It covers neither deletions nor inserts between existing keys,
and with [whole rows beside the columns](wide-rows.md) it would rewrite the rows too. A patch file holds all three kinds of change, at under
10 bytes for a number. Its limit counts the greater of each field's old and new size, so that setting a long field to NULL also frees space.
With a fifth of the rows patched, a scan takes 12 ns per row, or 120 if the patches change a projected field
(`go test ./internal/store/mvcc -bench ScanPatchedRows`); a row in delta takes 270.

**Collection without base blocks.** A compacted segment includes every version up to its timestamp, so those are deleted without a
lookup. A tombstone stays if the block index cannot exclude its key. That alone would let the tombstones of a queue, such as an
index on `status`, pile up until the next compaction, so a block's keys are read once more than 16 changes fall into it.

**A case found by reading the code.** A crash can leave an old put in delta after the patch above it was deleted. Reads ignore it, because base is newer.
The builder of a patch file does not read the main file's rows, and would have taken the put for the row.
`TestPatchFileIgnoresVersionsThatAnInterruptedCollectionLeft` covers it.

## Space

MB per store, 25 s after aging 150,000 rows, of which 142,500 remain with about 460 MB:

| | Segments | Pebble's tables | Pebble's logs | Raft WAL and ballast |
|---|---|---|---|---|
| 22dcf4d | 468 | 423 | 228 | 63 |
| Now | 526 | 2 | 18 | 87 |

- **Dead tables.** Compacting Pebble after 32,768 deletions in one range missed ranges of wide rows, which have fewer keys, and `DROP TABLE`.
  A store now compares the size of delta's tables with its ranges' statistics, which covers every cause and needs no state across a restart.
- **Recycled logs.** Pebble kept up to 13 of them, 388 MB in one run. Recycling is off.
- **Files that a split left partly unused** are rewritten below four fifths.

`rangefill bench --schema freight --cold-cache --rows 200000 --ranges 12 --stores 3` on the same busy host read 9 to 10 bytes per row
with `--state loaded`, in 0.34, 0.35 and 0.44 s, and 11 to 12 with `--state aged`, in 0.36, 0.54 and 0.38 s. Fixed costs dominate those times.

## Large rows

Inserting 24 rows of 16 MiB and updating an integer in all of them took the stores to between 2.5 and 5.5 GB, mostly in Pebble's flushes and
compactions. The update is now 24 patches and does not raise the peak. The inserts reach 0.7 GB on two stores and 1.6 GB on the third.
