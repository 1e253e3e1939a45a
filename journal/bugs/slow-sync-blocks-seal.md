# One slow disk blocked the seal of a build

- **Found by** an independent model tester (`slow_disk_blocks_build`).
- **Symptom.** With syncs of 2.3 s on one of three stores, the job waited for the seal for as long as the disk was slow.
- **Cause.** Each attempt waits 2 s for every live voter, and each requested a new sync. The store answers between its stalls, so it counts as live.
- **Fix.** A replica remembers the greatest index whose sync has finished, also if the caller has left, and confirms that index at once. Every attempt asks for the same index.
- **Safety.** The index is recorded in the callback of a sync that was requested after the replica had applied it, which is when the reply was sent before.
  So a later answer equals that reply, delayed. The value is in the memory of one replica object, and neither a restart nor a new replica of the range inherits it.
- **Tests.** `TestSealCompletesAlthoughEachSyncOutlastsAnAttempt` also requires that no answer precedes the sync. It is a directed test; no scenario of the simulation was added.
  The script depends on how syncs and attempts align, and once passed without the fix.
- **Protocol.** A leadership transfer uses the same call to test the target's disk, so only a seal sets `accepts_earlier_sync`. An earlier release ignores the field, and syncs as before.
