# A removal waited for the snapshot of a split's child, which waited for the removal

**Found by** the simulation (seed 416 at the time). Store 1 had lost its disk while store 2 lost power. `remove-node` of store 1 was refused for good.

**Cause.** Store 3 had missed a split, and refused the child's snapshot until it heard from the parent. The parent's replica on store 2
waited for the removal, which waited for that snapshot. [The earlier exemptions](removal-waits-for-its-own-effect.md) missed it, because the child had left store 2.

**Fix.** A removal does not wait for snapshots to a store that shares a range with a replica that waits for this removal.

**Test.** `TestRemovalIgnoresSnapshotWhoseParentRangeWaitsForIt`.
