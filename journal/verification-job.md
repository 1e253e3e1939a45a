# Verification as a job

## Problem

The client drove a verification through an RPC with its own retries and timeouts, and held its snapshot and all partial results. Its
death lost everything, and a worker's death lost whole spans.

## What a checkpoint stores

Sizes and the passes of the first two options are calculated; only the last was built.

| Option | Bytes per checkpoint | Passes to name one wrong entry of 10^11 |
|---|---|---|
| The earlier 4,096 buckets | About 40,000 | 3 to 4, and a list of up to 64 MiB, which does not fit in etcd |
| 128 buckets, narrowed until about 1,000 entries remain | 1,500 | 5 |
| An invertible Bloom lookup table of 96 cells, and a Flajolet-Martin counter | 2,500 | 2 |

The difference of the two tables yields the differing hashes themselves, so the second pass lists exactly those entries. If there are too many to decode, the counter
chooses a sample of about 350 for a table of 768 cells. Mean passes over 50 seeds, measured by `TestSketchesYieldTheDifferingHashesInFewPasses`:

| Differing hashes | 0 | 1 | 30 | 150 | 1,000 | 30,000 |
|---|---|---|---|---|---|---|
| Passes | 1 | 2 | 2 | 3 | 3.02 | 3 |

Sketches are stored under keys that no worker watches, in the transaction of their checkpoint. The owner accepts one only at its subtask's revision.

## Who holds the snapshot

A hold under the owner's lease ends with the owner, and a hold without a lease lets a paused job fill the disks. The hold has a lease of its
own for two minutes, which the owner replaces only after new checkpoints. It affects only progress: a store rejects a read below its safe point, and
the job then discards all sketches and takes a new snapshot. With an ineffective hold, `TestVerificationKeepsItsSnapshotAndCheckpointsThroughCrashes` fails because of that restart.

The client keeps a loop that runs the same passes in its own process. An unfinalized cluster may not store the new kind, yet must verify its indexes after an
accepted loss, and the command has always worked without workers.

## Measured

Medians of `rangefill bench --scenario calm` with the flags below. The last row is six runs on an idle 32-core AMD EPYC machine. The
others are three runs on 10 cores of a busy Intel Xeon host with a shared disk.

| Flags | Build, s | Verification, s | Build, CPU s | Verification, CPU s |
|---|---|---|---|---|
| `--rows 1000 --ranges 1` | 0.11 | 0.02 | 0.24 | 0.06 |
| `--rows 1000000` | 0.24 | 0.09 | 1.3 | 0.44 |
| `--rows 10000000 --keys uuid` | 1.89 | 0.90 | 13.2 | 7.6 |
| `--rows 20000000 --index '(status)'` | 0.70 | 0.42 | 4.7 | 3.1 |
| `--rows 20000000 --index 'UNIQUE(status,id)'` | 1.44 | 0.89 | 9.9 | 6.9 |
| `--rows 100000000` | 2.31 | 1.04 | 35.9 | 24.9 |

The job is slower than the RPC was: 1.04 s against 0.86 s for 100 million rows. An entry now updates seven sums instead of two, and subtasks are
sampled and claimed; the shares of those were not measured. Adding a block's hashes in one loop, instead of one call per entry, took a verification
of 30 million rows from 0.60 to 0.56 of the build's time, where the RPC had 0.47. Rows are still encoded one at a time on purpose, so
a build with 30% less CPU time would cost as much as its verification. A mismatched index takes two or three passes, and so can cost more than its build.
