# The limits of 2 million ranges and 1,000 stores, found on one host

Six limits had been computed for 100 billion rows, and none measured. The directory, the scheduler and the route cache were confirmed and
changed, with a seventh that nobody had predicted: the creation of a keyspace. The watches, the placement and the shuffle cost something, and stay.
None of it made a build over a million ranges faster.

Unless stated, figures are measured on a 32-core Xeon virtual machine whose load average was 30 to 150 from other work. "Reserved" means 10 cores
that ran nothing else, but shared memory and caches: one load took 69 s on them, and 185 s at a busier time. "Before" is c8e8d15f.

## A build over a million ranges

`rangefill bench --scenario live --rows 600000000 --ranges N --stores 60 --workers 12`, on a 32-core AMD EPYC virtual machine that ran nothing else. One run each.

| Commit, ranges | Load (s) | Build; its plan (s) | Stores' CPU seconds | Write p99 during; after (ms) | Served | Largest process |
|---|---|---|---|---|---|---|
| 3983302, 1,000,000 | 287 | 74; 7.8 | 1,385 | 8,289; 2,207 | 100% | 4.0 GiB |
| d05abc0, 1,000,000 | 440 | 96; 3.6 | 1,905 | 15,362; 9,066 | 94.5% | 1.3 GiB |
| d05abc0, 1,000 | 33 | 67; 1.0 | 996 | 73; 15 | 100% | 0.4 GiB |

The first two verified; the third was stopped during its verification. All miss the guard. The ratio of 1.44 meets the aim of 1.5 only because the build over 1,000 ranges is slow:
an earlier pair of runs of 3983302, on another host, took 102 and 42 s.

**d05abc0 may have regressed.** Its virtual CPUs waited 379 s for the host in that run, against 10 s for 3983302, so one pair cannot tell. It also has other changes, to commits, elections and pacing.

Wrong guess: that the garbage collections of meta and the gateways caused the latency. The host is at its capacity: with the index public, the traffic alone takes 2.6 to 2.9 ms of the stores' CPU per
statement, or about 19 cores, against 1.8 ms with 1,000 ranges. A store with 50,000 replicas, profiled during a build over 150,000 ranges, spent 15% of its CPU on one garbage collection and 3% on a check
of its logs at every tick, which now runs less often. Each scanned range still costs a read index round.

## The meta leader

`go test ./test/scale -run '^$' -bench Directory -benchtime 1x` runs three real meta processes with `GOMAXPROCS=4` against 1,000 fake stores with
2 million ranges, and requests 500 timestamps/s. In "full reports", every range has a new term and every replica reports it. One run per row.

| Variant | Cores | Fill: seconds; timestamp p99 | Full reports: timestamp p99 | Leader's memory |
|---|---|---|---|---|
| Before (`-report-page-length 1000`) | Reserved | Unfinished after 130; 112 ms | 966 ms, leadership lost | 2.9 GiB |
| One allocation per entry, new scheduler | Reserved | Not timed; 70 ms | 2,225 ms, leadership lost | 3.8 GiB |
| Also pages of 128 reports | Shared | 41; 24 ms | 1,936 ms, leadership lost | 5.6 GiB |
| Records without pointers, pages of 128 | Reserved | 39; 7.7 ms | 4.7 ms, at most 87 | 1.3 GiB |
| The same | Shared | 58; 17 ms | 25 ms | 1.7 GiB |
| The same, at a load average above 110 | Shared | Unfinished after 60; 255 ms, leadership lost | 63 ms | 1.5 GiB |

Without a burst the p99 on reserved cores was 2.6 to 3.7 ms before and 3.2 ms after. The fakes share one connection, which may have added to the first
row's timeouts; but with pages of 128 on shared cores, the old directory had not filled after 240 s either.

- **Decoding was unbounded.** The queue let one goroutine apply reports, but gRPC decoded a million of them at once before that. A store's page
  now shrinks with the number of stores, and the response waits for it, so about 128,000 reports are in flight. That needed no new field.
- **The garbage collector was the larger cause.** Wrong guess: that it and the passes were slow because a report has a dozen allocations. With one
  (the commit "Keep each directory entry in one allocation"), marking still took 3.3 CPU seconds in a profile of 18 s, and a health assessment 1.3 µs per range.
  Entries are now varint records in leaves of 32, and an iteration decodes them into one buffer. The id index and the change log have no pointers either.
  Packed records were not measured with pages of 1,000.
- A separate process for the oracle was not needed after that.

**Creating 2 million ranges never ended** (`-bench CreateKeyspace`). Placement compared all stores for each replica, and then every store was sent
its batches at once. The leadership changed about every 65 s, and the next leader began again. With a heap per zone and 32 batches in flight, 4 million ranges
took 96 s and 6.5 GiB, at a timestamp p99 of 42 ms. That is the new limit of one creation; splits have none.

## The scheduler and repair

A pass took 4.25 CPU seconds in 100 s at 100,000 real ranges, which is its whole share, so the interval grew with the directory. The planner is still a function that a property test runs to a fixed point, but it now
gets a selection: queued repairs, busy and pending ranges, the shards' last ranges, and a window of 16,384 that cycles. The directory's
counters supply the load of the others. Below 16,384 ranges, the window is the whole directory, as before.

A change of a store's state refills the repair queue by one scan. That and the planning of 5,988 repairs took 1.8 s, so no index from stores to ranges was built.
A repair goes to the shortest queue in its zone, and overtakes balancing there. An empty replacement is filled afterwards, at full redundancy.

`-bench Repair -stores N -ranges M` gives each fake a disk of 150 MB/s, which a move of 64 MiB occupies at both ends. It tests the scheduler, and not snapshots.
The bound is the time in which the zone's other disks can write the replicas. One run each, on shared cores.

| Stores | Lost replicas | Bound (s) | Before (s) | After (s) |
|---|---|---|---|---|
| 12 | 300 | 44.7 | 44.8 | 44.9 |
| 24 | 300 | 19.2 | 19.4 | 19.4 |
| 48 | 300 | 8.9 | 9.3 | 9.1 |
| 96 | 300 | 4.3 | 5.5 | 4.8 |
| 1,000 | 5,988 (400 GB) | 8.0 | Unfinished after 240, as was its fill | 12.0 |

So repair already was many-to-many in small clusters, and the feared 44 minutes apply only to filling the replacement. Three further runs at 1,000 stores took 20 to 33 s. In the one
examined, all but 51 moves were done after 11 s: the fakes let the dead store accept 64 leaderships and send those snapshots. The scheduler does not choose the sender, so a
real store that leads many of the lost store's ranges would cause the same tail.

## The route cache

`go test ./internal/cluster/kvclient -run '^$' -bench FindRoute -cpu 4`, three runs each, with uniform keys.

| Routes | Variant | Heap (MiB) | One collection (ms) | Lookup (µs) | Misses |
|---|---|---|---|---|---|
| 1,000 | B-tree; packed | 2; 2 | 2 to 6; 1 to 4 | 0.41 to 0.56; 0.32 to 0.34 | 0 |
| 1 million | B-tree; packed | 598; 159 | 177 to 255; 8 to 10 | 3.3 to 4.2; 4.3 to 5.2 | 0 |
| 2 million | B-tree; packed | 569; 313 | 172 to 266; 18 to 20 | 1.7 to 2.2; 5.1 to 5.8 | 52%; 0 |

A cold descriptor costs a microsecond to decode; the last 8,192 stay decoded. The sweep for locks held a route and a piece for every range, as much memory on the meta leader as
the directory itself. It now cuts one page at a time.

## Not changed

**Watches** (`-bench JobQueue`, shared cores). Real workers with a scan that only sleeps, at up to 620 checkpoints/s for 200 workers. Without coordination it would take 31 s.

| Workers | Seconds | All meta nodes: CPU seconds; MB written | CPU seconds per worker | Claim conflicts |
|---|---|---|---|---|
| 60 | 36 | 25; 227 | 0.7 | 0 of 1,920 subtasks |
| 200 | 66; on reserved cores 42.5 | 101; 2,084 | 1.3 | 75 of 6,400; 2 |

That is at most 67 MB/s at full speed, not the computed 124, and claims rarely collide. All workers share one process, which makes the seconds pessimistic and
its timestamp latency (a p99 of 1.1 s on reserved cores) uninformative. A second prefix would end the mirror's single revision, on which claims rely. Still open: three quarters of the bytes left
one meta node, because clients begin at the first `--join` address, and that node may be the leader.

**Copysets.** 60 real stores on reserved cores, 3,000 ranges, `workload run --rate 3000 --read-share 0 --updates-only --uniform-share 1`, balancing off, three alternating runs.
The variant placed range i on the stores a, 20 + (a + k) mod 20 and 40 + (a + 2k) mod 20, with a = i mod 20 and k = i / 20 mod 2.

| Peers per store | Stores' CPU per write (ms) | Write p50 (ms) | Stores' memory (GB) |
|---|---|---|---|
| Up to 59 | 1.29, 1.30, 1.21 | 3.2, 3.2, 2.9 | 7.2 |
| 4 | 0.98, 1.03, 1.03 | 1.9, 2.3, 2.1 | 6.4 |

The gain is 20%, at the extreme. With 32 peers, a lost store's 400 GB would come from 32 disks: a projected 83 s instead of 12. Every keyspace, repair and move would also have to keep the sets.
It is worth another look if CPU per write grows with the number of machines.

**The shuffle.** `go test ./internal/jobs/sortrun -run '^$' -bench Shuffle -benchtime 1x -cpu 2` encodes and merges four partitions with the real slice sizes; three runs.

| Rows | Merge widths | ns per key | Run bytes per key |
|---|---|---|---|
| 12 billion | 5,000 | 139, 148, 172 | 7.2 |
| 100 billion | 41,700 | 879, 967, 1,251 | 8.5 |
| 100 billion, as planned today | 5, then 8,340 | 254, 301, 336 | 16.0 |
| 100 billion | 128, then 326 | 200, 252, 284 | 15.9 |
| 100 billion, coarse partitions first | 128, then 326 | 177, 178, 210 | 15.2 |

Small slices are cheap; a wide merge is not. Two levels of partitions would save about 120 ns per row, a projected 15 s on 800 cores, and 5% of the bytes. The benchmark's
coarse partition holds only 4 fine ones, and it has no requests or disk reads, so it understates the gain. A wider combine gets part of it without a new format, but a lost run then costs more rescans.
Either way the second pass doubles the runs' traffic per row. Both were [built later](two-level-shuffle.md).

## The slowdown of 20 s

The [last run on 300 stores](scale.md) built a write backlog of 10 to 15 s, a minute after its meta leader died. It remains unexplained.
`test/scale/write-stalls.sh 8000 12000` ran once on reserved cores, at the cluster's capacity, where any lost throughput stays visible as backlog.

| Suspect | Write p99 before; highest after | Finding |
|---|---|---|
| The append range moves | 1.8 s; 2.3 s | Not reproduced |
| It moves to a paused store | 2.1 s; 2.4 s | The move fails, and writes continue. |
| The reports after a failover end, or the retention passes, after 60 to 75 s | 3.1 s; 3.2 s | Not reproduced |

The failover itself added 2.5 s within 16 s. The code excludes garbage collection at 400,000 ranges: a new leader's paced sweep publishes its first safe point after 230 s.
