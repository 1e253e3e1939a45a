# A lagging replica could not repair its peer

**Found by** reading [the rebuild of segments](damaged-replicas-cannot-repair-each-other.md), and reproduced on real processes
(`lagging_replica_cannot_repair_peer`). Two stores were damaged in different rows and the third disk was lost. Both tables were still unreadable after 90 s.

**Cause.** A rebuild used only peers at its own epoch and safe point, and damage had blocked one replica's log before both changed.
The scheduler's failed repairs alone raised the epoch from 1 to 50.

**Fix.** The replica that is ahead is rebuilt, and then sends the other a snapshot. That took about 4 s.

| Difference | Remedy |
|---|---|
| Epoch | The peer finds its copy by key. After a missed split, that can be a retained span. |
| Safe point, with the same ingested segment | The peer sends that segment's rows, and the receiver adds its delta. |
| Safe point, with a compacted segment | The peer sends the rows just below its own safe point, and the receiver adds its later versions. |
| A patch of a damaged row blocked the log | It is stored as a patch, however long the chain. Only an insert into a damaged block of keys still blocks. |

The receiver may have collected a deletion together with the insert before it. The peer therefore marks the rows that have a version above the
damaged segment, and the receiver omits such a row if it no longer has that version.

**Wrong guesses.** The first script damaged only values, which blocks no insert, and passed without the fix. The first fix omitted a marked row only if the key had
no local version at all. The model test then restored a deleted row below a later patch.

**Open.** With different safe points, a rebuild still fails in a segment that only one of the two has compacted lately. Their readable rows and versions do not determine the result.

| Case | Why |
|---|---|
| The lagging peer has the later compaction | Using it anyway restored a deleted row in `TestKnownBugLaterCompactionOfLaggingPeerPreventsRebuild`. A row that was inserted between the two compactions and deleted afterwards looks like one in the damaged block. A stored timestamp of the newest collected deletion would only help ranges without one. |
| The other has compacted above the peer's safe point | The missed writes are in the damaged block. The peer's log has the commands, if it is not truncated, but their outcome depends on the keys that it cannot read. |

That timestamp was not built, because it cannot decide the test's case. Let the peer have the rows 1, 2 and 3, compacted at 24, and let the receiver's file, compacted at 14, be unreadable.
Either row 2 or row 3 may have been inserted at 20 and deleted at 30. Both histories leave the same rows, timestamps and counts on both replicas, but need different results.
Only the deleted key distinguishes them, so a fix must retain each deletion until its segment is rewritten. That would not help the second case.

**Cost.** `ExportRows`, which no release has, has other fields. A row's chain of patches is unbounded while its file is damaged.

**Tests.** `TestDamagedReplicasWithDifferentFilesAreRebuilt`, `TestRebuildFromLaggingPeerRestoresNoDeletedRow`, `TestPatchOfDamagedRowDoesNotBlockReplica`.
`TestRebuiltEngineMatchesReference` rebuilds segments from earlier copies of its ranges.
