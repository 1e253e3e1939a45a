# A store with a slow disk

## Problem

With one store's disk limited to 20 operations per second, a sync takes about 400 ms. That is below the 2 s
after which a store falls silent, so its leaders stayed, and each of their writes waited for the local sync.
Throughput fell by 65 to 85% (measured on 22dcf4d, on separate machines).

## Options

| Option | Outcome |
|---|---|
| Apply an entry once the two followers have it | Raft allows it. But after a power loss the applied state could then be ahead of the log, which is how a damaged log is recognized. Cold reads would still wait for the slow disk. Not built. |
| Lower the stall timeout | A silent store also stops voting, and on uniformly slow disks every store would fall silent. Not built. |
| **Hand the leaders over** | Chosen. The store stays a follower and a voter, which delays nobody. |

Every batch carries the median of its sender's last nine log syncs. A store is slow once its own median has
been, for a second, above 20 ms and eight times that of most peers. The comparison keeps leaders in place
when all disks are slow; the median and the second ignore a single long sync. The store reports
`is_disk_slow`, so meta moves no leader or replica to it, and builds put no runs on it.

## Measurements

In `TestStoreWithSlowDiskLeadsNoRange`, a store whose syncs take 400 ms had no leader left after 3.4 s.

The same injected delay on one of six stores, 1 million rows in 300 ranges and `workload run --rate 1400`, on an
overloaded 32-core AMD EPYC virtual machine, one run each. The figures are write p50 and p99 in ms.

| Seconds after the fault | 22dcf4d | Handing over |
|---|---|---|
| 0 to 5 | 6.7, 1,527 | 4.7, 884 |
| 5 to 10 | 28, 1,827 | 4.2, 17 |
| 10 to 15 | 161, 1,721 | 5.4, 24 |
| 15 to 20 | 6.4, 1,497 | 5.0, 26 |
| 20 to 25 | 501, 2,487 | 5.5, 29 |

With a real limit of 20 IOPS [on separate machines](../docs/availability.md), closed-loop clients completed these requests per second. Under that
noise, no loss is visible after the first 4 s. The table fitted in memory, so cold reads from the slow disk were not measured.

| Code | The 22 s before | 10 to 20 s after | From 10 s to the fault's end |
|---|---|---|---|
| cbbd12a with 212263d | 755 | 733 | 789 |
| eaca21c | 756 | 876 | 874 |
