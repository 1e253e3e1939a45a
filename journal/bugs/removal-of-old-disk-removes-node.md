# The removal of an old disk removed its node (open)

Found by seed 9023741 of the simulation, the only failure in 100,000 seeds of 15bbc71. It has not been shown on real processes.

**Symptom.** A store ran on an old copy of its disk and was refused. After `remove-node NAME@ID` it exited as removed, instead of joining as a new store. The file `rejoin` ends that state.

**Cause, from the log and the source.** Meta counted the refused store as alive for 3 s, for an unknown reason. `RemoveStore` therefore began to drain it, and the registration takes a drained store for a removed node.

**No fix was tried.** `RemoveStore` could wait while a refused store counts as alive.

**Test.** `TestKnownBugRemovalOfOldDiskRemovesNode`, expected to fail.
