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
used about 0.5 cores at 10,000 appends per second (see `raft-coalescing.md`), so it is the limit of a
store's write rate.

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
| A restarted replica repeated its status requests on the timer that the leader's replies reset. After one lost request to the other voter it abstained for ever. | `TestRecoveryRepeatsLostStatusRequestWhileLeaderIsKnown` |
| After a cluster restart, a lagging replica with a request might not campaign, and the others had no reason to. | `TestLaggingReplicaWakesIdleGroupAfterClusterRestart` |
| A restored disk lacked a replica of an idle range. The leader's match index said that it was up to date, so nothing was sent. | `TestOldDiskGetsBackReplicaOfIdleRange` |
| A replica that had never heard from a leader was removed unnoticed, and the audit skipped it. | `TestRemovedReplicaThatNeverHadLeaderIsDestroyed` |
| Only the leader reported a split's children. If every replica applied the split as a follower, the directory kept a hole, so no request could reach the child and wake it. | `TestFollowerReportsSplitChild` |
| A delayed batch from an ended session of a store displaced the running session, whose batches were then dropped as old. | `TestDelayedBatchOfEndedSessionDoesNotSilenceStore` |

As a last resort, each store audits and reports one replica per second.
