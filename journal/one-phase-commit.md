# One-phase commit, speculative reads and lazy secondary commits

## Problem

An autocommit update took a start timestamp, a confirmed read, a prewrite per range, a commit
timestamp and a commit per range. The benchmark's mix cost 2 log entries per write without an index and
3.9 with one, and left no CPU for a build. [docs/transactions.md](../docs/transactions.md)
has the resulting protocol and its argument.

## Options for the commit timestamp

A commit without a lock must still lie above every read that missed it. These were compared by argument.

| Option | Result |
|---|---|
| Acknowledge once the locks are durable, and record the commit timestamp later | Unsafe. After a gateway's crash no timestamp is known that is above the earlier reads and below the later ones. |
| The leader latches the keys and then asks the oracle | Correct, but every store needs its own stream of timestamp batches, and reads wait for that round trip. |
| **The gateway brings the timestamp, and the leader refuses it if a read has passed it** | Chosen. A refusal costs one request and no log entry. |

The last has a price: a read may not simply return the latest version. Let a transaction take timestamp
r while a commit at c < r is in flight. A later read without a timestamp would miss that commit, and
the earlier transaction would then see it, which contradicts real time. Every read that reaches a
client therefore keeps its timestamp, and a duplicate-key error counts as a read.

A follower's read at first carried no timestamp to the leader, which took a new low-water mark instead. That
[flooded the oracle](control-traffic.md) during a scan, and was changed. Only bulk scans use followers.

## Measurements

`rangefill workload run --rate 1800 --duration 6s` on 2 million rows in 100 ranges, with 6 stores and 2
gateways on an 8-core AMD EPYC virtual machine. One binary with a temporary switch per change; medians
of three alternating runs, with their range. CPU is that of stores, gateways and meta nodes per statement.

With one index:

| Version | Entries per write | Timestamps per statement | CPU, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|
| Two phases | 3.87 | 1.74 | 3.21 (3.09-3.24) | 21.6 (21.2-21.8) | 58 (50-63) |
| Lazy secondary commits alone | 3.01 | 1.75 | 3.15 (3.13-3.19) | 18.8 (16.8-22.7) | 56 (49-73) |
| One phase alone | 2.89 | 1.75 | 3.04 (3.01-3.11) | 14.8 (10.9-15.4) | 43 (33-44) |
| One phase and speculation | 2.89 | 1.07 | 3.09 (3.03-3.18) | 17.7 (10.6-18.2) | 46 (29-58) |
| Also lazy secondary commits | 2.04 | 1.05 | 2.93 (2.90-3.01) | 9.6 (8.5-13.7) | 30 (27-52) |
| Also no worker goroutine in the store | 2.04 | 1.04 | 2.77 (2.67-2.87) | 7.5 (5.8-8.6) | 19 (17-29) |

Without an index, where there are no secondary keys:

| Version | Entries per write | Timestamps per statement | CPU, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|
| Two phases | 1.99 | 1.73 | 2.79 (2.77-2.85) | 8.2 (8.1-9.6) | 24 (24-24) |
| One phase alone | 1.00 | 1.73 | 2.64 (2.60-2.76) | 6.0 (5.6-6.5) | 15 (14-20) |
| One phase and speculation | 1.00 | 1.02 | 2.56 (2.38-2.58) | 4.8 (3.9-5.4) | 11 (11-15) |
| Also no worker goroutine in the store | 1.00 | 1.02 | 2.43 (2.39-2.45) | 4.1 (3.9-6.8) | 22 (12-50) |

Between 0.1% and 0.8% of the one-phase requests were refused. The mix writes 1.95 ranges per write with
one index, so 2.04 entries is within 5% of the minimum.

Four sessions that insert 500 rows per statement into an indexed table on 3 stores cost the stores 187, 126
and 141 us per row in two phases, and 153, 100 and 121 us in one, in alternating runs on the same machine.

## Wrong guesses

- Half the entries were expected to save nearly half the CPU. On 8 cores they saved 9%: near saturation,
  the entries that went away had shared frames and syncs with others. The gain appeared as latency.
- The first tracker had 64 slots per range, and an insert counts as a read. At 12,000 inserts a second
  into one range, from 4 gateways with a 3 ms round trip, 59% met a newer insert's timestamp and took two
  phases. The slots are now one table of 65,536 per store.
- The first version kept a slow commit alive by extending each secondary lock, which limited it to 16 of
  them. A build's scan could also abort it, because it polls with an old copy of the lock. An extension
  now leaves a marker at the unlocked primary key.
- A speculative update that moves a row to an existing key could report the duplicate before its read was
  verified. Review found it. A transaction that reads and inserts now confirms its read first.
- Lazy commits that met a split or a new leader were dropped, on the guess that readers would resolve the
  few locks. Under `TestContinuousFaults`, with 60 range changes a second, the validation of a unique index
  resolved them one by one and timed out in 4 of 4 seeds. A store now forwards a rejected commit, and a reader
  resolves 64 transactions at once.
- One write of all responses of an applied batch, not one each, was expected to save 14% of a busy leader.
  With 200 sessions inserting into one range it gave 23,200, 20,600 and 20,000 rows a second against 20,900,
  19,100 and 21,400, which is within the noise. It was left out.

## Reads without a timestamp

A read without a timestamp is safe if every commit that it misses takes its timestamp later.

| Option | Verdict |
|---|---|
| The leader fetches a timestamp after the read, and refuses commits below it | Every store needs a stream of timestamps, and a row that is read often would always commit in two phases. Not built. |
| Only the holder of a row's turn may commit in one phase | Safety would rest on the turns, and multi-row statements would lose a round. Not built. |
| **The commit proves that its timestamp follows the read** | Built. Every response carries the store's count of such reads, and the commit repeats the last one known before its timestamp. |

Wrong guess: that the oracle would drop out. A gateway that is cut off from meta would then read a truncated table under an expired
schema lease. The timestamp is therefore requested in parallel, which saves its latency and not its CPU time.
Read p50 was 1.81, 1.87 and 1.96 ms against 2.67, 2.52 and 2.49 ms in 22dcf4d ([statement-cost](statement-cost.md) has the setup).

Random histories rarely contain the anomaly, so the simulation stages it in 5% of its single-row commits. Without the safeguard
`read_sequence` the first seed fails. With it, 3,000 seeds passed.

## Reads that pass locks

Point reads stalled for up to 37 s during a 2-million-row UPDATE, which holds its first locks until its last page is written. A reader could raise a minimum commit
timestamp in the primary lock, but that is a replicated write per reader. Locking the primary key last needs none: while it is unlocked, the
commit timestamp does not exist yet. A one-phase commit has its timestamp without that lock, so the reader's question counts as
a read of the key. Without that safeguard, `primary_key_read`, the simulation's second seed fails.

## Not built

| Idea | Reason |
|---|---|
| No lock markers, and commits that do not read their lock | About 1.3% of the stores' and gateways' CPU each, projected from a profile in which `mvcc.Apply` was 5.4% |
| No conflict check on index entries | The row is not locked first, and the seek also detects duplicate requests |
| Reads without a confirmation round, under a lease that ends at an oracle timestamp | About 4% of the frames, projected. Every change of leader would stall writes for one lease. |

## Limits

An indexed write took two Raft rounds in sequence until [parallel-commit](parallel-commit.md). A store's crash or a broken connection drops the lazy
commits of up to 100 ms, and the next request for such a key waits 20 ms before it asks the primary key.
A write whose range stays unavailable for a minute now has an unknown outcome, because its only request
may have committed it; before, it failed in the prewrite.
