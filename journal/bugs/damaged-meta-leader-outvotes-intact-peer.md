# A damaged meta leader and its copy outvoted the intact node

Found by the independent model tester of meta's fixes: `damaged_meta_leader_outvotes_intact_peer`.

**Symptom.** A bit flipped in the leader's file while one member was down. That member returned and received a snapshot. The intact node then exited as damaged,
and a wrong column default became permanent.

**Cause.** The comparison of hashes took a copy for an independent vote, and a disputed leader kept leading.

**Fix.** A member checks each scan against [its checksums](running-meta-serves-damage.md). With an unknown pair it gives its hash to no peer, admits no learner,
hands over the leadership, and is confirmed only by a majority of other members. It exits once such a majority has answered without confirming it.
Exiting at once lost, since the other running member may need it for a quorum.

**After a restart.** Those checksums are in memory, so a damaged node that restarted agreed with its copy again. The script
`restarted_meta_outvotes_intact_peer` showed that on real processes. [Checksums in the file](running-meta-serves-damage.md) now travel with every
snapshot, so the source and the copy both know that they are damaged.

The first version of that fix left the script's cluster without service: the intact node had restarted too, and no peer would confirm it. It now serves
once every other voter reports a damaged record. Two damaged nodes do not exit, since the intact one needs their votes. An operator empties one.

Recording the sender of each snapshot lost without a trial: a node and its copy would have had to wait for the third member even when nothing is damaged.

**Tests.** `TestDamagedLeaderConfirmsNoCopyAndResigns`, `TestRestartedMemberAndItsCopyDoNotOutvoteIntactPeer`.
