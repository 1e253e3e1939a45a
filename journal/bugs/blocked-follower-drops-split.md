# A damaged follower dropped a split that it had acknowledged

**Found by** reading the [fix for split children](split-child-without-copy.md). Damage blocked a follower before an acknowledged split.
The parent's snapshot then replaced its log, which left the child's latest writes on the leader's disk alone.

**Fix.** The follower refuses that snapshot, and its own removal, until each child has committed an entry without it. A child's snapshot
header or its epoch in meta's directory shows that. Meanwhile a repair of the file lets it apply the split.

**Limit.** If the third store is dead, the child can commit nothing without the follower. The follower then yields as soon as the child's
snapshot is offered, so the child has one copy for the duration of two snapshots. Waiting would leave it with one readable copy for good.

**Tests.** `TestBlockedReplicaKeepsAcknowledgedSplitUntilChildIsIndependent`, and for progress `TestFollowerThatIsBlockedAfterAcknowledgingSplitIsRepaired`.
