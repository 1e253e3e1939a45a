# The stores accepted a survivor of meta that had forgotten a drop

Found by an independent model tester: `recovered_meta_forgets_cancellation`.

**Symptom.** An import and a restore were cancelled, and the stores deleted their keyspaces. After `recover-meta` from a survivor that was under a second behind, both jobs ran again, and hung on the deleted keyspaces.

**Cause.** Only a new table version persisted meta's position. The rollback of these jobs publishes none, so the stores executed a drop that their position did not cover.

**Fix.** Meta orders no store to delete a keyspace, by a push or in a heartbeat, until a position at or after the drop is persisted. That covers every origin of a drop, including the end of a lease. `job cancel` persists the position before it returns, so it waits while every store is down.

**Argument.** The read that finds the record absent returns an etcd revision at or after the drop. A history that contains a position of that revision contains the drop, and a majority that has synced the position intersects every majority that can admit a history.
Withholding a drop only costs space, and each later heartbeat asks again. No clock matters. The simulation never restores etcd, so no scenario covers this.

**Limit.** As for a schema change, "persisted" needs only the live stores that can sync if they are no majority, since a drop must free space beside dead stores and full disks.

**Cost.** A drop waits for one more sync on the stores, or for the next heartbeat.

**Tests.** The script, and `TestNoStoreDeletesKeyspaceBeforeItsDropIsPersisted`. The helper of the other tests of drops now persists the position between two heartbeats.
