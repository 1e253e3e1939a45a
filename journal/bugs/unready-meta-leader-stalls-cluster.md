# A meta node led for 7 s without serving

Found by an independent model tester: `unready_meta_leader_stalls_cluster`. 23a1ea9f has it too.

**Symptom.** A follower restarted while the leader paused, and was then elected. All SQL waited for 6 to 7 s.

**Cause.** A member served only after etcd's readiness, which needs its first proposal. Raft drops proposals during a transfer of the leadership, and etcd repeats that one only after 7 s.

**Fix.** A voter that an earlier process has published also counts as ready after a linearizable read.

**Argument.** Readiness stood for having applied a leader's log, which such a read shows too. The proposal would only repeat the member's name and address. The comparison of hashes still precedes any answer.

**Limit.** A member's first start still waits for the proposal.

**A regression.** A snapshot does not advance the index by which etcd limits its unapplied proposals. A member that was ready after one rejected writes until the next entry, which an idle leader never sends.
The read now counts only within that limit. A new leader applies an entry at once, so it is not delayed, and a follower waits for the oracle's next write.
`TestMemberAcceptsWritesAfterSnapshotReplacesFullDatabase` failed without that in 1 of 12 runs on a tmpfs.

**Test.** The script, which depends on timing.
