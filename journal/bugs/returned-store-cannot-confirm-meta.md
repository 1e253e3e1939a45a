# A returned store could not confirm meta

Found by the independent model tester of the recovery fixes: `returned_store_cannot_confirm_meta`. It was the cost of
[an earlier fix](returned-stores-confirm-old-meta.md).

**Symptom.** Store 3 of three was presumed lost. It returned as store 1 died and all meta nodes restarted. Every range had a quorum, but no SQL was served.

**Cause.** The presumed loss left two voters. Store 1 could then acknowledge alone, so an admission had to wait for it.

**Fix.** A presumed loss never leaves fewer than three [voters](replaced-disk-confirms-old-meta.md). The store keeps its vote as it keeps its replicas.

**Cost.** While one of three stores is presumed lost and another is down, schema and account changes wait. No range has a quorum then either.

**Test.** `TestAnyTwoOfThreeStoresAdmitHistoryAfterPresumedLoss`.

**In the simulation.** Seeds 7104795 and 8309037 of fb44a4c, 2 of 16,000, made no progress for this reason: the stacks of their blocked tasks showed a schema lease waiting for
the admission. The second needed only a change of the meta leader. Every commit reshuffles the runs, so those seeds prove nothing about the fix.
The scenario `meta_faults_beside_lost_store` failed in 22 of 600 seeds before it, and in none after.
