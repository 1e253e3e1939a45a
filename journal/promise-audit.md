# Promise audit

The fourth audit covers the changes from cbbd12a to **53331da**. A model that had written none of them ran it, and then wrote the fix of failure 1,
which another model read. No random run lost an acknowledged write or gave a wrong answer. Reading the code found one wrong answer.
The [third](#the-third-audit), [second](#the-second-audit) and [first](#the-first-audit) audits follow it.

## Runs

Each chaos run was `./chaos.test -binary ./rangefill -full -test.run NAME -seed N`. The earlier ones ran on 8-core virtual machines. Those at 53331da ran on one
shared 32-core virtual machine, with up to 16 clusters at a time and a load average of up to 140. Cells give passed runs of all runs.

| Test | f1d3062 | With the fix of failure 1 | 53331da |
|---|---|---|---|
| `TestChaos` | 40 of 40 | | 200 of 200, seeds 8001 to 8200 |
| Continuous faults, ledger, hot rows, batches, wide rows | 45 of 45 | 42 of 42 | 40 of 40 |
| `TestReplayOnMySQLUnderFaults`; `TestNamedLockUnderFaults` | | | 8 of 8 each |
| The named tests | 59 of 59 | 62 of 62 | 66 of 66 |
| Safeguard removals | 12 of 12 | | 15 of 15 |
| Simulation | | At least 19 seeds failed (failure 2) | 100,000 of 100,000, from seed 8,000,001 |
| Its scenarios `disk_loss_during_moves`; `disk_loss_under_churn` | | 2,100 of 2,100; 3,000 of 3,000 | 1,200 of 1,200 each |

Seeds 8001 to 8200 recorded 1,681,972 statements and 303,599 transactions, 8,761 of them with an unknown outcome, and 1,399 faults landed within a build.

## Promises

The promises of the earlier audits still apply. These are new or rest on changed code.

| Promise | Check | Result |
|---|---|---|
| G1 to G6 with parallel commits, skipped locks and seeks, and deferred applies | Their tests in [guarantees.md](../docs/guarantees.md); the comparison of all voters after each seed | Hold |
| G7 under faults | The replay on MySQL 8.4 | Holds |
| An acknowledged parallel commit survives although no key records it | `TestStagedCommitsSurviveWithoutTheirGateway`: power loss, churn, a new index or a dropped one, then garbage collection | Holds |
| A parallel commit appears below no read that has missed it | Histories; `TestDroppedIndexCommitsNothingBelowItsReaders` | **Violated before 4cfd7cb** (failure 1) |
| No duplicate passes the validation of a unique index | `TestParallelCommitAcrossValidationAddsNoDuplicate` | Holds; fails without `staged_read_tracking` |
| `DROP INDEX` of an index without a quorum loses no row | `TestIndexWithoutQuorumIsDroppedWithoutLoss` | Holds. The statement takes 63 s. |
| A gateway accepts no timestamp from a deposed oracle | `TestDeposedMetaLeaderCausesNoStaleRead`: paused and partitioned, with and without reachable followers | Holds; fails without `oracle_confirmation` |
| A gateway accepts no read from a deposed leader | `TestDeposedRangeLeaderCausesNoStaleRead` | Holds; fails without `follower_confirmation` |
| A revocation holds on every gateway once it returns | `TestRevocationHoldsOnIsolatedGateway` | Holds. It relies on the rates of monotonic clocks, which were not skewed. |
| A named lock has one holder, and ends with its connection | `TestNamedLockUnderFaults`: overlapping faults of gateways and meta nodes | Holds |
| Writes resume within 5 s of a node's death | The outages below, now also for an account other than root | Holds |
| A store and a copy of its disk never form two quorums; a split survives a snapshot of its parent | The restart tests, and the simulation's scenarios with lost disks | Hold, except in the cases that [range-changes.md](range-changes.md#unapplied-splits) lists, which no test covers |

Read without a finding: the recovery of parallel commits against schema leases, scans, validation and the lock sweep; both confirmations; deferred locks and the append filter;
deferred applies; the shared Raft connection; merged watch responses; and unapplied splits. The order in which etcd publishes its leader was not checked against its source.

## Failures

**1. One snapshot returned two values of a row (product, wrong answer).** An `UPDATE` takes its commit timestamp. A later snapshot reads the index, so only the row's lock is staged,
and the gateway dies. After `DROP INDEX` or `TRUNCATE TABLE`, recovery counted the deleted index's key as staged and committed the row below that snapshot, which read 105 and then 7.
The written argument said that nothing depends on a dropped index, and overlooked the reads that it had already served. The simulation drops indexes, but had not found it.

| Fix (argued; only the last was built) | Objection |
|---|---|
| Roll back, or commit at a new timestamp | The commit may have been acknowledged. |
| Make the row's range refuse older snapshots | It fails readers that never used the index, and needs new replicated state. |
| Fail a transaction whose index has been dropped | It needs a clock or a round trip per statement, and two snapshots could still disagree. |
| **Resolve the table's locks before deleting the index** | Chosen. |

`DROP INDEX` now needs a quorum of every range of its table. A dropped table's indexes wait for the garbage collector, so one without a quorum blocks it until `range recover`.
One case remains, which has no test. An index without a quorum is deleted after a failed sweep, once no gateway reports an older snapshot. A gateway that is paused or cut off from meta
for longer than its reader hold lasts reports none, and could then see the wrong answer.

**2. The simulation reported a leaked keyspace after that fix (test).** It expected `DROP TABLE` to delete the indexes at once, and never checked the table's keyspace.
It now waits for the garbage collector and requires that all are deleted. The 19 seeds pass.

## Longest outages on one host

Seconds without a write to some one of 20 ranges, from one run of `TestWritesResumeDuringEachFault` at 53331da. Partitions give the worst of three directions.
The other account writes one row, and also needs the lease on its gateway's accounts.

| Fault | Store | Meta leader | Meta leader, other account |
|---|---|---|---|
| SIGKILL | 0.6 | 1.3 | 1.3 |
| Power loss | 0.3 | | |
| SIGSTOP | 3.7 | 2.4 | 2.3 |
| Empty disk; old disk | 0.3; 0.3 | 1.1; 1.4 | 1.1; 1.4 |
| Full; hung; slow disk | 0.2; 3.8; 0.5 | 1.4; 0.1; 0.1 | 1.3; 1.6; 0.5 |
| Partition from all nodes; from meta; from the stores | 3.7; 0.1; 2.5 | **5.0**; 1.4; 0.2 | 4.9; 2.3; 0.1 |
| Cut from the gateways; from the workers | 3.7; 0.2 | 3.8; 0.2 | 3.8; 0.1 |
| Slow network, delayed and duplicated requests, clock jump | 0.3 | 0.2 | 0.1 |

The 5.0 s is for a meta leader that sends but receives nothing. That took 3.5 s at f1d3062, and the difference was not investigated. A hung store disk took 4.0 s there.

## Separate machines

The cluster and the command are those of [failover.md](failover.md#method), for 320 to 330 s, with an account other than root and churn at 2 operations/s.
Of the fault runs, only these use the default binary, in which the poller also reads the Raft connections that a store has dialled.

| Fault | Longest outage at 95d4193, s | At 53331da |
|---|---|---|
| The meta leader is cut from its followers | 1.6 | 1.5 |
| A store is cut from the other stores; receives nothing from them | 2.6; 2.7 | 2.7; 2.5 |
| A store is cut from the gateways | 4.0 | 4.0 |
| A store's disk is limited to 20 IOPS | 3.1 | 1.4 |
| A store loses power | 1.1 | 1.1 |
| A zone falls silent | 3.7 | 3.6 |
| Meanwhile another store has no power for 3 s | 4.7 | 5.3 |
| A gateway is paused for 12 s: through it; through the other | 13.6; below 1 | 12.2; below 1 |
| A store's packets are lost, duplicated and reordered | Below 1 | Below 1 |
| All stores and meta nodes lose power in turn, and restart about 10 s after the first | 15.9 | 15.7 |

Both histories passed. That of 53331da has 350,268 statements, 22,402 transactions and 809 comparisons through an index. Six builds verified, and the table matched its indexes on 342 replicas.

## Not run

`make demo` and the README's commands, the upgrade from 22dcf4d at 53331da, random SQL without faults, and the latency guard. No fault test reaches the rate at which watch responses are merged.

## The third audit

The third audit followed the rewrite of storage, recovery and the SQL engine. A model that had written none of that code ran it.
No run with faults lost an acknowledged write or gave a wrong answer. One left a range unavailable, and reading the code
found wrong answers for quotients.

### Runs

Measured on one shared 32-core virtual machine, at a load average of 45 to 225, with about 10 to 15 clusters at a time. Each run was
`./chaos.test -binary ./rangefill -full -test.run NAME -seed N`. Cells give passed runs of all runs.

| Test | 204791a to 04c9259 | 35b94f9 | 90de42d, which adds only the fix of failure 3 |
|---|---|---|---|
| `TestChaos` | 31 of 31 | 56 of 56, seeds 6001 to 6056 | 179 of 179, seeds 6057 to 6235 |
| Continuous faults, ledger, hot rows, batches, wide rows | 143 of 143 | | 5 of 5 |
| `TestReplayOnMySQLUnderFaults` | 67 of 67 | 4 of 4 | 5 of 5 |
| The named tests | 57 of 57 at 204791a; 55 of 57 at 3f92789 (failures 1 and 2) | 57 of 57 | |
| The case of failure 1, after its fix | 39 of 40 (failure 2) | | |
| Safeguard removals | 12 of 12 | 12 of 12 | |
| `go test -tags gms_pure_go ./test/upgrade` | Passed | | Passed |

Seeds 6001 to 6235 recorded 1,974,574 statements and 371,938 transactions, 11,072 of them with an unknown outcome, and 1,645 faults landed within a build.
The replay compared 1,159,252 responses with MySQL 8.4. Its clients read 31,762 cursors, and 147 builds succeeded while as many had to roll back.
Its first 7 seeds used only the default isolation level, and its first 27 had no deliberate restart beside a dead store.

### Promises

| Promise | Check | Result |
|---|---|---|
| G1 to G5 | Their tests in [guarantees.md](../docs/guarantees.md); in the replay, unique, prefix and expression indexes over a collated key with a UUID | Hold |
| G6; an SQL error commits nothing; an unknown outcome is all or nothing | Every history; the replay's list of commits and final rows | Holds |
| A store with a restart proof serves beside a dead peer | `TestStoreServesAfterRestartBesideDeadPeer` | **Violated before 04c9259** (failure 1) |
| G7 under faults and builds | The replay: rows, affected-row counts and duplicate-key errors | Holds |
| G7 for a quotient compared with a subquery | 219 generated queries on both servers | **Violated** (failure 3); 9 still differ |
| `FOR UPDATE` alone, or `SERIALIZABLE` alone, orders writers; a snapshot has every acknowledged commit | The replay's commits have one serial order | Holds |
| Savepoints; a cursor keeps its result while the transaction writes | The replay | Hold |
| One failed store or meta node needs no operator | `TestWritesResumeDuringEachFault` | Holds |
| The README's cluster commands, backup by copy, rolling restart, `range recover`, `cluster recover-meta` | By hand at 6945f17 on 2 million rows, with sums and `index verify` | Hold |

The replay failed on a stale index entry with `read_tracking`, `transaction_identity`, `read_sequence` and `primary_key_read` removed together.
It passed its one seed without `schema_lease_wait`, `activation_timestamp` and `garbage_collection_hold`, so it does not replace their named tests.

### Longest outages

Seconds without a write to some one of 20 ranges, with 4 stores and one fault of at least 12 s. Each is the worst of two runs, or of one run per direction for partitions.

| Fault | Store | Meta leader |
|---|---|---|
| SIGKILL | 0.4 | 1.4; 1.8 in `TestWritesResumeAfterNodeDeath` |
| Power loss | 0.2 | |
| SIGSTOP | 3.4 | 2.4 |
| Empty disk; old disk | 0.5; 0.9 | 1.4; 1.4 |
| Full; hung; slow disk | 3.9; 3.9; 0.3 | 1.6; 1.1; 0.1 |
| Partition from all nodes; from meta; from the stores | 3.8; 0.2; 3.0 | 2.4; 2.4; 0.1 |
| Cut from the gateways; from the workers | 3.7; 0.2 | 3.9; 0.2 |
| Slow network, delayed and duplicated requests, clock jump | 0.2 | 0.2 |
| All nodes of the role without power for 15 s (one run) | 15.5 | 15.6 |

A first version used the suite's random partitions, and their outages lasted the whole 15 s. Their sides can cut off a quorum or both gateways, so the test now isolates one node.

### Failures

1. **One of 21 ranges waited for a dead peer despite a relayed status (product, availability).** The third replica audits one range a second, and
   freed a relayed status if meta listed neither store as dead. That is so from the restarted store's registration until meta notices the second death, here for 2.4 s.
   The cause was inferred: the tenth audit was due in that interval, and range 10 was stuck. `TestRelayedStatusStandsForVoterOnlyIfItKeptItsFence` now includes an audit and
   fails before 04c9259, which keeps a status for at least 3,000 ticks. A model that did not write that commit read it and found no fault.
2. **Two port collisions (local clusters).** Reservations lived under `$TMPDIR`. Both times, another reservation directory had a link for the stopped node's port, created
   while it was down. Fixed in d929daf; the second collision was with an older binary. The first audit had blamed the environment.
3. **`n / d = (SELECT MAX(n / d) ...)` matched four rows, and in MySQL one (product, wrong answer).** Both sides were rounded to four digits, also for `ANY` and `ALL`.
   90de42d keeps the digits, and 9 instead of 97 of the 219 queries differ. Those compare an aggregate of quotients with a subquery by `IN` or `=`; one of them agreed before.
   Outside that set, `IN` still rounds where MySQL's plan does not. With an index on the quotient, MySQL's own answers change, so that case has no reference.

### Not run

Separate machines, real power loss, the simulation, `make demo`, `GET_LOCK` under faults, and outages for faults of gateways or workers.

### History check on virtual machines

An author of the code, not the auditor, ran `historycheck` against 3 meta nodes, 5 stores, 2 workers and 2 gateways on separate machines,
with 1 million rows, a build and churn, before e1cc4f7. The faults were a store cut from the gateways, a disk capped at 20 IOPS, a power loss of all
stores, one of all meta nodes, and a killed store followed by another's power loss. No range was unavailable 7 s after the last.
The history (34,897 statements, 3,885 transactions, 466 comparisons) had no violation.

## The second audit

The promises below were listed from the design and the docs by a model that wrote none of the product.
The whole check ran at e535a94, found one lost write in the SQL layer, and ran again at **f3b25ae**, after
the fix. No run with faults broke a guarantee. An [earlier audit](#the-first-audit) predates one-phase commit,
forwarding, the Raft WAL and frames.

### Runs

On 8-core AMD EPYC virtual machines, three clusters at a time, except where stated.

| Run | e535a94 | f3b25ae |
|---|---|---|
| `TestChaos`, from seed 3001; from seed 4001 | 216 of 216 | 216 of 216 |
| `TestContinuousFaults`, `TestLedgerUnderFaults`, `TestHotRowsUnderFaults` | 72 of 72 each | 24 of 24 each |
| The other tests of `test/chaos`, with `-full` | 52 of 52 | 52 of 52 |
| Simulation, 100,000 seeds from 3,000,001; from 4,000,001 | Passed | Passed |
| Separate machines, see below | Passed | Passed |
| Tests of `cmd/rangefill`, `gateway`, `importer`, `txn`, `kvclient`, `replica` and `raftlog`, on one host | Passed | Passed |
| Random SQL against MariaDB, about 500 to 1,000 statements per seed | 39 of 40 (failure 3) | 81 of 81; in one, MariaDB is wrong |

At f3b25ae the `TestChaos` seeds recorded 1,258,978 statements and 220,940 transactions, 11,695 of them with an
unknown outcome, and 1,512 faults landed within a build. The ledger test recorded 128,193 acknowledged transfers,
all visible, and 17,294 failed ones, none visible. The hot-row seeds recorded 445,941 acknowledged appends through
182 builds; their gateways counted 367,730 one-phase commits, 30,027 fallbacks and 193,197 forwarded statements.
Speculative reads, lazy commits and WAL replays have no counter. The removals below show that the first and the
last are exercised.

### Promises

The results are for f3b25ae.

| Promise | Check | Result |
|---|---|---|
| G1: one entry per row at every snapshot, also for collated, unique and invisible indexes | Entry-by-entry comparison on every voter after each seed; reads through the index within one snapshot | Holds |
| G1 when a one-phase commit arrives after a scan, on a leader or a follower | `TestOnePhaseCommitAfterBuildMaintainsIndex`, `TestOnePhaseCommitsAfterFollowerScansMaintainIndex`, simulation | Holds |
| G2: "done" is durable | Power loss when `CREATE INDEX` returns, then a destroyed store: injected, and on separate machines | Holds. The ranges of a destroyed store answer only once it is declared lost. |
| G3: no write under an ended lease or a stale epoch is visible | `TestZombieIngest*`, `TestStoppedWorker`, the three rejection tests, simulation | Holds |
| G4: at most one checkpoint per subtask is redone | Row counts at the stores in the redo tests; checkpoints before and after real power loss | Holds, as a sum over the interrupted subtasks |
| G5: failure only by full rollback; no half-built index in use | Pause, cancel or crash before every owner write; probes of plans, hints and `SHOW INDEX` | Holds |
| G6: no acknowledged write is lost; an old or empty disk catches up | Final read of every history; `TestOldOrEmptyDiskDoesNotFormQuorum` | Holds under faults. **Violated at e535a94** by one kind of `UPDATE` (failure 3). |
| An entry in the Raft WAL survives power loss | Injected and real power loss under load | Holds. A torn frame is tested only by a unit test. |
| A read sees exactly the commits at or below its timestamp, one-phase commits included | Hot rows: repeated point, span and index reads in one snapshot | Holds |
| A write without a snapshot, or in a commit group, takes effect at one instant | Hot rows: appends, unmatched conditions and duplicate-key errors fit one serial order | Holds |
| A forwarded statement runs at most once; a lost response closes the connection | Hot rows; `TestHomeGatewayFailsMidStatement` | Holds |
| A lost lazy commit changes no outcome | Hot rows, with gateways that drop them | Holds |
| The lock sweep skips only ranges without locks | Seeds with 1 s of retention; the garbage-collection test of `txn` | Holds. Only the latter detects a wrong skip. |
| Faults cost only time: once they heal, the build ends and every range accepts writes | End of every `TestChaos` seed | Holds |
| Safety does not depend on clocks or pauses | Clock jumps and SIGSTOP in the seeds; `TestClockJumpsDoNotAffectContents` | Holds for wall clocks. Monotonic clocks were not skewed. |
| Statements on one row are linearizable; transactions have snapshot isolation | Every recorded history | Holds |
| Transactions over two tables are atomic; savepoints undo; `AUTO_INCREMENT` repeats no value | Ledger test | Holds |
| An SQL error means that nothing was committed | Histories, the ledger and hot rows | Holds |
| An unknown outcome closes the connection, and the statement is not repeated | `TestUnknownCommitOutcomeClosesConnection` | Holds, after about 60 s |
| UNIQUE: a duplicate rolls the build back with 1062, none enters later, NULLs never collide | Ledger test; `TestUniqueIndexUnderAllShortHistories` | Holds |
| An invisible index is maintained, and naming it is error 1176 | End of its `TestChaos` seeds; ledger test | Holds |
| A job and its row limit survive the client, the gateway and power loss | Separate machines | Holds |
| An open transaction cannot block or corrupt a build | Its two named tests | Holds |
| Lost or corrupt runs and segments are replaced; a full disk pauses the build | Their named tests | Holds |
| A finished job leaves nothing behind | End of every seed | Holds |
| Writes resume within 5 s of a node's death | `TestWritesResumeAfterNodeDeath` | Holds: 3.58 s at worst, for a stopped store |
| An import is atomic, and its partial data goes within 30 s | `TestImportIsAtomicUnderFaults` | Holds: dropped after 29.4 s, so without margin |
| Loss of a zone, rolling restart, node replacement, required credentials | Tests of `cmd/rangefill` | Holds |
| Cached plans, indexes and the gateway's own operators do not change an answer | Random SQL against MariaDB, each shape with four sets of literals | **Violated before 06399f8** (failures 1 and 2). No difference remains in the sample. |
| A forwarded statement keeps its session; `FOR UPDATE`, `LOCK TABLES`, accounts | Tests of `gateway` | Pass without faults; not checked under faults |
| An overloaded range queues commits at the gateway; a busy range splits | Unit tests of `kvclient`, `replica` and `scheduler` | Pass. No fault test aims at either; churn covers the split itself. |
| Every safeguard matters | `TestRemovedSafeguardFailsNamedTest`, and the table below | Holds |
| Latency guard, throughput and sizing rules | Benchmarks | Not part of this audit |

### Failures

All three came from random statements without faults. The existing comparison with MariaDB had no
`NOT IN` subquery and no multi-table write. Each round of new seeds found rarer bugs, so more probably remain.

1. **`NOT IN (SELECT ...)` ignored NULLs** if the inner column had an index, so `CREATE INDEX` changed
   answers. Fixed in 06399f8.
2. **A hash join with a constant in its key missed rows** that are equal under the collation. Fixed in 06399f8.
3. **An `UPDATE` with a join reported success and dropped a change** from `'E'` to `'é'`, or between two
   large JSON integers. The engine skips a row whose old and new values are equal under the plan's types.
   Tables report exact types for this purpose, but the projection that restores the column order of a
   reordered join did not. Fixed in f3b25ae; the new lines of `testdata/updates.sql` fail before it.

MariaDB itself sometimes matches rows for `NOT IN` over a subquery that contains NULL. Each such difference was checked by hand.
Four faults of the tests are in [bugs-found-by-fault-tests.md](bugs-found-by-fault-tests.md).

### Would the checks notice?

Each safeguard was removed by a temporary patch, between 7d12c04 and 071da7b.

| Removed | `TestHotRowsUnderFaults` | Other test that fails |
|---|---|---|
| The refusal of a commit below a read | Fails, 1 of 1 seeds | `TestOnePhaseCommitAfterBuildMaintainsIndex` |
| A read's wait for an appended commit | Fails, 1 of 1 | |
| The check of a speculative read at apply | Fails, 1 of 1 | |
| The second read that confirms a speculative one | Fails, 1 of 1 | |
| The WAL's sync; its replay | Fails, 1 of 1 each | |
| Sending a forwarded statement only once | Passed 3 seeds; fails 1 of 1 since faults aim at that step | `TestHomeGatewayFailsMidStatement` |
| Tracking of scans | Passes 2 seeds | `TestOnePhaseCommitAfterBuildMaintainsIndex`, 4 of 4 runs |
| Tracking of followers' reads only | Not run | The same, 2 of 4; the new `TestOnePhaseCommitsAfterFollowerScansMaintainIndex`, 4 of 4 |
| The rollback of the primary key before reporting an error | Passes 3 seeds | `TestOnePhaseCommit` |
| The conflict of a member whose group failed | Passes 3 seeds | `TestTransactionsOnACluster` |
| The lock probe's scan | Passes 2 seeds | `TestTransactionsOnACluster` |
| The oracle's check of its leadership | Not run | `TestPausedLeaderGrantsNoStaleTimestamp`, 3 of 3 |

### Tests that changed since f2cd0e5

No seed, size, timeout or fault schedule of an existing seeded chaos test changed. Ports to new interfaces are omitted.

| Test | Change | Judgement |
|---|---|---|
| `TestViewOfALargeClusterStaysSmall` | 384 KiB instead of 256, for a view with more content | Looser; no guarantee depends on it |
| `TestPolicyRecoversWhenLatencyDoesNotDependOnTheBuild` | 120 windows to recover instead of 30 | Looser: recovery may be four times slower |
| Other tests of `admission` and of pacing | New expected values | They describe a new policy; the latency guard's bound is unchanged |
| `TestLayoutOfTwelveBillionRowsIsBounded` | Row count within 0.1%, no longer exact; a new bound on visited ranges | Looser in the first, because the count is now sampled |
| `TestStatusForecastsRemainingTime` | Three exact cases became whole modelled builds, within 20% | Not comparable; it now tests the promise itself |
| `TestStoppedWorker` | Slows the successor once its claim is seen | As strict |
| `TestLeaderRefusesWritesBeyondItsBacklog` | The default tick | As strict: same burst and assertions |
| `TestPausedLeaderGrantsNoStaleTimestamp`, `TestLogMatchesMemoryStorage`, `TestOldDiskDoesNotFollowDeposedLeader` | A response is required; power losses; waits for the pause | Stricter |
| `testCommitGroups`, `testFailedGroup` | Detect a group by inherited writes | As strict |
| The reference model of `mvcc` | Extensions without a lock; one-phase commits | Follows the protocol, and is wider |
| The test machine of `replica` | Refuses to fetch a damaged file | As the real store does |
| `TestCallToPausedPeerFailsAndConnectionRecovers` | No Raft class | Replaced by the same test for frames |
| The duplicate-request fault | Per frame, not per batch; timestamps too | As strict at the suite's load |
| Simulation, differential, block and sort tests | More shapes, so a seed draws other data | Wider. The simulation now commits about a third of its writes in one phase. |
| `collations.sql`, `numbers.sql` | One case names a binary collation; one expects values instead of an error | As strict |
| `test/scale/one-host.sh` | Measures idle use after 40 s instead of 5 | A measurement, not a check; it now omits the first lock sweep |

### Tests that changed between fb44a4c and f6a38aa

A model that did not write these changes checked them.

| Test | Change | Judgement |
|---|---|---|
| The scheduler's damage tests (2fdc677) | Those of the withdrawn moves were removed | As strict for the remaining code: `two_damaged` and `all_damaged` require that nothing moves. The expected failure had lost its clusters of 3, 5 and 9 stores, which are restored. |
| `TestRebuiltEngineMatchesReference` (2fdc677) | `make test` runs it without the race detector | The same assertions |
| The tests of `meta` (f6a38aa) | Ports 2000 to 9999, below those of local clusters | As strict: no assertion or timeout changed |
| The differential fuzzer (9add730) | Excuses 3144 only where MySQL alone fails | Stricter |
| `TestNoHistoryIsAdmittedWithoutAcknowledgedChange` | Copies just before a write; skips a history whose stores are all removed | Stricter. 87cb8d8 dropped two initial clusters, and 3141414 restored them. With the default bounds it also passes without the skip. |
| `DROP INDEX IF EXISTS` in `TestDropsTakeEffectButNothingIsAcknowledgedWithoutMajorityOfStores` | Removed by 87cb8d8, restored by 0a57efb | As strict: the test fails if only that statement omits the wait |
| `TestRecordsOfInvisibleDirectoriesAreKept` (7226d22) | Goes through `MapSharedCounters` | Was looser: it passed with a limit of 3 records instead of 1,024. It tests both sides of the limit again. |

With the product part of 22e0065 reverted, three statements of `id_allocation.sql` fail. With the gateway's part of 87cb8d8 reverted
(the rest is a message and a comment), the test of drops above fails.

### Separate machines

Four 3-core machines (3 meta nodes, 4 stores, 4 workers, 3 gateways), the default binary, 3 million rows in 200
ranges, churn at 5 operations/s, and `historycheck --clients 48 --interval 10ms` on a fifth throughout. At f3b25ae:

1. All four lost power after 1,057,912 scanned rows and again after 521,680 ingested rows. The job kept
   its checkpoints and became public.
2. A unique index on a collated expression was built through two symmetric and two one-way partitions, one
   machine's power loss, and packet loss with duplication and reordering.
3. All four lost power within 1 s after a third `CREATE INDEX` returned, and one was then destroyed.

After `cluster remove-node`, all three indexes verified under load. The history (126,020 statements, 17,394
transactions, 483 unknown outcomes) had no violation, and the table matched the indexes on 1,143 replicas.
On these machines a direct write survives power loss even without a sync, so only the injected power loss
tests the WAL's sync.

## The first audit

It ran at 43c3b3d and, after one fix, at 86314ef: 400 seeds of `TestChaos` each time, the other fault tests and the
simulation. No run gave a wrong answer or lost an acknowledged write.

### Failures

**1. A range without a leader, permanently (product).** In seed 1348 all stores lost power while a range
had a learner. From then on every request to that range timed out, with all four replicas alive, and the
build stalled on a lock. The wrong first guess was the one-way partition just before the stall; the
history showed that the range had been silent since the power loss, 30 s earlier.

A restarted replica votes only for a log at least as recent as those that its peers report. It waited
only for voters, but also recorded a learner that answered in time. A leader sends an entry before it
syncs it, so a learner can hold an entry that every voter has lost. No voter then qualifies, and a learner
cannot campaign. This cause was inferred from the source, because the logs hold no log positions.
`TestRestartedVotersElectLeaderDespiteLongerLogOfLearner` builds that state; it fails before dea1374
and passes after it.

The fix discards the positions of members that are not voters in the newest known descriptor. That is
safe because no quorum of that descriptor counts them, and recovery never waited for them, so it could
already end without their positions. The bug appeared in 1 of 400 seeds, so the regression test is
stronger evidence for the fix than the passing seeds are.

**Suspected, from reading the source only:** the same deadlock seems possible if the sole holder of such an entry
is an incoming voter that has not learned that its promotion committed, while another voter has. It
would cost availability, not data. No run showed it. A constructed log later did, and it is fixed: see
[raft-scheduling.md](raft-scheduling.md).

**2. A safeguard test expected an error that no longer reaches clients (test).** Without `ingest_sync`,
the named test still failed, but by a timeout: stores now try to repair a damaged replica instead of
returning `FILE_NOT_FOUND`. Repair would also hide a file that only one replica had lost. The named test
keeps its assertions and now also fails if any store logs damage. It passed 20 of 20 runs at 43c3b3d.

**3. A port collision (environment).** One single-host run of `TestFailureAtEveryStage` could not start a
node. Port reservations live under `$TMPDIR`, and other clusters on that host used another one.

### Separate machines

Four 2-core VMs (3 meta nodes, 4 stores, 4 workers, 2 gateways), the default binary, 3 million rows in 200
ranges, churn at 5 operations/s, and `historycheck` on a fifth VM throughout. At 86314ef:

1. All four lost power at 1,017,457 scanned rows and again just after 525,421 ingested rows. The job kept
   its checkpoints and became public.
2. A unique index on a collated expression was built through two symmetric and two one-way partitions.
3. All four lost power within 1 s after a third `CREATE INDEX` returned, and one was then destroyed.

After `cluster remove-node`, all three indexes verified under load; the collated one took 59 s. The history
(25,793 statements, 3,730 transactions, 153 unknown outcomes) had no violation, and the table matched the
indexes on 1,173 replicas.

At 43c3b3d the same steps passed with 23,564 statements and 3,417 transactions. There, `index verify` of
the collated expression index was cancelled after 40 s while the cluster was under load and repair, and
passed in 14 s once idle.

### What the existing checks missed

- The recorded table has no text column and no transaction touches two tables. The comparison of index and
  table uses the product's codec, so it cannot see a wrong collation. The ledger test covers both. With
  three of G1's safeguards removed, it failed in one of two seeds.
- The index probes discard errors, so an index through which every query fails would have passed. They
  are also sparse: 2,182 of 17,204 comparisons in seeds 1001 to 1200 at 43c3b3d used the index.
- Still weak: an exit is excused if the process has logged any injected error, and the history's
  transactions never insert or delete a row.

## Long runs after the fixes

| Check | Commit | Result |
|---|---|---|
| `test/chaos -full`, seeds 42000 to 42049, at a load average of up to 320 | 12d09bf | All tests passed, with 450 seeded runs. |
| Simulation, seeds 9000000 to 9099999 | 15bbc71 | [One failure](bugs/removal-of-old-disk-removes-node.md) |
| The independent model tester of histories: 2,388,928 operations and 1,094 faults | f6a38aa | No violation; a separate script found [an open transaction after a failed commit](bugs/failed-commit-leaves-transaction-open.md). |
