# Hot and overloaded ranges

## Problem

Ascending ids send all inserts to one range, 25,000/s in the 300-store run. That range served under
10,000/s, and less the more clients waited ([scale](scale.md)). Ranges also split by size only.

Figures are from an 8-core AMD EPYC virtual machine that runs 3 stores and 4 gateways with `GOMAXPROCS=2`,
and a closed-loop client that inserts ascending ids into one range without an index. Each is one run.
"Delayed" runs add 1.4 ms each way with a user-space TUN device, which probably limits them itself: at
19,000/s the leader used 0.73 cores.

## The capacity of one range

| Version | Inserts/s, delayed | Not delayed |
|---|---|---|
| Two-phase commit (2,000 sessions) | 11,600 | |
| [One-phase commit](one-phase-commit.md), reads tracked in 64 slots per range (2,000 sessions) | 12,200 | |
| Reads tracked in 65,536 slots per store (1,000 and 500 sessions) | 18,700 | 24,300 |

An insert counts as a read of its key. In 64 slots, inserts that arrived out of timestamp order refused each
other, and about half of them took two phases. Now 0.4% do.

On a quiet 32-core AMD EPYC host, with 4 cores per store, 8 gateways and 1,000 sessions (`test/statements/scenarios.sh`, scenario `append`),
one range took 78,200, 82,300 and 73,300 inserts/s, and 77,000, 82,000 and 82,900 in 22dcf4d. The 24,000/s above were the limit of that
small machine. Merging several inserts into one log entry was therefore not built. Seeks and insertions in Pebble's
memtable are two thirds of the serial apply, and one entry would not save them.

## The append range on separate machines

On 300 stores, one range took only 18,800 inserts/s. The guess was the cost of a log entry per insert.

**The range alone does not show that limit.** The setup was three stores on AMD EPYC virtual machines with 4 cores each, 40 gateways
on four more, and no index. Each row is one new cluster: 6 s at 50,000 inserts/s, then 6 s with 8,000 sessions in a closed loop.
The leader's machine differed between runs, so differences of 15% mean little.

| Version | Closed loop, inserts/s | p50 at 50,000/s (ms) | Packets/s to the leader at 50,000/s |
|---|---|---|---|
| Before | 79,900; 75,700 | 16-29; 21-32 | 74,000; 67,000 |
| A gateway batches a third of its prewrites in flight, and the leader half of its proposals | 68,400 | 26-34 | 34,000 |
| The same with one Raft connection per pair, and all else that had changed by then | 88,300 | 19-35 | 36,000 |
| **A sixth and an eighth; 1,024 entries per apply, answered while the next runs** | 92,800 | 20-34 | 41,000 |
| That without the gateways' batches | 91,900 | 20-39 | 66,000 |

Before, at 25,000/s, the leader's machine used 0.9 cores for the store and 1.3 for its network tunnel. So the batches stay, although
they add no capacity while that machine has idle cores. They are fractions of what is in flight, so they cost nothing at low rates.

**Staged rows.** With [parallel commits](../docs/transactions.md#parallel-commit), a row needs a lock, a marker and a resolve. By
two profiles on one host, that is 16 µs of serial apply instead of 5. A store with a range above 10,000 requests/s says so in its responses, and gateways
then commit its rows in one phase. The flag follows the rate, because one that followed the queue would let a build switch the protocol.
It belongs to the store, so that a split does not reset it. It takes 5 to 10 s to appear.

**Lasting load.** Those runs were too short. After five minutes on 36 stores with the index, the limit was 25,000 inserts/s, with 105 ms
per proposal. By its profile, the leader's serial apply used half a core, on a machine where threads ran for about half of their time. Searches
of delta were 43% of the apply, and Pebble's compactions 23% of the store.

| Change | CPU per insert of the leader and both followers (µs) | In the profile |
|---|---|---|
| None | 27.0, 14.5, 15.7 | Commands 13.4%, compactions 6.0% |
| A Bloom filter of the keys above the range's former last key (`mvcc/append_filter.go`) | 26.9, 14.4, 15.5 | Commands 10.9% |
| Also `L0CompactionThreshold` 12 instead of 4 | 25.7, 13.7, 14.5 | Compactions below 3%, collection 16% instead of 10% |

These are three clusters at once on a busy 32-core host, at 20,000 inserts/s for 50 s, with `--gc-retention 10s` and ranges of 24 MiB.
Delta had few files there, so a search was cheap. The threshold is now 8, between the two. Neither change was measured by itself on separate machines.

Not built: skipping the search only above the greatest key, since inserts from many gateways arrive out of order. Several inserts
per entry, since the Raft library is under a tenth of the cost. Range deletions for collected rows, since each one slows every later seek.

## Overload

A leader refuses writes beyond 1,024 unapplied commands. The refused sessions backed off and retried, so
with 12,000 sessions there were more refusals than commits, and the oldest statements waited longest.

A gateway now opens a window for a range at its first refusal. Further commits wait in order, before they
take a lock or a commit timestamp. A refusal shrinks the window by 1, and a commit grows it by 1/8. Queueing
the requests instead was rejected: their commit timestamps would be stale, and their other locks held.

| 12,000 sessions | Inserts/s | p99 per 2 s | Refusals per commit |
|---|---|---|---|
| Retries only | 20,500 | 1.5 to 6.6 s | 2.5 |
| Window | 24,100 | 0.9 to 1.6 s | 0.14 |
| Delayed, 64 slots: retries only | 5,800 | 1.8 to 8.2 s | 8.0 |
| Delayed, 64 slots: window | 6,500 | 1.9 to 4.2 s | 4.2 |

The mixed workload with an index (`workload run --rate 40000 --connections 4000`, `GOMAXPROCS=4`) saturates
the machine. It served all 11,400 reads/s and 3,500 to 6,200 writes/s, and about 9,000 writes/s once the reads
had ended. At `--rate 5000`, write p99 was 76 ms before the overload and 60 ms right after it.

## Splits by load

A store samples one request in 64 and reports the ranges above 500 requests/s. It proposes a split key only
if the key divides both the earlier and the later half of a 5 s window at least 1:3. That excludes a single
key and an append point, but not two append points in one range, such as two busy customers in an index. The
scheduler splits there, and moves busy leaders to stores that lead less load.

The first threshold was 2,500 requests/s. It split a range of UUID keys at `--rate 6000`, and write p50
**rose** from 13 to 27 ms: smaller ranges batch less, and the machine's CPU was the limit. The threshold is
now 8,000 requests/s, for leader moves too.

With uniform updates of one range and `GOMAXPROCS=1`, three splits and two leader moves followed within 40 s.
The last 16 s served 9,900 updates/s against 9,100 without them, which is within that machine's noise. A gain
needs idle machines, and has not been measured.

## Limits

Nothing merges ranges after their load has gone. Replicas move by count, not by load. A backlog of retried
inserts can look stationary, and then causes one useless split.

The commit windows were later replaced by admission at the gateways ([overload](overload.md)).
