# A late survivor stopped the cluster that had resumed without it

Left open by [the fix for waiting members](waiting-members-resume-abandoned-meta.md), whose model author found it: `old_meta_members_miss_recovery`.

**Symptom.** After `recover-meta`, the other two members started first and served SQL. The survivor's start made them exit, and the stores refused the survivor.

**Cause.** A recovery always prevailed over the old cluster, although nothing that the old members can reach records it.

**Fix.** The stores decide. A recovery is tentative until they admit the survivor's history or a member joins it, which is synced before the first such response.
Each member records when the stores last admitted it. If that is later than a tentative recovery, the member ignores the survivor. The survivor abandons
its recovery and rejoins, and keeps its data in `retired-*`. If it is already running, it exits first.

The first version still stopped the old members if the survivor's etcd was running when they started: it answered that they were removed. It now gets none of their requests.
One of 11 such runs then found no leader, and left no logs. By reading, a follower that had not yet recorded an admission waited for the survivor even after the abandonment. The survivor now names
the abandoned recovery, which ends that wait.

Yielding to any confirmed leader of the old cluster lost. There is none while all nodes start together, and one behind a partition may have been confirmed long before the recovery.

**Clocks.** At first the two times came from the wall clocks of different machines. A survivor whose clock was ahead stopped a resumed cluster, and one whose
clock was behind abandoned a needed recovery. They are now values of a hybrid logical clock, in the same fields of `member.json`.

| Order of events | Decided by |
|---|---|
| Admission while the survivor was a member, then the recovery | Members adopt each other's admission times, and a recovery starts at or above its own. |
| Recovery, then the admission of a process that still runs | The survivor has not seen that admission, and the command requires all members to be stopped. The process raises its time above the recovery at their first contact. |
| A recovery that is repeated after the survivor has met the other side | It starts above what it has observed. |
| The survivor has missed the admission, and that process has ended; or two survivors that never met | Wall clocks |

No rule can order the last row. "P and Q run without S, Q is destroyed, S is recovered" and "S is recovered, P and Q run, Q is down" leave equal disks apart from
the times, and the first needs S to prevail. Always yielding to an unseen admission was considered. It needs no clock, but abandons every recovery from an old copy beside a peer with its own disk,
also with correct clocks.

The order affects only which side must rejoin. The stores admit one history whichever prevails, and a member keeps its disk until they have, so a wrong order costs a repeated `recover-meta`.

**Cost.** One more write of `member.json` per start, which has three new fields.

**Tests.** `TestSurvivorRejoinsClusterThatResumedWithoutIt`, `TestResumedPeerDoesNotReachEtcdOfSurvivor`, `TestMemberStopsWaitingForAbandonedRecovery`, `Test*DespiteClockSkew`.
