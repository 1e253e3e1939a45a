# A refused survivor replaced the current meta data

Found by the independent model tester of the fixes to meta: `repeated_recover_meta_finds_data_replaced`.

**Symptom.** `recover-meta` ran on a lagging member, all three were started, and the stores refused them. Repeating the command on the
current member changed nothing, which left only `accept-old-meta` and the loss of the newer tables.

**Cause.** The other members had retired their disks and copied the survivor's data as soon as it led.

**Fix.** A member with data from before a recovery rejoins only once the stores have confirmed the leader's history. An empty disk joins at once.

**Cost.** After a recovery, those members are not ready until a majority of the stores runs.

**Tests.** `TestDiskIsKeptUntilStoresConfirmSurvivor`, `TestLaterOfTwoMetaRecoveriesPrevails`.
