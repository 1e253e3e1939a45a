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

**Slow nodes.** A process that runs a fifth of the time is never silent for long, but it can see that its own ticks are late. Three delays of 75 ms in its last
20 ticks, and eight times its peers' figure, make a store or the meta leader hand over. Stores reuse [the rule for slow disks](slow-disks.md), and its message field.

**Zones.** While all stores of a zone are dead, they are presumed lost only after 12 times the usual timeout. The price is a longer time with two copies.

## Each change's gain

Slowest statement in ms, two runs each on the machine above, with 500,000 rows. A row includes the changes above it.

| Change | Fault, share of capacity | Before | After |
|---|---|---|---|
| 4fd62280, clients ping stores | Store frozen, 25% | 3,494; 3,389 | 2,185; 2,107 |
| 559b029f, elections on demand | The same | 2,185; 2,107 | 560; 580 |
| | Store killed, 25% | 320; 392 | 109; 539, and 66 to 130 in four later runs |
| b59cf966, meta followers ping | Meta leader killed, 25% | 1,133; 1,231 | 234; 156 |
| | Meta leader frozen, 25% | 2,503; 2,796 | 1,128; 1,086 |
| ab9e354d, clients ping meta | The same | 1,128; 1,086 | 663; 766, and 328 to 645 in four later runs |
| b02b62c3, early expiry of locks | Gateway killed, 60% | 63; 41 | 317; 102 |
| 0e3ca2b1, slow nodes | Store running a fifth of the time, 60% | 1,484; 2,214 | 663; 655 |
| | The same for the meta leader | 2,204; 2,882 | 692; 663 |

The last three results are those of ec78d0ab. The early expiry shows no gain there, because no statement met a dead lock. That is rare in this workload: it took 3.3 s in one of five kills of 3983302's gateways.

These are the longest outages in `TestWritesResumeDuringEachFault`, in seconds.

| Change | Fault | Before | After, three runs |
|---|---|---|---|
| f03fbd87, dial a new connection at a suspicion | Store cut from the gateways | 3.7 | 1.5 to 1.6 |
| | Meta leader cut from the gateways | 7.0 | 1.9 to 2.0 |
| 0b2e925b, followers read locally | The meta leader's database hangs; a user other than root | 4.5 or 7.5 | 1.6 |

## Against 3983302

Three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine, with `-capacity 15000 -fault-duration 4s`. Two clusters ran at once, on ten cores each, and divided the faults.
**That machine was nearly saturated:** the p99 before a fault was 22 ms to 3.2 s, so the load was well above 75%, and the first pair of runs also lost CPU to the host. ec78d0ab contains unrelated changes too.

| Fault | 3983302: slowest, ms | ec78d0ab | Statements over 1 s, worst run: before, after | Failed, ec78d0ab |
|---|---|---|---|---|
| Store killed | 670; 1,492; 487 | 253; 196; 243 | 14, 0 | 0 |
| Store frozen | 3,337; 3,415; 3,335 | 817; 698; 523 | 36,977, 0 | 0 |
| Store running a fifth of the time | 2,896; 2,741; 2,558 | 966; 940; 684 | 45,583, 0 | 0 |
| Meta leader killed | 1,755; 1,351; 1,318 | 447; 270; 218 | 24,667, 0 | 0 |
| Meta leader frozen | 2,778; 1,204; 2,636 | 580; 462; 418 | 53,788, 0 | 0 |
| Gateway killed | 1,193; 558; 333 | 2,308; 524; 298 | 8,731, 53,839 (already backlogged) | 0; 12; 9 |
| Gateway frozen | 3,739; 3,589; 3,381 | 3,422; 3,495; 3,205 | 42,148, 67 | 15; 65; 67 |
| Zone killed | 2,905; 2,829; 1,796 | 757; 809; 1,402 | 58,109, 16 | 9; 10; 6 |
| Zone frozen | 4,072; 3,575; 3,553 | 3,587; 3,501; 3,288 | 59,395, 255 | 1; 14; 11 |
| Store stopped | 158; 278; 531 | 292; 149; 1,001 | 0, 1 | 0 |
| Store restarted | 357; 571; 993 | 330; 985; 122 | 0, 0 | 0 |
| Meta leader stopped | 559; 393; 216 | 408; 275; 195 | 0, 0 | 0 |
| Gateway stopped | 266; 571; 212 | 2,610; 344; 246 | 0, 42,241 (already backlogged) | 0 |
| Zone stopped | 1,267; 763; 548 | 1,344; 761; 287 | 7,944, 12,554 | 0 |

The stalls of 1 s at a stop equal `transferTimeoutTicks`. By reading, the scheduler moves a leader back to the stopping store, which ignores it. 318fc1b8 aborts such a transfer.
Afterwards eight runs each, at 40% on the shared machine, took 57 to 274 ms for a store's stop, 28 to 205 for its restart, 85 to 149 for the meta leader's stop and 13 to 219 for a gateway's.

`TestSlowLinksAndHostPausesCauseNoElectionStorm` pauses all nodes ten times for 700 ms under load. In two runs, no leader changed with 50 ms on every link, and only meta's, once, with 300 ms. That delay does not reach etcd's own connections.

## Mistakes

- **A storm after all.** A test cluster did not serve the pings' protocol. Every dial failed, so the followers deposed each new leader: 118 terms in 25 s. An expired certificate would do the same.
  A follower now campaigns only if the leader has answered since its last campaign.
- **Leaving a suspect made one fault slower.** With no call left on it, a cut connection was no longer monitored, and two resets of 3.5 s ran one after the other.
- **Row locks outlived their leader.** After a hand-over, requests with a stale route could queue for 2 s behind a holder that had committed elsewhere.
- **The hung database** was first blamed on redirects alone. Retrying at another member changed nothing, because that member checked its caller with a read from the hung leader.

## Options that were not built

| Option | Why |
|---|---|
| Lower `peerTimeoutTicks` | A dead peer also wakes all its idle ranges, cancels snapshots and makes leaders step down, so a wrong verdict is expensive. |
| Lower etcd's election timeout | The leader's heartbeats wait for its syncs, and the timeout cannot adapt. |
| An oracle with its own epoch | The pings reach the target without a second consensus protocol. |
| A designated successor | The follower with the longer log now campaigns at the first pre-vote that it rejects, which costs one round trip and no state. |
| Hedged requests | Only the leader can serve one, so it would only find the new leader, which the retry does. |

## At 75% of capacity

6c9c0077 adds the [approval of forwarded commits](commit-approval.md) and the changes below. Measured on an otherwise idle 32-core AMD EPYC virtual machine, where four clusters ran at once, on eight cores each and one disk.
Their capacities were 7,166 statements/s three times and 12,383 once. The flags were `-rows 1000000 -capacity 7166 -fault-duration 4s -settling-duration 1.5s`, and `-build` for two clusters. **No statement failed.**

| Slowest statement (ms) | Six runs without a build | Six with a build | `CREATE INDEX` (s) |
|---|---|---|---|
| No fault | 119; 150; 80; 207; 44; 84 | | |
| Store killed | 506; 316; 400; 316; 207; 321 | 528; 638; 401; 543; 386; 624 | 1.8 to 6.7 |
| Store frozen | 568; 702; 868; 573; 547; 655 | 761; 997; 793; 770; 714; 794 | 4.2 to 6.5 |
| Meta leader killed | 582; 827; 326; 380; 299; 258 | 670; 559; 637; 772; 648; 781 | 2.8 to 6.5 |
| Meta leader frozen | 591; 590; 606; 466; 496; 515 | 863; 963; 694; 813; just over 1,000; 758 | 3.5 to 6.4 |
| Gateway killed | 401; 411; 295; 448; 165; 183 | 673; 725; 576; 399; 726; 509 | 10.6 to 11.8 |
| Gateway frozen | 608; 437; 432; 605; 168; 408 | 851; 1,030; 921; 1,236; 610; 1,191 | 4.8 to 8.9 |
| Zone killed | 999; 1,159; 667; 648; 498; 572 | 741; 959; 713; 1,224; 1,064; 773 | 9.1 to 10.7 |
| Zone frozen | 876; 825; 681; 838; 770; 940 | 987; 896; 1,142; 1,176; 864; 999 | 6.7 to 9.3 |
| Store stopped | 337; 383; 231; 362; 163; 196 | | |
| Meta leader stopped | 344; 262; 263; 282; 251; 254 | | |
| Gateway stopped | 227; 409; 167; 233; 130; 199 | | |

A gateway's second failure used to go unsuspected, because nothing probed it after its recovery. Suspects are now probed until they answer.

## A build that loses a zone

One run each of `-build -rows 10000000 -capacity 4000 -fault-duration 15s` on the shared machine, with the data in memory. Without a fault the build took 2.4 s. Times are seconds after the fault, from the logs.

| Event | Killed | Frozen | Cause and change |
|---|---|---|---|
| New owner | 1.4 | 4.3 | A heartbeat that had reached the frozen meta node waited for its timeout of 4 s. A commit now ends 500 ms after its member is suspected. |
| The second failed worker loses its claims | 2.6 | | The new owner counted its silence from zero. All workers now count everyone's while the owner is late. |
| The backfill ends | 3.7 | 6.2 | |
| The statement returns | 8.6 | 9.1 | The failed gateway's schema lease, of up to 10 s. See [the second round](#a-second-round). |

The owner's takeover had been taken for the main cost. With only a gateway killed, an index was public after 3.2 s, and its statement returned after 10.2 s.
A paused gateway may use the old version until its lease ends, so only a shorter lease, or a fence at the stores, would remove that wait. It does not grow with the build.

With both changes and 30 million rows, builds took 6.8 and 6.5 s without a fault, 9.6 and 14.6 s with a zone killed, and 12.1 and 15.3 s with one frozen: **1.4 to 2.4x**. The new owner came after 1.3 to 7.4 s.
By reading, the late ones are due to the rule that a busy worker revokes no lease, and to a limit that an earlier trial had doubled. When the zone returned after 16 s, the write p99 reached 490 to 740 ms.

## Lost packets

`-faults drop:store -rows 300000 -capacity 6000 -fault-duration 20s` drops 10% of the packets of one store's accepted connections. Two runs each on the shared machine; the last variant also shared its cores.

| Evidence | Statements over 1 s | Slowest (s) | Result |
|---|---|---|---|
| None | 56,589; 58,741 | 6.3; 5.8 | The store is never silent for long enough. |
| Three late echoes in 10 s from most peers | 16,925; 54,038 | 3.7; 5.3 | It fired in neither run, and after 5 s in a third at a lower rate. |
| **The kernel's share of retransmitted segments** | 112; 457 | 1.7; 1.7 | It fired after 1.7 and 1.9 s. |

The share enters the rule for slow stores as 10 ms per percent, so it needs 2%, and eight times the peers' figure. In one of those runs the store regained its leaders five times, because its moving average fell with its traffic.
The share now halves in 17 s, and must last for two samples; that version was not measured.

## A second round

None of these changes was timed by itself.

| Change | Reason |
|---|---|
| `CREATE INDEX` waits at most 1 s for a gateway, and not at all for one that has missed a renewal. | See below. |
| A busy worker also revokes a silent one's lease. | A dead owner repairs and splits nothing. |
| A single pause of eight timeouts no longer doubles the timeout. | A gateway that froze twice kept its locks for 1 s the second time. |
| A new meta leader serves timestamps once its oracle has fenced the previous one. | The registry's syncs delayed every statement. Timestamps already preceded the confirmation of the history, which clients check themselves. |
| The backoff of a KV request grows by 3 ms per failure. | Doubling slept up to 200 ms past the election. |

**The dead gateway's lease.** A shorter lease would fail transactions at each meta failover, and a fence at the stores needs a new commit rule. Neither is needed after the last version of a non-unique index.
A gateway on `write_only` maintains that index, and gives the same answers without it. `SHOW` and `information_schema` read etcd, and so does a hint that names an index which is not public in the lease.
The timeout thus decides only how soon plans use the index. A unique or replacing index still waits. In the runs below, a statement returned at most 1.2 s after its job.

### Results

Measured as [above](#at-75-of-capacity), with four clusters at once, on these changes, 0ee0ea29 and 52ec23bb. Faults lasted 3 s, or with a build 4 s and until its end. No statement failed.
Each figure is the slower of the fault and the return from it. A time limit ended some series early, before their last verification.

| Slowest statement (ms) | Without a build | With a build |
|---|---|---|
| No fault | 204; 148; 185; 107; 215; 121 | |
| Store killed | | 407; 511; 436; 575; 279; 356 |
| Store frozen | 484; 566; 553; 478; 641; 579 | 618; 796; 731; 680; 657; 731 |
| Meta leader killed | | 533; 468; 551 |
| Meta leader frozen | 448; 532; 490; 608; 479; 453 | 742; 681; 750; 590; 909; 676 |
| Gateway killed | | **1,282**; 454; 544; 683; 517; 591 |
| Gateway frozen | 472; 213; 423; 416; 429; 579 | 479; 631; 669; 715; 548; 715 |
| Zone killed | 475; 329; 388; 465; 413; 593 | |
| Zone frozen | 809; 505; 720; 681; 661; 574 | |
| Store stopped | 191; 299; 219; 307; 295; 350 | |
| Meta leader stopped | 110; 144; 860 (823 before the stop); 266; 160; 180 | |
| Gateway stopped | 244; 129; 434; 480; 349; 202 | |

| `-build -rows 15000000 -capacity 4000 -fault-duration 1s` | `CREATE INDEX` (s) | Over the same run's build without a fault | Slowest statement (ms) |
|---|---|---|---|
| No fault | 5.9; 4.9; 7.2; 6.3; 4.1; 8.6 | | 141 to 311 |
| Zone killed | 16.1; 4.7; 16.5; 10.4; 8.5; 12.4 | **1.0 to 2.7x** | 354 to 1,235 |
| Zone frozen | 14.7; 12.2; none; 20.4; 16.3; 22.2 | **2.5 to 4.0x** | 634 to 1,021 |

**The target of 1.6x is still missed, and the wrong guess was that the final wait dominated.** The job itself now takes that time. [zone-loss.md](zone-loss.md) tests two hypotheses:

- The fault comes 0.5 s into the build. If that precedes the barrier, the owner must wait for the lease. Eight of twelve builds that lost only a gateway took 11 to 12 s, and the others 3 to 6.
- Bulk calls ignore suspicions, and leave a frozen store only after `scanIdleTimeout`, `ingestTimeout` or `fileIdleTimeout`, of 2 to 5 s each. In one traced build, the new owner came after 2.0 s, and the backfill took 5.4 s more.

### Pacing a returning store

In 0ee0ea29, each leader's store released two missed entries per new proposal, range by range, and at once where a quorum needed the replica.
The p99 after a killed zone's return was still 106 to 411 ms, against mostly 18 to 47 ms before the fault. There was no control run without it. On one host, the start of six processes takes the same cores.
It missed the guard and prolonged the time with two copies, so it was removed. Separate machines might show a gain.

## A planned stop and the node's return

Earlier figures took the slower of the two. These separate them, for aa477b52 with `-rows 1000000 -capacity 7166 -fault-duration 2s -runs 3`. Three clusters ran at once, on eight cores each of an otherwise idle
32-core AMD EPYC virtual machine. No statement failed. A time limit ended each series before its last trial and its verification.

| Slowest statement (ms) | The stop | The return |
|---|---|---|
| No fault, nine runs | 38 to 68 | 31 to 68 |
| Store | 69; 46; 119; 51; 74; 42; 46; 63; 38 | 52 to 200 |
| Meta leader | 81; 72; 91; 95; 114; 96; 108; 145; 138 | 44 to 136 |
| Gateway | 44; 50; 45; 61; 49; 53 | 71 to 242 |

The hand-over did not change, and the runs without a fault were faster too. **The target of 100 ms is missed in five of 24 stops.** The slowest statements belong to the return, probably because the starting process shares the cores.
No statement was traced. By reading, a meta leader stops its oracle before the transfer, and timestamps then wait for an election, two etcd reads, two etcd writes and a retry delay of up to 20 ms.

## A hung disk

A prototype counted a log sync that had run for five ticks as the store's latency, so that the [rule for slow stores](slow-disks.md) handed over before the store fell silent.
`TestWritesResumeDuringEachFault/hung_disk/store` then had outages of 1.4 and 1.5 s on a saturated host, against the earlier 2.7 s; there was no alternating control.
It is not in the repository, because nothing had tested it for needless hand-overs when all disks are slow.

## Open

- Some planned stops miss 100 ms at this load, mostly those of the meta leader. The cause of the 1,282 ms is unknown.
- A hung store disk still costs 2.7 s, and a meta leader that is cut only from its peers 1.5 s. Meta nodes and gateways do not detect lost packets.
- The simulation has no etcd, so only unit tests cover the order of meta recoveries. It covers early lock expiry in `suspected_gateways`, and the retention of frozen replicas in `merges_with_late_replicas`.
- Nothing here was measured on several machines.
