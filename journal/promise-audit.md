# Promise audit

The promises below were listed from the design and the docs by a model that wrote none of the product.
The whole check ran at 43c3b3d, found one product bug, and ran again at **86314ef**, after the fix.
No run at either commit gave a wrong answer or lost an acknowledged write.

## Runs

On 8-core VMs, three clusters at a time, except where stated.

| Run | 43c3b3d | 86314ef |
|---|---|---|
| `TestChaos`, seeds 1001 to 1200 | 200 of 200 | 200 of 200 |
| `TestChaos`, seeds 1201 to 1400 | 199 of 200 (failure 1) | 200 of 200 |
| `TestContinuousFaults`, from seed 1001 | 117 of 117 | 45 of 45 |
| `TestLedgerUnderFaults`, from seed 1001 | 81 of 81 | 36 of 36 |
| The other tests of `test/chaos`, with `-full` | 46 of 47 (failure 2) | 47 of 47 |
| Simulation, seeds 1,000,001 to 1,100,000 | Passed | Passed |
| Separate machines, see below | Passed | Passed |
| Tests of `cmd/rangefill`, `gateway` and `importer`, on one host | Passed | Passed |

At 86314ef the 400 `TestChaos` seeds recorded 1,888,018 statements and 306,188 transactions, 20,309 of them
with an unknown outcome, and 2,799 faults landed within a build. The ledger test recorded 59,327 acknowledged
transfers, all visible; 13,877 failed ones, none visible; and 282 with an unknown outcome, 161 of them visible.

## Promises

The results are for 86314ef.

| Promise | Check | Result |
|---|---|---|
| G1: one entry per row at every snapshot | Entry-by-entry comparison on every voter after each seed; hinted queries within one snapshot; whole-index reads in the ledger test | Holds |
| G1 for collated, case-insensitive unique and invisible indexes | Three new index kinds in `TestChaos`; the ledger test, with its own model of the collation | Holds |
| G2: "done" is durable | Power loss when `CREATE INDEX` returns, then a destroyed store: injected, and on separate machines | Holds. The ranges of a destroyed store answer only once it is declared lost. |
| G3: no write under an ended lease or a stale epoch is visible | `TestZombieIngest*`, `TestStoppedWorker`, the three rejection tests, simulation | Holds |
| G4: at most one checkpoint per subtask is redone | Row counts at the stores in the redo tests; checkpoints before and after real power loss | Holds, as a sum over the interrupted subtasks |
| G5: failure only by full rollback; no half-built index in use | Pause, cancel or crash before every owner write; probes of plans, hints and `SHOW INDEX` | Holds |
| G6: no acknowledged write is lost; an old or empty disk catches up | Final read of every history; `TestOldOrEmptyDiskDoesNotFormQuorum` | Holds |
| Faults cost only time: once they heal, the build ends and every range accepts writes | End of every `TestChaos` seed | **Violated at 43c3b3d** (failure 1); holds after the fix |
| Safety does not depend on clocks or pauses | Clock jumps and SIGSTOP in the seeds; `TestClockJumpsDoNotAffectContents` | Holds for wall clocks. Monotonic clocks were not skewed. |
| Statements on one row are linearizable; transactions have snapshot isolation | Porcupine and the event graph, on every history | Holds |
| Transactions over two tables are atomic; savepoints undo; `AUTO_INCREMENT` repeats no value | Ledger test: in every snapshot the balances equal the sum of the transfers | Holds |
| An SQL error means that nothing was committed | Histories and the ledger test | Holds |
| An unknown outcome closes the connection, and the statement is not repeated | `TestUnknownCommitOutcomeClosesConnection` | Holds, after about 60 s |
| UNIQUE: a duplicate rolls the build back with 1062, none enters later, NULLs never collide | Ledger test; `TestUniqueIndexUnderAllShortHistories` | Holds |
| An invisible index is maintained, and naming it is error 1176 | End of its `TestChaos` seeds; ledger test | Holds |
| A job and its row limit survive the client, the gateway and power loss | Separate machines; `TestBuildResumesAfterEveryProcessIsKilled` | Holds |
| An open transaction cannot block or corrupt a build | `TestOpenTransactionAcrossBuildMaintainsIndexOrFails`, `TestStalledGatewayMaintainsIndexOrFails` | Holds |
| Lost or corrupt runs and segments are replaced; a full disk pauses the build | Their named tests | Holds |
| A finished job leaves nothing behind | End of every seed | Holds |
| Writes resume within 5 s of a node's death | `TestWritesResumeAfterNodeDeath` | Holds: 3.41 s at worst, for a stopped store |
| An import is atomic, survives store and meta failures, and its partial data goes within 30 s | `TestImportIsAtomicUnderFaults` | Holds: dropped after 29.8 s, so without margin |
| Loss of a zone, rolling restart, node replacement, required credentials | Tests of `cmd/rangefill` | Holds |
| `FOR UPDATE`, `LOCK TABLES`, idle timeout, accounts, rejected clauses | Tests of `gateway` | Pass without faults; not checked under faults |
| Every safeguard matters | `TestRemovedSafeguardFailsNamedTest` | Holds, after failure 2 |
| Latency guard, throughput and sizing rules | Benchmarks | Not part of this audit |

## Failures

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

## Separate machines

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

## What the existing checks missed

- The recorded table has no text column and no transaction touches two tables. The comparison of index and
  table uses the product's codec, so it cannot see a wrong collation. The ledger test covers both. With
  three of G1's safeguards removed, it failed in one of two seeds.
- The index probes discard errors, so an index through which every query fails would have passed. They
  are also sparse: 2,182 of 17,204 comparisons in seeds 1001 to 1200 at 43c3b3d used the index.
- Still weak: an exit is excused if the process has logged any injected error, and the history's
  transactions never insert or delete a row.
