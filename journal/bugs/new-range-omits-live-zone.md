# A new range omitted a zone with a live store

**Found by** a model-run check of a zone's loss, in one of 13 runs on a busy host: a range had two replicas in one zone, whose loss blocked it.
That run was not kept, so its trigger is inferred.

**Cause.** Placement ranked availability above zones. A live store is unavailable while its disk is slow, and for a few seconds after
a failed creation. `new_range_omits_live_zone` shows the second case: it creates one table while a zone's only store is down, and another just after its return.

**Fix.** Such a store ranks below the healthy ones of its own or another unused zone, but above a second replica in a zone. Scattering had the same mistake for slow disks.

**Unchanged.** A zone without a live store gets no new replica: three live replicas survive another store's death, and the scheduler moves one when the zone returns.

**Cost.** A zone's only slow store gets a follower of each new range.

**Test.** `TestDegradedStoreIsUsedOnlyForItsZone`.
