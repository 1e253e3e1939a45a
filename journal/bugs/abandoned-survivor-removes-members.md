# A survivor that had abandoned its recovery removed healthy members

Found by the independent model tester of meta's fixes, in 1 of 23 runs: `abandoned_survivor_removes_members`.

**Symptom.** Meta nodes exited at every start with "the node was removed from the cluster".

**Cause.** Between abandoning its recovery and exiting, the survivor reported the old cluster's identity together with the leadership and membership of its own one-member cluster.

**Fix.** It reports no leadership once the recovery is abandoned.

**Test.** `TestAbandonedSurvivorReportsNoRemoval`.
