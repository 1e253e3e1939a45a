# Workers on the stores' machines

## Problem

The idle build of 12 billion rows was bound by the 240 cores of its 60 workers, while two thirds of the stores' 1,200 cores were idle. On those machines the network also costs CPU: half of all core time.

## Designs

| | Scan subtask | Copies that cross no network |
|---|---|---|
| A. Dedicated workers only | A key span | None |
| B. Also ordinary workers on the stores' machines (`--no-local-scans`) | A key span | One of each run, and one of each segment |
| **C. Replica-local scans** | A group of spans with replicas on one machine | Those, and the rows |

A worker shares a machine with the stores that advertise the same host, so it needs no flag. The owner writes a preferred worker into each subtask, in proportion to the slots, and idle workers take the others' as before.

**Groups keep the pipeline unchanged.** Adjacent ranges are on different stores, so a local subtask is about 90 scattered spans. A position is now the group's index followed by a row key. Checkpoints, runs, rescans and their tiling remain spans of positions.
The spans are in etcd keys that no one watches, 3.5 MB at 400,000 ranges (projected). In the subtasks' records they would reach all 210 workers three times. Weights come from the planned subtasks, because the directory's row counts are 0 after a load.

**The read copy of a stripe stays in its group, and the other copy is local.** A local read copy would make every merge fetch from all machines again, and saves the same bytes.

## Safety argument

| Hazard | Why it is harmless |
|---|---|
| The directory is stale or has holes, or ranges split, merge or move | Routes only supply cut keys and hosts. The groups are cut from the table's span, and never change. A scan reads each span through the ordinary routes, with the epoch check and the read index, from any replica. |
| The groups omit or repeat a key | Before it activates them, the owner decodes them and sums hash(end) - hash(start) over all spans. For spans that are not empty, that equals the table's exactly if they tile it, up to a collision of 64 bits. |
| An owner crashes or pauses while it writes them | They are [pages](fixed-costs.md#why-concurrent-pages-are-safe) of the transaction that starts the scan. A worker reads its group linearizably, after its claim. |
| A machine dies with a store and a worker | The copies of a part are on different hosts whenever another healthy one exists. Claims end with the lease, as always. |
| A node of d859ed1e | It would take a position for a row key, so groups wait for the finalization. |

Two fifths of the simulation's seeds have shared hosts. `TestBuildSurvivesLossOfMachineWithStoreAndWorker` cuts such a machine's power in each phase.

## Figures

On one host, with 18 stores in 9 network namespaces, 2 dedicated workers and 60 million rows, the network carried 40 bytes per row in A, 28.5 in B and 24.5 in C.

On separate machines: 48 stores on 24 with 8 cores, 10 dedicated workers with 4, and 1.92 billion rows without traffic. Measured at aa2a1b13, one run per row, in this order. The hypervisor stole a fifth of the stores' cores.

| Design | Build, s | Scan ends, s | Ingest: 50%, 90%, last worker, s | GB received by workers; stores |
|---|---|---|---|---|
| A | 25.5 | 13.6 | 25.6, 25.6, 25.6 | 27; 58 |
| A | 27.2 | 13.4 | 26.4, 26.4, 26.4 | 27; 59 |
| **C** | 22.7 | 10.0 | 19, 21, 23 | 6; 54 |
| B | 27.0 | 10.7 | 21.7, 25.7, 26.7 | 6; 61 |
| C, with 4 slots per worker | 31.9 | 13.2 | 27.2, 29.2, 30.2 | 8; 53 |

C is the default. **Wrong guess: the idle cores would halve the build.** The ingest then runs at the capacity of the stores' links, 200 to 260 MB/s inbound, and the slowest machine decides its end.
A local worker also spent 410 ns per row against 230. A quarter of its profile was in copies, probably page faults: its 24 slots were each used about once.

## Unequal machines

| Change | Reason and gain |
|---|---|
| A job uses at most about sqrt(rows / 640) / 3 slots, if that exceeds 1,024 | Slices grow with the square of the subtasks. 210 workers get 7 slots each and 25 million slices, against 22 million for 60 workers (planned). |
| Near the end of a phase, a slow worker holds only the claims that it can finish in time | In a model of 210 workers, of which 11 have a quarter of the speed, a phase took 7.3, 7.1 and 7.0 s instead of 8.0, 7.3 and 7.5. Its cores need 5.1 s. `go test ./test/scale -run ScheduleModel -v -args -model-seed N` runs the real claims in virtual time. |
| A machine whose worker scans 1.5 times as slowly as the median gets no stripes, and its worker few claims | Half of a store machine's bytes are optional. The stolen share during the scan predicted that during the ingest with a correlation of 0.65 to 0.87. Not measured by itself. |
| A slow replica may take 16 times the quorum's time to receive a segment | After the former limit of once that time, it discarded the upload and fetched the whole file, and the seal waited for that: 4 s in one run. Not measured by itself. |
| No forwarding if the workers outnumber the stores' hosts | It moves bytes to the links that are the bound. Projected: 9% fewer. |
| Heartbeats at most 600 ms apart, up to 300 workers | With 210 workers, a dead one would have delayed a job for 10 s. |

## What is left

- **A slow machine still receives its share of the index's replicas.** One with 5 of 8 cores stolen needed 27 s, where the others needed 17. Its stolen share in the 4 s before a build predicts this only partly (correlation 0.35 to 0.73).
  The index's ranges are empty during the scan, so they could move then. Either way the scheduler, which balances each keyspace by count, would move them back after 5 s unless it knew the reason.
- **Merging where the stripes are** would save the fetch, 8 of the 28 bytes per row that a store machine receives. It needs a stripe per machine: 870,000 uploads of 150 KB, and a run record that does not list them.
- **The links idle** for the first 3 s, and for 2 s between the phases. The first merges could fetch the finished runs meanwhile.
- A group is not split when it is slow, since it has at most the rows of one planned subtask.
