# The removal of an old disk removed its node

Found by seed 9023741 of the simulation, the only failure in 100,000 seeds of 15bbc71.

**Symptom.** A store ran on an old copy of its disk and was refused. After `remove-node NAME@ID` it exited as removed, instead of joining as a new store.

**Cause.** Meta counted the refused store as alive for 3 s. `RemoveStore` therefore began to drain it, and the registration takes a drained store for a removed node.
One delayed heartbeat of the previous process is enough for that. Whether the seed had one is unknown, because later commits changed its schedule.

**Fix.** `NAME@ID` never starts a drain. While the disk counts as alive, the command fails and says so. Waiting only while the store is refused would not suffice,
since a new meta leader has not seen the refusal yet.

**Test.** `TestRemovalOfOldDiskKeepsNodeAfterDelayedHeartbeat`. It replaces a test that pinned the seed, and so stopped showing the bug without any fix.
