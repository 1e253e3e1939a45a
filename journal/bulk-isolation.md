# Isolating bulk work from statements

## Problem

100 million rows took 2.1 s idle and 6.4 to 9 s under traffic, because [pacing](pacing.md) had to throttle the build that much.
The aim was 0.36 times that time, with the latency guard held in ten of ten runs. **The guard held, but the time is 0.84 times.**

Figures are measured on otherwise idle 32-core AMD EPYC virtual machines with the cluster and traffic of `rangefill bench --scenario live --rows 100000000`.
In the experiments, temporary switches selected a variant, and one cluster built and dropped the index repeatedly, in random order and without
verifying it. Times are in seconds and latencies in ms. Without a build, writes have a p50 of 4.8 and a p99 of about 11.5, and a sync of the log takes
0.45, so the guard allows a p99 of about 17. Differences below 15% are noise.

## Where a statement waits

The code of 3983302 at fixed budgets, three builds each:

| Budget | Seconds | Read p99 | Write p50 | Write p99 | Mean sync | Stores' run-queue wait, threads |
|---|---|---|---|---|---|---|
| Adaptive | 13.5, 8.9, 6.4 | 6.5, 5.9, 5.8 | 7.0, 6.2, 6.4 | 17, 14, 15 | 0.71, 0.67, 0.75 | 2.2 |
| 0.2 | 10.6, 9.6, 8.8 | 6.9, 5.8, 4.8 | 6.4, 6.0, 5.1 | 20, 15, 12 | 0.68, 0.62, 0.55 | 1.8 |
| 0.4 | 5.7, 5.5, 5.1 | 7.2, 7.1, 5.6 | 7.8, 7.2, 6.1 | 21, 18, 16 | 0.92, 0.84, 0.75 | 2.3 |
| 1 | 4.0, 3.5, 3.3 | 12, 8.6, 7.7 | 14, 12, 11 | 32, 32, 28 | 1.54, 1.58, 1.43 | 2.6 |
| 8 | 3.8, 3.3, 2.7 | 45, 40, 33 | 43, 46, 41 | 139, 133, 117 | 2.99, 3.09, 2.34 | 3.8 |
| 8, all bulk files only in the page cache | 3.5, 2.6, 2.1 | 27, 16, 18 | 12, 8.1, 9.3 | 73, 51, 51 | 1.02, 0.66, 0.77 | 4.3 |

**Wrong guess: [run queues](interference.md) come first.** Near the guard's limit, the write p50 is about 2 ms plus 6.5 times the mean sync in every variant on
this page. The delay of the event loop, measured as the lateness of its timer, rises only from 0.18 to 0.21 ms. Run queues matter once the disk is out of the way
and all cores are busy. Earlier experiments changed one of the two at a time, and so saw little gain from either.

## The disk

A C program ran six logs, which overwrite 4 KiB with `O_DIRECT` and `O_DSYNC`, beside direct I/O on files of 6 MiB. Medians of three:

| Bulk requests in flight | MB/s | Mean sync | p99 |
|---|---|---|---|
| None | 0 | 0.26 | 0.63 |
| 6 writes of 256 KiB: one per store, as in 3983302 at budget 1 | 1,976 | 1.85 | 4.27 |
| 6 of 64 KiB | 1,309 | 0.79 | 1.55 |
| 2 of 256 KiB | 1,793 | 0.54 | 1.21 |
| 1 of 256 KiB | 1,055 | 0.43 | 0.98 |
| **1 of 512 KiB** | 1,559 | 0.45 | 1.08 |
| 1 of 1 MiB | 2,026 | 0.54 | 1.36 |
| 1 read of 512 KiB | 2,439 | 0.45 | 1.04 |
| 6 reads of 1 MiB | 5,328 | 4.40 | 8.54 |

The disk serves one queue in order, and a sync passes it at least twice. So a disk needs few, large bulk requests, and the limit must cover all stores on it.
After about 10 GB in a burst, this disk falls to 440 MB/s. Some later builds of a series met that, took 5 to 8 s, and are marked *.

## Options for the CPU

Each row has one request in flight and unsynced runs. To bound a separate bulk process without building it, a second cluster on the same
host and disk ran the build, while the first only served the traffic. That also removes costs that a real process would leave, such as ingests and checkpoints.

| Option | Seconds | Write p99 | Write p50 over that of the same layout without a build |
|---|---|---|---|
| **None**, medians of six | 3.8 | 18.0 | 1.47 |
| A separate process (bound) | 4.4, 3.8, 4.0 | 66, 18, 18 | 1.55 |
| That under `SCHED_IDLE` (bound) | 4.4, 7.2*, 4.4 | 14.2, 35*, 13.3 | 1.21 |
| That on 12 cores of its own (bound) | 3.5, 3.6, 3.9 | 18.2, 13.5, 19.4 | 1.40 |
| The store's bulk goroutines locked to threads on those cores | 5.8*, 3.8, 3.5 | 458*, 26, 21 | 1.65 |
| Those threads under `SCHED_IDLE`, six | 6.0 | 15.0 | 1.17 |
| A core for each poller, eight for gateways and meta, six | 3.7 | 14.7, against 9.5 | 1.47 |
| A core for each poller within its store's cores, six | 3.8 | 17.3 | 1.53 |
| That, with all other nodes kept off it, six | 3.7 | 20.2 | 1.65 |
| Transfers of a store spaced to 400 MB/s, six | 3.8 | 19.5 | 1.50 |

Reserved cores make statements faster with and without a build, so the guard gains nothing. Idle priority lowers the latency about as much as it slows the build.
A process under `SCHED_IDLE` is the one option left: at the same 4.4 s, smaller requests gave 14.6 and 16.0, so it could gain 1.5 ms at most. It would split the ownership of
files between two processes, and was not built. More threads per store, less timer slack, `GOGC=500`, `sched_yield` and `SCHED_BATCH` gained nothing; the last two were tried only on ten shared cores.

## Decision

| Change | Its own gain, at a fixed budget of 0.4 unless stated |
|---|---|
| One bulk request per disk, through a System V semaphore (`platform/disklock`) | With one per store instead: 2.8 to 3.1 s at a p99 of 28 to 33, against 3.5 to 4.1 s at 14.8 to 19.5 |
| Runs stay in the page cache for 15 s ([run-copies](run-copies.md#deferred-syncs)) | With synced runs: 4.6 and 4.5 s at 16.8 and 17.2, against 3.8 and 4.0 s at 15.6 and 21.6 |
| A point read that misses the page cache leaves the poller (`RWF_NOWAIT`) | Adaptive first builds, medians of six: from 5.3 s at 17.8 to 4.8 s at 16.5. Such reads had blocked a store's thread for 11 to 26% of the time, now 4 to 7%. Three of the six also had spaced transfers. |
| One early probe instead of three | Projected: 0.4 s |
| Budgets per store for the CPU and the disk, from its own delays | Not measured by itself. They protect a store whose statements are too few to show in the cluster's p99. |
| The scrub of segments is 8 times as slow during bulk work | Projected: an eighth of the bulk bytes on the disk. The baseline still includes the scrub. |
| The scrub reuses a buffer | It had made half of a store's allocations. No effect on latency was measured. |

Without any probe, the baseline is known only within a factor of 2: the first index of a table takes the write p50 from 2.5 to 4.8 ms, and a further one may cost nothing.
A controller that lowered the budget only above twice the old baseline broke the guard in the model of a sensitive load, in 20 of 20 seeds.

## Result

The unchanged benchmark, alternating. Every index was verified and every statement served. 4e0b008 also has other changes, among them half as many partitions.

| 3983302: seconds | Write p99 (baseline) | 4e0b008: seconds | Write p99 (baseline) | Its ingest, s |
|---|---|---|---|---|
| 8.26 | 21.0 (12.6), missed | 6.84 | 14.1 (11.8) | 3.65 |
| 6.01 | 17.2 (13.3) | 4.39 | 13.7 (10.8) | 2.35 |
| 5.75 | 17.0 (12.5) | 5.34 | 13.3 (11.3) | 3.00 |
| 6.23 | 16.7 (12.5) | 4.38 | 13.1 (10.7) | 2.23 |
| 6.52 | 15.4 (14.1) | 5.40 | 16.0 (11.9) | 2.85 |
| 8.67 | 18.6 (12.0), missed | 3.88 | 15.4 (10.3) | 1.97 |
| 6.24 | 18.8 (12.6) | 4.76 | 15.4 (10.9) | 2.43 |
| 7.64 | 17.3 (12.7) | 5.76 | 14.4 (26.3, with an unexplained stall) | 3.22 |
| 6.08 | 43.3 (11.3), missed | 5.59 | 13.8 (10.4) | 3.13 |
| 7.76 | 15.7 (12.5) | 5.71 | 13.4 (9.3) | 3.60 |

**Wrong guess: about 4.5 s.** The controller now spends much of the gain on latency: the median ratio is 1.3, and the ingest takes up to 3.6 s where a fixed budget of 0.4 takes 2.0.
The budgets of these runs were not recorded. Two suspects are the single probe, and a store's CPU budget, which falls with the square of the cluster's and also charges the wait
for the disk. That square was added after the experiments above, to keep the minimum budget as low as it was. Light traffic, churn and 70% of capacity were not measured again.

Unprivileged on two cores of a busy Intel Xeon host (10 million rows, 3 stores, 300 writes/s), 3983302 took 7.0, 4.6 and 3.8 s, and 8387d3b 3.2, 3.5 and 3.7 s. Other load on the disk made the latencies meaningless.

One later run used the user `nobody` and two shared cores of an AMD EPYC host with a load average above 75:
`taskset -c 20,21 setpriv --reuid=65534 --regid=65534 --clear-groups --no-new-privs rangefill bench --scenario live --rows 10000000 --ranges 100 --stores 3 --workers 1 --gateways 1 --write-rate 300 --read-rate 100`.
The binary was 5b0e5411 with a draft of the [proposals for backups](backups.md#100-million-rows). The index was verified and every statement served.
The build took 23.2 s at a write p99 of 191 ms against 152, which on that host says nothing about speed or the guard. No container engine was available, so a container remains untested.

## The roofline

The mean sync rose by about 1.1 ms divided by the build's seconds, for requests from 300 KiB to 1 MiB and builds of 3.2 to 6 s; in 3983302 it was 1.6 to 2.1. The guard allows about 0.3 ms,
so this disk needs **3.7 s** for the 0.9 GB that a build reads and the 1.55 GB that it writes (projected). 2.7 s needs a third fewer bytes, a second disk, or fewer syncs per write.
On this file system, ext4 without a journal, almost half of the log's syncs also write the file's inode, and so pass the queue four times.
