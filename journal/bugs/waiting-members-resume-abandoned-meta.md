# Waiting meta members resumed the cluster from before a recovery

Found by the independent model tester of the fixes to meta: `waiting_members_resume_abandoned_cluster` and
`paused_survivor_counts_stale_store_report`. The fix for [a refused survivor](refused-survivor-replaces-current-meta.md) caused both.

**Symptom.** After `recover-meta`, the survivor crashed or paused before the stores had confirmed it. The other two members served SQL
from the old cluster. When the survivor returned they exited, and either all SQL stopped or an acknowledged `DROP USER` was undone.

**Cause.** The wait was recomputed from the peers that answered, so one failed probe ended it. Also, `IsLeader` stayed true for up to
10 s after etcd had stopped, so the leader's tasks kept running. No script has shown damage from that.

**Fix.** A starting member persists the latest recovery that it has seen as `observed_recovery_count` in `member.json`. It then starts
only by a rejoin of that or a later cluster, or by `recover-meta` on its own disk. A stopped etcd is not a leader.

**Cost.** If the survivor dies before the stores have confirmed it, meta is unavailable until it returns or `recover-meta` is repeated.

**Later fixes.** [Members that have never reached the survivor](old-meta-members-miss-recovery.md), and [the age of a store's report](absent-stores-accept-old-meta.md).

**Tests.** `TestObservedRecoveryPreventsRestart`, `TestStoppedEtcdIsNotLeader`. Both scripts required SQL without the survivor as a
precondition. Their replacements make the same changes after its return if none is served, and keep the final checks.

**An intermittent test.** `TestLaterOfTwoMetaRecoveriesPrevails` failed in 7 of 24 runs. If two members rejoin at once, etcd rejects the
first one's member list, and the retry retires the directory of that attempt, which has no log. The test now requires exactly one retired log.
