# Timestamps from any majority of the meta nodes

## Problem

Every statement needs a timestamp, and the [meta leader served them all](timestamp-oracle.md), confirmed by one follower. On 300 stores, that wait was 7 to 12 ms of a
statement at a round trip of 2.2 ms, and up to 80 ms during a scan. The leader's death stopped every read and write for 2.3 s, which alone breaks the latency guard.

## Options

| Option | Assessment |
|---|---|
| An oracle in a process of its own, with an election of its own | It leaves etcd's link, but a failure still costs a detection timeout, and a slow host delays every request. Its takeover would also need a write to etcd, which the same failure may have interrupted. Not built. |
| Independent counters on all meta nodes, as in "Timestamp as a Service, not an Oracle" (VLDB 17(5)) | No request waits for one node. But the clocks are logical, and each node needs its own durable mark and a proof that its disk is current. |
| The same with each node's wall clock | While one node is down, the result is the maximum of two clocks. One wrong clock would then end all leases. |
| **The same, with the leader's clock and the mark in etcd** | Chosen. The leader leaves the requests' path, and keeps all that is slow: the clock, its history and the reservation. No node stores anything new. |

## Protocol

Each meta process is an *issuer* with a counter in memory. It answers a request with the higher of its counter and its clock, and moves the counter past the answer.
The remainder of a timestamp by 8 is the issuer's slot, so two issuers never grant the same one.

A client sends each request to all issuers. Its *candidate* is the highest answer of the lowest majority: the median of three, or the higher of two.
It returns the candidate once it knows that every majority has an issuer whose counter has passed it. Three answers show that by themselves.
After two, the next request carries the candidate, and the lower issuer raises its counter. That request also serves the callers that have arrived meanwhile.

A *generation* is a fixed set of processes. The leader replaces it when it starts, and when a node restarts, returns, joins or leaves:

1. It asks the nodes for their process ids.
2. It adds the generation to a record in etcd, on the condition that it is still the oracle.
3. It *seals* the earlier generations of that record on a member of each of their majorities, and reads their counters.
4. It assigns the new generation to the processes of step 1, from the highest counter on. Unless a majority of the earlier issuers still has its memory, it starts from the high-water mark instead.

Requests wait only between steps 3 and 4, about two round trips. Every 200 ms, the leader then sends each issuer the mark and the clock.

## Argument

**A timestamp exceeds every one that was returned before its request.** No clock takes part.

| Case | Why |
|---|---|
| Both are of one generation | When the earlier one was returned, a member of every majority had passed it. The later one is at least the answer of each member of some majority. |
| The earlier one is of an earlier generation | An issuer passes nothing once it is sealed. So one of the counters that step 3 has read had passed it, or else the mark is above it. |
| The earlier one is of a later generation | That generation was assigned only after the earlier one had lost every majority. |
| A process restarts | It has no generation, and an assignment names the process. It counts as sealed, since its predecessor at that address is dead, but not as a witness of the counters. |
| A deposed leader is paused, and continues | It can complete only a generation that it has recorded. Its successor has read that record, and seals the generation with a higher number. |
| A sealed process restarts and forgets its seal | The deposed leader cannot assign to it: step 2 follows step 1, so all of its processes ran before the successor started. |
| A reply is lost, late or duplicated | A grant counts only for the request whose id it has, and a request only for the callers that preceded it. A raised counter is always safe. |
| A node has an old or empty disk | An issuer has no disk. The mark and the record have etcd's own guarantees. |
| `recover-meta` | The survivor cannot reach the others, so it starts from the mark, as the earlier oracle did. An issuer refuses a leader with another recovery count. |
| `accept-old-meta` | All processes are new. The command returns only once a majority of the issuers has the skip. |
| The upgrade | The leader grants alone until cluster version 8 is active, which no process of version 7 can reach. It stops under the lock under which it reads its counter for the first generation. The record then keeps every successor from granting alone. |

Sealing needs half of a generation's members. `remove-node` therefore waits until the previous change of the voters has reached the generation.

| Use of a timestamp | What it needs |
|---|---|
| The order of commits and reads, low-water marks, the barrier of a build | Only the order above, and uniqueness. Timestamps are no longer consecutive, which nothing assumed. |
| The end of locks, schema leases and retention | For progress, a rate near real time. An issuer's clock is its uptime plus the leader's physical time at its last reading, and stops 100 ms below the mark. A new leader takes over the issuers' clock, and approaches its own wall clock by at most 10%. So a failover no longer jumps by 2 s, or adopts a wrong wall clock. Only a restart of a majority does. |
| `AS OF` | The physical time at each wall time. The leader places an issuer's reading at the issuer's wall time, limited to the call's interval. That is exact on one host, and otherwise wrong by less than both the skew and the round trip. An issuer whose wall clock steps grants nothing until its next reading, which the leader sends only once etcd has any anchor of its own. A stall counts until a majority has the next mark. |

The slot 7 is never used, and an issuer always moves to the next multiple of 8. A timestamp can therefore be raised to the end of its block without reaching a later one.

## What the tests found

The simulation now runs the real issuers, oracle and client, and checks the order and uniqueness of every timestamp in every scenario.
The scenario `timestamps` fails within 16 seeds without each of five safeguards: the majority, the second round, the seal, the bound after restarts, and the process id.

- **Wrong guess: that random faults would need those safeguards.** Without the seal, or without the bound, 2,000 seeds passed: synchronized clocks order nearly all timestamps by themselves.
  The scenario now abandons large requests, which move single counters ahead of the clocks, and delays the leader's calls.
- **The seal matters only when the voters change.** Otherwise the same processes keep their counters. The scenario had to change the voters too.
- **That found a real bug, at seed 10.** I had used one quorum for sealing and for reading the counters. With two or four issuers, half of them suffice to seal, and half of them hold a returned timestamp, so the two halves can be disjoint. Reading needs a majority.
- A sole meta node that moves to another address keeps its old one in etcd, and could not reach its own issuer. The leader now calls that directly.

## Measurements


`go test ./test/scale -run '^$' -bench Timestamps -benchtime 1x` runs three meta nodes and the clients in one process. Three alternating runs on an idle machine with 32 cores:

| Load | d859ed1e, the leader alone | 54aea669, any majority |
|---|---|---|
| 1 client: p50, ms | 0.17 to 0.19 | 0.22 to 0.23 |
| 40 clients: thousand requests/s; p99, ms | 53 to 57; 2.7 to 2.8 | 51 to 54; 3.2 to 3.5 |
| The leader is killed: longest wait, ms | 292 to 341 | 34 to 57 |
| It is paused: longest wait, ms | 379 to 409 | 14 to 33 |
| 1,000 clients: thousand requests/s; p99, ms | 11.5 to 26; 174 to 477 | 43 to 45; 47 to 75 |

**The target of 300,000 requests/s at a p99 of 5 ms is missed.** Every issuer answers every request, so more issuers add no throughput. An oracle in a process of its own was not built.

- **The first version collapsed at 1,000 clients,** to 685 to 822 requests/s with waits of 28 to 40 s. A client repeated a late round at a fixed timeout and reset its connections, and the handshakes delayed the others.
  The timeout now doubles, and only a connection without progress is reset.
- With one issuer down, 40 clients get 33,000 to 37,000 requests/s.
- On real processes, the longest wait across a pause or a kill of the leader was 15 ms. 1,000 seeds of the simulation pass.

On [300 stores](full-size-version-8.md), a statement waited 10.5 to 14 ms for timestamps on average, at a mean round trip of 6.3 to 8.7 ms. Over the intervals in which a meta node was killed, it waited 31 to 32 ms:
the slower of the two survivors then sets every wait, and the restarted node granted again only after 8 to 18 s. Five meta nodes would keep a choice; that is unmeasured.
