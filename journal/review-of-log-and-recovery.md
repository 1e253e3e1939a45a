# Review of the log, recovery and deletion

A reading of the code against G2, G3, G6 and the rule that no timer discards a last copy.

## Findings

None needs a timer. Each needs a damaged file, a restore or a recovery command in a form that no fault test made: those never damage
Pebble's own files, and never restore a second time after an operator has accepted a loss.

| Fault | Evidence before the fix | Rule now | Test |
|---|---|---|---|
| Pebble opens without an error after losing an older write-ahead log or the last record of its manifest. The applied index then covers missing rows, and every restart proof holds. | A row is missing after a deleted log, an emptied log, and one flipped bit in the record of a flush or an ingest (Pebble in memory). | A store with a gap does not start. Markers in every sync showed it at first, and an [inventory](pebble-inventory.md) does now. | `TestNoDamageToOneFileLeavesUndetectedGap` |
| Without its manifest marker, Pebble creates a new database and replays only the newest log into it. | A real store logged `is_proved_complete=true`, and stopped only because one record was missing. | Once the store's own log exists, the database must exist. | `TestStoreKeepsItsFilesIfPebbleLosesItsManifest` |
| `accept-old-disk` lowered the recorded sequence, so the abandoned disk was admitted later, with a log that had diverged. | The replicas of one range held 2, 51 and 2 rows. | The accepted disk skips 2^32 sequences. | `TestOldStoreDirectoriesAreRefusedUntilAccepted` |
| `accept-old-meta` skipped a fixed number of ids, so accepting one copy twice issued the same keyspace and range ids. | A new, empty table returned the 2 rows of a forgotten one. | Stores remember the id counters, and the skip starts from those. | `TestOldMetaDirectoriesAreRefusedUntilAccepted` |
| Two meta nodes restored from block-level snapshots form a majority while the third is down. The third then started etcd beside them, with the last current copy. | It stayed unready without naming the cause. No loss occurred in 15 s; by reading, a snapshot from their leader would overwrite it. | Members record the run in which they saw a peer's sequence, and do not start beside a peer that lacks it. | `TestCurrentMemberWaitsBesideRestoredMajority` |
| An old store that had run under a copy of meta made the current meta look old. | `CREATE TABLE` failed, and the error recommended accepting a loss. | The disk's sequence is checked first. | `TestOldDiskFromACopyOfMetaIsRetired` |
| After a restart of all meta nodes, `range recover` could continue from a replica that had been removed, while a current one was on a store that nobody had given up. | By reading. | It stops while a dead store has not reported. | `TestRangeRecoveryWaitsForStoreThatHasNotReported` |
| After a restore of the whole cluster, a store's replaced directory asked for `accept-old-meta`, which admitted its diverged logs. | By reading. | A disk is old once another copy has registered later. | `TestDiskThatARestoreHasReplacedIsRetired` |
| Heartbeats named no process, so a paused store went on serving after its copy had registered. | By reading. | Meta refuses every process but the last one registered. | `TestProcessIsRefusedOnceItsCopyHasRegistered` |

`cluster status` and the fault tests also counted both halves of a joint configuration together, so a range
looked fully replicated while one more failure would end its quorum (`TestJointRangeWithDeadOutgoingVoterIsUnderReplicated`).

Comparing Pebble's sequence numbers across its logs would need no markers, but an ingest uses numbers
without a log record, so a gap proves nothing. The first form of the meta check also stopped a current member
beside an old copy that was itself waiting; `TestOldDiskDoesNotFormQuorumWithLaggingMember` caught that.

## Changed tests

| Change | Verdict |
|---|---|
| The chaos suite runs `remove-node` for a disk that it has destroyed | It was weaker than necessary: any unavailable range triggered it. A store must now also report that it awaits that disk. |
| The lost-log test waits for an entry that only the log holds | Stricter: it also requires the damage report. |
| The redo bound divides by the job's number of run copies | Equal. |
| The stragglers scenario has a slow worker instead of message loss | It requires the same events. A scenario now stops after as few as 8 seeds instead of 16. |
| The tests of deferred heartbeats, log damage, unknown commands and early speculative failures | As strict as the cases that first showed those faults. |

## Scope

Read line by line: in `internal/store`, the top-level files except read-ahead and idle memory, `raftlog`, `identity`, `multiraft`, `replica`,
`rafttransport`, `membership`, `rangestate` and the sweep of files; `internal/platform/poller` except its timer; in `internal/meta`, the registry,
the member, the oracle, the directory, range administration, keyspace creation and deletion, and the scheduler's planner,
merges and removals; the directory migration and the version handshake. etcd's ready loop was checked against
its source for the oracle's confirmation. Pebble's recovery was checked by experiment.

Not read: the source of etcd/raft and Pebble, `mvcc`, `dataservice` (and with it the claim check of G3), the rest of
`files`, and the scheduler's executor.

Two old file-level copies of meta beside a current one lost nothing on a real cluster. The asynchronous log write, the four
restart proofs, automatic merges and the oracle gave no finding.

## Second reading

Another reader went through the fixes above, the registry's shared heartbeat writes, the log's zero fill and the retention of fenced statuses,
looking also for refusals of a healthy node
after a crash, a power loss, a restore or the upgrade from 22dcf4d. The fixes gave no finding, and neither did G3's claim check or
the scheduler's executor. Four older faults turned up.

| Fault | Evidence before the fix | Rule now | Test |
|---|---|---|---|
| An original that was cut off from meta kept voting beside its copy, so two quorums could be disjoint. | By reading. | A Raft batch carries the first disk sequence of its process. A peer drops those below the highest that a batch or meta has shown it. | `TestSupersededProcessFormsNoQuorum`, on Raft cores only |
| A member that rejoined after `recover-meta` kept its records of the peers' sequences. A survivor from a backup then counted as old at its next start. | With such records, the survivor waited beside that member, and the two had no leader. | Rejoining a recovered cluster clears the records. | `TestMetaIsRecoveredFromItsLastMember` |
| A member that stopped within a second of a promotion had not saved the new voter. At its next start it asked only the other one. | With that one dead, it waited beside a live voter in some runs of the same test. | It also asks the running members in `--join`. | The same |
| A lock that outlasted the hint of its resolve made a store repeat the request without a pause for 20 ms. | One of 1,000 simulation seeds made no progress, since simulated time stood still. | The hint causes one retry per lock. | `TestLockThatOutlastsItsResolveIsRetriedOnce` |

A counter in meta could order a store's processes too, but a delayed registration would raise it without the process knowing.
The disk sequence needs no counter: meta admits a disk only at or above the sequence with which the last process started.

## Third reading

This one started from each caveat in the README and in `docs/`. Two of them led to [pebble-inventory](pebble-inventory.md) and to the
rules for two processes in [restart-proofs](restart-proofs.md). Two more described a loss or a leak.

| Fault | Evidence before the fix | Rule now | Test |
|---|---|---|---|
| Only a starting meta member checked for a restored majority. A paused one rejoined it. | With real processes, it saw a new leader within 2 s. By reading, a later snapshot would overwrite it. | Each connection of etcd's peer protocol is checked once, in both directions. | `TestRunningMetaNodeKeepsItsDataBesideRestoredMajority` |
| A gateway whose watch lagged served an account after `REVOKE` or `DROP USER` had returned, without a bound. | By reading. | A gateway uses its accounts for 250 ms after a linearizable read, and a revocation waits that long. This assumes that monotonic clocks differ in rate by under 10%. | `TestRevocationAppliesToGatewayWithStalledWatch` |

Acknowledgements from all gateways would make a revocation faster, but a dead gateway would then delay it by a whole etcd lease.

## Fourth reading

This pass read `multiraft`, `replica`, `raftlog`, `raftcommand`, `rafttransport`, `membership`, the poller, the sweep of files and meta's
removals, beside the source of etcd/raft 3.7.0 (`raft.go`, `rawnode.go`, `read_only.go`, the log and the progress tracker) and of
Pebble 2.1.7 (the commit pipeline, log rotation and replay, and flushable ingests).

| Fault | Evidence before the fix | Rule now | Test |
|---|---|---|---|
| With asynchronous storage writes, Raft sends vote requests before the candidate's term is synced, and two other votes elect it. After a crash during that sync, a restart with a valid proof could win the same term again. | Two replicas applied different commands at one index and term. | A vote request waits for the candidate's sync. An election takes one sync longer. | `TestCandidateThatLosesItsUnsyncedTermDoesNotLeadItTwice` |
| A replica that a snapshot creates as a learner skips recovery, and Raft lets a learner vote. A member that had missed a promotion could thus recreate a voter that an old disk had lost. | The voter returned at an earlier epoch with a shorter log, and was not recovering. | After the receiver has accepted the header, the sender confirms the learner's role through a read index. | `TestStaleSnapshotDoesNotRecreateVoterAsLearner` |

Recovering every learner would be simpler, but the repair of a dead store's replica would then wait for that store.

## Fifth reading

This pass read the fixes from cbbd12a to f369088, and had no finding. It ran no experiment beyond the upgrade test.

Read: `store/inventory` and the ingest markers; the takeover, fences and sync record in `identity` and meta's registry; in `multiraft` the recovery, fenced statuses,
deferred applies and sync waiters; the apply and the learner's snapshot in `replica`; and the divergence check and watch batching in `meta/member`.
Not read: reads and probes, `rafttransport`, the unchanged parts of those packages, and the source of etcd/raft and Pebble.

## What remains

These come from reading, and have no test.

- A store that stays cut off from meta throughout a restore of meta and of a peer ignores that peer until it is restarted.
- A meta member recognizes a restored majority only if it has seen a later sequence of both, which takes up to 0.5 s after their snapshots.
- A follower applies an acknowledged split before a snapshot or a removal deletes the child's rows, except in the three cases
  that [range-changes.md](range-changes.md#unapplied-splits) lists.
- The disk that a restore has replaced is recognized by timestamps, so a clock that was set back hides it.
