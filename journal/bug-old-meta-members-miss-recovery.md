# A late survivor stopped the cluster that had resumed without it

Left open by [the fix for waiting members](bug-waiting-members-resume-abandoned-meta.md), whose model author found it: `old_meta_members_miss_recovery`.

**Symptom.** After `recover-meta`, the other two members started first and served SQL. The survivor's start made them exit, and the stores refused the survivor.

**Cause.** A recovery always prevailed over the old cluster, although nothing that the old members can reach records it.

**Fix.** The stores decide. A recovery is tentative until they admit the survivor's history or a member joins it, which is synced before the first such response.
Each member records when the stores last admitted it. If that is later than a tentative recovery, the member ignores the survivor. The survivor abandons
its recovery and rejoins, and keeps its data in `retired-*`. If it is already running, it exits first.

The first version still stopped the old members if the survivor's etcd was running when they started: it answered that they were removed. It now gets none of their requests.
One of 11 such runs then found no leader, and left no logs. By reading, a follower that had not yet recorded an admission waited for the survivor even after the abandonment. The survivor now names
the abandoned recovery, which ends that wait.

Yielding to any confirmed leader of the old cluster lost. There is none while all nodes start together, and one behind a partition may have been confirmed long before the recovery.

**What remains.** The two times come from different clocks. If the survivor's is ahead by more than their distance, it prevails and the stores refuse it, as before. If it is behind, the
survivor may abandon a recovery that was needed. Repeating `recover-meta` on the node with the current data ends either without loss.

**Cost.** One more write of `member.json` per start, which has three new fields.

**Tests.** `TestSurvivorRejoinsClusterThatResumedWithoutIt`, `TestResumedPeerDoesNotReachEtcdOfSurvivor`, `TestMemberStopsWaitingForAbandonedRecovery`.
