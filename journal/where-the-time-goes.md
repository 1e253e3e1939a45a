# Where the time of the full-size build goes

## Questions

One host cannot hold 300 stores, and has no round trip between its nodes.

1. At the full size, how far is a build under 50,000 writes/s from the limit of its hardware, and what do its machines do meanwhile?
2. Does the [overload of the last run](separate-machines.md#300-stores) recur after the fixes of admission, staging and watches, under the same faults?

3. Added after the first run: does the [fix for hot rows](bugs/hot-row-collapses-after-stall.md) end the collapse at the full size, which 30 stores did not show? What write rate is then sustained?

4. Added after the second cluster failed to load in time: the same question on half of the stores, with all 40 gateways and their load. Does loading show a regression?

A cluster of a tenth of the size comes first, to test the scripts and the faults.

## Method

All figures are measured, in single runs. The cluster is that of [docs/scale.md](../docs/scale.md#300-stores): 254 AMD EPYC virtual machines with 1,628 cores, 12 billion rows of 36 bytes in 400,000 ranges and 256 shards, at 46bd6704 with seed 391381872.
**The rows are not the customer's 3.3 KB:** the machines' disks hold about 1 TB in all. Traffic is 50,000 writes/s and 20,000 reads/s on Zipf keys.

On every machine, `test/scale/timeline/record.py` recorded the kernel's counters and the nodes' metrics each second, and the stacks of subtasks and statements every 2 s. `latencies.py` reduced the clients' samples of every statement, and `report.py` printed the figures below.
Before the nodes started, `dd` with direct I/O measured all disks at once, and `iperf3` all workers' links at once, each to eight stores.

## The limit

| Resource | Needed by the idle build | Capacity | Seconds |
|---|---|---|---|
| **The workers' links, inbound** | 98 GB of rows, then 92 GB of runs | 60 x 223 MB/s | **14** |
| The workers' cores | 2,840 to 3,090 core-seconds; about half of that at the [kernels' floor](build-roofline.md#cpu) | 240 | 12 to 13 |
| The workers' links, outbound | 165 GB; stores forward the other copies | 60 x 577 MB/s | 5 |
| The stores' cores | 3,730 core-seconds | 1,200 | 3 |
| The stores' disks | 386 GB written, 174 GB read | 150 x 2.7 and 4.5 GB/s | 1.2 |

These can overlap, so the limit is 14 s for the bytes that this design moves. The links are tunnels that run on the same cores; with their time, the workers' cores need 19 s. The traffic takes 16% of the stores' cores and none of the workers', so the limit is the same under it.

## The table

Times are seconds after `CREATE INDEX`. A worker has finished a phase with its last checkpoint, and a store's machine with its last received file. Shares cover the time up to the 90% mark.

| | Idle | **Live:** traffic, a range change every 3 s | Live, 50 range changes per second and five faults |
|---|---|---|---|
| Statement, and its ratio to the limit | 38; 2.7x | **184; 13x** | 133; 9.5x |
| Planning ends | 4 | 6 | 8 |
| Scan: 50%, 90% and the last of the workers | 19, 20, 20 | 136, 140, 145 | 94, 96, 97 |
| The same of the stores' machines | 18, 19, 20 | 135, 139, 145 | 94, 95, 97 |
| Ingest: 50%, 90% and the last of the workers | 35, 37, 38 | 172, 174, 179 | 125, 127, 130 |
| The same of the stores' machines | 35, 37, 38 | 173, 174, 179 | 125, 127, 130 |
| Long tails together | 1 | 10 | 4 |
| **Scan:** pacing's share | 1 | 0.10 | 0.13 |
| A worker's running subtasks, of 12 slots | 9.3 | 1.7 | 2.1 |
| Their time: reading rows, sorting, writing the run, checkpoint | 49, 8, 40, 2% | 37, 4, 58, 1% | 45, 5, 48, 3% |
| Workers' cores: computing, tunnel and other, stolen, idle | 36, 19, 6, 39% | 5, 6, 5, 84% | 7, 8, 7, 78% |
| Workers' links: inbound and outbound, of the capacity | 46, 16% | 6, 2% | 8, 3% |
| Stores' cores, likewise | 10, 12, 14, 64% | 11, 14, 16, 59% | 10, 13, 16, 61% |
| Stores' disks busy | 10% | 30% | 25% |
| **Ingest:** pacing's share | 1 | 0.32 | 0.33 |
| A worker's running subtasks | 8.9 | 3.8 | 4.1 |
| Their time: fetching runs, merging, ingesting, checkpoint | 34, 25, 40, 1% | 38, 15, 46, 1% | 33, 14, 52, 1% |
| Workers' cores | 40, 16, 7, 37% | 19, 13, 6, 62% | 18, 14, 6, 62% |
| Workers' links | 37, 12% | 21, 7% | 22, 7% |
| Stores' cores | 8, 13, 11, 68% | 13, 18, 15, 55% | 13, 16, 17, 54% |
| Stores' disks busy | 10% | 31% | 28% |
| Read p50, p99 in ms | | 37, 385 | 55, 1,508 |
| Write p50, p99 in ms | | 55, 926 | **15,000, 17,300** |
| Failed statements | | 0 of 12.9 million | **20%** |
| Verified | Not run | Yes | Yes |

Before the live build, reads took 11 and 119 ms and writes 18 and 225. In the 10 s after it, with the index, they took 22 and 349, and 32 and 1,021. The guard held against that second baseline.
In those 10 s and the verification, 1,748 writes of hot rows timed out. The faults were those of the [last run](separate-machines.md#300-stores): a destroyed store, a killed store, the owner, a worker paused for 40 s, and the meta leader.

**Why the last were last,** in the live build:

| Phase | Worker | Cause |
|---|---|---|
| Scan | The last, 5 s after the 90% mark | It waited: one run's upload took 9 s, against a mean of 1.6. Its work and CPU speed were typical. The samples do not name the store. |
| Scan | The one before | A slower machine: 183 ns per row against 131, and two thirds of the typical rows. Its last upload took 5 s. |
| Ingest | The last two, 5 s after the mark | They waited 7 s for one ingest each. They were fast machines with 5 to 10% more rows. |

The hypervisor stole 1.0 of the median store machine's 8 cores, and 4.8 of the worst one's, which would explain such waits. That link is not shown.

## What stands in the way

The machines mostly wait, and the tail is 5%. **Traffic adds 146 of the 170 s above the limit, mostly through pacing.** That left 86% of the slots empty during the scan, while the workers were 84% idle and the disks 70%.
It protects a p99 that, on these machines, is as high without the build once the index exists. The build with faults was probably faster because the controller took the collapse for its baseline.
[Earlier attempts](latency-attribution.md) to separate the build's delay from unrelated delay failed; this is the first thing to change.

The other 24 s are the idle build's. Its subtasks spend 75 to 90% of their time in stages that wait for a store, with links under half full, so it needs more transfers in flight, or a scan that overlaps the ingest. Planning takes 4 s. No speed work was done here.

## The collapse

It recurred, although the meta failover now took 2 s instead of 21. The stacks showed its cause, [hot rows](bugs/hot-row-collapses-after-stall.md). On 30 stores with 4 gateways, the same faults had failed no statement.

| Cluster | Gateways | Load | Result |
|---|---|---|---|
| 300 stores | 46bd6704 | The build with faults | 1.9 million statements failed, and a third of the writes kept failing after it. |
| 150 stores, 15 workers, 3 billion rows, the same 40 gateways and traffic | With the fix (1ec6eb83) | The build with faults | 66 s; **0 of 4.7 million failed**; read p50 and p99 45 and 627 ms, write 70 and 972; verified |
| The same | With the fix | 75,000 writes/s and 30,000 reads/s, with the index | **Not sustained:** the write p50 passed 2 s within 15 s, and writes timed out. 72% of the statements waited for hot rows, and the gateways' machines were 18% idle. |
| The same | 46bd6704 again | Only a killed meta leader | 8,858 writes failed in 40 s, and the write p50 rose from 60 to 900 ms. It was not watched for longer. |

So 50,000 writes/s are served with little slack, and the hottest rows bound the rate. **The fix has not run on 300 stores.**

## Mistakes

- **The second cluster of 300 stores gave no result, for 270 core-hours.** Its load had not finished when my timeout ended it after about 4 minutes, where the first had taken 127 s, and I returned the cluster without its logs. Some of its processors were older. The same code then loaded 150 stores at the usual rate per loader, so a regression is unlikely, but not excluded at the full size.
- A build on 30 stores at a round trip of 45 ms had no traffic, because the clients were still connecting. It is not reported. `slow_network_fails_writes_during_faults` covers that case on one host: 90 of 1,249,371 statements failed, against 369,802 of 740,076 under 23a1ea9f.

All clusters together took 924 core-hours.
