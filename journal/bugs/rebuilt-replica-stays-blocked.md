# A rebuilt replica kept waiting for a snapshot

**Found by** the independent model tester of stores, as a lead, and reproduced in process. After a successful
[rebuild](damaged-replicas-cannot-repair-each-other.md), a replica that received no snapshot applied no entry for up to 60 s.

**Cause.** Only a snapshot or `repairTimeoutTicks` ended the attempt at a repair, which pauses the log.

**Fix.** A successful rebuild makes that timeout expire at the next tick.

**Cost.** If the replica has another damaged file, its requests for a snapshot pause until the next failed read or repair of that file.

**Tests.** `TestRebuiltReplicaAppliesWithoutSnapshot`, `TestDamagedReplicasWithDifferentFilesAreRebuilt`.
