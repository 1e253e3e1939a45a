# Partitioning in two levels

## Problem

100 billion rows make 41,700 runs and 32,768 partitions, so 1.4 billion slices of 73 rows. One merge cannot read that many runs, and
[the combine](thousand-stores.md) joined only the 5 of each scan subtask. That left 270 million more slices, and merges of 8,340 sources, which fit no cache.

## Design (180bc743)

If the runs will exceed the merge width, scans write *coarse* runs, with 128 partitions per slice. A combine merges up to 41 adjacent ones into a run with a slice per partition.
The file format is the same; `RunPart.partitions_per_slice` tells a reader which slice holds a partition.

| 100 billion rows, projected | Before | After |
|---|---|---|
| Slices of the scans | 1,366 million of 400 bytes | 11 million of 51 KB |
| Slices of the combines | 273 million | About 55 million |
| Sources of an ingest | 8,340 | About 1,700 |

- **The width falls to 6 at the end of the scan.** One slot would need about 15 s for 41 runs, while all others wait to ingest. That is also why the width is not 128.
- **A slow scan** writes a small run per checkpoint interval, which no plan predicts. The owner switches to coarse runs once half of the merge width exists and the rest would exceed it.
- **No commit rule changes.** A coarse run has the copies, checksums and digests of any other. A checkpoint may end inside a coarse slice as inside a large partition. An ingest waits until no run is coarse.
- **A lost combined run** costs the rescan of up to 41 runs instead of 5. That takes the loss of both its stores.

The combine of each scan subtask's runs is deleted. The pass after the scan remains for whatever still exceeds the width, and so for a cluster whose upgrade is not finalized.
Two jobs that 3983302 had left paused during its combines resumed and verified, one of them after the finalization.

## Options

Measured on a 32-core Xeon virtual machine with a load of 20 to 70 from other work. The middle row is the last with one partition per slice.

`go test ./internal/jobs/sortrun -run '^$' -bench Shuffle -benchtime 1x -cpu 2` has the real slices and widths, but no requests, and only 4 partitions per coarse slice.
The build has the real slices and requests, but a fiftieth of the widths: 60 million rows on 3 stores and 2 workers with `--checkpoint-rows 74000 --subtask-rows 370000 --merge-width 320`, alternating.

| Design | Benchmark: ns per key; bytes | Build: workers' CPU s | Stores' CPU s | Runs at the ingest |
|---|---|---|---|---|
| Narrow combine (0d2a47ba) | 239, 240, 233; 16.0 | 25.1, 23.5 | 17.5, 16.9 | 300 |
| Wide combine | 194, 195, 187; 16.0 | 22.9, 24.7 | 16.1, 17.4 | 152 |
| **Coarse runs and wide combine** | 161, 172, 186; 15.2 | 21.9, 20.7 | 18.6, 15.7 | 149 |
| No combine, which this size allows | | 19.8, 20.7 | 16.0, 17.2 | About 810 |

Coarse runs save 28% of the shuffle and 12% of the workers' whole time. At this size, two levels then cost the workers only 5% more than one with tiny slices.
**Wrong guess:** the stores were expected to gain most, from a twentieth of the reads in the combine. Their time did not change beyond the noise.

**The bytes still double**, because each level is stored. Merging both levels in the ingest's memory would avoid that. It was not built: a partition fits one checkpoint, so its slices would stay at 400 bytes.
Nothing here ran on separate machines.
