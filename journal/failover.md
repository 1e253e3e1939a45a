# What one fault costs a client

## Method

`test/failover` starts 3 meta nodes, 9 stores, 3 workers and 3 gateways in three zones, loads 2 million rows into 200 ranges with one index,
and sends the open-loop traffic of `workload run` through the gateways that will survive. Each fault lasts 5 s, and hits the worst node: the store that leads the range
of all inserts, the meta leader, or its zone and the owner. A gateway that will fail carries a tenth more load, which is not measured.

```sh
taskset -c 22-31 go run -tags gms_pure_go ./test/failover -binary BINARY -capacity 15000
```

All figures are measured, on ten cores of a 32-core Intel Xeon virtual machine that the client shares. Other jobs used the same disk, and the search for the capacity ended at 5,000 and at 17,800 statements/s in
two runs. The runs therefore fix it at 15,000.

## 3983302

Slowest statement in ms, and failed statements in parentheses. Each figure is one run.

| Fault | 25% of capacity | 75% | Timers on its path, from the code and the nodes' logs |
|---|---|---|---|
| Store killed | 371 | 557 | Peers saw the refused connection after 62 ms. Candidates pause 200 to 400 ms after a pre-vote that a peer ignores because it has not yet seen it. |
| Store frozen | 3,114 | 3,695 | The request times out after 1 s. A follower still names the frozen leader, since `peerTimeoutTicks` ends at 1.55 s. The retry goes there with a doubled timeout: 1 + 2 s. |
| Store stopped | 31 | 225 | None; the hand-over of 35 leaders |
| Store restarted | 922 | 512 | It sends batches before it listens, so peers count it as alive, dead and alive again, up to one probe interval of 300 ms later. |
| Store running a fifth of the time | 224 | 3,336 | None fires. It keeps its leaders, and the queue grows for as long as the fault lasts. |
| Meta leader killed | 1,189 | 1,328 | etcd's election timeout of 1 to 2 s (1.35 s in the log), although the connections were refused at once |
| Meta leader frozen | 2,400 | 2,571 | `timestampTimeout` of 1 s, a redirect to the frozen leader, and 1.25 s more. The successor led after 1.38 s. |
| Meta leader stopped | 74 | 141 | The takeover's etcd writes, and a retry delay of up to 50 ms |
| Gateway killed | 32 | 3,335 (4) | `lockTTL` of 3 s. Statements that were forwarded to it have an unknown outcome. |
| Gateway frozen | 35 | 3,400 (27) | The same. Forwarded statements wait 3.5 s for the reset of the connection. |
| Gateway stopped | 22 | 284 | None |
| Zone killed | 1,260 | 2,530 (5) | etcd's election, and then the rest of `lockTTL` |
| Zone frozen | 3,989 (3) | 3,337 (14) | Those of a frozen store, meta leader and gateway, in parallel |
| Zone stopped | 81 | 643 | Those of the three stops |

Without a fault, the slowest statement of a second took 9 to 82 ms at 25%, and 47 to 177 ms at 75%.

## Design

Every long timer above stays, as the point at which a peer counts as dead. A shorter *suspicion* is added in front of it, and may only do what is cheap to undo.

| Observer | Evidence | Effect of a suspicion |
|---|---|---|
| A KV client, of a store | No byte for 250 ms despite pings | Its calls to that store fail at once and are retried. The connection stays open. |
| A store, of a leader's store | No echo for 300 to 400 ms | A range that receives a request starts a pre-vote. Idle ranges wait for the 1.5 s, so active ones are elected first. |
| A meta follower, of its leader | No answer to pings for 250 ms, or a refused connection | It forgets the leader and starts a pre-vote in etcd's Raft. |
| A meta client, of a member | The same pings, once a call is slow | Idempotent calls move to another member, and ignore redirects to the suspect. An etcd transaction is not interrupted. |
| A gateway, of a lock's owner | No answer for 500 ms, or a refused connection | The lock counts as expired, if its commit has at most 256 keys. |
| A store, of a row lock's holder | No answer to a ping for 400 ms | The advisory row lock ends. |

**No storm.** A silence is measured in the observer's own ticks, so its own pause adds one tick. A timeout is twice the longest recent delay of that peer, and halves
every 20 s. An election needs a majority that suspects the leader, because the others ignore the pre-vote.

**Safety.** No rule for commits, reads or votes changes.

- A failed call has an unknown outcome, as after a timeout or a broken connection, and takes the same path.
- A campaign is legal in Raft at any time. Forgetting a leader matters only to reads that rely on a lease, and neither the stores nor etcd use one.
  The oracle needs etcd to publish a change of its leader before it sends a message of a later term, which does not depend on what started the election.
- A pre-vote that is answered late is a delayed message. It is dropped if its sender has restarted since.
- A suspected lock takes the path of an expired one: the rollback is a Raft command at the primary key, ordered with the commit, and a staged commit is recovered from its locks.
  A paused gateway could always outlive its locks, so a commit never relied on their expiry. The request's timestamp stays one that the oracle has issued, because it enters the timestamp cache.
  Replicas of 3983302 would ignore the new field and diverge, so the cluster version gates it. In a third of the simulation's seeds, gateways suspect the owners of 20% of the locks that they meet.
