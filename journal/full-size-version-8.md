# Where the time of the full-size build goes, with limits at each machine

## Questions

One host has neither a round trip between its nodes nor machines of unequal speed, and cannot run a thousand stores.

1. On 48 stores: which placement of the workers is the fastest, and do the learned limits of bulk work hold on machines whose cores are stolen?
2. Do 1,000 stores that start at once form a cluster, and again after a restart of all nodes? Does meta hold 2 million ranges of real stores?
3. On 300 stores: how far is the build under traffic and faults from its limit, and what do its machines and the statements wait for?

## Method

All figures are single runs of `test/scale/machines`; `report.py` prints the tables. The cluster is that of [docs/scale.md](../docs/scale.md#300-stores), at commit 13bc5c43 with seed 867932266.
The run did not alternate with d859ed1e, and its machines were worse: 12 to 21% of their CPU time was stolen, against 2 to 13%. Without a build, the round trip had a p50 of 3 to 4 ms and a p99 of 57 to 74 ms, against 2.7 and 20.
A baseline is the same traffic after the build. For the build with faults, it has the same churn and faults, for as long.

*Local* means that each of the 150 machines of stores also runs a worker, which scans its own replicas. *Remote* has only the 60 workers' machines.

## Result

| Build | d859ed1e, s | Now, s | Limit, s | Write p99 and its baseline, ms | Read p99 and its baseline, ms | Failed statements |
|---|---|---|---|---|---|---|
| Idle, local | 36.3 | 39.2 | 11.3 | | | |
| Live, local | 135 | 54.3 | 11.6 | 2,708; 1,583 | 597; 597 | 19 |
| Live, remote | | 58.1 | 12.7 | 1,436; 691 | 491; 301 | 17 |
| Local, with five faults and 50 range changes/s | 67 | 71.5 | 12 | 1,368; 2,021 | 468; 516 | 123; 239 in the baseline |

**The target of 28 s is missed by a factor of 2 to 2.6, both live builds miss the guard, and statements fail.** Only the last build was verified: 12,009,013,267 rows in 18.3 s.
Its guard held against a baseline that is too noisy to prove much. The failures are timeouts of the client after 15 s. They occur without a build too: 17 in the 8 s before the second build.
A first live build began while the clients still had cold caches. It took 61.6 s, at a write p99 of 7,185 ms, and failed 933 statements.

The limit is the bytes that the busiest class of links received, divided by its measured rate: 369 to 392 GB into 150 links of 218 MB/s, or the 60 workers' links of 264 MB/s.
At today's CPU time per row, the cores bind first. The stores' machines used 10.2 s of all their cores in the idle build and 18.9 to 22.9 s with traffic. Remote workers used 21.5 s.

## Where the time goes

Seconds from the statement. The shares are those of the stores' machines up to the 90% mark.

| Build | Phase | Begins | 50% | 90% | Last | Stores | Local workers | Network and other | Stolen | Idle | Disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Idle, local | Scan | 7 | 16 | 17 | 18 | 14% | 14% | 10% | 19% | 44% | 30% |
| | Ingest | 20 | 34 | 36 | 38 | 7% | 11% | 10% | 14% | 58% | 17% |
| Live, local | Scan | 11 | 22 | 25 | 26 | 18% | 9% | 15% | 21% | 37% | 48% |
| | Ingest | 27 | 43 | 45 | 52 | 16% | 9% | 17% | 16% | 42% | 40% |
| Live, remote | Scan | 15 | 29 | 30 | 31 | | | | | | |
| | Ingest | | 50 | 53 | 55 | | | | | | |
| Faults, local | Scan | 24 | 33 | 34 | 37 | | | | | | |
| | Ingest | | 54 | 60 | 68 | | | | | | |

A phase begins with its first checkpoint. **The machines mostly wait:** none of the cores, links or disks of the stores or workers is half busy with useful work.

| Part of the live, local build | Seconds | What it waits for |
|---|---|---|
| Before the first checkpoint | 11 | Planning takes 2.7 s, the write-only version 3.2 s, and the creation of the subtasks 4.3 s. The last two probably wait for writes that are several seconds old; the idle build needs 7 s in all. |
| Scan | 15 | A local worker's tasks are 38% in the sort and upload of a run, and 25% waiting for blocks. It costs 196 ns of CPU per row. |
| Ingest, to 90% | 19 | Tasks are 38% fetching manifests and 33% in `IngestFiles`. On each machine, 116 fetches waited for a window of the inbound link, which carried only 81 MB/s. It costs 271 ns per row. |
| Tail of the ingest | 7 | The last workers were on machines with 2.6 to over 4 of their 8 cores stolen. |

In the idle build nothing waits for a limit, and 55 to 64% of the ingest's tasks are in `IngestFiles`, which needs the slowest of three replicas.

| Live, local | Write p50, p99, ms | Read p50, p99, ms | Mean wait: timestamp | Hot row | Stores | Round trip p50, p99, ms |
|---|---|---|---|---|---|---|
| Before | 26, 972 | 21, 366 | 10.5 | 42 | 29 | 2.9, 61 |
| Build | 85, 2,708 | 45, 597 | 21 | 88 | 87 | 5.9, 144 |
| After | 47, 1,583 | 32, 597 | 14 | 58 | 55 | 4.4, 67 |

The round trip between machines doubles during the build, although the links carry 40% of their rate. The tunnel costs CPU time on machines whose cores are stolen.
With the binlog and no build, the lag grew from 6 to 14 s within 15 s: **the log does not keep up with 50,000 writes/s.**

## Placement and limits, on 48 stores

1.92 billion rows. Later runs were bound by one machine with 5 of its 8 cores stolen, so the order is uncertain.

| Idle build | Seconds |
|---|---|
| Remote workers | 25.5, 27.2 |
| Local workers that scan their own replicas | 22.7 |
| Workers on the stores' machines that scan any range | 27.0 |
| Local, without stripes | 30.4 |
| Local, with 4 slots | 31.9 |

| Live build, local | Seconds | Write p99 and its baseline, ms |
|---|---|---|
| Link rates learned from delay | 57% done after 245 | |
| No link limit | 23.4 | 725; 125 |
| A stated rate of 150 MB/s | 33.8 | 404; 138 |
| 1, 3 and 6 windows in flight | 48.5, 28.1, 21.7 | Too noisy to compare |

Wrong guess: that a delay under load identifies the link. On stolen cores it does not, and [the learned rate collapsed](resource-limits.md).

## A thousand stores

They [formed a cluster in 12 s](control-traffic.md#a-thousand-stores-on-separate-machines), which d859ed1e did not. The load of 2 million ranges did not finish, so no build, restart of all nodes or loss of a zone has run there.

## What stands in the way

1. The 11 to 24 s before the first checkpoint. The failed statements probably come from [failed groups that starve a hot row](bugs/failed-groups-starve-hot-row.md).
2. The ingest's fetches of manifests, and its wait for the slowest replica. Since this run, four fetches share a window of a link; that is unmeasured at this size.
3. 470 ns of the workers' CPU time per row, and the cost of the tunnel for each byte.
