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

`TestStoreWithSlowDiskLeadsNoRange` delays every sync of one store by 400 ms under load.
