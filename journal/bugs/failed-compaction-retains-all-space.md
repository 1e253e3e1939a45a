# A damaged store reclaims almost no space

**Found by** the independent model tester of the stores' fixes, after [a failed compaction no longer ended a store](compaction-stops-damaged-stores.md).

**Symptom.** Two of three stores had damaged blocks of a dropped table of 3 MB. After 330 MB of inserts and truncations of an intact table, they kept 199 to 298 MiB of Pebble's tables,
and the intact store none. On disks of 400 MiB, writes failed with `disk_full`. Restarting one with its `store` directory moved aside restored all replicas within 40 s.

**First diagnosis.** Pebble repeats the failing compaction every 4 to 5 s. Probably it includes the new files of level 0, which span the Raft logs and all tables.

| Built and discarded | MiB on the two damaged stores, in one run each |
|---|---|
| After a corruption error, `reclaimSpace` compacts the keys before and after the damaged file | 236, 222 |
| The same, after excising dropped keyspaces | 273, 269 |
| It does so in every round, with the bounds from Pebble's corruption event | 192, 189 |
| The same, after excising dropped keyspaces | 260, 18 |
| `reclaimSpace` stops waiting when any compaction fails, and then excises dropped keyspaces; four runs, against 185, 209 and 262, 264 without it | 41, 29; 0, 0; 317, 8; 56, 56 |

**Wrong guess.** These assumed that the compaction of `reclaimSpace` fails and returns. The first store's log had no trace line of the new code in any of the four runs,
so that call apparently waits for ever behind the repeated compaction. Ending that wait helped seven of eight stores, but the eighth kept everything for an unknown reason, and it cannot help if the damaged table is live.

The earlier exit at every start took quorums, so it was not restored. `cluster status` now mentions the disks, and no longer advises a check of the network
(`TestDamagedDatabasesServeButAreNotRedundant`).

**Cause,** from Pebble's source. It avoids the inputs of a failed compaction only below level 0, and it runs a manual compaction only if no automatic one is due.
So a damaged table in level 0 is picked for ever, and `reclaimSpace` never returns. The last attempt above also left the dropped ranges' Raft logs, which hold the same rows and may have the damaged block, and spans under 1 MiB.

**Fix.** While the database is damaged, a task of its own excises every dropped or moved span once, whatever its size, and the log of each range whose tombstone refuses every replica.
It flushes first, because the excision of keys in a memtable is part of the flush, which must not read a damaged block.

**Argument.** A span is excised under the same reservation, and the same check for views, as on a full disk. A log is excised only after a sync has made its tombstone durable, and no replica of that range can be created again. No clock matters.
The simulation damages no file of Pebble and does not run this task.

**Limit.** Damage among the keys of a live table still blocks the compactions that include it, until the store retires or the table is dropped.

**Tests.** `failed_compaction_retains_all_space`, and `TestDeadKeyExcisionRemovesOnlyKeysAndLogOfDroppedKeyspace`.
