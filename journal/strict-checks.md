# Checks that were loose

A reading of the journal and the history listed checks that only logged a result, or had been loosened after a failing run. A model that had
written none of them restored each, or judged the original. The runs were on one shared 32-core host at a load average of 140 to 300.

## Now strict

| Check | Before | Now | Result |
|---|---|---|---|
| `TestWritesResumeDuringEachFault` | Logged its outages | At most 5 s, for root and for another account | 43 of 43 faults passed; the longest outage was 4.5 s |
| Index probes | Discarded all errors | An SQL error other than 1205, 1213 and 1317 fails the history | Found a bug in the probe, below |
| A node's exit in `test/chaos` | Excused by any injected error or hung disk in the process's log | Excused by its own message, or by an injected power loss | No exit failed it in 16 seeds and 15 named tests |
| The simulation's replicas beside a dead store | 2, if only two stores were alive | 3, which holds since 212263d | 4,199 of seeds 1 to 4,200 passed. Seed 506 found [a deadlock](bugs/removal-waits-for-its-own-effect.md). |
| The simulation's longest delay | 6 s | 12 s | The same runs. Each removed safeguard still fails. |
| Seeds per scenario | At least 8 | At least 16 | All 27 scenarios passed |
| The dashboard's view | 384 KiB for another input | `TestViewOfManySubtasksStaysSmall` has the original input and 256 KiB | Passed. The other input adds a full history, events and claims, and takes 343 KiB. |

**The probe sent invalid queries.** For a deleted row it searched for the value `0`, which is error 1235 for a `DATETIME`. It kept that sample and drew it again,
so probes of the unique index were lost without notice. Seed 3 of `TestChaos` failed on that. The probe now draws another row.

Two checks had already been replaced. `TestBudgetRecoversSoonAfterAStall` allows 30 windows, like the original test of a pacing policy that no longer exists.
`TestEachSubtaskRedoesAtMostOneCheckpointPerCrash` checks G4 per subtask; the tests on real processes check the sum, since stores count rows without their subtask.

## The original was wrong

| Change | Evidence |
|---|---|
| `garbage_collection_hold` may fail with either mismatch | The check compares a range's voters before it compares the index with the table. Each replica collects on its own schedule, so a deleted entry that has returned on only some of them is reported as a difference between replicas. With the safeguard, both errors fail the test. |
| `disk_full` is an allowed error | With one full disk and one dead store, no quorum can store a write. The original accepted a timeout there, but not the error that names the cause. The write must still be invisible. |
| Faults start once `churn` has connected | `churn` is the test's load generator. Like any command, it fails if it cannot reach meta at its start. No fault was removed, and an exit after that still fails the test. |
| The planned row count is within 0.1% | The plan samples fewer than 70,000 of 400,000 ranges, which the same test requires, so its count is an estimate. The scanned and ingested counts are checked exactly. |

## Not met

The suite removes a destroyed disk once a restarted store waits for it and a range is unavailable. Without that, a seed that overlaps a power loss with a lost disk
would hang, because the restarted store cannot prove that it has forgotten nothing ([restart-proofs](restart-proofs.md)). The expected failure
`double_power_loss_needs_operator` now shows that wait.

## Still weak

- Few recorded probes use the index in `TestChaos`, since the load ends 2 s after the build: 0 to 17 per seed in these runs. A final query through each index must succeed.
- No fault test was added for a loss of meta's unsynced writes, a stalled etcd log, a real full disk of meta, two lost disks of one role in a seed, overloaded ranges,
  splits by load, a split after an unapplied merge, or merged watch responses.

## Intermittent tests on a busy machine

| Test | Cause | Change |
|---|---|---|
| `TestKillEndsASlowIndexExpression` | It looked its statement up before that had started | It waits |
| `TestIndexThatLostWritesServesNoQuery` | Inferred: the set-up outlasted the scheduler's warm-up of 10 s, and balancing undid a move. With added delays the scheduler did move the ranges, but none of 92 runs failed. | The stores start before the table exists, the placement is confirmed, and each plan is logged |

## A workload for the bugs of 3bddb47

200 chaos seeds had passed on a release that lost updates without any fault. No workload used a result of one request in the
next: every increment was computed by the server, and no client derived an id. `TestExclusionUnderFaults` does both, and
leaves the values without a unique key, so that only the locks protect them.

Against 3bddb47, seeds 1 to 3 all fail: 24 increments are stored twice, and each seed has an id that belongs to another row.
Those three seeds did not book a seat twice or apply DDL twice. Both need a fault within a short interval, so the constructed
tests of those bugs remain the stronger check.

## Fault tests on an overloaded host

The full suite ran on 6e592a5 beside many other clusters, at load averages of 160 to 650 on 32 cores. Of 7 seeds each, 3 of `TestChaos`, 7 of
`TestContinuousFaults` and 6 of `TestExclusionUnderFaults` exceeded their 2-minute progress timeout. None reported a wrong answer.

To tell load from a regression, seeds of each ran on that commit and on a010777 at the same time. The two behaved alike: `TestContinuousFaults`
failed on both above a load of 200, where the workers, which have a low priority, kept losing their leases after the faults had ended. etcd's syncs
averaged 50 ms. At a load of about 100, the seeds of the last two tests all passed on c55f74d. No limit was changed.

So a host that starves its workers stops builds, and the suite needs a host on which it is the main load.
