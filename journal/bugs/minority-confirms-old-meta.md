# Two of five stores confirmed an old copy of meta

Found by the independent model tester of meta's fixes: `minority_confirms_old_meta`.

**Symptom.** Meta was copied while stores 4 and 5 were presumed lost. They returned, and acknowledged a `DROP USER` with store 3. Stores 1 and 2 then
confirmed the copy, and the account logged in.

**Cause.** The return changed the set of voters without the previous voters, so the two majorities did not intersect.

**Fix.** A store's record keeps the revision of its return until a majority has synced it. Until then an acknowledgement needs a majority both with and without that store.

Counting presumed-lost stores in the admission lost: after two stores of five had died and been repaired, a restart with a third one down would stop all SQL.

**Cost.** In the tester's scenario `DROP USER` now waits for store 1 or 2, as the ranges do. Its script was rerun with that wait allowed.

**Test.** `TestReturnedStoresCountOnceTheOthersHaveSyncedTheirReturn`.

[Stored voters](replaced-disk-confirms-old-meta.md) have since replaced this fix.
