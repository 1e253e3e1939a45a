# The repair of two damaged stores stopped both

**Found by** the independent model tester of stores (`damage_repair_stops_both_stores`), as a regression of
[the moves that separate damaged stores](damaged-databases-need-operator.md). Two of four stores had damaged blocks of a table that no client read.
Both exited 2 s after the scrub had marked the second, and an intact table lost its quorum.

A store exits when it reads its damage, and a move read it in two ways.

| Cause | Fix |
|---|---|
| The leader sends the snapshot, and each damaged store led some ranges. | Before the scheduler moves a range with a damaged voter, it transfers the leadership to an intact one. If that fails, only a move for another reason, such as a lost store, proceeds. |
| The removal of a replica reads up to 256 keys, to choose between point and range deletions. | A damaged store always uses a range deletion. |

**Wrong guess.** With the transfer alone the script passed, but one store still exited in 2 of 3 runs. A stack trace showed the second cause.

**Cost.** A range whose voters are all damaged has no safe sender, so its stores wait for an operator, as they did before these moves existed.
A compaction that met the damage still ended the process.

**Tests.** `TestIntactVoterSendsSnapshotOfMove`, `TestSpanOfDamagedDatabaseIsClearedWithoutRead`.

**The moves were then removed.** The independent model tester of this fix damaged three of six stores with 2,064 ranges, and two or three exited in a compaction, which the removals
of replicas apparently start (`damage_moves_trigger_fatal_compaction`). Draining only one damaged store at a time failed too: two still exited, perhaps because the choice changes as more
stores report damage. An outage of intact tables is worse than a wait for an operator, so the scheduler no longer separates damaged stores. An intact voter still sends the snapshots of other moves.
Suspending a damaged store's compactions was [tried later](compaction-stops-damaged-stores.md).
