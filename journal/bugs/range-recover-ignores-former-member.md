# `range recover` ignored a former member with the only copy

**Found by** reading, and reproduced on eight stores. Store 3 is stopped, and its range moves from stores 1, 3, 4 to 1, 2, 3 and then to 1, 2, 5.
Those three are lost, all meta nodes restart, and store 3 starts.

**Symptom.** The command gave up the stores, printed "Recovered 0 ranges" and exited with 0, and the table stayed unreadable. If the range had
also split, it reported that no live store had the keys.

**Cause.** The only known descriptor was store 3's, in which stores 3 and 4 are a quorum.

**Fix.** The command asks each live store which of the directory's replicas it has removed. A descriptor without a quorum of the others counts
as a hole, so all live stores are searched for newer data, and all dead ones must be named. In a hole, a live member without data is replaced by
a lost store, and the recovery proceeds as usual. Both cases then returned every row that store 3 had.

The absence of a replica is no evidence by itself, since a member may be waiting for its first snapshot.

**A sibling.** A survivor that repeats a missed split gave the children its own members. If those were a quorum, they could have formed a second
group beside the real child. The children then get the members of the recovered descriptor, which have no quorum.

**Tests.** `TestSurvivorIsRecoveredIfItsQuorumHasLeft` (operator/admin) and `TestRepeatedSplitGivesFormerMembersNoQuorum` (store/replica).

**Cost.** One more request per live store and round. A store that does not answer delays a round by 10 s.

`cluster status` and `remove-node` [trusted the same descriptor](removal-trusts-outdated-evidence.md).
