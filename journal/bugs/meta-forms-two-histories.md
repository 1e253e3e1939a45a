# Meta formed two histories

Found by the independent model testers of the operator's tools and of the admitted limits: `second_recover_meta_splits_meta`,
`restored_meta_member_loses_commits` and `restored_meta_majority_overwrites_current_member`.

## Block-level snapshots

**Cause.** A directory with its original inode times restarted with any majority. A block-level snapshot has those times, so it formed a quorum
with a lagging member or with another snapshot, forgot commits, and could overwrite the last current member.

**Fix.** A member starts only if one of these holds:

1. The others have a leader.
2. All members answer. They then start by the recency of their logs, and only until they are a majority, so the first leader has the most recent log.
3. A majority answers, and the disk has reached the run, sequence and commit index that its last process left in shared memory.

The first two alone are sound, but a crash of one process beside a dead member would then stop the cluster until an operator ran `recover-meta`.
The third keeps that case available. etcd has no hook between a sync and its acknowledgement, so the record is written every 5 ms: a snapshot
from the last 5 ms of a process, restored without a reboot, passed until [a later fix](restored-machine-votes-with-old-disk.md).

The same rule ends `zeroed_meta_log_block_splits_meta`, which the model tester of schema changes found: etcd takes a zeroed block for the end of its
log, and such a member has no proof and is not the most recent.

**Cost.** A meta machine that reboots while the others have no leader waits for all of them, as do all at the first start of format 4. A timer of 5 ms per meta node.

## Two recoveries

**Cause.** `recover-meta` on two members gave both the same recovery count, and each probed only its own membership.

**Fix.** The count rises to the time of the command, and a recovered member also probes `--join`, at its start and twice a second. The earlier
survivor rejoins, and keeps its data in `retired-*`. Clocks choose only which history continues. Raising the count above the peers' at the survivor's
start was dropped: a survivor that was marked and then abandoned would have taken the cluster over.

**Tests.** `TestFirstMajorityHasMostRecentLog`, `TestRunningMetaNodeKeepsItsDataBesideRestoredMajority`, `TestLaterOfTwoMetaRecoveriesPrevails`.
