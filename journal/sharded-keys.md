# Hash-sharded keys

## Problem

Ascending keys send every insert to a keyspace's last range. On 300 stores, write p50 was 147 to 343 ms, and that range was the
suspect ([hot-ranges](hot-ranges.md)). But on one 12-core host, ascending inserts were faster than random ones, because they batch.

## Is the last range the limit?

Measured on 10 cores of an Intel Xeon virtual machine whose disk served other work too. Six stores have one core each, and two
gateways, meta and the client share four. 600 connections insert single rows in a closed loop for 20 s, into 1, 4 or 16 id intervals
with a range each. The table has no index. `DiskFault.WriteBytesPerSecond` limits each store's disk. The limits are far below a real
disk's, so that the gateways of this machine can exceed them. Each figure is one new cluster.

```sh
INTERVALS=16 DISK_KB_PER_SECOND=10000 DURATION_SECONDS=20 test/scale/append.sh BINARY STATEMENTS '-payload-bytes 3300 -connections 600'
```

| Payload | Disk | 1 interval, inserts/s | 4 intervals | 16 intervals | Limit with 1 interval |
|---|---|---|---|---|---|
| 20 bytes | Unlimited | 26,600 | 24,400 | 19,300 | The gateways' cores; the leader uses half of its own |
| 20 bytes | 1 MB/s | 5,100 | 9,800 | 9,700 | Three disks; three stores are idle |
| 3,300 bytes | 10 MB/s | 1,300 | 2,630 | 2,620 | The same |

**The limit is confirmed where stores are the bottleneck.** One range uses three stores however many exist, and six stores take twice the
rate once the inserts are spread. **It is refuted where they are not:** 16 intervals cost 27% of the throughput, and raise the stores'
CPU per insert from 39 to 130 µs, because batches shrink. Spreading must therefore be optional.

Projected from these runs: a leader spends 19 µs per small insert, so one core ends near 53,000/s. A replica writes 7.7 KB per 3.3 KB
row before any compaction into base, so a 150 MB/s disk ends below 19,500/s. The 40 TB workload offers 25,000/s.

**A wrong first run.** The table's id was `AUTO_INCREMENT`, although the client supplied it. One interval then took 4,200 inserts/s with all
stores nearly idle: every id above the counter raised it with a write to etcd, one at a time.
One write now serves all inserts that wait on a gateway, which gave 11,200/s in a run of 12 s. That is still below a plain column's rate.

## Design

A sharded key is `keyspace id | shard index | parts`. Stores, routing, sealing and the check of a build's tiling see only bytes, and did not change.

| Question | Choice | Rejected |
|---|---|---|
| Where do shards live? | In one keyspace | One keyspace each: every job, lease and recovery record names one id per index. Disjoint `AUTO_INCREMENT` intervals: no help for ids from clients. |
| What is hashed? | The encoded parts of a unique key without NULL; otherwise the primary key | Always the declared parts: a `DATE`, a status or a NULL would send all current entries to one shard. |
| Does a sharded table shard its indexes? | No | MySQL's local indexes: a lookup by customer would ask every shard. |
| Syntax for an index | `SECONDARY_ENGINE_ATTRIBUTE`, which MySQL 8.4 accepts, so one schema runs on both | A keyword of our own, which is easier to read, but which MySQL and schema tools reject |
| When are shards merged? | Only for a path whose order is used | Always: a dump would hold a page of every shard. |
| How does the scheduler know shards? | The meta leader follows the catalog | By boundaries of five bytes: builds cut unsharded indexes at such keys too. |

The scheduler balances the last ranges of the shards as a group of their own, to within one replica and leader. A report of an oversized range
starts its split directly. Leaders report every 0.5 s, while passes over 400,000 ranges are 10 s apart. That gain is projected, not measured.

## Why answers stay right

- **Uniqueness.** Equal values have equal encodings, and so one shard. The unique prefix includes the shard index, so guards and the search for adjacent duplicates are unchanged.
- **The scan bound.** A key above a shard's last key at T0 had no row at T0, so any row there comes from a transaction that maintains the index.
  That is the argument for the table's one bound, applied to each shard. The bounds are read at T0 through the path that resolves locks, and are
  stored in the same etcd transaction as T0, so every owner, retry and rescan uses the same ones. A bound is only ever rounded up. No clock is involved.
- **Gaps.** A commit validates each span that it has read and then inserted into. With shards, two transactions can read one interval and
  insert into different shards of it, and neither would validate the other's span. `SpanRead.JoinGap` therefore selects all shards of the interval, after which
  the argument for one span applies. A merge has read each shard at least up to the last returned key, so the spans cover all that was returned.
  Without `JoinGap`, the simulation's scenario `sharded_keys` and `sharded_keys.sql` both fail.

Every third seed of the differential test is sharded. With `-sharded-seed-step 1`, 48,000 statements and 8,000 interleaved ones gave no wrong answer.
Two had a wrong error from name resolution, in a `HAVING` that names both an alias and two derived columns. `TestShardedLedgerUnderFaults` passed two seeds.

## The length of a block

Consecutive integers can share a shard. Long blocks keep short reads and multi-row inserts in one range, but N concurrent inserts then reach only
N / length shards. The three lengths were builds that differ in `ShardBlockLength`. All figures are single runs on the 10 cores above, in statements/s.
Rows that should be equal differ by up to 40%, so only the larger differences count.

| Six stores, unlimited disks, 3 s each | Unsharded | 8 shards, length 1 | 8, length 16 | 8, length 256 | 32, length 16 | 32, length 256 |
|---|---|---|---|---|---|---|
| `BETWEEN`, 10 rows | 13,700 | 2,340 | 14,400 | 14,800 | 10,400 | 16,600 |
| `BETWEEN`, 100 rows | 8,440 | 2,170 | 4,060 | 7,440 | 2,650 | 7,560 |
| `BETWEEN`, 10,000 rows | 211 | 148 | 205 | 160 | 100 | 140 |
| `id > ? ORDER BY id LIMIT 20` | 12,200 | 3,260 | 4,560 | 3,760 | 492 | 592 |
| Insert of one row | 17,300 | 16,700 | 23,100 | 19,600 | 19,500 | 18,700 |
| Insert of 100 rows | 1,100 | 173 | 1,080 | 1,310 | 823 | 1,440 |

| 30 stores and shards, 2 MB/s, 3.3 KB rows, 15 s | Unsharded | Length 1 | Length 16 | Length 256 |
|---|---|---|---|---|
| Inserts/s of 1,000 connections | 291 | 2,900 | 2,180 | 968 |
| p50 at 800 inserts/s (ms) | Overloaded | 2-11 | 12-15 | 335-383 |

The first guess was 256. It is the best for reads, but keeps a third of the gain. **16** keeps three quarters, and most of the batching.

The page with `LIMIT` was the worst cost, because it has no upper bound. The path now first reads the next `2 * LIMIT` ids, which are in few
shards, and asks all shards only if those have too few rows. Sparse ids pay one more round trip for that.

## What a small cluster pays

Three stores with one core each and unlimited disks, one million rows, 3 s per case, three alternating runs in statements/s. This includes the change for `LIMIT`.

```sh
STORES=3 SHARDS=16 ROWS=1000000 DURATION_SECONDS=3 test/scale/append.sh BINARY STATEMENTS '-window 3s -connections 32 -kind read-page -batch-rows 20'
```

| Statement | Unsharded | 16 shards | Ratio in each pair |
|---|---|---|---|
| `BETWEEN`, 10 rows | 22,100; 21,800; 18,400 | 17,900; 21,400; 11,800 | 0.64-0.98 |
| `BETWEEN`, 100 rows | 12,600; 13,700; 13,400 | 5,300; 6,580; 4,670 | 0.35-0.48 |
| `BETWEEN`, 10,000 rows | 269; 297; 273 | 214; 312; 175 | 0.64-1.05 |
| `id > ? ORDER BY id LIMIT 20` | 16,100; 22,100; 12,300 | 8,900; 12,000; 6,620 | 0.54-0.55 |
| Insert of one row, 600 connections | 29,500; 39,900; 25,800 | 28,900; 34,100; 20,300 | 0.78-0.98 |
| Insert of 100 rows | 1,520; 1,880; 1,270 | 714; 763; 553 | 0.41-0.47 |

Three stores gain nothing in return, since each has every row. **So no key is sharded by default**, and the status advises shards only if they would reach more stores.

An ordered scan of 500 MB in 256 shards first took the gateway to 746 MiB, because each shard's page grew by itself. With a shared limit on
that growth, the peak was 397 MiB. The scans took 2.9 and 8.1 s, in one run each under different load from other work, so the limit's cost in time is not known.

## Gain with more stores

```sh
STORES=30 SHARDS=30 STORE_CORES=6 DISK_KB_PER_SECOND=2000 DURATION_SECONDS=60 test/scale/append.sh BINARY STATEMENTS '-connections 400 -payload-bytes 3300'
```

| Inserts/s, one run each | Unsharded, 30 stores | 12 stores and shards | 30 stores and shards | The same with generated ids |
|---|---|---|---|---|
| 20 bytes, 0.2 MB/s, 30 s | 970 | 3,180 (3.3x) | 5,750 (5.9x) | 5,740 |
| 3,300 bytes, 2 MB/s, 60 s | 274 | 943 (3.4x) | 2,280 (8.3x) | |

The disks allow at most 4x and 10x. These runs end before any range splits or compacts into base, so they do not show a sustained rate.
`test/scale/append-machines.sh` runs ten minutes per case on separate machines. It has run only on one host, for a second per case.

**A bad run.** With 1,000 connections for 80 s, the sharded rate swung between 500 and 2,550/s (mean 1,660), and writes waited up to 31 s, although none
failed. Stores logged 49 stalled syncs, 32 of them on three stores. The probable cause is that a closed loop gathers its connections at the slowest range, whose
backlog then exceeds the 2 s after which a store counts its disk as stalled. With 400 connections there were 7. A [window of bytes](slow-disks.md#all-disks-are-slow) now bounds that backlog.

## Ten minutes

```sh
STORES=30 SHARDS=30 STORE_CORES=10 DISK_KB_PER_SECOND=600 DURATION_SECONDS=600 test/scale/append.sh BINARY STATEMENTS '-window 60s -connections 200 -payload-bytes 3300'
```

Measured with c8e8d15f on 16 busy cores of the Intel machine, one run each, with the files on tmpfs. Small rows used 400 connections and 0.2 MB/s. The limit of 0.6 MB/s keeps 30 stores'
files within a few GB. A store used at most 4% of a core, so only the disk limit was in effect. No insert failed.

| Inserts/s: mean; first minute; last five | Unsharded, 30 stores | 12 stores and shards | 30 stores and shards |
|---|---|---|---|
| 20 bytes | 534; 958; 452 | 1,934; 2,922; 1,755 (3.6x) | 3,771; 5,757; 3,242 (**7.1x**) |
| 3,300 bytes | 19; 62; 9 | 107; 222; 79 (5.8x) | 292; 581; 233 (**16x**) |
| Slowest insert, small; large (s) | 8; 81 | 12; 37 | 9; 26 |

The target of 5x holds, and 2.5 times the stores take 2.0 and 2.7 times the inserts. Two cautions apply:

- **The short runs overstated the rate,** by a factor of 1.8 for small rows and 2.5 for large ones. It falls in the third minute, about when memtables and log files first fill.
- **16x exceeds the 10x that the disks allow,** so the unsharded range did worse than its disks' bandwidth explains. A flush of 16 MB takes 27 s at this limit, and a store stops serving after a
  sync of 2 s. The sharded run logged 54 such stalls in five minutes. All three replicas of a single range probably flush together. On a real disk that flush takes 0.1 s.

**The question for separate machines.** No range split in these runs. At a real disk's bandwidth, does the ratio stay above 5x while the last ranges split, move
and compact into base? That writes hundreds of GB, which this host lacks. `append-machines.sh measure N` answers it in 40 minutes. Twelve stores with 20 MB/s each are the smallest
useful cluster, and should reach 3x of their possible 4x. The target itself needs 30.

## Not built

- `ALTER TABLE ... PARTITION BY` needs an online rewrite. Until then, `CREATE TABLE ... LIKE` accepts the clause, which MySQL does not.
- Descending keys arrive in the first range of each shard. Those ranges are spread only by count and by leader load.
- One request per store for all its shards would make wide reads cheaper on small clusters.
- `information_schema.PARTITIONS` does not list shards, and the dashboard does not show append limits.
