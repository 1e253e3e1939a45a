# Checks of the fixes for version 7

## Histories and suites

| Check | Commit | Result |
|---|---|---|
| A recorded history under overlapping faults, against each promise that its recorder checks | 92694949 | No violation |
| `test/chaos -full`, one seed, six cores | 66d5be16 | 231 tests and subtests passed. The removals of `transaction_identity` and `oracle_confirmation` did not fail their named tests, so `make chaos` stopped before its other commands. |
| 103 scripts and 41 checks of earlier releases' bugs | 8c28366c | All passed. |

Both were [faults of the tests](undetected-safeguard-removals.md).

## Tests that failed in `make test`

| Test | Cause | Change |
|---|---|---|
| `TestSimulationFailsWithoutSafeguard/common_exclusive_timestamp` | I took it that the serial order prevents the same orphan, which [was wrong](undetected-safeguard-removals.md). My first guess, to remove `commit_validation` too, found no violation. | It runs without prefix markers, as before a finalization, and first requires 160 seeds to pass with the safeguard. |
| `TestPreviousReleaseWorksUntilFinalization` | A restarted meta node had not registered yet, so the refusal named it too. | It repeats the command, which must fail each time, until only the two old nodes are named. |
| `TestMajorityRestartsAfterTotalOutage` | The test stopped a new node before it had first been ready, so it had no restart proof (1 of 60 runs). | It waits until all three have registered (0 of 112). |
| Package `meta/member`: etcd could not decode a pair, in two runs at a load over 40 | Not shown. Tests damage a running member's file at offsets that they have read earlier, and a commit may reuse a free page meanwhile. About 90 later runs had neither a reused page nor the failure. | The offset is read again before the write. The cause was [reproduced later](bugs/member-tests-damage-moved-record.md). |

No independent reader has checked these four changes.

## The cost of the later fixes

`rangefill bench --scenario live --rows 100000000`, alternately on an idle 32-core AMD EPYC virtual machine. The differences are inside the release's spread.

| | 23a1ea9f | 96996fbc |
|---|---|---|
| Build, s | 7.12, 6.20, 4.16 | 5.06, 6.29, 6.06 |
| Write p50 with the index, ms | 3.57, 3.67, 3.50 | 3.64, 3.71, 3.39 |
| Guard held | 1 of 3 | 3 of 3 |

## A plan that depended on timing

`TestGateway/costs` failed once: it chose a scan of 3,600 rows over lookups that cost as much as 3,340. By reading, the table's size had been estimated while the last locks of its `INSERT` were unresolved, and was cached. That was not reproduced.
The script now reads the table and outlasts the cached estimate before its first plan. Its assertions are unchanged.

## The cost of the first fixes

Three alternating runs on one machine. Every statement was served, and every index verified. Runs on a contended host are in parentheses.

| | 23a1ea9f | 70179bc1 |
|---|---|---|
| `calm` build, s | 2.09, 1.78, (2.89) | 2.00, 1.94, 2.06 |
| `live` build, s | 3.86, 4.28, (44.9) | 5.84, 5.77, (7.83) |
| Write p50 with the index public, ms | 3.04, 3.29, (3.79) | 3.53, 3.53, (5.10) |
| Write p99 during the build, ms | 9.5, 11.4, (160) | 12.5, 11.8, (14.1) |
| Runs in which the guard held | 2 of 2 (and 0 of 1) | 2 of 2 (and 1 of 1) |

Later `live` runs on a noisy host took 5.38, 4.65 and 8.53 s on 23a1ea9f, and 4.54, 8.24 and 7.08 s on 5774c08a. In one of the latter, the write p99 during the build was 1,046 ms. The load generator's own send delay had a p99 of 938 ms then, so the whole machine probably stalled; that is not shown.

## The scripts of earlier releases' bugs

On db6cdb0f, 155 of 157 passed.

| Script | Result |
|---|---|
| `unique_build_admits_plain_duplicate` | It fails, and [MySQL behaves the same](bugs/unique-build-admits-duplicate.md). |
| `one_disk_loses_split_child` | Its setup timed out in four of four runs, and passed on 23a1ea9f. It runs two stores in turns for exactly two round trips, and `range split` now [first waits for a majority of the stores](bugs/recovered-meta-reissues-range-ids.md), so the split never started. A copy with three turns reached the same state as on 23a1ea9f, and kept every row. |

## `make chaos` on db6cdb0f

With one seed, `test/chaos -full` passed. Of the scripts, three controls failed, which only `-full` runs.

| Control | Cause | Change |
|---|---|---|
| `upgrade_keeps_invalid_rows` | Its `ALTER TABLE` now needs a finalized upgrade. | It runs under 23a1ea9f, and then writes the rounded value. An independent reader rejected a first version that omitted it. |
| `dropped_table_keeps_rewritten_copies`, also in 3 of 21 further runs | By reading, a segment that is dropped before a sweep has seen it in use stays for 30 s, as in 23a1ea9f. That is the script's timeout too. | It waits 5 s before the drop. The timeout is unchanged. |
| `snapshot_exceeds_full_disk` | [The write-ahead log outgrew its limit](bugs/wal-growth-exhausts-full-disk.md), and left too little space for the missed writes. | A full store truncates it. The script is unchanged. |

## The checks after the last fixes

The virtual CPUs waited for the host for up to 60% of the time, and the load average was 30 to 150. The product differs between e82a596e and 14ad4642 only in one check of `UPDATE` and two error messages.

| Check | Commit | Result |
|---|---|---|
| A recorded history with moving keys, under 56 power losses, kills, pauses, partitions and clock jumps | 14ad4642 | No violation in 54 checks |
| `test/chaos -full`, one seed, in two halves | e82a596e | Passed |
| The removals of rare safeguards, and the full rolling upgrade | 14ad4642 | Passed |
| `test/knownbugs -full`, only the 144 scripts that had changed since db6cdb0f | 14ad4642 | Two failed, as below, and pass after their correction. |
| The scripts of 23a1ea9f's bugs in schemas, backups, guards and recovery | 14ad4642 | All 99 passed. |
| Those of progress | 85ea1407 | 26 of 27 passed. |

`make chaos` has therefore not passed as one command on one commit.

| Failure | Cause | Change |
|---|---|---|
| `old_disk_trusts_previous_release_store` | It read the environment variable of another release than it requires. | It reads the right one. |
| The control of `old_disk_trusts_store_that_missed_rewrite` | It was the trigger of the open `old_disk_renames_complete_table`. | It copies the store after the rewrite. The main case is unchanged. |
| `lock_holding_waiters_overrun_timeout`, in an abandoned run at a load of 116 | Its setup got error 1205 at the 4,853rd lock. In the later run, its bug did not show. | None |
| `resumed_watches_delay_meta_failover`, in its original form | Not shown. Its setup lost a connection on 85ea1407, and an insert took 2.2 s against a limit of 2 s on 14ad4642, both at a load of 60 to 100. | None |

An independent reader has [checked the edits](edited-fault-tests.md).
