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
cost a whole cycle. Version 3, the current one, keeps its position. A queue also pauses after every 16
holders, because the gateway that just won starts its next transaction first; that pause was not
measured by itself.

## Deadlock

A prewrite that meets a running transaction waits only if that one is older. The first plan was the
opposite rule. But a younger holder that commits always conflicts with the waiter, whereas an older one
may commit below the waiter's snapshot, so only waiting for the older one can pay.

## Limit

One row commits at most once per two Raft rounds and three oracle or read round trips. With G
gateways, each commit still costs about G+1 attempts, of which one sends no prewrite.
