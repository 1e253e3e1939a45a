# Schema leases and dropping tables

## Problem

An index build waits for gateways at every state change, and a transaction must make no etcd request.
etcd writes can be delayed and applied after the client has given up on them.

## Lease records

One key per gateway and table, overwritten by each renewal, is unsafe under delayed writes in two ways.
A delayed renewal can overwrite a later expiry with an earlier one, so the owner stops waiting while
the gateway still commits. A delayed release can delete a later grant. Each grant therefore has its own
prefix, and each renewal writes a new key that is named by its expiry. A delayed write can only leave
an extra key, which expires.

The records are not attached to etcd leases. An etcd lease ends by the clock of the etcd leader, which
a paused gateway cannot observe; an oracle timestamp can be compared with the commit timestamp.

## Transitions without a stall

The first version dropped a lease as soon as the watch showed the next version. Every statement on the
table then waited for two etcd reads, a timestamp and a commit, at each of the three or more
transitions of a build. A gateway now obtains the next lease while its transactions still use the old
one, and releases the old one afterwards. `TestTransitionDoesNotStallTransactions` checks on a virtual
clock that no transaction waits. The effect on p99 was not measured separately.

## Visibility

No cache is invalidated synchronously. A lookup that misses reads etcd, so a new table is visible at
once. A statement that changes a table returns only after the older leases have ended, and a new lease
is always on the current version. For the same reason the name of a dropped or renamed table cannot be
reused until its leases have ended: a gateway with a stalled watch would send the new table's writes to
the old one.

## Dropping a table that holds primary locks

A transaction over two tables has its outcome only in its primary key. If its gateway dies before
committing the other keys and the primary's table is then dropped, an acknowledged write is lost.

| Option | Cost |
|---|---|
| Keep the rows until the safe point passes the drop | Space is freed a retention period later, or never behind a long reader |
| Resolve all locks of the cluster inside DROP TABLE | The statement takes as long as a scan of 400,000 ranges |
| Retire the keyspace; the garbage collector sweeps at once and then drops it | DROP TABLE returns first, and a crash changes nothing |

The last one is implemented. Indexes never hold a primary key and are dropped immediately.
