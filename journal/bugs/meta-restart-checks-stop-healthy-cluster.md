# The checks against old copies of meta stopped a healthy cluster

Found by the independent model tester of the fixes to meta. The fixes for [two histories](meta-forms-two-histories.md) and for
[clients of an old copy](clients-use-old-meta.md) caused all four. Each stopped all SQL until an operator acted, and lost no data.

| Reproduction | Trigger | Cause | Fix | Test |
|---|---|---|---|---|
| `meta_reboot_beside_learner_never_ends` | One of two voters rebooted beside a learner. | It counted the learner into the majority that starts first, and waited for a leader that needed its own vote. | `member.json` marks a learner, and only voters count. | `TestLearnerIsNoPartOfFirstMajority` |
| `second_meta_crash_voids_proof` | Beside a silent member, another crashed within a second of its restart. | The disk had the new run id before shared memory had it. | A proved disk announces the id there first. Both ids are valid until progress is recorded. | `TestCrashAfterOpeningEtcdKeepsProof` |
| `meta_restart_beside_dead_zone_stops_sql` | Half of the stores were dead, and a restarted meta node won the election. | Only a follower inherited the stores' confirmation. | A leader inherits it from a confirmed member that has its first write. | `TestRestartedLeaderInheritsConfirmationOfFollower`, `TestConfirmedReplicaNeedsKeyAndConfirmation` |
| `self_restart_uses_removed_meta_addresses` | `accept-old-meta` followed the replacement of all meta nodes. | Gateways and workers restarted with their original `--join`. | They add every address that they know. | `TestRestartKeepsDiscoveredMetaAddresses` |

A peer's confirmation alone would be unsound: a restored majority would inherit it from the current member that rejects it. The first
write has a random key, so only a member of the same history has it. `TestDivergedPeerDoesNotReachEtcd` covers that rejection.

The first fix let [a voter pass for a learner](promoted-member-passes-for-learner.md).
