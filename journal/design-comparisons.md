# Five designs against their alternatives

## Problem

Large values, scan placement, the bytes on the wire and the storage of base were chosen from partial
measurements, mostly without foreground traffic. In the run on 36 stores the workers' machines were 87
to 95% busy, which suggested that stores should forward segments.

## Method

Commit e8c1062 has the alternatives, selected by `RANGEFILL_EXPERIMENT`; 29fd01b removes them. All
figures are measured at that commit, in three alternating runs, on an 8-core AMD EPYC virtual machine
whose speed varied by up to 50% between runs. Every build was verified. The command is

    RANGEFILL_EXPERIMENT=DESIGN rangefill bench --ranges 120 --workers 2 --gateways 1 \
        --write-rate 150 --read-rate 150 --baseline-duration 5s FLAGS

with six stores. At 800 statements/s that commit already queued, with a read p50 of 12 ms without a build.

Latencies are the medians of the three runs, as p50 / p99 in ms. A p99 rests on 200 to 4,000 requests, so
differences below about 30% mean nothing. CPU covers all processes and includes the traffic. Bytes are
the kernel's counters for the loopback interface and the disk. `read_limit` stands in for one disk per
store: it limits each store's large reads to 150 MB/s, but point reads do not queue behind them.

## Large values out of line, against whole rows

`--scenario live --rows 400000 --row-bytes 3300`, with `read_limit`.

| | Build (s) | CPU (s) | Disk bytes read per row | Reads, during | Writes, during | Reads, after | Writes, after |
|---|---|---|---|---|---|---|---|
| Out of line | 1.8, 1.2, 1.7 | 8.5, 5.1, 8.4 | 91-111 | 6.3 / 16 | 16 / 35 | 4.3 / 8.3 | 11.2 / 21 |
| `whole_rows` | 5.7, 6.0, 5.5 | 25, 26, 23 | 3,790-4,100 | 5.2 / 15 | 15 / 30 | 4.4 / 8.7 | 11.4 / 20 |

**Out of line stays.** The scan reads a fortieth of the bytes. A point read needs a second extent, which
does not show in its latency here; it would on a disk with slow seeks. Writes go to delta in both designs,
and loading took 4.0 to 4.5 s in both. A row of many short columns gains nothing.

## Scans on all replicas, against leaders only

`--scenario live --rows 400000 --row-bytes 3300 --padding-columns 55 --ranges 60`, with `read_limit`.
`uneven_leaders` gives one store half of the leaders, and two stores none.

| Leaders | Scans | Build (s) | CPU (s) | Disk bytes read per row | Reads | Writes |
|---|---|---|---|---|---|---|
| Even | All replicas | 4.7, 6.1, 4.8 | 20, 27, 19 | 3,860-4,360 | 4.4 / 13 | 12 / 27 |
| Even | `leader_scans` | 4.7, 4.3, 4.8 | 20, 16, 20 | 3,510-4,170 | 4.1 / 11 | 11 / 27 |
| Uneven | All replicas | 5.8, 6.1, 3.5 | 24, 25, 14 | 3,900-5,320 | 4.0 / 14 | 11 / 33 |
| Uneven | `leader_scans` | 8.9, 9.3, 7.7 | 37, 36, 29 | 4,590-5,320 | 3.6 / 11 | 10 / 28 |

**All replicas stay.** They are 1.5x faster with uneven leaders, and no faster with even ones. Narrow
rows show no difference (below). The shorter build has a slightly higher p99.

The first attempt, with 120 ranges, showed no gain with uneven leaders (6.7 against 6.0 s): a range of at most
4,096 rows is always scanned on its leader, whatever its bytes. Why the stores read up to 60% more than the
table's 3,300 bytes per row was not investigated.

## Bytes on the wire

`--rows 20000000`. `forwarding` sends a segment to the leader, which streams it to both followers while it
writes it. `plain_rows` disables bit packing everywhere, on disk too, so that no store has to transcode.

| | Calm build (s) | Calm CPU (ns/row) | Network, disk writes (bytes/row) | Live build (s) | Reads | Writes |
|---|---|---|---|---|---|---|
| Packed, sent three times | 3.6, 3.2, 3.8 | 1,223, 1,054, 1,259 | 42, 31 | 12.3, 13.2, 8.1 | 6.1 / 20 | 17 / 41 |
| `forwarding` | 3.6, 3.8, 3.3 | 1,213, 1,262, 1,100 | 42, 31 | 11.1, 12.0, 9.9 | 5.7 / 17 | 16 / 39 |
| `plain_rows` | 7.3, 7.7, 6.6 | 2,543, 2,615, 2,316 | 198, 142 | 28.9, 22.4, 19.4 | 3.2 / 13 | 8.5 / 31 |
| `leader_scans` | 4.0, 3.5, 3.4 | 1,326, 1,129, 1,140 | 42, 31 | | | |

**Packed blocks stay:** half the time and CPU, and a fifth of the bytes. Packing costs less than the
copies and TLS that it saves, even in the workers. Plain rows had lower latencies during a build that
lasted twice as long.

That machine was too noisy to separate forwarding, so it was repeated where it should do best: on a
quiet 32-core AMD EPYC virtual machine, with the workers confined to 4 cores by `taskset`, and
`bench --rows 50000000 --workers 2 --ranges 120`. Five alternating runs; the very first, 5.9 s, was cold.

| | Build (s) | Ingest (s) | Workers (CPU s) | Stores (CPU s) |
|---|---|---|---|---|
| Sent three times | 5.87, 3.93, 3.95, 3.93, 3.98 | 1.76-1.81 | 14.9-15.3 | 8.6-8.8 |
| `forwarding` | 3.73, 4.02, 3.86, 4.00, 3.71 | 1.56-1.71 | 14.1-15.3 | 9.3-10.1 |

**The worker keeps sending three times.** The guess that forwarding wins when workers are the limit holds
only for the ingest, by 8%; the build gains 2%, within the noise. Two copies of 7.5 bytes per row are
little of a worker's work. The stores, which serve the foreground and cannot be added as cheaply, pay 10%
more CPU, and the leader would need its own handling of slow followers. Forwarding would win if a
worker's network link were the limit, which was not measured.

## Base outside Pebble, and packed blocks

One replica ingests 20 million entries in 200 files from one goroutine, beside 5,000 synced writes/s and
2,000 seeks/s in the index's delta. The benchmark is in commit 26d3cd0, and 564d0c1 removes it:
`go test ./internal/store/mvcc -run - -bench IngestDesigns -benchtime 1x`.

| | Ingest (s) | CPU (ns/row) | Bytes/row | Reads | Writes | Lookup afterwards (us) |
|---|---|---|---|---|---|---|
| No ingest | | | | 0.15 / 0.8 | 0.8 / 2.6 | |
| SSTs in the live key space | 10.5, 10.2, 10.3 | 2,699, 2,545, 2,617 | 19.7 | 0.94 / 8.1 | 1.0 / 11 | 937-1,077 |
| SSTs under a base prefix, one key per entry | 7.7, 6.8, 7.3 | 951, 772, 880 | 16.4 | 0.18 / 1.0 | 0.9 / 3.4 | 83-99 |
| Segments of packed blocks | 2.5, 1.9, 2.0 | 239, 154, 191 | 8.3 | 0.16 / 1.1 | 0.9 / 3.0 | 103-129 |

**Separate base and delta stay.** By itself the separation gains 1.4x in time, 3x in CPU, and 8x in read
p99. An SST in the live key space overlaps the memtable, so each ingest forces a flush, and reads slow down
until compaction has caught up. With Pebble's default stall thresholds instead of a store's, the same
benchmark stopped writes for 24 s.

**Packed blocks stay.** By themselves they gain 3.6x in time, 4.6x in CPU and 2x in bytes, with the same
foreground latency. The first lookups of entries are about a fifth slower: they decode a block, from a file
that was written past the page cache. [base-storage.md](base-storage.md) has the other consequences.
