# A follower with an exhausted disk could not rejoin a quorum

Reproductions: `exhausted_follower_blocks_reads`, and `snapshot_exceeds_full_disk`, which is open.

**Found by** the independent tester of the fix for [full disks](bug-full-disks-stall-stores.md), which caused it. One store
had 28 MiB free during 20 MB of updates. Status showed no under-replicated range, and after the leader's crash reads failed with error 1205.

**Cause.** The leader withheld entries until its log was truncated, and a full disk refused every snapshot. Raft counted the
withheld entries as sent, so the leader attempted no snapshot, and did not report the follower.

**Fix.** The sender marks a snapshot for a voter if the range has no quorum without a full disk. Such a snapshot may use the
free space above 16 MiB. A follower whose withheld entries are truncated is reported as lagging, which `cluster status` and
`wait-until-stoppable` count.

**Open.** A range whose snapshot does not fit stays unavailable until the other store returns or space is freed. Keeping
the log instead would only move the limit, and a long backlog would take the follower's last byte.

**Cost.** One more field in the snapshot header.

**Tests.** `TestExhaustedFollowerAcceptsSnapshotForQuorum`, `TestExhaustedFollowerBehindTruncatedLogIsReported`.
