# Hot rows under optimistic transactions

## Problem

Traffic is skewed, and an autocommit statement must not surface a conflict or starve. With N sessions
retrying one row, each commit aborts up to N-1 others, and every loser has written and must roll back
its index locks. A test with 24 sessions on 3 clients made 240 commits in 17 s.

## What was tried

`go test ./internal/cluster/txn -run - -bench HotRow -benchtime 300x`: 32 sessions update an indexed column of
one row, on a local cluster of 3 stores. The host was heavily overloaded (load average about 120 on 32
cores), so times are noisy and only the large ratios mean anything. Cells are ms per commit / slowest
statement in ms, one per run.

| Version | 1 client | 2 clients | 4 clients |
|---|---|---|---|
| 1. Retries queue per client on the conflicting key; waiters poll with backoff | 14.6 / 642 | 51.1 / 9,261 | 110.9 / 24,669 |
| 2. Queue on the written rows; waiters resend and wait in the store | 17.9 / 691, 12.3 / 505 | 20.3 / 3,630, 15.8 / 1,915 | 32.4 / 6,445, 16.6 / 3,365 |
| 3. The queue is ordered by the first attempt's timestamp | 18.0 / 668, 12.7 / 489 | 19.3 / 1,088, 16.7 / 1,112 | 22.0 / 1,926, 22.0 / 1,894 |

Version 1 assumed that the conflicting key identifies the hot row. Prewrites run in parallel, and the
first conflict can be on the old index entry, which is a different key for every version of the row.
Its waiters also slept up to 50 ms after a lock was gone. Version 2 changed both at once, so their
separate gains are not known.

In version 2 a statement that lost to another gateway went to the back of its own queue, so each loss
cost a whole cycle. Version 3 keeps its position. A queue also pauses after consecutive
commits, because the gateway that just won starts its next transaction first; that pause was not
measured by itself.

## Commit groups

Version 3 still commits one statement per two Raft rounds and three other round trips, about 85 a
second under load. The hottest of 100 million Zipf-distributed rows gets 3.8% of the updates, so its
queue grew without bound and took every connection of the benchmark's pool.

Version 4 lets a holder pass its uncommitted write buffer and its snapshot to the
next waiter instead of committing. The last member commits for all. Three rules keep this equivalent
to serial execution:

- A waiter joins only if its first attempt began before the group's snapshot was taken. (This
  rule proved unnecessary, because the commit verifies the row and takes its timestamp last.)
- No member returns before the group's outcome is known. That includes errors, which may rest on a
  predecessor's uncommitted write: they become retries if the group fails.
- A member reads no key other than the hot row. The first draft lacked this rule. A member could then
  see its predecessor's write but miss an earlier commit to another row, which is not a snapshot. It
  was found by review, and `testCommitGroups` covers it.

`-benchtime 600x` on 3 cores, alternating runs, same cell format. Version 4 also pauses after 2
consecutive commits instead of 16.

| Version | 1 client | 2 clients | 4 clients |
|---|---|---|---|
| 3 | 11.3 / 497, 13.7 / 553 | 18.2 / 1,345, 15.9 / 1,283 | 20.5 / 2,639, 19.8 / 2,056 |
| 4 | 1.8 / 162, 0.9 / 71 | 2.6 / 442, 1.8 / 141 | 6.2 / 888, 5.6 / 749 |

Through SQL (`workload run --rate 1200 --duration 8s`, 1 million rows, 3 stores and 2 gateways, all on
3 cores, which that rate saturates), write p99 fell from 2,296 and 3,702 ms to 1,215 and 776 ms, and
the stores' write system calls from 44,619 and 45,265 to 36,326 and 37,613.

## Many gateways

Groups formed per gateway, and with G gateways about one group in G committed. With 24 gateways and
860 updates/s to the hottest row, the queues took every connection ([scale](scale.md)).

| Option | Wait of a statement | Verdict |
|---|---|---|
| A queue of turns at the range's leader | Up to G commits: about 0.6 s with 24 gateways and 3 ms round trips (projected) | Not built. It grows with the cluster. |
| One group that visits the gateways in turn | G round trips and a commit (projected) | Not built. A paused member blocks all. |
| Forward the statement to the row's home gateway | 1.5 commits and a round trip, for any G | Built. The price is that a gateway's failure closes connections of other gateways. |

The figures below are from an 8-core AMD EPYC virtual machine that runs the whole cluster, with 3 stores,
`GOMAXPROCS=2`, and an index on `(customer_id, created_at)`. A user-space TUN device delays loopback
packets by 1.4 ms each way. Other tenants made its speed vary by up to a factor of 2, so variants
alternate. They are one binary with the feature switched off. Tiny tables reproduce the large run's
rate on the hottest row.

| `workload run --read-share 0.1` | Forwarding | Write p50 (ms) | Write p99 (ms) | Conflicts per commit |
|---|---|---|---|---|
| 12 gateways, 10 rows, `--rate 1200`, 8 s | off | 88, 61, 46 | 4,256, 3,930, 3,221 | 3.9 to 4.7 |
| | on | 48, 61, 40 | 279, 399, 314 | 0.04 to 0.05 |
| 24 gateways (`GOMAXPROCS=1`), 3 rows, `--rate 3000`, 12 s, one run | off | 6,999 and rising | 13,907 | 8.7 |
| | on | 76 | 649 (231 and 257 after the first 4 s) | 0.04 |

What the first versions got wrong:

- **A row became hot at the sender only with the home's response.** Until then all gateways made their
  own attempts, which aborted the home's groups, so no response came. Runs began with stalls of about 1 s,
  and one in three never recovered (p99 3,385 ms). The mark is now set when the statement is sent.
- **A statement that matches no row held the queue for its whole read.** A sold-out counter would have
  been served at one statement per read. Such a holder now releases the row before it confirms its read.
- **A statement that took 250 ms could not join a group.** Under overload that is every statement, so a
  hot row would have fallen to one statement per commit. The limit now applies only to a group's length.
- **A home without access to the stores still answers probes.** A home that completes nothing for a row
  in 2 s is now avoided for that row. One that leaves a probe unanswered is avoided after 250 ms.
- **A statement on several hot rows kept losing at the other homes.** From its fourth attempt it asks
  them to pause. In `TestStatementOnSeveralHotRowsDoesNotStarve` the slowest of 16 fell from 1,194 to 134 ms.

A forward is one gRPC stream, not a unary call: a stream that cannot be opened has certainly not been
sent, whereas any later failure is an unknown outcome. Errors do not travel. The sender repeats a
statement that has failed, which also covers a home whose copy of the accounts lags. With a lost response
treated as a failure, `TestHomeGatewayFailsMidStatement` reports that a statement took effect twice.

An index entry that a group adds and removes again is not written, so a group locks two entries per
index, whatever its size. That gain was not measured.

## Starting a group from the previous one

A group took a timestamp and read its row, which is three of its six round trips without an index. It now
starts from the value that its predecessor committed, and its commit verifies that value. The cycle
halved, but **latency did not improve**: statements used to join a group during its read, so they had
waited mostly for the commit. A queue that is never idle must also pause now and then for explicit
transactions, which shows in the p99.

| One row, 4 gateways | With the read | Without it |
|---|---|---|
| 32 closed-loop sessions, unindexed column: statements/s; p99 (ms) | 928, 912, 932; 40 | 942, 961, 976; 67 |
| The same, indexed column | 736, 784, 752; 47 | 497, 496, 496; 116 |
| `--rate 600`, no index: write p50 as a multiple of read p50 | 1.50, 1.21, 1.31 | 1.32, 1.23, 1.28 |
| `--rate 600`, with the index | 1.93, 1.75, 1.71 | 1.95, 1.99, 1.76 |

These runs paused after 32 commits; it is now 64. Taking the next start timestamp during the commit gained
nothing and was dropped. The design stays only because the same mechanism serves statements that match no
row. A groupable retry that takes a real snapshot is at least as fast, and up to 15% faster with an index.

## Deadlock

A prewrite that meets a running transaction waits only if that one is older. The first plan was the
opposite rule. But a younger holder that commits always conflicts with the waiter, whereas an older one
may commit below the waiter's snapshot, so only waiting for the older one can pay.

## One queue per key at the leader

Explicit transactions did not queue, so 3.4% of `SELECT ... FOR UPDATE` transactions failed at 500/s on Zipf keys, and gateways
discovered a hot row by conflicts. Writers now take turns at the row's leader, from their read to their commit.

| Design | Verdict |
|---|---|
| Pessimistic locks in the Raft log | One more replicated round per statement. Not built. |
| The leader evaluates the update | The old index entry depends on the previous value, so the store would have to run SQL and coordinate the commit. That is forwarding with a store as the home. Not built. |
| **Turns in the leader's memory** | Built. The commit still checks for conflicts, so a lost turn costs only a retry. |

Turns were then compared with forwarding: 1,700 updates/s of one row through 24 gateways, half of them to an indexed column
(`test/statements -kind update -rows 1 -rates 1700 -connections 2400`). The host, a 32-core AMD EPYC, had a load average of about 85, and
no network delay was added. Three alternating runs; "turns alone" omits the call of `EnableForwarding` and keeps commit groups per gateway.

| Design | p50 (ms) | p99 (ms) |
|---|---|---|
| Forwarding alone (22dcf4d) | 8.6, 339, 5.3 | 32, 2,295, 15 |
| Turns alone | 168, 50, 12 | 1,607, 349, 591 |
| Both | 9.0, 76, 7.4 | 23, 1,210, 20 |

With turns alone a statement waits for up to one commit per gateway, and a real network makes each of those longer. Forwarding
therefore stays, but only for writes that can share a commit. Turns replaced the rest, which commit 09c143a removed: holds between
gateways, the pause after 64 commits, starting a group from the previous one, and forwarding statements on several rows.

On a quiet host of the same kind (`scenarios.sh`, three alternating runs), 10, 14 and 10 of about 3,000 locking transactions
failed with a conflict in 22dcf4d, and none with turns. One row took 22,600, 22,100 and 22,800 updates/s from 400 sessions,
against 14,300, 14,500 and 15,500. That gain includes all other changes since 22dcf4d.

A first version told a gateway that the queue was long only together with the turn. When 400 sessions started on one row, they
all queued singly, and the slowest took 410 to 440 ms, against 92 to 141 ms in 22dcf4d. The leader now answers the third writer at once.

Every turn first expired after 250 ms. In an overloaded cluster a commit takes that long, so each holder failed the next, and homes stalled and were
avoided. With 10 gateways, a send delay of 7 ms and 20,000 offered writes/s, 147,000 commits met 5,338 conflicts, and 13% of the forwards failed. With turns
of 2 s for autocommit statements, and 1,500 connections instead of 4,000, 119,000 commits met 4 conflicts, and 1.7% failed.

## Limits

Statements that write several rows, or find the hot row through an index, are queued but not grouped, so
each costs the row a whole cycle. An explicit transaction queues only for rows that it finds by primary key. A
paused home holds the statements that it has received for 3.5 s, after which their outcome is unknown.
