# A follower with an exhausted disk could not rejoin a quorum

Reproductions: `exhausted_follower_blocks_reads`, `snapshot_exceeds_full_disk`, and `backlog_exceeds_full_disk`, which is open.

**Found by** the independent tester of the fix for [full disks](full-disks-stall-stores.md), which caused it. One store
had 28 MiB free during 20 MB of updates. Status showed no under-replicated range, and after the leader's crash reads failed with error 1205.

**Cause.** The leader withheld entries until its log was truncated, and a full disk refused every snapshot. Raft counted the
withheld entries as sent, so the leader attempted no snapshot, and did not report the follower.

**Fix.** The sender marks a snapshot for a voter if the range has no quorum without a full disk. Such a snapshot may use the
free space above 16 MiB. A follower whose withheld entries are truncated is reported as lagging, which `cluster status` and
`wait-until-stoppable` count.

A snapshot needs space beside the old data, so 20 MB of missed updates still made a range of 40 MiB unavailable. All members now retain
a log that is smaller than the range for such a follower, which [paces the backlog](peer-outage-exhausts-full-disk.md) by its free space.

**Open.** A follower that cannot store what it has missed cannot complete a quorum. The range waits for space or for the other store.

| Option, not built | Why not |
|---|---|
| The new leader serves reads without committing an entry of its term. | The old leader may hold a one-phase commit that only such an entry rules out. It could commit later, below the timestamp of a read. |
| The follower deletes its old data first. | That is one of two live copies, and it does not help a range that has grown. |
| The follower adopts the log's position without the data. | It could not lead, yet would refuse its vote to the returning store if the new leader failed. |

A second review found no further option, and built none. A write needs two disks, and only one has space. For a read, let W be a one-phase commit that only the dead
leader has. If the survivor serves a read that omits W and then fails, the old leader and the follower must discard W. They must keep it if the survivor had acknowledged it.
Only a record on the follower can distinguish the two, and in Raft such a record can only deny the old leader its vote. Those two stores would then need
`range recover`, even with space. So within Raft, the read costs the guarantee that any two stores of a range can continue it. The wait is kept.

**Cost.** One more field in the snapshot header, and one in Raft's messages. A retained log takes up to the size of its range, while a quarter of the disk is free.

**Tests.** `TestExhaustedFollowerAcceptsSnapshotForQuorum`, `TestExhaustedFollowerBehindTruncatedLogIsReported`, `TestLogSmallerThanRangeIsRetainedForFullDisk`.
