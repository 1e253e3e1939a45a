# Backups and restores

## Problem

The only online backup was a SQL dump through one connection. [protected-timestamps](protected-timestamps.md) covers the snapshot.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| What to copy | Rows from a scan at one timestamp, with whole descriptors | Replicas' files differ after compaction. Index entries would make an increment large, since the newest rows are everywhere in an index. |
| What has changed | A SHA-256 of each extent's rows, cut at the previous backup's boundaries | Timestamps: compaction replaces them and removes deletions. Protecting the previous snapshot keeps a day of versions. |
| Unit of a file | Many extents per file, one file per checkpoint | One file per extent costs a sync or a request for each 1% of every small table. |
| Rows of a restore | Ingested directly, since they are sorted | The pipeline would write them twice more as runs. |
| Indexes of a restore | One job per table, on the pipeline | A pipeline's layout assumes one record per row and target, so it cannot span tables. |
| Publication | One transaction that also makes the job irreversible; more if there are over about 100 tables, which then stay offline until the last one | etcd allows 1,024 operations. |
| Cancellation against the manifest | A rollback in the last step deletes nothing | A deposed owner could write a manifest after the deletion. An irreversible last step could never end at an unwritable destination. |

A data file's name holds the subtask, the fencing token and a counter, because the claims of one transaction share their token. The manifest is built only from checkpoints that tile every table.

## Speed

Measured once each, on 22 cores of a host with a load average of 50 to 60, with all data in tmpfs, by `test/backups/measure.sh BINARY ROWS METHOD`. The table has one index.
These runs were not alternated, so they show only the order of magnitude.

| Method | Rows | Backup | Restore |
|---|---|---|---|
| `dump` of 3983302 | 500,000 | 2.6 s | 26.6 s |
| `backup` | 2 million | 0.5 s | 0.7 s |
| `backup` | 30 million | 2.5 s, 248 MB | 4.0 s |

After an update of the newest 1% of 30 million rows, the increment had 2.5 MB and took 2.5 s. `verify` took 1.1 s.
A first attempt at 100 million rows timed out, probably in the script's own check, which looked up half of the skewed table through the index.

### 100 million rows

Measured with the same script at 396136c4, alternating with 3983302, on a 32-core AMD EPYC virtual machine with one disk that ran nothing else. Its host was contended, most in rounds 1 and 3.

| Seconds | Rows | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| Dump of 3983302 | 1M | 3.38 | 2.10 | 2.07 |
| Its restore | 1M | 32.8 | 22.8 | 25.7 |
| Backup, 844 MB | 100M | 1.49 | 1.48 | 1.81 |
| Increment after an update of the newest 1%, 8.6 to 8.8 MB | 100M | 1.79 | 1.81 | 1.82 |
| `backup verify` | 100M | 0.90 | 0.81 | 0.87 |
| Restore, with the index | 100M | 4.69 | 4.40 | 5.45 |

Every restored index verified. The dump was not run at 100M rows. Its medians **project** linearly to 210 s and 2,570 s, which gives 140x and 550x against a target of 20x.
That projection also multiplies the dump's fixed cost; even if that were half of its time, the backup would be 70x.

**The backup misses the latency guard.** `guard` repeats full backups of 100M rows for 8 s under 5,000 writes/s and 2,000 reads/s. Every statement was served, the longest in 41 ms.

| Round | Seconds per backup | Read p99 before, during, after, ms | Write p99 before, during, after, ms |
|---|---|---|---|
| 1 | 2.1 to 3.1 | 9.9, 9.4, 6.4 | 15.6, 21.6, 10.3 |
| 2 | 1.6 to 2.4 | 5.7, 9.9, 5.3 | 9.6, 24.3, 8.7 |
| 3 | 3.2 to 3.3 | 6.7, 10.3, 5.6 | 11.3, 21.6, 9.6 |

The cause is not established. The destination is on the stores' disk, and the workers' writes to it bypass the stores' disk scheduler; a destination in tmpfs would test that.
A job of 2 s may also end before pacing converges; a larger table would test that.

The code shows three ways in which a backup bypasses pacing. **Their costs were not measured, and none is fixed.**

| Bypass | Proposed |
|---|---|
| `objectstore.PutObject` writes and syncs a whole file without the disk's lock. | Under traffic, write it back in requests of 512 KiB that each hold the lock. |
| The worker does not [yield its core](core-yielding.md) while it decodes, hashes, compresses or writes to a local file. | Yield per block, as a build does. |
| A scan buffers 4 MiB, and 2 MiB per stream. The worker keeps encoding those rows during a probe, which may raise the measured baseline. Builds and rewrites do so too. | Wait before each chunk while the budget is paused. |

## Mistakes

- Subtasks were sized by rows, as for a verification. 200,000 rows of 2.5 KB were then one subtask: 2.4 to 2.7 s, against 0.8 to 0.9 s when sized by bytes (measured three times each, 10 reserved cores, tmpfs).
- Extents of 32 MiB and files of 16 MiB gave a worker a peak of 1,069 MB there. Sizing both by the slot gave 604 MB at the same speed.
- The rows of an unfinished extent came on top of the next checkpoint's limit, which the simulation reported as a violation of G4.
- `AS OF` opened its snapshot during binding. A prepared statement is bound without ever ending its transaction, so the reader hold stayed.

## Limits

A manifest takes about 115 bytes per extent. It passes through etcd and every worker's memory: 150 MB for 40 TB (projected). That size needs a second level.

An untested draft that paces the backup's files and encoding is in the history as 41cf28eb; the next commit removes it.
