# `remove-node` waited for a snapshot that needed the removal

**Found by** seed 506 of the simulation, at acbfc18 with the bounds of [strict-checks](../strict-checks.md).

**Symptom.** A store missed a split, a second lost power, and the third returned with an old disk. The second logged that it needed the removal of the third.
`remove-node` waited and then refused, so 14 ranges stayed unavailable.

**Cause.** A removal [waits for the snapshots](commands-take-quorum.md) that a quorum needs. The first store needed one of the split's children, and
only the second could send it, after the removal. The check exempted a waiting receiver, but not a waiting sender.

**Fix.** It also exempts a range of which any member waits for this removal. A damaged replica still does not count.

**Test.** `TestRemovalIgnoresSnapshotWhoseSenderWaitsForIt`. The seed passes with the fix at that commit; later commits give it another schedule. The bug was not reproduced on real processes.

**A sibling.** The independent model tester of this fix found that a damaged replica did count if its own store was waiting
(`removal_discards_last_intact_replica`), so `remove-node` gave up the last intact copy. Damage is now checked first.
`TestRemovalDoesNotCountDamagedReplicaOfWaitingStore` shows it. Such a removal now needs `range recover`.
