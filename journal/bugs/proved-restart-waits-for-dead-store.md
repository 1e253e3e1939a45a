# A proved restart waited for a dead store

Reproduction: `proved_restart_waits_for_dead_store`.

**Found by** a review, and reproduced by the independent tester of histories. A store had once lost power. Much later it was stopped
cleanly, a table was created, and another store died. After the first store's start the table took no write, although two of its three stores ran.

**Cause.** One start without a proof marked a store for life as one that may have forgotten whole replicas. Every voter that
a snapshot created on it then waited for all other voters.

**Fix.** A range has a timestamp from before its creation. After a start without a proof, a store obtains one timestamp per peer, once
that peer addresses the new process and so ignores the earlier ones. Proved restarts keep those timestamps, and others delete them. No
earlier process can have voted in a range that is newer than the timestamps of all its other members, so such a voter needs no recovery.

One timestamp per store would be wrong while an earlier process still runs on the original of a copied disk. Range ids cannot
replace the timestamp, because nodes cache them in blocks.

**Cost.** Ten bytes per descriptor, one timestamp per split, and one probe of every live store after a start without a proof. Ranges of 3bddb47 behave as before.

**Test.** `TestOnlyProvedRestartServesNewRangeBesideDeadStore`.

**Later.** Among more than 32 stores, only those that already exchange messages with the store are [probed](../control-traffic.md#the-inventory). A range with any other member needs the recovery.
