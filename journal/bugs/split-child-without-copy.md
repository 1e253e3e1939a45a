# A store deleted the only other copy of a split's child

Reproductions: `one_disk_loses_split_child`, `survivor_deletes_last_copy`.

**Found by** the independent testers of histories and of the operator's tools. One lost disk destroyed 1,612 acknowledged
rows, and `cluster status` called their range under-replicated. A survivor with every row deleted half of them at its start,
and `range recover` then failed. [range-changes](../range-changes.md#unapplied-splits) had listed three such cases as not covered.

**Cause.** A snapshot of a narrowed range, or a removal from it, deleted the replica's whole former span, although the
evidence covered only its start.

**Fix.** A follower that acknowledged the split now creates the child without an operator:

| Case | Change |
|---|---|
| It misses more than 16 further splits | A range records the last split of every term, without a limit. A committed entry implies all earlier entries of its term, so that names every split. |
| It is damaged | It applies its log up to the split despite the pause for its repair. |
| It cannot apply its log | It acknowledges no split. |
| The parent leaves it and is merged away | With a split in its log, it keeps the replica until each former member has answered or was removed by an operator. Their tombstones hold the latest list of splits that they have seen, and no longer only their own. |

In every other case, the keys beyond the evidence's span stay in place as a *retained span*: a record that keeps the Pebble
data and the segment files. It blocks nothing. A snapshot overwrites its part of it, and a part is deleted when the directory
shows its range at a later epoch without this store, which is the evidence that also destroys a replica. `range recover`
continues from retained spans if no survivor has a replica. Stores report them, so the status no longer counts such a member.

**Rejected.** Keeping the whole replica makes the store refuse the child's snapshot, which is a deadlock. An export to a
directory copies up to a range per missed split, and needs a second way to install data. Allowing only one split whose
child has no quorum stops the splits and the repair of the parent because of another range.

**Cost.** About 8 bytes per term with a split, in a range's record and statuses. A store that missed a split frees the
child's space at the child's snapshot instead of the parent's. A new record type, which 3bddb47 does not read.

A follower that finds damage only after it has acknowledged the split needed [a later fix](blocked-follower-drops-split.md).

**Tests.** `TestUnappliedSplitSurvivesLossOfItsLeader`, `TestBlockedReplicaAcknowledgesNoSplit`,
`TestRangeIsRecoveredFromRetainedSpan`, `TestRetainedSpanIsReleased`, `TestRangeWithoutReplicaIsUnavailable`.
