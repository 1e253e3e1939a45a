# Full disks stalled the stores for good

Reproductions: `full_disks_deadlock`, `full_followers_accept_writes`.

**Found by** the independent tester of the storage engine. Stores reached 0 free bytes, no table could be read, and
neither `DROP TABLE` nor a restart helped.

**Cause.** Every deletion needs a write to Pebble's log first, and three writers could take the last byte:

| Writer | Fix |
|---|---|
| A compaction waited for space while it held its partial output and the ballast. Segments and snapshots had no lower limit either. | These writes fail below 40 MiB of free space, and their output is deleted. A compaction is repeated after 1 s. Files below 1 MiB are exempt, so a compaction of mostly deleted data proceeds. |
| A leader with space accepted writes for two full followers. | It returns `disk_full` unless a quorum is alive and has space. It probes full peers, so that writes resume. |
| One full follower appended whatever the other two committed. | Below 32 MiB, leaders send it no entries while they have a quorum without such disks. It still votes, drops keyspaces and gives up replicas. |

Free space is now also measured after each MiB that a file receives, not only twice per second.

A follower that refuses appends by itself was rejected: it would block the elections and lock resolutions that reads need.

**Cost.** Ranges with such a lagging follower do not quiesce. A disk that already has 0 free bytes and no ballast needs an operator to free some space.

**Tests.** `TestCompactionLeavesReserveToLogsAndFlushes`, `TestLeaderRefusesWritesForFullFollowers`, `TestExhaustedFollowerGetsEntriesOnlyForQuorum`.
