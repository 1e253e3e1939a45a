# Weak scaling, wide rows and repair on separate machines

## Questions

One 32-core host cannot answer these, because its nodes share cores, memory bandwidth and one disk, and have no round trip between them.

1. With the same rows and writes per store, do build time, CPU per statement and write p99 stay within 1.25x from 6 to 18 and 54 stores? If not, what grows?
2. On one host the workers' memory traffic is much of a [build's disturbance](build-disturbance.md). How near to its idle time is a build whose workers have their own machines?
3. How fast does a store scan aged 3.3 KB rows beyond its memory under the customer's writes per store, and does a model fitted on 3 stores predict 9?
4. With capped disks, does the time to repair a lost store fall in proportion to the number of stores? It has been [timed](thousand-stores.md) only on simulated disks.
5. At the full size of 300 stores, which one host's memory cannot hold: how long does a build take with churn and crashes, without faults, and when a zone is lost? Do shards remove the write p50 of 147 to 343 ms, and what write rate is sustained?

The first cluster has 6 stores, the smallest of question 1, and grows only once that works.

## Method

[docs/scale.md](../docs/scale.md) describes the machines. All figures are measured with `test/scale/machines.sh`, a fresh seed and three zones; latencies are in ms, and a p99 is followed by its baseline.
The four clusters took 171 core-hours. Earlier runs reported medians of the clients' windows, which hide stalls, so `workload run --sample-file` now records every statement.

The hypervisor took half as much CPU time as the stores' machines used. Without a build, the write p99 of 10 to 15 s wandered between 22 and 145. **One verdict on the guard therefore says little here.**

## What bounds an idle build

6 stores with 2 cores, and one worker with 5, which used 2 of them. One build each, at 7ad70797:

| Variant | Seconds | The worker's output, MB/s |
|---|---|---|
| Default | 17.3, 17.7 | 160 |
| `--forward-uploads never` | 17.3 | 400 |

**Wrong guess: the worker's link.** It carried 2.5 times as much in the same time. A worker allowed four writes at once, and each took about 125 ms. The limit now grows with the stores' hosts per worker (4d8993eb).
Later idle builds took 14.7 to 16.6 s on 6 and 18 stores, which is 10% less, but on other machines and with other changes. Workers still use 2 to 3 of 5 cores, their tunnel a whole one, and half of the slots' time is in the write stage. What bounds that is open.

## Pacing against unrelated delays

On those 6 stores, live builds took 32.7 and 53.8 s. In a third, with `--slots 12`, the share stayed near 0.06 for 30 of its 55 s, at a write p99 of 155; 100. With the cluster's budget fixed at 1.5 it took 20.7 s at 65; 130, and unlimited 19.5 and 21.4 s at 150; 91 and 290; 38.
That suggested that the controller pays for noise, since its baseline is many seconds old.

ce05224c compares each probe with the 1.2 s before it, in groups of equal length, so that a drift cancels. From 5 s on, it keeps the budget at least as high as those ratios show to be harmless.
A replay of the two recorded traces multiplied each latency by 1 + sensitivity x budget, in 46 overlapping builds of 40 s. There and on the cluster, it replaced the allowance for futile reductions:

| Sensitivity | Lowest share, old and new | Median shares, old | Median shares, new | Guard held, old and new |
|---|---|---|---|---|
| 0 | 0.10, 0.31 | 0.52, 0.51 | 0.52, 0.51 | 46, 46 |
| 0.2 | 0.08, 0.16 | 0.49, 0.36 | 0.45, 0.43 | 46, 46 |
| 1 | 0.09, 0.10 | 0.23, 0.22 | 0.22, 0.19 | 46, 41 |
| 4 | 0.07, 0.05 | 0.10, 0.10 | 0.07, 0.07 | 33, 42 |

Then they alternated on one cluster of 18 stores with 2 cores. These builds were not verified.

| Controller | Seconds | Write p99 |
|---|---|---|
| Old | 40.2, 32.0, 54.0 | 161; 114, 99; 39, 126; 74 |
| Paired probes | 41.9, 63.1, 42.4 | 86; 73, 127; 50, 99; 103 |
| Fixed at 1.5 | 24.0, 33.8, then 30.1, 33.7 | 147; 128, 175; 73, 166; 65, 215; 139 |
| That with `--forward-uploads never` | 24.9, 28.2 | 224; 112, 132; 73 |

**Wrong guess: the build was harmless.** It raised the p99 about 1.7 times even at a share of 0.2. At the fixed budget, tasks waited for a core 42% of the time instead of 23%, and 1% of the syncs exceeded 8 ms instead of 0.1 to 0.5%.
The paired probes gained nothing and pause the work more often, so c8c8c4e7 removed them. [Yielding the core](core-yielding.md) addresses the cause. Forwarding was no gain on these links; two pairs are too few to change its default.

## Weak scaling

At 26714d47, with 4 cores per store; the three clusters ran at the same time.

| Stores | Seconds | Read p99 | Write p50 | Write p99 | Write p99 before | Guard |
|---|---|---|---|---|---|---|
| 6 | 17.1 | 37; 22 | 20 | 73; 40 | 72 | Missed |
| 6 | 17.5 | 34; 31 | 16 | 73; 47 | 33 | Missed |
| 6 | 21.4 | 30; 25 | 14 | 55; 45 | 27 | Held |
| 18 | 43.1 | 32; 34 | 17 | 63; 64 | 48 | Held |
| 18 | 27.0 | 31; 28 | 18 | 62; 51 | 36 | Held |
| 18 | 22.8 | 35; 25 | 18 | 61; 45 | 51 | Held |
| 54 | 33.7 | 36; 41 | 20 | 88; 83 | 65 | Held |
| 54 | 43.1 | 63; 29 | 24 | 127; 67 | 64 | Missed |
| 54 | 34.5 | 37; 33 | 20 | 79; 69 | 45 | Held |

The intervals of 54 stores were rebuilt from the owner's log and the printed durations, because their file was lost.

From 6 to 54 stores, by the medians, CPU per statement changes 0.98x, the write p99 during the build 1.20x, the idle build 1.18x, the baseline's write p99 **1.5x** and the live build **2.0x**. The aim was 1.25x.
The share starts at 0.23 and needed 10 s or more to reach 0.6, and the slowest of 54 machines is slower than that of 6. Neither cause was isolated.

## Faults

One build each, under `churn --rate` of a sixth of the store count. The zone failed 7 s after the statement, with its gateways and workers.

| Stores and fault | Seconds | Statements | After the zone's return |
|---|---|---|---|
| 6, only churn | 47.8 | None failed; write p99 36; 25 | Verified |
| 18, a zone with the owner frozen | 33.5 | 99 of 140,000 failed; the slowest were timeouts of 15 to 18 s | Write p99 1,078 over 15 s; verified |
| 54, a zone with the owner and the meta leader killed, and restarted after 47 s | 75 until the backfill's end | 237 of 624,000 failed; the slowest took 1.4 s | Write p99 113; **not verified** |

The failed statements were presumably those on the zone's gateways; the samples do not name a gateway. Churn alone more than doubled the time at an unremarkable p99, so it is the first thing to trace.

## Repair

Without traffic, all disks were capped at 30 MiB/s, and a store with 4,030 replicas and 1.7 to 1.9 GB was killed and removed. No range was under-replicated after 66, 19 and 11 s on 6, 18 and 54 stores.
Only the zone's other stores receive, so one receiver's disk needs 56 s and five need 11. From 36 stores on, the [copyset](copysets.md) bounds the senders, and the time stops falling.

## Wide rows

Loading and aging took 13 to 14 minutes. The builds ran at 547af1d2 with `maxReserveBytes` lowered to 2 GiB, because the disks had 8 GiB left, and began 40 s after a restart of all nodes.

| Stores | Seconds | Read p99 | Write p99 |
|---|---|---|---|
| 3 | 17.3, 4.4, 8.4, 4.7 | 150; 68, 47; 47, 59; 77, 67; 72 | 193; 75, 73; 55, 91; 98, 116; 57 |
| 9 | 12.8, 9.5, 7.2, 6.4 | 92; 83, 50; 52, 83; 32, 60; 69 | 106; 115, 82; 80, 118; 67, 92; 101 |

A store then used 0.4 to 0.6 cores without a build, and five minutes later 0.16, when a fifth build took 3.5 and 3.1 s. So background work after the aging probably slowed the first four.
[3bddb47](scale.md#wide-rows-on-three-stores) took 2.2 to 3.0 s on three stores with twice the cores; the two were not compared on one cluster.
The disks hold a 27th of the customer's bytes per store, so the projection's error in that direction is unknown.

## 300 stores

One cluster of 1,628 cores at b6f88e2b, 894 core-hours, seed 307514415. Stores had `GOMAXPROCS=4` and workers `--memory-bytes 4GiB`.
[docs/scale.md](../docs/scale.md#300-stores) has the three builds; their percentiles come from every twentieth statement. Every target was missed.

**Wrong guess: with shards and twice the cores per store, the run would beat that of 3bddb47.** Loading took 235 s instead of 77, verification 116 s instead of 30, and the foreground collapsed.

| Seconds after the first `CREATE INDEX` | Event | Slowest statement scheduled then, s | Failed, of 70,000 per second |
|---|---|---|---|
| -2 | | 1.0 | 0 |
| 5, 6 | A store loses its disk; writes begin to maintain the index | 2.1 | 0 |
| 9, 12 | A store and the owner are killed | 7 to 9 | 0 |
| 16 to 20 | A worker is paused | 16 to 20 | 149 to 2,183 |
| 21 to 24 | The meta leader is killed | 21 | Nearly all |
| 28 to 38 | | 30 | 28,000 to 46,000 |
| 42 | The next meta leader serves | | |

There are three separate findings, and none has a reproduction on one host.

1. **The meta failover took 21 s.** From 5 s after the kill at the latest, the successor answered "not the meta leader" and named itself as the leader. So etcd's election was over, and timestamps were still refused 13 s after the kill. That points to `timestamp.Start` in `loadLeader`; nothing was logged, and the node used 2 to 3 of its 8 cores. The failover of the lost zone, without churn, took 1.8 s.
2. **The overload sustains itself.** 40 s after the index's drop had begun, and nearly three minutes after the churn's end, 17% of the statements still failed. Gateways used 30 of their 160 cores and stores 44 to 60 of 1,200, although the hypervisor stole 120 to 180 more. Most errors were client timeouts, and the rest the gateways' error 1205. New clients, without the index, were served fully.
3. **Pacing takes the overload for its baseline.** The share moved between 0.03 and 0.5, and often returned to 0.28.

Suspects for the second, all untested:

- A gateway admits at least 32 writes, and steers their median latency towards 250 ms. Each needs 1,250 writes/s, so 32 slots suffice only below a mean of 26 ms. If latency comes from elsewhere, fewer slots only lower the throughput. 3bddb47 had the same [limits](overload.md), so they can only amplify another cause.
- Statements that queue for a hot row may hold those slots, and the clients' 400 connections.
- An [indexed write](indexed-writes.md) may cost more in [rarely written ranges](statement-cpu.md). Statements took 2 s before the first fault.
- 256 shards had never run at this size.

With the index and no reads, 100,000 to 320,000 writes/s were offered for 30 s each. Between 1.9 and 2.4 million of each step were served, up to 30 s late and overlapping the next step. So the capacity is below 79,000 writes/s, and **no sustained rate with an index was established**.

**Mistake in the method:** the steps ran unattended, with timeouts sized for builds of two minutes. The second verification finished, but its client had been stopped and its verdict is lost. The third verification and the second history were cut off. The first history had 24,614 statements and 2,587 transactions, and no violation.
A run on 54 stores with these faults and shards should have come first, and is the next step.

A rehearsal on one host reported a lost write of id 0. `historycheck -max-id -1` appends rows after the greatest id, which was -1, and never reads above `-max-id`. Its rows must end far below that limit; here they ended near -1,000,000,000.
