# A restored store can vote although it has forgotten writes (fixed in part)

**Found by** reading: [restart-proofs](../restart-proofs.md#what-is-still-assumed) lists both cases. `store_restored_with_meta_forgets_write` reproduces the second.

**A virtual machine is restored with its memory.** No fix exists with majority commits. The process does not restart, and none of its
state differs from that of a process that was only paused. The one peer that holds the forgotten write may be down. A
rule that stopped this store from voting would also stop every paused store beside a dead peer.

**A disk serves on another machine, an older copy returns to the first without a reboot, and all meta nodes are restored to that moment.**
The record in shared memory matches the copy, and the restored meta nodes know no later process.

The first attempt was to distrust shared memory whenever the meta leader's process has started since the store last ran. That closes
the case, but those stores cannot be told from ones that merely restart together with a meta node. In seed 135 of the simulation, one store was
dead, a second stopped cleanly for 1.3 s, and a meta node was killed meanwhile. The ranges then waited for an operator, although a quorum
had intact disks. The same would follow every restart of a whole cluster in which one store does not return. That outage
needs only ordinary faults, so the change was undone.

The identity of the directory or of its mount does not separate the cases either: the returning copy can be the untouched original, after
the directory was copied to the other machine.

**The second attempt (kept)** asks whether meta can be a copy at all. A meta node has its own record in shared memory, which a restore leaves ahead of its disk.
If one starts without that proof and without a leader, it marks, as leader, every store that has not reported since. Such a store distrusts its shared memory once, and `confirm-disk` overrides that.

*Argument.* The proof needs that no later process has served elsewhere. Such a process is recorded in etcd before it serves. A member with a proof has forgotten nothing, and one that joins a leader receives all that it has,
so etcd can lose that record only if members resume without both. The marks are in etcd, so a later restart with a proof keeps them. No clock is involved. [Three paths](meta-leader-omits-unproved-marks.md) still omitted them.

*Cost.* A store waits for a dead peer if it was down during a reboot or a restore of the meta nodes, although its own machine kept running. Restarts of processes, as in seed 135, keep their proofs.

*Tests.* The script, and `TestUnprovedStartMarksStoreUntilItsNextTakeover`. The simulation never restores etcd.

What remains has no fix: if the meta nodes have served on other machines too, the disks and the shared memory of all nodes that run afterwards are those of a cluster that was stopped at the time of the copy.
An earlier version of this entry claimed that of the script's case, and overlooked the meta nodes' shared memory.

**A meta node is restored to its last 5 ms (fixed).** Its record in shared memory sampled the commit index. The gap was wider than 5 ms: a follower
acknowledges an entry before it learns of the commit, which it never does if the leader dies. Votes were not recorded at all.
`restored_meta_forgets_acknowledgement` showed such a follower electing a leader on real processes.

The member now [wraps etcd's log](running-meta-serves-damage.md#the-reads-that-etcd-makes-for-itself), as it does the store, and records the last entry, the term and the vote
between the sync and the send. A start without a proof revokes the record, since its log may lower it. The cost is a second page of shared memory.
The test is `TestProofNeedsUncommittedEntriesAndVotes`.
