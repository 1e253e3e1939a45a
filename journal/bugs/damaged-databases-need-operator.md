# Damaged databases needed an operator

**Found by** the independent model testers of recovery and of builds, as remainders of [the scrub of Pebble](database-damage-is-not-found.md).

| Symptom | Cause | Fix |
|---|---|---|
| A store whose database did not open [exited at every start](damaged-store-exits-after-each-restart.md). | Only a registered store could retire, and its identity is in the database. | A start moves the directory to `retired*` if meta presumes that store lost and every range has a serving quorum without it. |
| Two damaged stores that shared a range stayed damaged. | Neither counts as a copy for the other's retirement. | The scheduler moved one of the two replicas of each such range to an intact store. [That was removed again](damage-repair-stops-both-stores.md). It moves none to a damaged store. |

Neither fix adds a way to give up a copy. Meta already replaces the replicas of a lost store, whose files are kept, and a move removes
a voter only after its successor has the whole range. On real processes, both damaged stores had retired 73 s after a fourth store joined.

**Not built.** Setting the directory aside at the first failed start would also hit a restore in progress, and a file that an operator can put back.

**Open.** Two damaged stores that share a range wait for an operator. The retirement of either would leave each range with one intact replica and one that
exits when it reads its damage, which [has made 65 of 69 ranges unavailable](retirement-trusts-unscrubbed-peers.md). A store cannot hold a second replica of a range.
`TestKnownBugDamagedStoresThatShareRangesCannotRetire` shows it.

**Cost.** The store keeps exiting until `--store-lost-timeout`, and each such start waits up to 10 s for meta.

**Tests.** `TestLostStoreWithUnusableDatabaseJoinsAsNewStore`, `TestDamagedTableMakesDatabaseUnusable`.
