# Base storage: segment files outside Pebble

## Problem

A build writes every index entry on three replicas while the same stores commit transactions. The
starting design kept base in Pebble, under its own key prefix, and filled it by SST ingest. The
reference figures put SST writing at 118-200 CPU ns per row, a third of the budget for the whole
build, and an ingest cannot be atomic with the applied index of the Raft entry that orders it.

## Options

1. **SSTs in the live key space**: entries are ordinary MVCC versions.
2. **SSTs under a base prefix**, one Pebble key per entry.
3. **Segment files** of bit-packed column blocks, listed in the range's state. Ingest edits the list.

Measured on one replica: 5 million entries of `(customer_id, created_at, id)` in 50 files, encoded,
synced and ingested by one goroutine, under 5,000 synced open-loop writes/s to random index keys.
`GOMAXPROCS=4` on a shared 32-core AMD EPYC host, three alternating runs of
`go test ./internal/store/mvcc -run - -bench IngestDesigns -benchtime 1x`. The benchmark, with both
SST designs, is in commit 2a00411 and was removed afterwards.

| Design | M rows/s | Process CPU, ns/row | Bytes/row | Foreground p99, ms |
|---|---|---|---|---|
| No ingest for 1 s | | | | 1.6, 1.7, 5.1 |
| 1. Live key space | 2.3, 2.5, 2.0 | 1,340, 1,143, 1,602 | 19.7 | 4.5, 5.8, 4.9 |
| 2. Base prefix | 3.0, 3.6, 3.0 | 710, 572, 695 | 16.4 | 5.4, 2.6, 3.0 |
| 3. Segments | 11.1, 11.9, 9.5 | 153, 133, 188 | 8.3 | 2.4, 2.4, 2.9 |

The CPU column includes the foreground writes, which use about one core, so it penalizes a slow
design twice. The p99 figures are noisy: the worst run without any ingest is as bad as the worst with it.
They separate option 1 from option 3, but not option 2 from either.
[design-comparisons.md](design-comparisons.md) repeats this with four times the rows and with foreground reads.

## Decision

Option 3: over 3x the rate of option 2 and half the bytes, which also halves the wire traffic.
Separating base from delta by itself (1 to 2) gains about 1.4x.

It also removes hard cases. The segment list is the fence, and it commits in the same batch as the
applied index, so there is no window between an ingest and its bookkeeping. A split clips the list
and shares the file. A scan copies projected columns without decoding: 2 ns per row, against 447 for
the same table in delta (`-bench ScanBlocks`).

The cost: a point read decodes a block. It takes 16.8 us from base and 8.8 us from delta (`-bench Get`).
The store needs its own file lifetime rules (below) and its own compaction (`garbage-collection.md`).

## Page cache

Files from 128 KiB are written with `O_DIRECT`, so that the write-ahead log's fsync never waits
behind their dirty pages. Reads first went through the page cache, on the guess that kernel
read-ahead would be best for sequential scans. It was not: filling the cache was the bottleneck.

One stream over a cold file of 100,000 rows of 3.3 KB (`-bench ScanWideRows -benchtime 1x`, three runs):

| Rows | Reads | ns/row |
|---|---|---|
| 60 short padding columns | page cache | 10,447, 11,423, 10,269 (0.3 GB/s) |
| 60 short padding columns | direct | 2,930, 2,845, 3,501 (1.1 GB/s) |
| One large column, stored out of line and never read | either | 43-111 |

Random cold reads of a 512 MiB file by four threads, in CPU seconds per GB, two runs:

| Read size | Page cache | Direct |
|---|---|---|
| 16 KiB | 3.5, 4.6 | 3.9, 4.2 |
| 64 KiB | 1.8, 1.7 | 1.2, 1.1 |
| 256 KiB | 1.3, 1.2 | 0.4, 0.5 |
| 1 MiB | 0.9, 0.9 | 0.4, 0.3 |

So extents from 128 KiB are read directly and smaller ones, point reads among them, through the
cache. The price is that a repeated scan reads the disk again: 670 ns per wide row when cached.

## Small files

400,000 ranges mean 1.2 million segments of a few KB. As files, each would cost two fsyncs and an
inode. Up to 32 KiB a file is one Pebble value, and concurrent writes share one fsync.

## File lifetime

Files have no reference counts, which would have to be durable and follow splits, merges, snapshots
and log truncation. A sweep asks replication which names are needed and deletes the rest after a
grace period: 30 s for a staged file, 3 s for one that was referenced. The period also counts sweeps,
so a process pause cannot use it up. A staged file that is swept too early is only staged again.

## What a build costs a store

Stores do no per-row work in a build, so their CPU was expected to be near 60 ns per row. Eight calm
builds of 5 million rows on three stores (3 cores of a busy host) cost 263 ns per row in all stores
together, which moved 42 bytes per row. The profile of one store:

| Part | Share |
|---|---|
| gRPC's transport goroutines: TLS, framing, socket calls | 32% |
| Writing, syncing and renaming files, with their CRC | 12% |
| Creating files, mostly ext4 without a journal skipping recently deleted inodes | 9% |
| Receiving and decoding `PutFile` messages | 8% |
| Scans, mostly `pread` | 7% |

The guess was page faults and allocation; page faults are 1.5% and the garbage collector 0.5%. `memmove` is 13% in all, and a
decoder that passes gRPC's frames straight to the file buffer would remove about 5%. It was not
built. A larger gain needs a bulk transport without 16 KiB HTTP/2 frames.

## Damage

A damaged segment is replaced by name from a peer. A file that a snapshot or a compaction produced may
have no namesake on any peer. The replica is then replaced in place by a snapshot; see
[dependency-and-safety-review.md](dependency-and-safety-review.md).
