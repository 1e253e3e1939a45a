# The timeline of an idle build

## Problem

`rangefill bench --rows 100000000` took 3.0 s on a quiet 32-core AMD EPYC virtual machine, with a quarter
of the core time idle and a flat profile. `/proc/stat` and `/proc/diskstats` were sampled every 0.1 s, and
a temporary log line gave the start and the end of every stage of every subtask.

**Wrong guess: planning, polling and timer slack.** The schema steps take 30 ms, range creation 20 ms
and the seal 25 ms. **The disk is the limit.** A build writes 2.7 GB and reads 1.05 GB, and the disk
never wrote more than 1.3 GB/s.

"Shared" below is a machine of that size with other load. There, identical builds differ by 0.3 s or more.

## Huge pages for direct I/O

A throwaway C program wrote files of 6 MiB with `O_DIRECT`, `fdatasync`, a rename and a directory sync.
Its buffers of small pages were interleaved in physical memory, as those of a heap are. Shared, two runs each:

| 32 threads, writes of 1 MiB | MB/s |
|---|---|
| Small pages | 1,008, 924 |
| Small pages, no syncs | 931, 945 |
| Small pages, `fallocate` first | 854, 876 |
| **Huge pages** | 1,877, 1,533 |
| Huge pages, no syncs | 1,701, 1,779 |
| Huge pages, writes of 3 MiB; of 6 MiB | 1,350, 1,785; 1,719, 1,632 |

A request from small pages has up to 256 segments, and the virtual disk's cost follows their number. Syncs
and the write size do not matter. Stores now take these buffers from an arena of 64 MiB of huge pages
(1fff6cd). Only the part that was in use at once becomes resident, and it is never freed, since a
huge page is [expensive to fault in](sort-and-merge.md). A physical disk will probably gain less.

By itself this raised the peak rate of a build from 1.3 to 1.7 GB/s, and shortened it from 3.43 s to 3.16
and 3.28 s (shared, the quietest runs). The ingest hardly gained, for the next reason.

## A limit per stage

The ingest still ran in three waves. Up to 89 of 96 subtasks were writing, shared the disk equally and
finished together. The disk was then underused for 0.2 s while they fetched and merged. The limit on
merges could not prevent that, because the slowest stage is the one that synchronizes the subtasks.

Now a quarter of a worker's slots may write at once, and as many may fetch (5523f13). The others wait with
a finished file. A permit ends after 250 ms, so a slow or dead store lifts the limit instead of blocking
the worker. The ingest took 1.44 and 1.55 s without the limits, and 1.24 and 1.28 s with them (shared). The two
limits were measured only together.

## Tapered scan subtasks

The first run was written 0.35 s into the scan, and its last 0.2 s kept half of the cores idle. The first
subtasks now grow from a quarter of the full size, and the last ones shrink to it, which adds about one per slot.
Quiet machine, alternating runs, seconds; the very first run (2.84 s) had a cold machine:

| Scan subtasks | Scan | Build |
|---|---|---|
| Equal | 1.49, 1.29, 1.65 | 2.84, 2.51, 2.64 |
| The last ones shrink | 1.14, 1.33, 1.33 | 2.31, 2.76, 2.70 |
| **The first ones grow too** | 1.21, 1.32, 1.22 | 2.47, 2.63, 2.50 |
| That, and all threads may sort or merge instead of three quarters: **dropped** | 1.22, 1.43, 1.32 | 2.43, 2.67, 2.61 |

The gain of about 0.1 s is no larger than the noise. Limiting the scans that read to 7 of 12 did not start
the first write earlier (one shared run), and was dropped.

## What is left

The build takes 2.5 s and 475 to 505 CPU ns per row. At 1.65 GB/s its writes alone take 1.6 s, and 2.3 s with the
reads if those cost as much (projected). More needs fewer bytes or a second disk:

- An entry takes about 5.4 bytes per copy, and its entropy is about 4.7 (estimated). Exceptions for the
  differences at a change of customer would save about one bit.
- The sample takes 0.1 s, most of it for 2,300 random block reads. Half as many would save about 1% of the
  build and make partitions less even, so it was not tried.
- Copies are 9% of the CPU time, in a dozen callers of at most 1.1% each. TLS is 6%, page faults 3.5% and meta 4%.

## A table written through SQL

`--rows 2000000 --ranges 50 --rewrites 3` took 3 to 5 times as long as without rewrites. Delta was the
suspect, but reading it costs only 0.85 us per row. The stores were still pacing. While background work
runs, here garbage collection, they take 4 s of silence for a stall, and then need 0.7 s to reach the full
budget. The benchmark waited 2 s after the rewrites, and now waits 5 s. The product is unchanged: a build
that starts within 5 s of the last request is paced until then. Shared, alternating, seconds:

| No rewrites | Rewrites, after 2 s | Rewrites, after 5 s |
|---|---|---|
| 0.43, 0.42 | 1.37, 2.09 | 0.44, 0.56 |
