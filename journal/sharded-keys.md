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
