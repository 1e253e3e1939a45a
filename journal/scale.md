# Running at 400,000 ranges and 300 stores

The current figures and the hardware are in [docs/scale.md](../docs/scale.md). The single-host figures
below come from a shared machine at a load average of 50 to 170, so their CPU times are inflated.

## What broke

**Raft streams kept their messages.** With 20,000 replicas, a store's live heap was 286 MB, of which
about 120 MB were Raft messages that had been sent long before. gRPC buffers a client stream for a
transparent retry until the first response or 256 KiB of encoded data. A Raft stream never gets a
response, and the buffer holds the objects, which are several times their encoding. The cost is per
peer, so it would have been five times as much with 300 stores. The buffer is now off for that class,
and the entries are gone from the heap profile.

**Idle connections were probed.** Each was probed every 2 s: 17% of an idle store's CPU directly, plus
the server side, and quadratic in the store count. Raft connections are now probed only after an
unanswered write, and bulk connections only during a call. A peer that vanishes silently while its
connection is idle is now found by the next call, within the same 3.5 or 6 s.

**An "idle" cluster used 15 cores.** The first guess was elections after a restart. The counters showed
one read index round per election: garbage collection was sweeping all ranges for locks as fast as it
could. Pacing left 2.1 to 3.0 cores. The sweep now wakes no idle range; see
[garbage-collection.md](garbage-collection.md).

**Tiny ranges.** 200 million rows in 400,000 ranges built in 53.7 s, with 9.7 s of planning. Three
changes gave 27.6 and 23.2 s (planning 7.3 and 5.9 s): the paced sweep, not opening a range that is
expected to yield no sampled row, and scanning a range of at most 4,096 rows on its leader. Their
separate gains were not measured, and the host's load differed. What remains is one read index round
per range.

**One range collapsed under ascending inserts.** The workload's ids ascend, so 25,000 inserts/s went
to the last range. Its leader held 28,000 waiting goroutines. Clients resent after 1 s, lock
extensions added more, and all of it entered the log, because nothing tied proposals to the applied
index. Served writes fell from 25,000/s to 8,000/s, and to 1,300/s once the index had a hot range too.
Two minutes after the traffic ended, a store was still applying the backlog. That probably also
held the three ingest subtasks that were revoked after 30 s. A leader now refuses prewrites and lock extensions at 1,024 unapplied
commands, and commits at 2,048; clients then back off for up to 2 s. A refusal precedes the append, so
no guarantee depends on it. `TestLeaderRefusesWritesBeyondItsBacklog` covers it. It does not raise the
capacity of a range, and the integer run was not repeated with it.

**3 billion UUID rows did not fit.** Three stores shared each file system and each reported all of
its free space, so the plan was accepted. The job paused at the reserve after the scan, as designed,
and the run was abandoned. The space check now counts a host's device once. Until then the
cluster served 49,000 writes/s before the index was maintained and 18,000 to 25,000 afterwards,
without the backlog limit.

**Hot rows limit the UUID run.** With the backlog limit and half the rows, writes fell in the same way,
to 15,000 to 20,000/s. A sampled gateway had seen no `OVERLOADED`, and 562 of its write sessions were
waiting in the per-key retry queues, with 113,000 conflicts for 78,000 commits. Commit groups form per
gateway, so 24 gateways abort each other. Routing a hot row's retries to one gateway, or queueing them
in the store, would address that; [hot-rows.md](hot-rows.md) has what was built. In the same run the seal waited 43 s for a replica,
and the cause was not found then. [raft-scheduling.md](raft-scheduling.md) has a defect that explains it.

**Planning, the combine pass and the read-ahead** are in [build-sizing.md](build-sizing.md). At 12 billion
rows, planning fell from 39 to 7 s and the combine of 21 s disappeared. Each scan subtask also fetched 1,024
routes however few it needed; bounding that by its span cut the directory's peak from 550,000 routes/s
to 90,000, with the sampled plan.

**A new directory never filled.** After a failover of meta at 400,000 ranges, routing took 150 s to
recover on one host. On 300 stores under traffic, the directory had 80,000 ranges after 95 s. An earlier
run had shown the same and blamed the overloaded host, and 130,000 ranges recovered in 4 s. Every request
for a missing route retried its lookup each 100 ms and got the routes beyond the hole: 1.6 million
routes/s. Go's `RWMutex` lets all waiting readers run between two writers, and 482 writers were queued.

| Change | Refill |
|---|---|
| A retry at a hole asks for one route, and an update holds the lock for a whole page | Not measured alone |
| Lookups read a published copy-on-write snapshot; only meta was replaced, in the collapsed cluster | 14 s |
| Gateways replaced too, with retries 400 ms apart, but with cold caches | 28 s; 11 s without traffic |
| All of these on one host, during a build | 12 s instead of 150 s, and no failed statement instead of 52% |

The rest is not understood. Candidates are the meta machine's network tunnel and the number of waiting
requests, which do not share a lookup. Keeping the directory on the followers too would remove the refill.

**A backlog on hot rows persists.** Without one, 40 gateways served 25,000 writes/s with the index and no
failure. After a cold start or the failover, 1 to 2% of the writes kept timing out, with 20,000 to 70,000
conflicts/s. It was found too late to investigate.

**Scaling did not improve.** The route prefetch, the plan and the scheduling passes
([build-queue.md](build-queue.md)) were expected to account for the loss, but it went from 77% and 70% to 70% and
66%. Fetching manifests and slices took 20 slot-seconds per second at 12 stores and 116 at 36, with three
times the workers. Serving a slice by its partition number would save one of the two requests per store.

## Wrong guesses

- The UUID run's collapse was first attributed to a hot index range. The backlog limit changed nothing.
- The shuffle was expected to break first, with about 5,000 runs and 4,300 partitions. It only needed a
  combine of 21 s, because the runs exceeded the merge width of 4,096.
- Gateway and store CPU was expected to limit 50,000 writes/s. In the integer run the machines were under
  a third busy when the writes stalled; single ranges and single rows were the limit.
- 9,000 etcd reads/s looked like schema lease traffic. A goroutine dump showed clients that
  reconnected after a timeout and prepared their statements again.
- Idle CPU was expected to follow the replica count. 1,000 ranges cost 1.9 to 2.3 cores and 400,000
  cost 3.0; most of it is a fixed 25 to 30 millicores per process, which was not reduced.

## From 25,000 to 50,000 writes per second

Release 22dcf4d built 12 billion rows in 97 s under 25,000 writes/s, committed at most 35,000/s, and lost its routes for 28 s
in a meta failover. Its rows/s at 36 and 100 stores were 70% and 66% of linear, which has not been measured again. Four faults
appeared only on separate machines. [docs/scale.md](../docs/scale.md) has the hardware.

**The append range was throttled far below its capacity.** On 36 stores, 50,000 offered writes/s gave 24,000. The first guess
was hot rows, but uniform keys gave the same. 469 of a gateway's 500 sessions waited in the per-range commit window, while the
range's leader had a third of its CPU idle. The windows were removed and the leader's backlog limit raised.

**300 stores never finished starting.** Stores that waited for their registration counted as dead, so the others fenced them.
Withdrawing a fence took one etcd write per store, under a mutex that woke all waiters at each release, and heartbeats were retried
faster than the queue drained: 67,000 goroutines waited after six minutes. Heartbeats now share their writes, the mutex wakes one
waiter, and an abandoned registration leaves the queue. With all three, which were not measured separately, 300 stores start in 4 to 6 s.

**Avoiding a hot row's home sustained itself.** A meta failover stalls every commit for 2 s, so each gateway avoided the home and
queued at the row's leader itself. With 30 gateways in that queue, the home got a turn every few seconds, which looked like another
stall. 46% of the forwarded statements failed, for as long as the load lasted. A home that commits other rows now gets 10 s.

**Pacing took a backlog for the baseline.** Near capacity the build queues statements in the clients. A pause of 100 ms drains
nothing, so each probe doubled the baseline, and the budget became unlimited. Counting the missing completions was not enough in a
queue model: the estimate ended before the backlog did, and the effects of the work outlasted short probes. Now a probe waits
for the backlog, and raises the baseline only at a low budget.

| Build, all at 50,000 writes/s and verified | Gateways | Faults | Seconds | Served | Write p50, p99 (ms) |
|---|---|---|---|---|---|
| With the first two fixes, no churn | 30 | All five | 76 | 96.6% | 5,600, 14,000 |
| The home's longer timeout, by itself; with churn | 30 | All five | 66 | 100% | 4,600, 5,600 |
| The same code; one client's windows | 30 | None | 65 | 100% | 2,900, 3,700; afterwards 100, 450 |

These three are fast because they break the guard. With the pacing fix, a build at 35,000 writes/s took 314 s and served 92%; it waited 90 s for `range recover`, which restored
the 31 ranges of two destroyed stores in 16 s. It and one at 50,000 writes/s, of a capacity of 37,600, ran on other machines and
with further changes, and there most sessions waited for one-phase commits even at the smallest budget. So they were slower (310 s) and
served less (81%). The fix by itself was measured only in the model (`TestBacklogDoesNotBecomeTheBaseline`). Whether the machines or the
code lowered the capacity is open, and needs both versions on one cluster. Under lasting overload, slowing the build buys little.

**The wide, aged table against 22dcf4d.** Three stores per version, 1.4 million rows, the method of docs/scale.md, both clusters at
the same time: 2.20, 1.65 and 2.57 s against 8.6, 13.9 and 14.4 s, which is 6.3x by the medians. The new builds read 11 bytes per
row instead of 1,700, so they consist mostly of round trips; the guess that a larger table would widen the ratio was wrong. On 3.9 million rows, 22dcf4d took
10.1, 16.2 and 10.2 s, at read and write ratios of up to 3.42 and 1.97, which is 3.7x the time in docs/scale.md. On the smaller one, 22dcf4d missed
the guard for reads in two of its runs, and one new run was at 1.50x for writes.

**The 45-minute build** on narrow rows, before 22dcf4d: 2,711 s, 15 kills, 91 moves of a 95 MB range, a largest
store of 414 MiB, an etcd database of 4 MiB, and fewer than 0.01% of failed statements. On one host, 22dcf4d idled at 1.1 to 2.2 cores
with 400,000 ranges, took 11 to 12 KB per idle replica, and built 1.6 to 2.2 times slower than with 1,000 ranges.

## Serving 50,000 writes per second during the build

Three trials on 36 stores came before the full-size builds of docs/scale.md.

| Trial | Finding |
|---|---|
| No traffic, 18 workers | Ingest subtasks spent 48 of 75 slot-seconds writing. Wrong guess: the limit on concurrent writes. Tripling it left a worker at 1.9 cores, so the limit is probably its tunnel, at 200 MB/s. Forwarding by stores was not tried again, since it costs the machines that serve the traffic. |
| 50,000 writes/s for five minutes | That was the capacity, also with the job paused. The append range's leader took 31,000 proposals/s at 105 ms each, with Pebble's compactions and garbage collection running. A test of 6 s had shown 92,800. See [hot-ranges](hot-ranges.md). |
| 20,000 writes/s, 7 workers | 67 s, at a write p99 of about 105 ms under every budget, and 90 ms afterwards. See [pacing](pacing.md). |

At full size, the capacity then rose from 37,600 to about 83,000 writes/s, on other machines and over only 20 s. The changes were not measured separately.

The aims of 60 s, 99.9% in every run, the guard and 3 s per failover were missed. Pacing held the share at 0.04 to 0.18 through the first 35 s of faults, and
mostly at 0.15 to 0.4 afterwards, so the workers were more than half idle. The read p99 was about 300 ms at every share of the first build. The baseline has no churn,
so churn and the dead store may account for part of the ratio; no run separated them. A meta failover stops all commits for 2 to 3 s, and that backlog takes 10 s to drain.

The slowdown of the second build affected writes only. No machine showed more CPU use or I/O wait, and the nodes' logs were not kept. A move or a split of the append range is the first suspect.
Scaling at 100 stores was not measured again.

## Smaller runs of 3bddb47 and earlier

### 36 stores

36 stores, 8 workers and 10 gateways, each on a machine with 4 cores. Latencies are from one client.

| Table | Writes/s | Seconds | Read p99 (ms), during and after | Write p99 (ms), during and after |
|---|---|---|---|---|
| 23 million wide, aged rows | 6,000 | 4.5 | 34, 29 | 70, 61 |
| The same | 6,000 | 3.2 | 32, 28 | 84, 72 |
| The same | 6,000 | 3.3 | 30, 31 | 92, 67 |

Every statement was served, and the builds were verified. They ran at commit 8d5329a, whose pacing steered
by the p99 alone.

The wide table comes from `workload init --rows 24000000 --ranges 800 --schema freight --state aged` with
`--gc-retention 5s`. Each store holds 6.8 GB, has 5 GB of free memory and a disk capped at 150 MB/s, and its page cache is
dropped before each build. The traffic, `workload run --rate 8400 --uniform-share 0.5`, is 500 replica writes/s per store.
The scans took 2.0, 1.3 and 1.2 s.

On three such stores with 1.4 million rows, `workload run --rate 500 --read-share 0 --updates-only --uniform-share 1`
caused 4.8 to 5.9 MB/s of disk traffic per store over four minutes, with a write p99 of 15 ms.

Without traffic, with 40 million small rows per store of 3 cores and one worker per two stores, 12 stores built in 12 and 13 s, and 36 stores in 14.4 and 13.6 s.
That is about 89% of linear scaling. These builds, at commit a71987c, were not verified.

### Wide rows on three stores

Three stores and a worker, each on a machine with 4 cores; a fifth has the meta nodes, the gateway and the client. A store holds 14 GB, has 6 GB of memory
and a disk capped at 150 MB/s. Its page cache is dropped 10 s before each build. The table is `workload init --rows 4000000 --ranges 160 --schema freight --state aged`,
and the traffic `workload run --rate 700 --uniform-share 0.5 --window 500ms`. Every build was verified.

| 3.9 million rows | Seconds | Read p99 over its baseline | Write p99 over its baseline |
|---|---|---|---|
| Aged | 2.73, 2.23, 3.00, 2.72 | 1.37, 1.13, 1.31, 1.09 | 1.16, 1.30, 1.33, 1.02 |
| Loaded in bulk | 2.51, 2.20, 2.52 | 0.95, 1.13, 1.16 | 1.10, 1.01, 1.27 |
| Loaded, then a tenth set to `created_at = NOW(6)` | 2.86, 3.24, 2.84 | 1.18, 1.07, 1.29 | 1.36, 1.08, 1.85 |

One thread scans two numeric columns of a store with 400 GB of aged rows in 16 to 21 s, with about 124,000 disk reads. A row from a file whose index is not cached
takes 0.3 to 0.9 ms. Both come from sparse files: `go test ./internal/store/mvcc -run '^$' -bench LargeStore -benchtime 1x -range-count 4000`.

### Projection for 40 TB

Projected, for 12 billion wide rows on 300 stores with 150 MB/s each. A store then scans 63 times as many rows as on
36 stores, which gives 75 to 127 s. Planning, ingest and finalization do not depend on the width of a row, and are
part of the 109 to 133 s above. Taking half of that for them gives **2 to 3.5 minutes**, without the latency guard holding.

The projection extrapolates from scans of two seconds, and has not been checked against a larger table.

### One host

`test/scale/one-host.sh STORES WORKERS ROWS RANGES [STATEMENTS_PER_SECOND]` runs hundreds of nodes on one host.

`test/scale/meta-failover.sh DIRECTORY RANGES STATEMENTS_PER_SECOND [SIGNAL]` starts a loaded cluster with cold caches,
and signals the meta leader after 5 s of traffic. Three runs each, with the previous release's timeouts, on a 32-core virtual machine with a load average
of 120 to 165 from other work. No statement failed.

| Cluster and traffic | Signal | Slowest statement (s) |
|---|---|---|
| 20 stores, 2 gateways, 2 million rows in 400,000 ranges, 2,800 statements/s | KILL | 1.2, 1.6, 1.4 |
| 3 stores, 2 gateways, 1,000 ranges, 1,000 statements/s | STOP | 2.3, 2.3, 2.4 |

### A build of 45 minutes

`test/scale/soak.sh OUTPUT_DIRECTORY` slows one build on 500,000 wide, aged rows to 45 minutes, under 700 statements/s that more than double the table. It moves a range
of about 100 MB every 17 s, and kills one to three nodes every 3 minutes. It fails if the index is wrong or a resource keeps growing.

With 5 stores, 3 workers and 2 gateways on one machine with 8 cores, the build verified after 23 kills and 159 moves. 99.6% of the statements were served; nearly all
others fell into the two periods of 20 s in which two stores were down.

| Peak of any node, MiB | First 15 minutes | Second | Third |
|---|---|---|---|
| Memory of a store | 573 | 617 | 697 |
| Memory of a worker; a gateway; a meta node | 103; 169; 47 | 106; 143; 50 | 103; 161; 49 |
| Pebble, which holds delta | 159 | 225 | 269 |
| etcd's database | 3 | 4 | 5 |
| Runs and snapshots in transit | 28 | 17 | 15 |

That is commit 9f441c6. A run at 60b796e also verified, with peaks of 697 MiB for a store and 206 MiB for Pebble. Delta grows with the table, because its compaction
waits for a share of each segment to change.

### Notes on the two full-size builds

- In the 4 s measured after the first build, without churn, the read and write p99 were 132 and 314 ms. The second build has no baseline.
- In the second build, writes slowed for about 20 s, a minute after the last fault and for an unknown reason. Their backlog of 10 to 15 s outlasted the build.
- No statement took more than 2.5 s in the failures of stores, the worker and the owner.
- With the index public and 100,000 writes/s offered for 20 s, the cluster served about 83,000, by a sample of five gateways.
- The lost store's 4,000 replicas were restored within three minutes of its replacement.
