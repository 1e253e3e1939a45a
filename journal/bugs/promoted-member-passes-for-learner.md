# A promoted meta node passed for a learner

Found by reading [an earlier fix](meta-restart-checks-stop-healthy-cluster.md), and reproduced by a model on three members in one process.

**Symptom.** With a slow write of `member.json`, a member was a voter while its disk said learner. A copy of the disk from that time stayed current for its peers.

**Cause.** Unproved members start by the recency of their logs until a majority of the voters runs, so the most recent log takes part in the election. A supposed learner did not count, so all three started.
The two older logs could then elect a leader without an entry that one of them had acknowledged before a restore. That election was not staged.

**Fix.** A learner first catches up through a linearizable read, clears the flag, raises its sequence and has a peer record that. Only then does it request the promotion.

**Argument.** Only the learner requests its promotion. So no voter's disk has the flag, and a copy that has it is behind a peer's record. An unproved start needs an answer from that peer, and so rejoins.
A lost reply or a crash leaves a learner that counts as a voter, which only makes others wait. No clock is involved.

| Rejected | Why |
|---|---|
| A flagged member starts only under a leader | Its log may be the only one with an entry that the restored voter has forgotten. |
| Clearing the flag without the read | A learner that cannot catch up would bring the earlier outage back. |

**Cost.** If one of two voters reboots in the milliseconds between that write and the promotion, it waits for `confirm-disk`.

**Test.** `TestLearnerIsPromotedOnlyAfterItsDiskAndItsPeersHaveRecordedThat`, which fails without the announcement. The simulation has no etcd.
