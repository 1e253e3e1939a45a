# Control traffic that grows no faster than the cluster

## Problem

One process and one link, the meta leader's, served every timestamp and all control traffic. Measured on separate machines at d859ed1e:

- On 300 stores, a statement waited 40 to 81 ms for its timestamp during a scan, against 7 to 12 ms before. The leader's output rose from 4 to 25 MB/s.
- 1,000 stores never formed a cluster. The leader sent 450 MB/s of store lists, and 14,456 heartbeats waited for one mutex.

The benchmark with fake stores had shown neither, because a fake store follows no store list and serves no scan.

## The timestamp of a follower's read

A follower's request for a read index carried no timestamp. Its leader therefore discarded the low-water mark of its
[timestamp cache](one-phase-commit.md) and requested another from the oracle, once per scanned range: 17,000 to 19,000 requests/s on 300 stores without any traffic.

**The rule.** The request's token now ends with the newest timestamp of all reads that wait for a confirmation on that follower.
When the leader sends the read index, it records a read of the whole range at that timestamp, and raises the index to its last admitted commit.

**Argument.** Take a follower's read at r, and a one-phase or staged commit at c <= r. The commit must be refused, or be visible to the read.

| Hazard | Why it is harmless | Safeguard |
|---|---|---|
| The commit arrives after the response was sent | The cache has a span read at or above r, and refuses it. | `follower_read_timestamp` |
| The commit was admitted before | A span read's index covers every admitted commit, as before. | `read_tracking` |
| The read's own request or response is lost, and a later round's response confirms it | The later token covers every round that was unconfirmed when it was sent. A response confirms no round after its own. | `earlier_round_timestamps` |
| A retry | The read joins a new round, with a new id and token. The old id matches nothing. | |
| A duplicated or delayed message | Recording is a maximum. A response names its round, whose token was recorded before the response existed. | |
| A new term, epoch or process of the leader, or no cache yet | A new cache requests its low-water mark after the response, and thus after r was issued. | |
| A follower of format 7 | Its token has no timestamp, so the leader takes a new low-water mark, as before. A leader of format 7 does so for every token, and echoes it whole. | |
| Clocks and pauses | None is used. | |

The reads with which a follower prepares a merge or a snapshot have the timestamp 0. They return no row to a client, and a leader records nothing for them either.

The scenario `follower_scans` holds a prewrite back while a follower reads its range above and then below the commit timestamp, with 5% of the messages lost.
It repeats the first read after the commit. 400 seeds pass. It fails on seed 1 without the first safeguard, and on seed 2 without the third.

**Effect.** On a testbed of 6 stores and 2,000 ranges, a build's 1,230 to 1,660 timestamp requests became 153. That version still took a new low-water mark for the reads at timestamp 0,
with which a plan wakes the index's new ranges, so this one should need fewer; it was not counted again. What remains is one request per election and per scan checkpoint. The effect on latency was not measured by itself.

## The inventory

Every periodic or fanned-out message of the meta nodes, for 1,000 stores, 200 workers and 400 gateways. Sizes are measured on 300 stores, with `rangefill_meta_message_bytes_total`.
Rates are **projected** from the code. Timestamps have [their own entry](leaderless-timestamps.md).

| Periodic message | Bytes | At d859ed1e | Now |
|---|---|---|---|
| A store's heartbeat, twice a second | 220 to 370 in, 120 to 150 out | 2,000/s, 1 MB/s | The same |
| A heartbeat with changed routes | About 100 per range | Up to 100,000/s | Up to 10,000/s; a route waits up to 100 ms |
| The renewal of a node's lease, an etcd write | 43 in, 31 out | 1,070/s, and four more requests after each slow one | 1,070/s |
| A gateway's reader hold, and its schema leases | About 100 | 400 and 160 writes/s, with their leases' renewals | The same |
| A gateway's lists of offline tables, dropped indexes, forced commits and incomplete tables | Usually empty | 360 reads/s | 560 reads/s |
| The stores' statistics, five times a second per busy worker | 80 per store | **80 MB/s** | 0.4 MB/s to the owner. Workers get the ids of the bad disks: 1,000/s of about 20 bytes. |
| A worker's heartbeat, and its read of the owner's | About 100 | 100 writes and reads/s, in any cluster | The same |
| A store's check that a job still owns its runs; claim confirmations | About 100 | Up to 1,000 reads/s; one per upload and ingest | The same, or fewer |
| The dashboard of each gateway, every 15 s: all nodes, events, jobs and subtasks | 1 MB idle, 3 MB in a build | **27 to 80 MB/s**, and 10,700 scrapes/s between gateways | Three gateways: 0.6 MB/s and 80 scrapes/s |
| The job queue's feed | All checkpoints, to each worker | **11 MB/s** measured without data; up to ten times that with stripes | The leader serves 8 workers, and the followers the rest. |
| The stores' disk sequences | 12 KB | One write per second, and one per registration | One per second, and one per group |
| The followers' copy of the directory | Changes | Linear | The same |
| The empty responses of the two long polls; the list of members | 50; 340 | 320/s; 53/s | The same |

| Event | At d859ed1e | Now |
|---|---|---|
| 1,000 stores start | Up to 3,000 versions of a list of 45 KB, to 2,600 receivers: **up to 350 GB** | About 60 bytes per store and node: 100 MB, in at most 3,200 messages/s |
| Their registrations | 3,000 serial etcd transactions; 48 MB of responses | A few dozen transactions; 24 MB |
| A zone dies and returns | About 1,000 versions: **100 GB** | About 60 bytes per returning store and node: 32 MB |
| That zone, after a power loss | Each of its stores connects to all others: **333,000 pairs** | Only to the stores that it exchanges messages with |
| A node starts or dies | Its record goes to every gateway, which decodes all 1,600 again | Gateways watch only gateways. |
| The voters change | Each registration makes every store sync and send two heartbeats. | At most twice a second |
| A new meta leader | The whole list, twice to each store: 117 MB | The changes since the list that the nodes have |
| A schema change | Every node learns a position, and every store syncs it. | The same, with one waiter instead of one per gateway |
| Every gateway reads all routes | 3 MB/s each from the followers: **1.2 GB/s** | About 40 MB/s per meta node |
| A worker's routes, and a gateway's missing ones | From the leader: 300 MB per build over 2 million ranges | From the followers |

Three totals remain products, because each receiver needs the content: the store list (nodes times stores, once), the feed (workers times checkpoints), and the routes (gateways times ranges).
The last two no longer cross the leader's link. A prefetch of 2 million routes by 400 gateways at once would take 25 minutes, during which their misses are served one by one.

## The store list

| Option | Assessment (only the last was built) |
|---|---|
| Only limit the rate of whole lists | 2,600 receivers times 45 KB twice a second is still 230 MB/s. |
| A hash per bucket of 32 stores | No state on the leader, but a zone has stores in every bucket. |
| Followers serve the list | It would move the bytes, and a client that changes its follower could go back in time. |
| **Changes against a version that the leader has kept** | The leader keeps the last 32 versions that it has given to polls, and compares two lists by their shared pointers. |

All polls get the same version, at most once per 0.5 ms times the number of stores. A heartbeat names the version in its process's cache as the base, so the list crosses the network once per store.
The client rebuilds exactly the list that the leader would have sent, and the fences see no difference. A change of liveness omits the name, address and zone.
A new leader starts with the version in its own cache, which most nodes also have. Nodes of format 7 name no base, and get whole lists.

## Group commits

Registrations, first heartbeats, withdrawals of fences and requests for a position join one queue. One task takes up to 256 of them, plans them in order, and commits one transaction.
A caller that gives up removes its entry, so the queue is never longer than the number of waiting calls.

This is a recovery rule, since takeovers decide who may serve a disk. It must be equivalent to some serial order of the requests:

| Hazard | Why it is harmless |
|---|---|
| A plan misses an earlier one of its group | A plan reads and writes only the records with its store id or name. A group has at most one request for each, and the later ones keep their order. New ids come from a counter of the group. |
| Two stores take over in one group, and neither learns the other's start sequence or fences | The responses are read after the commit. Each is what a repetition of its request would get, which the protocol already allows after a lost reply. |
| A fence is withdrawn in the group of the fenced store's takeover | The takeover sees the withdrawal, and so rejects the fence. The withdrawing store gets the list with the new start sequence before it sends. |
| A cancelled heartbeat was never persisted | A store releases a fence only on a response. A process counts as started only once a heartbeat was persisted; before, the first attempt sufficed. |
| A deposed leader answers from memory | Every group writes under the leader's fence, even without a record. |

`TestRegistrationsShareWritesAndSeeEachOther` registers 600 stores twice in at most 20 transactions, instead of 1,800, and checks each pair. The simulation runs this code in all scenarios of restarts and old disks,
but no scenario fails without the second row: that needs two takeovers in one group, each beside a running earlier process. The unit test does.

## Meta's own slowness

**Deaths.** A late heartbeat made a store dead, which changed the list, which delayed heartbeats. The leader already ignored its own pauses. It now also declares no death while most stores have been silent for 1.5 s,
for at most 30 ms per store. A zone is a minority, and is detected as before. So is everything in a cluster of up to 50 stores.

**Handshakes.** Wrong guess: that the list and the mutex were all. With both fixed, 340 nodes on one host needed 69 s to start, and failed to in two other attempts. For 27 s there was no leader.
A profile had 83% of a meta node's CPU in TLS handshakes:

- Before etcd ran, a meta node completed each handshake and then closed the connection, so its client dialled again.
- A handshake of over 300 ms makes its client try two relays, which are meta nodes too and cost two handshakes each.
- Thousands of runnable handshakes delayed etcd's heartbeats. The leader changed, and all clients connected to the next.

A meta node now decides at the client's first message, before any cryptography. It refuses clients until etcd runs, lets half of its threads compute handshakes, and refuses a relay that would wait 20 ms. etcd's peers bypass that.
The retries of a node without meta took 3 to 7% of a core, against 0.5 to 0.8% when idle. Their backoff now grows with the outage, up to 500 ms, which left 2 to 6%.

The limit alone did not start those 340 nodes within 40 s, because each meta node got only 8% of a core beside the retrying clients. So the table below also gives the meta processes a higher priority, and the limit's own gain is **not measured**.
`cluster start` now gives the meta nodes of a large cluster a head start.

**Old disks.** Each registration of one checks the whole directory. Two checks run at once; another one that has waited for a second counts as failed, so its store is refused and asks again.

## Followers

**Routes.** The first lookup of a key asks a follower, whose copy lags by up to 200 ms. A lookup after a hole or a failure asks the leader. Each asks the other kind after 40 ms, so neither an election nor a frozen follower stalls it.
A stale route is harmless, because stores check epochs. Only the leader reports a dropped keyspace.

**The feed.** Every meta node follows the queue through its own etcd member. A follower confirms by a linearizable read four times a second that it keeps up, and sends at least an empty batch as often.
A worker leaves it after 750 ms of silence, for the other follower, then for 2 s of the leader's feed, and only then for an etcd watch. The first 8 workers stay with the leader, so that a small cluster's claims take no further hop.

## Measured

`test/scale/control_traffic.py BINARY 300 20 20`, one run each, with the data in memory. The nodes shared 15 cores of a Xeon virtual machine with other work, at a load average of 60 to 135. Each meta node had two threads.

| Step | Changes and group commits | Also the limit on handshakes, the backoff, three dashboards and meta's priority |
|---|---|---|
| Start: seconds; MB written by meta, files included | 69; 211 | 7.6; 30 |
| Idle: MB/s | 1.9 | 1.3 |
| Restart of 100 stores: seconds; MB | 5.8; 22 | 2.6; 20 |
| A killed leader: stores taken for dead | 0 | 0 |
| Restart of all nodes: seconds; MB | 26; 151 | 8.2; 54 |

That is 340 and 220 bytes per pair of stores for the start and for the restart of a third. d859ed1e wrote 61,000 and 30,000 with 400 stores.
In the last step, 82 stores counted as dead until their processes had started. An attempt with 400 stores on four cores did not start, since idle stores alone need three.
`store_changes_resend_store_list` checks 48 stores in every test run: the lists take 103 bytes per pair, and 756 if they are sent whole at the same limited rate.

`go run ./test/failover -capacity 1000 -share 0.6 -rows 200000 -ranges 50 -stores 3 -faults none:meta,kill:meta,freeze:meta -runs 3 -fault-duration 3s`, on four shared cores, with the leaderless timestamps:

| Fault | Slowest statement, ms |
|---|---|
| None | 12, 12, 13 |
| The meta leader is killed | 18, 18, 17 |
| It is frozen | 15, 40, 14 |

That workload generates no `AUTO_INCREMENT` values. A statement still waits for an election if it needs etcd: a gateway's first use of a table, a schema change, a named lock,
an insert into a table that generates few values, and a counter that passes its [recovery margin](bugs/recovered-meta-reissues-deleted-id.md).

## A thousand stores on separate machines

One run of 588dbe2b on 173 virtual machines, with 8 cores for each meta node. 1,000 stores, 200 workers and 20 gateways started at once, and **all were alive after 12 s**.
Then `workload init --rows 3000000000 --ranges 2000000 --key-shards 256`, in 70 shards, **did not finish in 170 s**. The leader changed about ten times, and 130 stores were taken for dead.
The inventory had missed three things, which the counters of two meta nodes showed:

| Cause | Evidence | Change |
|---|---|---|
| A loader took every 70th partition, and each miss of its 24 writers fetched 1,024 routes. So each loader read the whole directory, several times. | 44 million routes in 3.3 GB | A writer takes up to 256 adjacent partitions, and a lookup for adjacent spans ends with them. |
| Each retry of a heartbeat carried its page of 11 KB to another meta node. | One node received 139,582 heartbeats and answered 1,683. The two received 4.9 GB. | Only the first attempt has the page. The store queues it again. |
| The leader handed over because it paused for about 90 ms. By reading, its successor had no recent copy of the directory, and asked for all reports. | The logs show the hand-overs, 2 to 3 s after a takeover. | A leader that has used more than a core in the last 5 s stays. Timestamps no longer wait for it. |

Six loaders of 8,000 ranges on one host read 16,000, 16,000 and 57,000 routes, instead of 168,000 and 193,000. Wrong guess: that ending the lookup of a single span with that span would do. A loader ingests many spans at once, and it still read 208,000.
**The load of 2 million ranges has not been repeated,** so the other two changes are unmeasured.

## `AUTO_INCREMENT` blocks

A busy gateway's block lasts 5 to 10 s, and all its inserts into that table waited for the next one. By that arithmetic, an election of 0.5 s stalled them on 5 to 10% of the gateways.
A gateway now reserves the next block in the background once half of the current one is left, if that has at least 64 values. Its effect on an election was not measured.

| Hazard | Why it is harmless |
|---|---|
| No schema lease covers the write, and a rewrite moves the counter, or a statement resets it | The write requires the table's version to be current, and a move requires the counter's revision. |
| Values descend on a gateway | A block below the current one is discarded. |
| A recovery of meta issues the values again | The stores record the counter before the first value is used, by the same rule as before. |
| A failed statement lowers the counter below the block | It lowers it only at the revision of its own reservation. |
| A gap on a single gateway | A statement that exhausts the block waits for the prefetch, and an adjacent block extends it. `SHOW CREATE TABLE` ignores an adjacent one. |

A gateway that stops now loses up to one and a half blocks. `TestSequences/prefetch_in_rewrites` checks the values through six rewrites; it does not force a write between a move's read and its commit.
