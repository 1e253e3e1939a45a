# The limits of 2 million ranges and 1,000 stores, found on one host

Six limits had been computed for 100 billion rows, and none measured. The directory, the scheduler and the route cache were confirmed and
changed, with a seventh that nobody had predicted: the creation of a keyspace. None of that made a build over a million ranges faster.
The watches, the [placement](copysets.md) and the stores' cost per range followed.

Unless stated, figures are measured on a 32-core Xeon virtual machine whose load average was 30 to 150 from other work. "Reserved" means 10 cores
that ran nothing else, but shared memory and caches: one load took 69 s on them, and 185 s at a busier time. "Before" is c8e8d15f.

## A build over a million ranges

`rangefill bench --scenario live --rows 600000000 --ranges N --stores 60 --workers 12`, on a 32-core AMD EPYC virtual machine that ran nothing else. One run each.

| Commit, ranges | Load (s) | Build; its plan (s) | Stores' CPU seconds | Write p99 during; after (ms) | Served | Largest process |
|---|---|---|---|---|---|---|
| 3983302, 1,000,000 | 287 | 74; 7.8 | 1,385 | 8,289; 2,207 | 100% | 4.0 GiB |
| d05abc0, 1,000,000 | 440 | 96; 3.6 | 1,905 | 15,362; 9,066 | 94.5% | 1.3 GiB |
| d05abc0, 1,000 | 33 | 67; 1.0 | 996 | 73; 15 | 100% | 0.4 GiB |
| 5b0e5411, 1,000,000 | 341 | 74; 3.2 | 1,458 | 15,210; 7,732 | 99.93% | 1.3 GiB |
| 5b0e5411, 1,000 | 17 | 68; 4.2 | 993 | 1,978; 28 | 100% | 0.4 GiB |

The third was stopped during its verification; the others verified. All miss the guard. The ratios of 1.44 and 1.09 meet the aim of 1.5 only because the builds over 1,000 ranges are slow:
an earlier pair of runs of 3983302, on another host, took 102 and 42 s. In the last run the virtual CPUs waited for the host 11% of the time, against 3% in the run above it.

5b0e5411 has all the changes below, and is no faster than 3983302. Its write p99 was 33 ms before the statement. With the index public, a statement took 3.3 ms of CPU, or 23 cores in all, and the backlog outlasted the baseline's 10 s.

**The suspected regression of d05abc0 did not reproduce.** Its virtual CPUs had waited 379 s for the host, against 10 s for 3983302. These runs alternated on such a machine, with 150 million rows in 1,000 ranges and `--baseline-duration 5s`:

| Commit | Build (s) | Workers' CPU seconds | Stores' CPU seconds | Stores' CPU per statement (ms) | p99 during / baseline (ms) |
|---|---|---|---|---|---|
| 3983302 | 27.3, 13.7, 17.4 | 47, 38, 39 | 340, 178, 225 | 1.60, 1.42, 1.46 | 82/13, 24/13, 25/11 |
| 67d79872 without copysets | 12.6, 9.1, 10.2 | 33, 33, 33 | 182, 134, 148 | 1.59, 1.78, 1.76 | 20/284, 55/17, 31/15 |
| 67d79872 | 8.2, 11.2, 11.0 | 33, 33, 33 | 118, 160, 154 | 1.71, 1.64, 1.57 | 37/14, 30/28, 18/10 |

All verified, and only two held the guard, both by a slow baseline. A statement does cost the stores 12 to 21% more than in 3983302; the cause was not found.

**Why 60 stores build at 14 million rows/s:** the same 7,000 statements/s take 15 of the 32 cores, and pacing ends the build's share at about 23. Of the stores' 154 CPU seconds in the last run, about 120 are traffic.
A store then serves about 120 statements/s, so nothing batches and each message wakes a process. The profile of 30 stores is flat: a third is system calls, 11% Go's `sysmon`, and nothing spins.
An idle store takes 1% of a core, of which 5% reads its sockets' counters; that is the only idle cost per peer that the profile shows. No affinity is set above 10 stores on 32 cores.

Wrong guess: that the garbage collections of meta and the gateways caused the latency. The host is at its capacity: with the index public, the traffic alone takes 2.6 to 2.9 ms of the stores' CPU per
statement, or about 19 cores, against 1.8 ms with 1,000 ranges. A store with 50,000 replicas, profiled during a build over 150,000 ranges, spent 15% of its CPU on one garbage collection and 3% on a check
of its logs at every tick, which now runs less often.

## The cost of a range

At a million ranges, these changes were timed only together, in 5b0e5411.

| Cost | Change | Effect |
|---|---|---|
| A read index round per scanned range | [Followers confirm leaders in batches](scan-confirmations.md). | 97% fewer rounds. The stores' CPU per range in a build fell from about 0.4 to 0.2 ms. |
| Garbage collection, which marked 65 objects per replica | A follower frees its Raft state machine after 10 s without an append. That was [once dropped](raft-scheduling.md) because it frees little memory. | 51 objects, measured together with the above |
| A checkpoint of the WAL moved its whole list for every 16 logs. | It reslices the list. | That was 0.18 of 4.7 CPU seconds of traffic after a load of 50,000 replicas per store. |
| The lock sweep's 0.5 ms per range, which is a pause and not CPU | The pause follows the busiest store's share, down to 0.1 ms. | Projected: a safe point every 200 s instead of 1,000 s at 2 million ranges on 1,000 stores |
| Size reports started a cycle of the scheduler twice a second. | A cycle without work is followed by 0.5 ms per range, up to 30 s. | Not measured. It was 10% of the meta leader's CPU at 8,000 ranges. |

What remains: a statement on 3 stores costs them 1.7 ms with 50,000 ranges, against 1.1 ms with 50; a third of the difference was garbage collection. A write to a quiescent range takes 7.6 frames, where its appends need 4.
The first scan after a restart elects every leader, at about 0.6 ms each. The scrub of tiny files took more CPU than their scan.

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

## Watches

`-bench JobQueue` runs 200 real workers with a scan that only sleeps, at up to 620 checkpoints/s, on reserved cores. Without coordination it would take 31 s.
All workers share one process, which makes the seconds and the timestamp latency pessimistic.

| Variant | Seconds | Meta leader's CPU seconds | Its MB written | Timestamp p99 (ms) | Claim conflicts |
|---|---|---|---|---|---|
| An etcd watch per worker | 65, 43, 43 | 91, 65, 64 | 2,258, 2,083, 2,022 | 3,895, 716, 673 | 22, 2, 9 |
| The same without checkpoints within a subtask | 41 | 51 | 1,067 | 400 | 2 |
| One feed | 53, 50, 45 | 42, 31, 32 | 521, 516, 511 | 454, 263, 94 | 2,147, 2,971, 2,090 |

The plan was to let only the owner watch progress. The second row is an upper bound on its gain, since it does not even write the progress. Workers still need every claim, to divide the subtasks,
and every run, to merge it. A second prefix would also end the mirror's single revision, on which claims rely. So it was not built.

Instead, the leader watches the queue once, and sends all workers the same compressed batches, 4,000 a second in total. A worker that is behind the feed, or cannot reach the leader, watches etcd meanwhile.

- **The conflicts are not explained.** With 140 workers on 22 cores there were 2. The guess is that 200 workers that wake together overload the benchmark's process, and those that finish early then take others' subtasks.
- Before the third runs, a worker stopped allocating its list of claimable subtasks in each pass: 259 became 213 CPU seconds.
- Wrong guess: that the bytes left the first `--join` address. A client's etcd calls follow the leader, so rotating the list changes nothing.

## Not changed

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
