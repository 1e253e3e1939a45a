# Sizing subtasks, runs and estimates

All figures are measured on 3 or 4 cores of a shared host under heavy other load, unless stated.
There, CPU times of identical runs differed by up to 50%, so only sizes are reliable.

## Memory per subtask

The first version gave every subtask 64 MiB and ran 2 per core, at most 12. Two measurements were
against it:

- At 100 million rows on 32 idle cores, workers reached 1 GB each, and the phases kept about 20
  cores busy.
- `rangefill_worker_stage_seconds_total` showed that a subtask spends about 45% of its time writing,
  fetching and committing. Twelve slots therefore cannot keep eight cores busy.

Commit e6f5c81 tried 3 slots per core with the least memory per subtask (from 16 MiB) that kept the
runs below a third of the merge width.

| 5 million rows, one worker, three runs each | Peak RSS (MB) | Minor page faults |
|---|---|---|
| 4 slots, runs of 700,000 rows, `GOGC=100` | 293, 382, 299 | 60,000-81,000 |
| 9 slots, 16 MiB each, `GOGC=100` | 300, 300, 308 | 61,000-64,000 |
| 9 slots, 16 MiB each, `GOGC=30` | 216, 218, 216 | 42,000-47,000 |

The guess that smaller runs alone would save memory was wrong: more slots use what they save. With
`GOGC=30`, collection took 6% of the worker's CPU, so the default is 50.

At 100 million rows on 32 idle cores (6 stores, 4 workers, three alternating runs, all verified), the
small runs were no faster, and their 384 runs and 288 partitions cost the stores more than 144 of each:

| | Build (s) | Workers (CPU s) | Stores (CPU s) |
|---|---|---|---|
| 48 slots of 64 MiB | 5.01 (first, cold), 3.82, 3.64 | 58, 46, 44 | 24, 19, 19 |
| 96 slots of 26 MiB | 4.14, 3.81, 3.87 | 51, 46, 45 | 24, 22, 22 |

So scans are back at 64 MiB. What remains of the experiment is that the plan chooses the memory per
subtask, and that a very large build may take twice a slot's, with half the slots.

## The critical path at 100 million rows

The same host and cluster; `/proc/stat` was sampled every 0.2 s.

- **Sampling** took 0.24 s with 3 cores busy, because a store serves a request on one core. With up
  to six requests per store, planning takes 0.10 s instead of 0.21 s.
- **Runs were read from disk.** Stores write large files past the page cache, so every slice was a
  cold read of about 28 KB. The first copy now goes through the cache, and merges read that one.
  Fetching fell from 18-23 to 5 slot-seconds and the stores' CPU from 16.9-19.1 to 15.6-17.5 s. The
  build did not get measurably faster (3.82, 3.26, 3.27 s against 3.40, 3.35, 3.16 s): the ingest
  waited for its writes instead.
- **Cores and disks alternated.** Busy and I/O-waiting cores in one ingest were 27/0, 8/16, 29/0,
  10/18, 21/5, 24/6, 5/19. Subtasks that share the cores equally finish computing together.
  Now at most three quarters of a worker's cores sort or merge at once, so the first subtasks write
  while the rest compute, and merges get half the memory and twice the slots. The two changes were
  measured only together: 3.04, 3.11, 3.03, 3.20 s became 2.93, 2.89, 2.97, 3.16 s, for 3% more CPU.

The build now costs about 620 CPU ns per row: workers 430, stores 170, meta 20. Most of the workers'
share is in the sort, the gather and the block codec, so reaching 450 needs faster kernels.

## Long keys

300,000 incompressible keys of 1,900 bytes under a budget of 128 MiB reached 290 MB. The budget
counted the keys but not the encoded run, which is then as large, nor the 55 MB of an idle process.
Counting both gave 177 MB. The heap profile attributed most of the rest to the sorter's batch of
4,096 keys, whatever their length.

## Size estimates

Neighbors in a sample share shorter prefixes than in the index, so a sample compresses less.
Estimated against actual bytes for 3 million rows:

| Keys | At most 2,048 rows, minus one bit per doubling of density | 256,000 rows, geometric extrapolation |
|---|---|---|
| Integers, index | +16% (5 million rows) | +9% |
| Email addresses, index | +305% | -19% |
| UUIDs, index | +58% | -12% |
| Integers, runs | +14% (5 million rows) | +20% |
| Email addresses, runs | +140% | +1% |
| UUIDs, runs | +40% | -2% |

The model now encodes the sample and every fourth row of it, and extrapolates the ratio. Planning
keeps the small sample, and takes the large one only before it would refuse a build. The accuracy at
billions of rows is not measured.

That model put the runs of integers 25 to 26% too high at 65 million rows, because a run holds adjacent
rows and the sample does not. An estimate now scans three runs' worth of rows and encodes them with the
real encoder, which was within 9% for all key types.

## Remaining time

[operations-checks.md](operations-checks.md) has the accuracy of the result.

**The rate.** The first version multiplied the mean of the latest checkpoints by the number of claims,
which needs no common clock. Claims come and go, so the rate of a paced build jumped between 5 and 33
million rows/s, and the ETA was 137% too high when the phase changed. Subtasks now record when they ran,
and the rate is the cluster's mean over at least 20 s.

**The order of ingests.** In key order, the mean rate of an ingest fell from 18 to 10 million rows/s,
since the first partitions hold the large customers, and the ETA was 30 to 38% too low. With seven regions
interleaved, the mean stayed between 10.2 and 11.1 million.

**The ingest, while the scan runs.** Nothing of it can be measured yet, so it is predicted from the scan.

| Prediction | Result |
|---|---|
| As long as the scan | Right at first, and 63% too high once the kernels had changed |
| 0.7 times the scan | Right for integers, 99% too high for text, whose collation weights only the scan computes |
| 1.25 times the scan's sorts, writes and checkpoints | With the vector kernels, up to 32% too high for text and 40% too low for UUIDs |
| Those stages, scaled by the bytes that each phase writes | Two fits, each up to 45% too low in its next runs. On busy cores, a stage's share is mostly queueing. |
| **The scan, multiplied by the size of the index over that of the runs** | Kept. Only reads beyond 53% of the scan are left out, and volatile runs add 30%. |

The ratio is a fit and no law: the plan estimates 0.6 for email addresses and 0.8 to 0.9 for the other keys. To check the
constants, divide the ingest's duration by the scan's and by that ratio. The factor of 0.3 for a
validation is rough: a unique build of 5 million rows took 1.5 s, and plain ones 1.2 and 1.5 s.

## Merging many small runs

Smaller runs mean more sources per merge. A round of the merger took all keys up to the smallest last
key of the decoded blocks. With one block per slice, that was nearly the whole partition, sorted
outside the cache and held twice in memory, followed by one nearly empty round per source. A round
now takes an adaptive quota from each source, and a source is refilled before it runs out.

`BenchmarkMergeIntoSegment`, ns per key, two alternating runs:

| Sources | Integers, before | Integers, after | Text, before | Text, after |
|---|---|---|---|---|
| 8 | 72, 69 | 75, 63 | 152, 159 | 169, 186 |
| 128 | 101, 86 | 88, 76 | 357, 227 | 215, 327 |
| 512 | 119, 126 | 106, 98 | 416, 288 | 252, 287 |
| 2,048 | 164, 172 | 133, 114 | 615, 523 | 318, 368 |

At 384 sources, key comparisons were then 10% of a worker's profile. The runs of one large customer
are disjoint, so a round visited every source to take keys from one. A source that gives a round
nothing now waits in a heap. The gain of that was not measured by itself.

## Planning from a sample of the ranges

The owner loaded all routes, asked every range for its size, and then took 64 rows per partition, which
opened most ranges again. Each opening waited for admission. That was 39 s of a 181 s build on 300
loaded stores, 5.9 s at 400,000 ranges on one host, and 1 to 3 s under `bench --scenario live`.

The directory now draws the ranges in one request: 256 for the entry size, and then 8 per partition.
It draws them evenly in key order, with a probability proportional to the reported row count. Those
counts lag a load, so they are only weights: the stores give the real counts, each is divided by its
probability, and no weight is below an eighth of the mean. Rejected options:

- **Every n-th range.** It misses the few large ranges of a table that is mostly empty ones.
- **The directory's counts alone.** They are 0 for up to several seconds after a load.
- **Waiting for a directory without holes.** Under 50 splits and merges per second it nearly always has one.

Base is sampled without admission, because the sample size bounds the work. A range with more than
32,768 versions in delta still waits, since all of them are read. A block now gives 8 rows, not 4.
The gains were measured only together: 0.27 s at 80,000 ranges on an 8-core AMD EPYC virtual machine.
[docs/scale.md](../docs/scale.md) has the larger runs.

## Combining during the scan

12 billion rows gave about 5,000 runs, just above the merge width of 4,096, and so a pass of 21 s
between scan and ingest. The width now follows the slot's memory up to 16,384. That does not help a
scan of 17 minutes, which writes one small run per slot and checkpoint, about 60,000 in all. Once the
finished subtasks predict more runs than the width, the owner has each one's runs combined, and
workers claim those first. The rule needs no state: it applies to a finished scan with several runs
and no unfinished combine. Groups of a fixed size were rejected, because subtasks finish out of order
and would strand single runs between the groups.

## Read-ahead at a checkpoint

On 36 stores with 5 GB of wide rows each and 4 GiB of memory, the capped disks ran at 100% and the
build still took 57.8 and 57.4 s, for a floor of 33.4 s. They had read 1.64 times the table. A scan
requested a window of a million rows from all its stores at once, and a checkpoint that was due ended
it after a prefix. The rest had been read, and was discarded. An earlier run had hidden this, because its
machines held all their data in the page cache after the first read. The buffer limit did not help:
it counts projected bytes, which are a hundredth of those read.

A window is now sized to take half the checkpoint interval, and a checkpoint waits for its end, up to
2.5 intervals. The same cluster then built in 36.3 s. Keeping the chunks for the next checkpoint was
rejected, because a crash would redo more than one checkpoint. One range at a time was rejected too:
with N streams on M stores chosen at random, the disks are busy N / (N + M - 1) of the time.
