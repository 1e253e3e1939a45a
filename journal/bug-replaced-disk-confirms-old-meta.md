# A replaced disk confirms an old copy of meta

Found while fixing [the return of presumed-lost stores](bug-returned-stores-confirm-old-meta.md): `replaced_disk_confirms_old_meta`. Partly open.

**Symptom.** Store 1 and the second disk of store 3 acknowledged a `DROP USER`. Meta was restored from before that. Store 2 and the first disk of
store 3 confirmed the copy, and the account logged in.

**Cause.** The registration of the first disk adds its own vote and removes that of the second, before the history is admitted.

**Fix.** The first disk counts once the others have synced its return, as a presumed-lost store does, and at the same cost. That suffices for three stores.

**Open.** The second disk still loses its vote at once. With four stores, stores 2 and 3 are then a majority of the remaining three. Two ideas are untried:
keep that vote until the return is confirmed, or refuse the first disk until the history is admitted. The second would block a restart after most
stores had run on empty directories by mistake.

**Tests.** `TestReplacedDiskCannotAdmitHistoryWithOneOfThreeStores`. The script is expected to fail, and passes with `STORE_COUNT=3`.
