# Never discarding the last copy

## Problem

Three reproductions made 22dcf4d destroy data that was intact somewhere.

| Trigger | What happened | Why 216 chaos seeds missed it |
|---|---|---|
| All meta directories restored from an older copy | A keyspace without a record counts as dropped, so the stores erased every newer table. | A seed lost at most one disk per role, so the other two members always exposed the copy. |
| All store directories restored from older copies | Each store registered as empty, which retired its id for good. The current directories were then refused too. | The same, and no test ever put a disk back. |
| A dead store, and a peer that had forgotten writes | After 5 minutes the dead store was lost, the peer stopped waiting for it, and its intact disk was retired. | No fault lasted longer than 6 s. |

One flag, `is_lost`, meant three things: replace its replicas, stop waiting for it, and refuse its disk. Only the
first is safe on a timer, because it goes through each range's quorum.

## Decision

A timeout or an empty disk under the same name sets only the first meaning, and the store can return. An empty
disk is no proof of loss: a volume that failed to mount looks the same. Only `remove-node` and `range recover` set
the other two. The stored flag of format 2 keeps its old, final meaning, because peers may have acted on it.

That made the timer simpler. It used to refuse if *any* range lacked a quorum without the store. With 300 stores,
any two share ranges, so two dead stores blocked the repair of all 8,000 of their ranges. It now needs no check.

An old disk is set aside automatically only if every range on it has a serving quorum without it. My first version
took that from the registry's liveness and retired a disk 0.5 s after its only current peer had been killed: the
peer counted as alive for 3 s. The check now counts only stores that send a heartbeat after it began.

The cost: after a power loss of all nodes in which one disk is destroyed, no replica can prove that it forgot
nothing, and the cluster waits for `remove-node`. The fault tests now run that command for a disk that they destroyed.

## Detecting an old meta

An old meta breaks more than keyspace records. It issues keyspace, range and store ids again, may issue timestamps
again, restores revoked grants, and resets the counters of hidden row ids, which then overwrite rows. So the stores
refuse it altogether. None of these options was measured; each fails by a counterexample.

| Evidence on the store | Counterexample |
|---|---|
| A keyspace id above meta's counter | Meta creates a table before the store returns. Misses everything but new tables. Kept as a second guard. |
| The highest etcd revision or timestamp | The copy passes it by running for long enough. |
| A leadership counter | The copy passes it by restarting a few times. |
| **A random id per leadership, with that leader's write count** | Chosen. A copy continues under a new id, so the count of the old one never grows. |

It costs one key per election and one more put in a write that happens every second anyway. A deposed leader does
not know its successor's id either, so a refusal is sent only after a fenced write has succeeded.

**Not covered:** a change in the last second before all stores stopped, and directories of format 2 until their
stores have registered once.

## One surviving meta member

`recover-meta` only marks the directory; the next start passes `ForceNewCluster` to etcd. Reading etcd's source
showed that this discards entries above the commit index, and a follower learns of a commit after the client does.
So the member first raises the commit index in its log to the last entry.

The two former members could still form a majority, and their recorded sequences would make the survivor look old.
A recovery count in each member's identity decides instead. etcd's cluster id depends only on the addresses, so three
empty disks found a cluster that the real disk would have joined; a random foundation id now keeps them apart.
