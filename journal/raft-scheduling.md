# Driving 20,000 Raft groups per store

## Problem

A heartbeat round costs about 12 µs per group, so 400,000 groups that tick ten times a second would
need 48 cores while idle (projected). Replacing group heartbeats with pings between all pairs of
stores only moves the problem: 300 stores are 89,700 directed pairs. Yet writes must resume within
seconds of a store's death.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who runs a group | A goroutine per group; a pool with a lock per group; one event loop | One loop. Splits, merges and snapshots touch several replicas, and need no lock order there. Syncs and data commands run outside it, because they wait for the disk. |
| Raft's clock | Tick awake groups; never tick | Never. The loop injects `MsgBeat` and `MsgCheckQuorum` and calls `Campaign`, so that a timeout can depend on the state of a whole store. |
| Failure detection | All-pairs pings; on demand | On demand. Each batch echoes the peer's tick. A store that owes a reply is probed, and is dead after 15 ticks without a round trip, or at once if it refuses a connection. A one-way partition fails the round trip too. |
| CPU starvation | Wall-clock timeouts; counted ticks | Ticks, counted by the loop after it has drained its inbox. |
| Hung disk | Per-group handling; the store falls silent | After 20 ticks in one sync the store sends nothing, which reduces the case to a crash. |
| First leader | Assume leadership at creation; elect | Elect, at the first request. Assuming it is unsafe if creation is retried with another leader, and 400,000 ranges are created without loading Raft. |
| Full disk | Let Pebble exit; wait | Pebble's writes wait on `ENOSPC`. Pebble treats a failed log write as fatal, and would at every restart. |

The rejected options were not built. A group without requests may have no leader. The event loop
is the limit of a store's write rate; `raft-coalescing.md` has its load.

## Measurements

All on 4 cores of a shared 32-core AMD EPYC host with a load average of 10 to 70; one run each.

`go test ./internal/store/replica -run - -bench ManyRanges -benchtime 1x -cpu 4`, three stores with
20,000 replicas each in one process, on in-memory disks:

| Step | Result |
|---|---|
| Create 20,000 ranges | 0.67 s |
| Elect a leader and write once in each | 4.1 s |
| Restart a store until all replicas may vote | 0.60 s |
| Heap per idle replica, Raft loaded, no segments | 3,071 bytes |

Real processes, 4 stores with 15,000 replicas each, `workload run --rate 300`. Cells are the slowest
write. The first version woke every affected group at once. The second wakes 150 idle groups per tick,
while a group with a request elects immediately.

| Event | Wake all | Paced |
|---|---|---|
| `SIGKILL` of a store | 728 ms | 132 ms |
| Its restart (ready after 1.4 s and 1.1 s) | 1,394 ms | 216 ms |
| `SIGSTOP` of a store | 3,236 ms | 2,990 ms |

Under `SIGSTOP` the peers declared the store dead well before that; the slowest writes were those
already sent to it.

## Bugs found

`TestChurnWithFaults` and the chaos suite found these, as failures to converge. Most share a cause: with no
periodic traffic, every state that needs repair must have someone who stays awake for it.

| Bug | Test |
|---|---|
| A restarted replica repeated its status requests on the timer that the leader's replies reset. After one lost request to the other voter it stayed recovering for ever. | `TestRecoveryRepeatsLostStatusRequestWhileLeaderIsKnown` |
| After a cluster restart, a lagging replica with a request might not campaign, and the others had no reason to. | `TestLaggingReplicaWakesIdleGroupAfterClusterRestart` |
| A restored disk lacked a replica of an idle range. The leader's match index said that it was up to date, so nothing was sent. | `TestOldDiskGetsBackReplicaOfIdleRange` |
| A replica that had never heard from a leader was removed unnoticed, and the audit skipped it. | `TestRemovedReplicaThatNeverHadLeaderIsDestroyed` |
| Only the leader reported a split's children. If every replica applied the split as a follower, the directory kept a hole, so no request could reach the child and wake it. | `TestFollowerReportsSplitChild` |
| A delayed batch from an ended session of a store displaced the running session, whose batches were then dropped as old. | `TestDelayedBatchOfEndedSessionDoesNotSilenceStore` |
| Restarted voters required a log as long as that of an incoming voter, which did not know that its promotion had committed and so could not campaign. A leaderless learner now takes the commit index from a status response. | `TestIncomingVoterWithLongestLogLearnsOfItsPromotion` |
| The mirror image: an outgoing voter with the longest log applied its demotion after the others had recovered. They now repeat the recovery under the newer descriptor. Merely dropping its position would skip the statuses of the new voters. | `TestVotersStopRequiringLogOfDemotedVoter` |
| Each attempt of a seal waited 2 s for the leader's latest applied index. A follower that stayed more than 2 s behind a busy range never reached it. Attempts now keep the first index at which the range was sealed. | `TestSealCompletesAlthoughFollowerFallsBehindWrites` |

The last three were found by reading, and each test times out without its fix. The seal's defect fits the
43 s wait in [scale.md](scale.md), where index ranges were saturated, but that run was not repeated to prove it.
Nothing bounds how far a follower's apply may lag.

As a last resort, each store audits and reports one replica per second.

## Memory of an idle store

3 stores with 20,000 replicas each, `workload init --rows 10000000 --ranges 20000`, a block cache of
128 MiB, on an 8-core AMD EPYC virtual machine. Cells are `RssAnon` per replica, for the three stores.

| State | KB |
|---|---|
| After the load | 20.7, 21.4, 19.7 |
| **Both caches emptied and the heap returned, 15 to 30 s after the last request** | 10.5, 10.8, 10.9 |
| Also unloading the Raft state of idle followers (on a 32-core host) | 10.3, 10.6, 9.9 |

The target of 8 KB is missed. About 5.3 KB are live, 1.6 KB are two memtables, and 3 KB are free slots in
spans that long-lived objects pin. Unloading the followers freed 1 KB of objects but few spans, and was
dropped. The first requests after an idle period refill the caches from the page cache.
