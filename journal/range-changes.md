# Merges, moves and snapshots

These are design arguments, not measurements. `TestChurnWithFaults` checks them with counters that
must stay linearizable under all range changes, crashes, partitions, hung disks and old disks.

Two facts carry most proofs. A range keeps its start key for life, and the epoch of the range that
holds a key only rises. So an applied descriptor of another range that covers a replica's start key,
at a higher epoch, proves that the replica's range has been merged away.

## Merge

The hard part is the abort: the frozen right range may resume only if the merge can never commit.

The first design let the right range decide. It would unfreeze if its left neighbour on the same store
had passed the merge's epoch without absorbing it. That is wrong. The left range can merge, split
again at the same key and reach this store by snapshot, which looks exactly like an abort. Two such
stores are a quorum, and would revive keys that another range serves.

The record of the merge is therefore in the left range's log, and only that range decides:

1. `begin_merge` on the left excludes every other change of its descriptor.
2. `freeze` on the right. Every replica of the right range applies and syncs it.
3. `commit_merge` on the left. Each store absorbs its own right replica in one batch.

A leader that finds a record without a coordinator proposes `abort_merge`, `unfreeze` and `end_merge`.
`unfreeze` raises the right epoch, which also rejects a delayed `freeze`. The cost is one more round
than the first design, and that a merge needs all three stores.

Only a restored disk can reach `commit_merge` without the frozen replica. It stops applying and asks
for a snapshot.

An obsolete frozen replica stays until its left neighbour has applied the end of the merge. At first that was
inferred from the left epoch, which an abort does not raise. A store that missed the `unfreeze` and was then removed from the right range thus kept its
replica for good; `TestChurnWithFaults` showed it once. The neighbour's applied index and merge record now decide too. The deletion still needs the same evidence as
any other, and a later merge cannot need this replica: it commits only after every member has applied its own `freeze`.

## Snapshots bypass Raft

With `MsgSnap`, a store needs Raft state for replicas that have no data yet, and a split must then not
overwrite the votes in it. Here no such replica exists. A snapshot is committed state, so it is valid
from any sender in any term. The receiver keeps its term and vote, and keeps its log if that contains
the snapshot's entry. The leader treats the confirmation as an acknowledgement of that index. A
candidate can thus restore a missing replica whose vote it needs.

Nothing changes until the whole snapshot has arrived. Up to 2 MiB of pairs are then written in one
batch with the records, the log and the tombstones of subsumed replicas. Larger snapshots are spooled
to tables and ingested together with a table of those records. Always using tables would force a
memtable flush per move, because the records overlap it. The write-ahead log is synced before an
ingest, which would otherwise survive a crash that loses earlier batches. Excise is not used: it
removes data from open Pebble snapshots, and reads use those.

A snapshot that overlaps a replica which it does not prove obsolete is refused, and that replica is
made to ask its group.

## Unapplied splits

A and B commit a split, and B is cut off before it learns of the commit. C has missed the split and gets
the narrowed parent by snapshot. The child's second copy is now B's parent replica and its log. A later
snapshot of the parent deleted it, and so did B's removal from the parent. If A then lost its disk before
it had sent the child, no store had a replica of those keys: one disk's loss destroyed acknowledged rows.
`TestFollowerKeepsChildOfUnappliedSplit` failed that way for both triggers, in 3 of 3 runs.

| Rule (argued; only the last was built) | Objection |
|---|---|
| Send no narrowed parent until the child has a quorum | With B dead, C accepts the child only after the parent has narrowed: a deadlock. |
| Truncate no split until a quorum has applied it | C has no such log, and can lead the parent. Does not cover the removal. |
| Apply every split in the log first | The entry may have been overwritten, even by another split at the same key. |
| **Name the committed splits** | Chosen. |

A range's record keeps the index and term of its last 16 splits. Snapshots, statuses and tombstones carry
them. A replica whose log holds such an entry knows, by log matching, that its log is committed up to there.
It applies that prefix, which needs no other store, and meanwhile refuses the snapshot or ignores the removal.
Every member of the split's quorum therefore creates the children.

A merge has no such window: every voter has synced the frozen right replica, which stays while its left
neighbour needs it, and a snapshot of the merged range contains its rows. A split after an unapplied merge
falls under the rule above. This was read, not tested.

That rule left three cases open, which [a later fix](bugs/split-child-without-copy.md) and [its sequel](bugs/blocked-follower-drops-split.md) closed.
None reproduces at 3983302: their tests passed 10 of 10 runs, and each failed once its safeguard was removed with `go test -overlay`.

| Case, while the child has no second replica | Removed safeguard | Failing test |
|---|---|---|
| The parent splits 16 more times | One split per term is recorded, without a limit | `TestUnappliedSplitSurvivesLossOfItsLeader/many_later_splits` |
| B is damaged | A damaged replica applies the split | `.../damaged_follower` |
| B is blocked | `awaitSplitChildren` | `TestBlockedReplicaKeepsAcknowledgedSplitUntilChildIsIndependent` |
| The parent leaves B and is merged away | `awaitSplitOutcome` | `.../parent_merged_away` |

## Moves

A move adds a learner, enters and leaves a joint configuration, and removes a learner. The outgoing
voter is demoted first. If it destroyed itself on leaving the joint configuration, members that had not
learned of that commit would still need its vote, and one more failure would block the range. A leader
that is leaving transfers leadership inside the joint configuration and forwards the request.
