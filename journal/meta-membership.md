# Meta members with empty or old disks

## Problem

etcd assumes that a member's disk never goes back in time. Restored from a copy, a member forgets
entries that it acknowledged, and can form a majority with a member that never had them. With an empty
disk and the original `--join` list, it cannot tell a new cluster from its own data loss.

## One port

`embed.StartEtcd` opens its own peer and client ports, and only once it takes part in Raft. The checks
below must run before that, between members that have not started etcd. So the node owns one TLS
listener, dispatches by ALPN, and creates `etcdserver.EtcdServer` itself. A meta node has one address.

## Rules

Each member raises a durable sequence number twice a second, and its peers record it in their own
files. I first planned to record it in etcd, but the records are needed exactly when there is no quorum.

| Disk | Condition | Action |
|---|---|---|
| Empty | All `--join` nodes answer, and none has started etcd | Record each other, then found the cluster |
| Empty | Any peer has started etcd | Rejoin as a learner with a new id |
| Behind a recorded sequence, or behind the leader's match index | | Rejoin as a learner with a new id |
| Otherwise | The others have a leader | Restart |
| Otherwise, and not a copy | A majority answers | Restart |
| Otherwise, and a copy | All members answer; they elect a leader first, unless they are copies too | Restart |

A rejoin waits until the others have a leader, and discards the disk only after they have committed
the change.

## The hard case

A and B commit while C is down. Then B dies, A is restored from an older copy, and C returns. C has no
record that A is old, so recorded sequences alone let A and C lose the commit. Waiting for *all* peers
closes that gap, but then two nodes out of three could not restart after a power failure, which is far
more common.

The two situations differ only in whether A's directory is the original. A marker file's inode change
time shows that: no copying tool can preserve it. An original restarts with a majority; a copy waits for
everyone. `TestOldDiskDoesNotFormQuorumWithLaggingMember` is this history.

**Not covered:** a block-level snapshot keeps the change time. If one is restored while every member
that recorded a later sequence is down, the member is taken for current.

## Bug found

The first version of that test restarted A for less than the 0.5 s between two recordings, so no peer
knew that the copy was old, and it returned under its old id. No data was lost, because the others had
elected a leader without it. A starting member now has its peers record its new sequence before it
starts etcd.
