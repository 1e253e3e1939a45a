# A peer's outage used up the last bytes of a full disk

**Found by** the independent model tester of the fixes for full disks (`peer_outage_exhausts_full_disk`). A follower had stopped at about
25 MiB free. After another store was down for 8 s it had none, `DROP TABLE` freed nothing on it, and it did not become ready after a restart.

| Cause | Fix | Test |
|---|---|---|
| Once a peer was dead, every leader released its backlog, with up to 8 MiB in flight per range. | The follower drops an append whose committed entries do not fit above 8 MiB, and counts recent ones four times. A limit at the leaders would act a round trip too late. | `TestBacklogForQuorumWaitsForSpace` |
| By reading: a checkpoint, an election or a restart copied up to 32 MiB from the WAL to Pebble, which needs twice that. | Without that space, the store truncates the applied entries. | `TestRestartOnFullDiskCopiesNoAppliedEntryToDatabase` |
| By reading: a flush needed up to 16 MiB, and each new log of Pebble preallocated more than that. | A full store preallocates nothing, and below 32 MiB it flushes each MiB. | `TestExhaustedDiskKeepsDatabaseLogShort` |
| By reading: below 40 MiB no large compaction ran, so moved replicas kept their space. | Their spans are excised. A reservation keeps a returning replica out meanwhile. | `TestMovedReplicaIsExcisedUnlessItHasReturned` |
| By reading: below the reserve for bulk data, no segment with deleted rows was rewritten. | A rewrite that frees a quarter of an unshared file runs, down to 4 MiB, as does the compaction of a mostly dead delta. | `TestOnlyShrinkageOfLargeRowsRewritesTheirFile` |

[An earlier fix](full-disks-stall-stores.md) rejected a follower that refuses appends, because elections and lock resolutions need them.
Those entries are uncommitted when a quorum needs them, so the limit exempts them.

**Cost.** Each leader repeats a dropped append of up to 512 KiB with every heartbeat. A peer of a store that has truncated its log needs a snapshot.
A compaction still needs space for its output before it frees its input.
