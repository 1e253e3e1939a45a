# Hot rows under optimistic transactions

## Problem

Traffic is skewed, and an autocommit statement must not surface a conflict or starve. With N sessions
retrying one row, each commit aborts up to N-1 others, and every loser has written and must roll back
its index locks. A test with 24 sessions on 3 clients made 240 commits in 17 s.

## What was tried

`go test ./internal/txn -run - -bench HotRow -benchtime 300x`: 32 sessions update an indexed column of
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

Version 4, the current one, lets a holder pass its uncommitted write buffer and its snapshot to the
next waiter instead of committing. The last member commits for all. Three rules keep this equivalent
to serial execution:

- A waiter joins only if its first attempt began before the group's snapshot was taken.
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

## Deadlock

A prewrite that meets a running transaction waits only if that one is older. The first plan was the
opposite rule. But a younger holder that commits always conflicts with the waiter, whereas an older one
may commit below the waiter's snapshot, so only waiting for the older one can pay.

## Limits

Gateways still abort each other: with G of them, about one group in G commits. Statements that write
several rows, or find the hot row through an index, are queued but not grouped.
