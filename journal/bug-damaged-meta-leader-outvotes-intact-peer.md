# A damaged meta leader and its copy outvoted the intact node

Found by the independent model tester of meta's fixes: `damaged_meta_leader_outvotes_intact_peer`.

**Symptom.** A bit flipped in the leader's file while one member was down. That member returned and received a snapshot. The intact node then exited as damaged,
and a wrong column default became permanent.

**Cause.** The comparison of hashes took a copy for an independent vote, and a disputed leader kept leading.

**Fix.** A member checks each scan against [its checksums](bug-running-meta-serves-damage.md). With an unknown pair it gives its hash to no peer, admits no learner,
hands over the leadership, and is confirmed only by a majority of other members. It exits once such a majority has answered without confirming it.
Exiting at once lost, since the other running member may need it for a quorum.

**Limit.** The checksums are in memory. A damaged node that restarts after it has sent a snapshot agrees with that copy again.

**Test.** `TestDamagedLeaderConfirmsNoCopyAndResigns`.
