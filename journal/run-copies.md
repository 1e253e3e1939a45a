# One unsynced copy of a run, or two synced ones

## Problem

An idle build wrote 27 bytes per row, 11 of them copies of runs, and [build-timeline](build-timeline.md) had
found the disk to be its limit. A run can be recomputed from the table, and is deleted seconds later.

## Options

| Option | A store dies | Verdict |
|---|---|---|
| Two synced copies | Merges read the other copy | Kept for long builds |
| **One copy in the page cache** (b3c6e01) | After a crash of the process the copy is still there. Otherwise every merge waits 2.5 s or more, and then for a new scan of that store's share. | Short builds |
| Two copies in the page cache | As the first | Not built. It saves the disk but no CPU, and the disk turned out not to matter. |
| The worker keeps its runs | | Not built. A worker's crash would redo all its checkpoints, against G4. |

G2 concerns only segments, which are always synced. G4 concerns crashes of workers and the owner. A damaged run fails
its checksums and is recomputed.

## Result

Measured with `rangefill bench --rows 100000000` on an otherwise idle 32-core AMD EPYC virtual machine, alternating.
`RANGEFILL_RUN_COPIES=2` selects the second row.

| Runs | Build, s | Scan, s | Ingest, s | CPU ns per row | Stores, CPU s |
|---|---|---|---|---|---|
| One unsynced copy | 2.88, 2.61, 2.61 | 1.35, 1.18, 1.16 | 1.34, 1.24, 1.24 | 513, 482, 476 | 12.4, 11.4, 11.3 |
| Two synced copies | 2.96, 2.69, 2.69 | 1.48, 1.28, 1.15 | 1.30, 1.15, 1.27 | 526, 489, 487 | 13.7, 12.6, 12.4 |

**Wrong guess.** Two fifths fewer writes were expected to save a quarter of the time. They save 3%. Runs are written
during the scan, which is bound by CPU, so the disk had time for them. Only the ingest is bound by the disk.

The gain is therefore small: 0.08 s, a tenth of the stores' CPU, and no disk writes beside the log's syncs during the scan.
The effect under traffic was not measured by itself. A long build keeps two copies. The kernel would write its dirty pages after
30 s in bursts that no pacing controls, and with 300 stores all slots would wait for the few that scan again.

## The roofline of the idle build

The ingest cannot start before the last run exists, so the floors of the phases add up. Projected:

| Phase | Bound | Floor, s | Measured, s |
|---|---|---|---|
| Plan | Two samples and three schema versions | 0.1 | 0.2 |
| Scan | About 290 CPU ns per row on 32 logical cores | 0.9 | 1.2 |
| Ingest | 3 replicas of 5.4 bytes per row at 1.7 GB/s | 0.95 | 1.2 |

Twenty times PostgreSQL's rate would be 1.6 s. An entry has about 4.5 bytes of entropy, so on this disk no encoding takes the
ingest below 0.8 s, and the scan would need to lose a third of its CPU time as well.

## Deferred syncs

Under traffic the disk does matter: runs were 1.1 of the 2.7 GB that a build wrote, and [cost 0.7 s](bulk-isolation.md#decision). Their deletion, with its discards, probably also caused
the write p99 of 30 to 55 ms that followed a third of those builds. So a store with traffic now keeps its copies in the page cache, within two limits: 512 MiB or a sixteenth of its memory, and 15 s,
after which it writes them as bulk requests. The kernel's own writeback, which nothing paces, starts later than either.

A crash of the process loses nothing, and a store's death or power failure leaves the other copy. If both stores lose power, their runs of the last 15 s
fail their checksums and are recomputed, as those of `--run-copies 1` always were.

Idle builds defer their syncs too, because [the scan of UUID keys is bound by the disk](index-kinds.md#uuid-keys).
