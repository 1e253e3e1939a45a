# Separating the job engine from the index build

## Problem

Import, backup and table rewrites need the build's claims, fencing tokens, checkpoints and pacing, but the owner (2,895 lines) and
the worker (2,621) were the build. `DROP INDEX` was a build that started by rolling back. An unknown subtask ran as a validation, and an
unknown step was supervised as if it had subtasks. The six takeover rules lay in seven files and could be tested only by running a build.

## Decisions

The alternatives below were rejected on paper, and not built.

**A kind calls the engine.** The alternative was a kind that returns etcd operations for the engine to commit. A build's plan needs several
transactions, a lease that outlives them, and a retry on the table's version, which would each have become a case of the return value. `Driver`'s
write methods add the election and revision conditions instead. The owner now has 988 lines and the worker 1,272.

**A drop is a kind in memory, and keeps its stored form.** Two functions convert it at the queue's boundary. A new stored form would
have needed a feature gate and both forms until finalization, and gained nothing.

**A row is sorted as one byte string, its key followed by its fields.** Carrying a second vector through the radix sort and the merger
would have changed the build's hottest loops and the run format. The cost is one subtlety: an index's checkpoint ends at the successor of the
last key, but that successor sorts *before* the key's own record, so a resumed merge would read the row again. Ending at the end of the key's prefix would
silently skip a second record with that key. Such a checkpoint therefore ends at the key of the next record, and comparing the two finds the duplicate.
`TestPipelineFindsRepeatedKeyAtAnyCheckpoint` moves a duplicate across a checkpoint.

**A file offset is stored as a key.** Big-endian positions order like offsets, so tiling, rescans and combining needed no change.

**An unknown kind or step waits, with the reason shown.** An owner that does not know a step cannot undo it either. An unknown subtask
counts as a defect, which passes it to another claim and finally rolls the job back.

## What is not separated

The queue still decodes runs and plan pages and computes the forecast, because the mirror must show them at the same revision as the claims.
Nothing declares which kinds may run together on one table. No test covers records of several megabytes.

## Measured

`rangefill bench --scenario calm --rows 100000000` on an otherwise idle 32-core AMD EPYC machine, alternating with 3983302:

| | `build_seconds` | Median | Median `build_cpu_seconds` |
|---|---|---|---|
| 3983302 | 2.24, 2.25, 2.28, 2.31, 2.21, 2.28 | 2.26 | 35.9 |
| Separated | 2.36, 2.31, 2.27, 2.30, 2.30, 2.39 | 2.31 | 35.9 |

The CPU time is equal. The ranges of the durations overlap, but six runs do not exclude a loss of 2%.
The 55 tests of `test/chaos` on fencing, redo, transitions, schema states, uniqueness, durability, corruption, staged commits, verification and
random faults passed with `-full -seed=1 -seed-count=2`.
