# Partial partitions, and disk faults on meta nodes

## A node that only its clients cannot reach

Such a node keeps its Raft leaderships, and every follower redirects to it. On 22dcf4d, cutting the meta leader from
the gateways stopped all writes, and cutting one store stopped its keys.

| Option | Assessment (only the last was built) |
|---|---|
| Clients report the node, and its leaders move | Two groups of clients with different cuts move them back and forth. Runs and files on the store stay unreachable. |
| Followers forward requests | Needed once per protocol: KV frames, timestamps, etcd, Meta and the bulk streams. |
| **A peer relays the TCP bytes** | One mechanism in the dialer, below TLS. No protocol changes, and a healthy connection pays nothing. |

A dial gives the direct path 300 ms, and then also tries up to three peers of the target. A relayed connection is
closed once a direct dial succeeds. Raft connections are never relayed. After the relays have failed, they are left
alone for 2 s, or every client of a dead store would cause TLS handshakes on its peers 50 times a second.

Measured with `go test ./test/chaos -full -run DuringPartialFault -v`: under load and during a build, with the history
checked, on a shared 32-core host. The figure is the slowest round of 20 locking reads, one per range, and a write to etcd.

| Fault | Slowest round (s) |
|---|---|
| Meta leader cut from the gateways | 3.5, 3.6, 3.7 |
| One store cut from the gateways | 3.5, 3.9, 4.1 |
| Either cut from the workers (the build finishes) | at most 0.08 |
| Full disk on the meta leader | 1.1, 1.3, 1.6 |
| Hung database on the meta leader | 3.1, 4.6, 4.6 |

The 3.5 s of silence after which a connection is closed dominate the first two rows.
[On separate machines](figures-of-3bddb47.md#outages-on-separate-machines) they took 3.6 to 4.3 s. The second run there used an account other than root, whose statements also need a lease from meta.

## A full disk

etcd logs a fatal error at a failed write and exits. Stopping it before the disk is full cannot work, since another
program can fill the disk between two checks. Recovering inside the process cannot either: the goroutine that failed
holds locks that shutdown needs. So the logger's fatal hook calls `exec` on the node's own binary. The pid stays, the
file locks are released, and the new image waits until it can write 1 MiB.

On a real file system the fault is milder than the injected one. Writing zeros until the first error had no visible effect for 20 s. With a loop that also took every freed block,
the member's identity write failed and it reported the full disk, but etcd served for the whole 35 s, presumably from its preallocated files. So only the injected fault has exercised the `exec`.

## A stalled database

While only etcd's database waits, its Raft loop keeps sending heartbeats, so nobody elects another leader and watches
stay open but silent. A member now times its own periodic write, which also takes the database's lock. After 3 s it
transfers the leadership and ends its streams.
