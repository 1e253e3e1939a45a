# The disk traffic of UUID keys and of narrow rows

## Problem

[Index-kinds](index-kinds.md#a-second-survey) left two gaps: a live build of 100 million UUID keys took 41.6 s against 5.8 s for integers, and a scan reads all of a row of up to 128 bytes.
**No variant below was kept.** Each was a temporary switch on 7e287f34.

Figures are measured unless marked, on an overloaded Intel Xeon virtual machine with a shared disk. Variants alternated, and every index was verified.
Bytes repeat within a few percent and CPU times within 20%, but equal builds differ by up to 3 times in duration.

## UUID keys

On 10 cores: `rangefill bench --scenario live --rows 10000000 --ranges 100 --stores 3 --workers 1 --gateways 1 --write-rate 1500 --read-rate 600 --baseline-duration 2s`,
with and without `--keys uuid`. The stores logged each received file, and each file read by caller. Nearly all builds missed the guard.

| Per row, all copies | Integers | UUIDs | Ratio |
|---|---|---|---|
| Bytes scanned | 8.4 | 37.5 | 4.5 |
| Bytes of segments | 15.4 | 60.8 | 3.9 |
| Bytes of runs | 10.9 | 47.6 | 4.4 |
| Workers' CPU, ns | 260 to 280 | 650 to 840 | 2.7 |

### Runs reach the disk

At 100 million rows, each of 6 stores receives 757 MiB of runs, and [defers the syncs](run-copies.md#deferred-syncs) of 512 MiB for 15 s. So a third reaches the disk in a fast build.
In the slow one all did, because the ingest needs every run and alone took 17.1 s. That build moved 146 bytes per row through the disk against 24 for integers,
which is **6.1 of the factor of 7.1** (projected from the table).

| Limits | Bytes of runs synced per row | Seconds |
|---|---|---|
| 512 MiB, 15 s | 0, 0.9 | 8.90, 5.75 |
| 102 MiB, the same share of the runs as at 100 million rows | 15.7, 15.6 | 5.70, 5.25 |
| 102 MiB and 1.5 s | 47.6, 46.4 | 7.36, 5.53 |

This confirms the bytes, but **not that they cost time**: the noise here exceeds any effect.
The benchmark's `disk_written_bytes_per_row` was 116 to 121 in all six builds. It includes dirty pages that are deleted unwritten, so it cannot show whether runs reach the disk.

### Every insert reads the disk three times

An insert checks that its key is absent, on each replica. An ascending key lies beyond all blocks, but a random one lies inside a block of 19 KB, which is read whole.
A bulk load leaves no block in the page cache.

| File reads during a build | Integers, one build | UUIDs, three | UUIDs with `--updates-only`, two |
|---|---|---|---|
| By applied commands: per second; MB/s | 0 | 2,190 to 2,300; 42 to 44 | 0 |
| By other point reads, MB/s | 2.7 | 7 | 12 |
| Stores' CPU per statement in the baseline, us | 718 | 825 to 883 | 594, 598 |
| Seconds | 1.74 | 5.09, 4.89, 5.25 | 4.46, 4.19 |

At the default 5,000 writes/s that is 7,500 unpaced reads per second, where [integers cause 1,037](build-disturbance.md#what-a-sync-waits-for). The leader's read precedes the reply and can queue behind a bulk request.
Of the 131 bytes read per row in the slow build, the scan explains 38, these checks about 46 and the scrub 42 (projected). The last two grow with the duration, so reading runs back explains little.

**Wrong guesses.** Random inserts do not make the scan encode blocks again; it only decodes their keys. And the leader's check, which runs inline after an iteration of the event loop, takes just 3% of a store's wall time.
Applying every command on a worker goroutine gave builds of 4.21, 5.53 and 13.62 s, and raised the baseline's write p50 from 2.0, 2.0 and 2.3 ms to 2.5, 2.8 and 4.5.

### Proposed, in this order

Both were [built later](key-filters.md).

1. Time the large build on an idle host with limits of 1 GiB and 25 s. Without its runs it would take about 24 s (projected), which barely fits, and Linux writes dirty pages after 30 s anyway.
   Larger tables would gain nothing, and a power failure would discard more work.
2. A Bloom filter per file whose keys are sparse. At 10 bits per row it adds 3% to this table and avoids 99% of the checks' reads (projected), with or without a build.
   It needs a new file format, and a cache of 63 MB per store here. A separate region for the keys would only halve each read.

## Narrow rows

**Wrong guess: that the default build scans 100 bytes per row.** That figure belongs to `--row-bytes 120`. A default row takes 8.3 bytes in its file, of which the index needs about 6.

Lowering the threshold in `segment.Writer.isWide` gives narrow rows the [copy by column](wide-rows.md) without a new format. On 22 shared cores, `rangefill bench --scenario calm --stores 3 --workers 1 --gateways 1` ran with
`--rows 10000000 --ranges 100`, and with `--rows 4000000 --ranges 40 --row-bytes 120 --padding-columns 4`:

| Per row | Default | With a copy | 120 bytes | With a copy |
|---|---|---|---|---|
| Bytes read | 8.6, 19.0, 20.6 | 6.3, 5.8, 18.7 | 94.9 | **6.0** |
| Stores' CPU, ns | 156, 182, 157 | 168, 159, 152 | 255, 225, 225 | 200, 180, 168 |
| Workers' CPU, ns | 304, 345, 294 | 331, 324, 275 | 343, 338, 315 | 388, 343, 298 |
| Bytes stored per replica | 8.3 | **22.5** | 92 | **135** |
| Whole load, s | 3.6, 3.7, 2.9 | 6.2, 7.8, 4.2 | 11.6, 6.2, 8.2 | 15.4, 11.9, 10.4 |

The reads near 20 bytes probably include the scrub. Workers gain nothing, because a store already sends them only the indexed columns.
The space grows by far more than those columns: a copy may take 32 bytes per row, and packed rows compress worse.

Point reads gain from the smaller blocks. As in the segment package's `BenchmarkGet`, with 150,000 rows in memory, CPU time, three runs:

| Random bytes per row | Read: KB; us | With a copy | File size with a copy |
|---|---|---|---|
| 8 | 4.2; 13 to 15 | 3.5; 12 to 13 | +109% |
| 40 | 21; 23 to 24 | 8.3; 14 to 15 | +77% |
| 60 | 31; 29 to 32 | 9.8; 18 to 19 | +53% |
| 92 | 47; 42 to 46 | 13; 19 to 20 | +43% |

The file's indexes then take 2.6 to 5.7 times the memory.

### Proposed

Leave the default table alone. A region per column would cost no space, but save only 2.5 of a build's 24 disk bytes per row, or 0.15 s of 100 million rows, and a cold row would take five reads (projected).

For rows of 60 to 128 encoded bytes, lower the threshold and limit the copy to a tenth of the row, without the minimum of 32 bytes. At 120 bytes, a build would move 21 instead of 110 disk bytes per row,
for about a quarter more space (projected). A copy beside unchanged narrow blocks would cost 9%, but needs a new format. Every such table would pay for a rare build, so first time a live build on an idle host.
