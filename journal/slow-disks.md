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

With a real limit of 20 IOPS [on separate machines](figures-of-3bddb47.md#outages-on-separate-machines), closed-loop clients completed these requests per second. Under that
noise, no loss is visible after the first 4 s. The table fitted in memory, so cold reads from the slow disk were not measured.

| Code | The 22 s before | 10 to 20 s after | From 10 s to the fault's end |
|---|---|---|---|
| cbbd12a with 212263d | 755 | 733 | 789 |
| eaca21c | 756 | 876 | 874 |

## All disks are slow

With every disk limited to 2 MB/s and 1,000 closed-loop connections, goodput halved and writes waited over 25 s. Connections gather at one range, whose backlog then outlasts the
1 s timeout of an attempt. Clients send the queued commands again, so the stores made 3.4 proposals per commit. Syncs of several MB then made them fall silent.

```sh
STORES=6 SHARDS=6 DISK_KB_PER_SECOND=2000 DURATION_SECONDS=70 test/scale/append.sh BINARY STATEMENTS '-connections 1000 -payload-bytes 3300 -window 10s'
```

Measured on a shared 32-core virtual machine, with the data in memory behind the injected limit. Fair service would give every write 1.9 s. Each figure is one run.

| Variant | Lowest goodput of an interval, per second | Slowest write (s) | Proposals per commit |
|---|---|---|---|
| No change; the first two runs have intervals of 5 s | 180; 52; 490 | 25; 28; 4.7 | |
| A: a sync of the database may take 15 s while those of the log finish | 167 | 29 | 3.4 |
| A, and no hand-over from slow stores | 134 | 23 | 3.4 |
| The same, and refuse prewrites while a follower lags by 100 entries | 182 | 23 | 1.5 |
| B: refuse prewrites while the oldest proposal is over 300 ms old | 442 | 19 | |
| A and B; the same without hand-over | 242; 418 | 47; 61 | 1.3 in the second |
| **A window of bytes per range, and the oldest transaction first** | 499; 455 | 8.5; 13 | 1.1 |
| The window and A | 494; 503 | 9.3; 7.4 | 1.1; 1.0 |

The stalled syncs and the hand-overs were first taken for the cause, but were effects. B restores goodput and starves some writes, because admission after a random backoff is a lottery.
The window grows while proposals commit within 300 ms, and shrinks otherwise. A prewrite waits up to 400 ms for it, ordered by start timestamp, so one that is refused regains its position.

**Limits.** Each range has at least 64 KiB, so only the gateways' admission bounds a store with hundreds of busy ranges. With round trips above 300 ms, a range commits only that much per round trip, or one larger command.
