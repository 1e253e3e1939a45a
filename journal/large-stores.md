# Wide tables on large stores

## Problem

The wide table had been measured only at sizes where a build takes 2 s, and only on stores whose block indexes all fit in
their cache of 128 MiB. That cache covers about 20 GB of aged segments. The customer's stores hold 400 GB.

## A store of 400 GB

No machine at hand had that much disk. `BenchmarkLargeStore` records which pages of one range's 12 files are read, and writes sparse copies
with only those pages. The number of files, the cache misses and the reads are real; the distances on the disk are not.

`go test ./internal/store/mvcc -run '^$' -bench LargeStore -benchtime 1x -range-count 4000`, on three virtual machines with 4 cores and a disk
capped at 150 MB/s. One thread, 48,000 files, 120 million rows, an empty page cache. Each machine ran the new code, the old, and the new again.

| | Before | After | Disk bytes after |
|---|---|---|---|
| Scan of two numeric columns, s | 15.8, 14.3, 22.6 | 17.2, 19.4, 19.2; 20.8, 16.3, 18.7 | 12 per row, in about 31 reads per range (37 before) |
| Sample of 8 rows per range, s | 15.2, 14.2, 19.3 | 2.0, 3.4, 2.0; 2.5, 2.2, 4.1 | 45 KB per range (259 before) |
| Whole row, p50 in us | 567, 441, 766 | 437, 458, 334; 447, 455, 903 | 53 KB |

So the cache was not the problem that I expected. With the file's index in the page cache, a miss takes 0.1 ms. The indexes of 400 GB take 600 MB there
(projected), and decoded they would take 1.2 GB and 48,000 descriptors, so the cache keeps its size. The roofline of the scan is its
124,000 reads: 41 s on a disk that allows 3,000 per second, against 10 s for its bytes.

- **The sample opened every file** and read three columns for one or two rows. It now skips segments until their shares add up to 8 rows.
  Its new test also found that a short last block was drawn as often as a full one.
- **Prefetching** turns the four dependent reads of each segment into two rounds per range. The table shows no gain for the scan. Those disks stayed near
  8,000 reads per second, and the new binary also had a slow decoding kernel, since replaced. By itself, with 400 ranges on a busy 32-core host and medians of three
  alternating runs, it takes a cold range from 2.74 to 1.98 ms and a cold row from 478 to 285 us. With the files in the page cache it costs: 1.27 to 1.91 ms, and
  121 to 134 us. It stays because a scan of a large store is cold, and a network disk has ten times this latency.
- **Not done:** a scan decodes the index of the whole rows without using it, which is about a quarter of its CPU.

## Three stores with capped disks

[docs/scale.md](../docs/scale.md#wide-rows) has the method and the final figures. Loading 4 million rows through SQL took 15 minutes, and
the machines had no room for many more.

**Wrong guess.** I expected a larger table to widen the ratio of 6.3 to 22dcf4d. It narrowed to 3.7, against a target of 10. On this table, whose delta had
been compacted, 22dcf4d reads about 980 bytes per row instead of 1,700. It saturates the disks and needs 10 s.

| Part of one build of 2.5 s | Seconds |
|---|---|
| Statement, plan, schema steps and seal | 0.44 |
| Two pauses in which pacing measures its baseline | 0.60 |
| Scan and ingest, at a budget of 0.23 to 0.4 | 1.46 |

Without traffic the build takes 1.4 s, so no pacing reaches the 1.0 s of the target. The disks move under 20 MB/s. The rest is round trips, and a budget
that has no time to grow. The ratio at 30 times the rows per store has not been measured.

| Change, each by itself unless stated | Seconds | Write p99 over its baseline |
|---|---|---|
| None, with 48 scan and 36 ingest subtasks | 3.20, 3.39, 3.50, 3.10 | 1.61, 1.50, 1.83, 1.55 |
| The worker, on its own machine, ignores the budget. Not kept. | 2.29, 2.49 | 1.95, 1.82 |
| **One subtask per slot** up to 400,000 rows per slot | 2.67, 2.75 | 1.58, 1.55 |
| The same, on a later commit | 3.17, 2.60, 2.39, 2.88 | 1.66, 1.97, 1.71, 1.63 |
| **Also renewing the low-water mark at once** | 2.73, 2.23, 3.00, 2.72 | 1.16, 1.30, 1.33, 1.02 |

**The scan broke the guard without using any resource.** The write p99 doubled at the start of the scan, while the p50 and the reads did not move. The gateway's
counters showed 266 of 1,733 commits in two phases, against 2 of 1,418 afterwards. A scan voids the low-water mark of each range's
[timestamp cache](one-phase-commit.md). Only the next commit requested a new one, and that commit was refused, however much later it came. A lower budget
only spreads those refusals. The leader now requests the mark when the scan voids it. The last row also includes other changes of that half hour, one of them to pacing.

## Space

After aging, 3.8 million rows of about 3.23 KB took 13,720 MiB per store, or 1.17 times their size. 22dcf4d took 13,030 to 13,220 MiB. An earlier figure of 1.38 came from
a table of 460 MB, beside which the 105 MB of logs and ballast matter.

One store still had 1.3 GB in Pebble minutes after the load. That turned out to be a backlog, but looking for a cause found a real one: a compaction that
was skipped for a lock, or for lack of space, was never retried without further writes (`TestPostponedCompactionNeedsNoFurtherWrites`).

## Whole rows against 22dcf4d

An idle 32-core AMD EPYC host, three stores, `workload init --schema freight --state aged --rows 100000 --ranges 8` with a retention of 1 s, and the segment files
evicted from the page cache every 0.3 s. Each phase is `workload run --rate 1000 --uniform-share 1 --duration 4s` with `--read-share 1`, `--updates-only` or `--inserts-only`.
Three alternating runs; p50/p99 in ms.

| | 22dcf4d | Now | Ratio of the medians | Disk reads per statement |
|---|---|---|---|---|
| Read | 2.73/13.3, 3.71/12.2, 5.21/21.2 | 2.21/7.75, 2.17/6.61, 2.62/8.39 | 0.60/0.58 | 2.2, now 2.1 |
| Update | 3.26/6.88, 4.85/13.3, 6.04/26.1 | 2.95/6.10, 2.67/5.64, 3.07/6.48 | 0.61/0.46 | 1.8, now 2.0 |
| Insert | 3.04/8.14, 3.98/10.9, 5.15/25.6 | 3.64/7.60, 3.50/7.98, 3.39/8.39 | 0.88/0.73 | 0.28, now 0.04 |

22dcf4d was still collecting garbage in these runs. Its fastest insert p50 against our slowest gives 1.20. One run on the capped machines, where the two versions
had different stores, gave 0.74/0.66 for reads, 0.78/0.76 for updates and 1.30/1.14 for inserts.
