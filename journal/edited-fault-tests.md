# Edited fault tests since 23a1ea9f

An independent model, which wrote none of the changes, read every removed or changed line of the fault tests up to 5bd9faea.
It also compared the scripts in `test/knownbugs` with the testers' originals. Renames, lint fixes and added cases are not listed.

| Test | Change | Verdict |
|---|---|---|
| `TestPauseAdaptsToOverlappingWriters/1m0s` | It required the starved switch, and writers' waits of at most 750 ms. It now requires success, and that bound for readers. | **The writers' limit is looser: 60.1 s.** Not restored: a switch needs a moment without writers, which overlapping ones leave only if new ones wait. `TestFirstAttemptDelaysLongWritersOnlyForItsPause` keeps the 750 ms for the first attempt. |
| Simulation, `foreign_keys` | The child commits before the parent's first prewrite, instead of after its commit timestamp. | **Weaker, restored** as `foreign_keys_with_late_children`. Before a finalization, that order shows an orphan without `common_exclusive_timestamp` (seed 29). It passes 160 seeds with it. |
| `TestRowOutlivesItsGatewayAndIndex` | `shop.orders` could no longer lose its quorum beside the index. | **Weaker, restored.** It passes. |
| `TestPreviousReleaseWorksUntilFinalization` | It waits for the nodes' registration before the refused finalization. | **Weaker, restored:** the command must also be refused at once. Only the list of names needs the wait. It passes. |
| `serial_order.sql` | A write by `name` that must commit became one by `id`. Other edits fail earlier, or add a level. | **Weaker, restored.** It passes. |
| `upgrade_keeps_as_of_early` | A time long before a failover is read only with `as_of_accepts_estimates`. | Weaker, with the product: [no conversion exists](bugs/as-of-lacks-anchors.md#the-time-under-23a1ea9f). Without the variable, that read must again be right, or else refused. |
| `connectors_support.py` | It omits MySQL's clients if they are not installed. | Weaker only on such a host; `make` installs them. |
| `TestBackupAndPastSnapshotOutlastForcedCommit` | It expected the first backup to fail. `shop.orders` now keeps its quorum, which a backup needs. | Stricter. |
| `TestOwnerFailoverWithHundredsOfSubtasksInFlight`, `TestConcurrentInsertsOfOneValueDuringUniqueBuild` | The earlier case remains beside a second one. The pause is asserted. | Stricter. |
| `TestReplayOnMySQLUnderFaults`, `lost_locks/*.sql`, rolling upgrades | An outdated locked row, a write after the rejection, and a shutdown error outside a gateway's restart are no longer accepted. | Stricter. |
| `TestDeposed*LeaderCausesNoStaleRead` | 40 ms between the partition and the pause. | As strict; [it reaches the race more often](undetected-safeguard-removals.md). |
| Removal of `transaction_identity` | A directed test replaces `TestBatchesUnderFaults`, which still runs. | Stricter. It passes with the safeguard, and fails without. |
| Removal of `lease_relisting`, `retention_confirmation` | Another scenario; an unfinalized cluster. | As strict: both removals fail. `late_lease_lists` still runs, but no longer detects the first in 160 seeds. |
| Simulation's log damage, `TestDamageIsReported` | A bit flips in both copies of a frame, in twice the window. | As strict: a frame has twice the size, and one copy has its own tests. |
| `TestDeferredRunsAreBoundedInBytesAndTime` | Deleted with the deferred sync. | `power_loss_repeats_checkpointed_scan` requires more. |
| Meta's checksum tests, `selectDroppedKeyspaces` | Damage excludes commits; a drop takes two heartbeats. | As strict. |
| Salvage of a root page, an old meta beside a rewrite, `testForcedCommit` | Expected losses became required results; the hold is per keyspace. | Stricter, or as strict. |
| `owner_crash_repeats_foreign_key_check` | One case was moved out, and later back. | Equal to the original. |
| `import_zstd_window_exceeds_worker_memory`, `added_column_makes_dump_unrestorable`, `old_disk_with_incomplete_parent_is_never_accepted` | They require one outcome instead of either. | Stricter. |
| `slow_network_fails_writes_during_faults` | A sixth of the rows at a quarter of the rate, and a longer `timeout_seconds`. | Its assertions are unchanged, and it is expected to fail. Not run. |
| `Makefile`, `knownbugs_test.go`, `reproduction.py` | The same packages run, and fixed scripts too. The default timeout is unchanged. | Stricter. |
| `costs.sql` | It resolves locks and waits 1 s before the plans. | No fault test; the expected plans are unchanged. |
| `TestLaterLockHidesNoCommitFromValidation` | A third case, for which the write became an insertion. | As strict. |

It read these edits on their branches, and did not run them:

| Test | Change | Verdict |
|---|---|---|
| `serial_order.sql`, `TestMovedRows`, the scenario `moved_rows` | Rows that `REPLACE` exchanges must conflict only with a unique index. Rows that are deleted and inserted again may conflict more often. | **Weaker, with the product,** whose earlier rule no release has. That rule starved unrelated writes, so it is not restored. |
| `TestMemberAcceptsWritesAfterSnapshotReplacesFullDatabase` | The leader writes once before the follower must. | **Weaker, restored,** with [a fix](bugs/unready-meta-leader-stalls-cluster.md): a ready follower of an idle leader must accept writes. The leader writes only if the follower is not ready after 15 s, where the test of 23a1ea9f would hang. |
| `export_misreads_recreated_table` | It requires a refusal instead of any message. | Stricter. |

A later reading found three more:

| Test | Change | Verdict |
|---|---|---|
| `TestTableChanges/types` | It excused any error for long values of the `(M,D)` types and formatted those itself, omitted the conversions of 23a1ea9f, and sampled other pairs. | **Weaker, restored.** It compares both sets of rules, on the earlier sample and the new one. Error 1264 for a value that MySQL keeps is excused only if MySQL gives it with `ALGORITHM=COPY`, which is compared too. It passes. |
| `TestDocumentedLimits/oversized_row` | The early refusal is tested at 64 MiB instead of 17 MiB. | Weaker, [with the product](bugs/large-row-blocks-changes.md). The smaller row is a case again, and must be refused at its full size. |
| `TestSnapshotsAgreeAcrossOperations` | Error 1146 counted as an absent table everywhere, so a lost table could agree with its snapshots. | **Weaker, restored.** Only the child may be absent, and a current read must miss it exactly while it is dropped. |

The last reading covered the edits up to d421cb5f, and all of `test/differential`:

| Test | Change | Verdict |
|---|---|---|
| `dropped_table_keeps_rewritten_copies` | It waited 5 s before the drop, after its control had failed. | **Weaker, restored in part.** A second case drops at once. Its timeout adds the 30 s for which a staged segment stays, as in 23a1ea9f. |
| `old_disk_renames_complete_table` | It is expected to fail again. | **Weaker, with the product,** whose fix was undone. |
| `TestTableChanges/types` | The bound on rejected conversions pooled both samples and both sets of rules. | **Weaker, restored.** The earlier sample has its own bound under each set. |
| `upgrade_keeps_invalid_rows` | Its control no longer verifies a row that the current `ALTER TABLE` has converted, since that needs a finalized upgrade. | **A weaker control.** The main case is unchanged. |
| `typed_json_values.sql` | Two lines required the answer of the open `returned_decimal_is_rounded_early`. | They now require only that no index changes the answer. |
| `group_by_alias_of_using_column`, `more_constant_keys_change_window_order` | They passed on any SQL error. | They now require MySQL's rows. |
| `serial_order.sql` | One case requires error 1213 after two rows were deleted and inserted again. | Kept. It is the conflict of `refresh_starves_unread_write`, whose bug is the starvation; [no exemption is safe](bugs/refresh-starves-unread-write.md). |

The control of `replace_rotation_starves_unread_write` then failed in `make chaos`. It deleted and inserted the rows, which is the trigger of the open `refresh_starves_unread_write`, and passed only under a fix that was undone. It now replaces the rows with unchanged ranks. The main case is unchanged, and an independent reader found it as strict.

`TestSurvivorThatMissedSplitRecoversOnlyLostParts` failed once in `make test`. The ranges that it printed had the requested split and term 6, so the split had taken effect without a reply, and `changeRange` repeated it until the timeout, each time with a key outside the range.
`makeSplit` now succeeds if every split key starts a range whose id that call has requested. No assertion, timeout or fault is changed.

| Test | Verdict of an independent reader |
|---|---|
| `makeSplit` | Slightly weaker: it would also pass a split that commits and returns a definite rejection. |
| `old_disk_trusts_previous_release_store` | As strict. |
| `old_disk_trusts_store_that_missed_rewrite` | The main case is unchanged. Its control is weaker, and differs from it in two ways. |
| `cascaded_reads.sql` | **Weaker, with the product.** The case of a range moved to the open `update_with_subquery_reads_new_value`. |

## With the rule that replaced row origins

| Test | Change |
|---|---|
| `serial_order.sql` | Two plain reads now show a moved row under both keys, as in MySQL, and the error comes at `COMMIT`. One case overwrites instead of incrementing, since an increment of a moved row now commits. |
| `TestMovedRows`, `TestRefilledKeys` | Every write was an increment; two thirds now store a value. They allow error 1213 wherever [the rule](lost-updates.md) does. They also exchange rows that have no unique index, and check the committed values. |
| The scenarios of moved rows | All remain. Four safeguards were deleted with their code. |
| `TestParallelCommit` | It failed once, at the time of the first garbage collection, whose sweep resolves the lock that a subtest leaves. Its cluster now has a retention of one hour. No assertion is changed. |

## Since d859ed1e

An independent model read every changed or deleted line of `test/chaos`, `simulation`, `differential`, `upgrade` and `knownbugs`, and the changed expectations of three SQL files. `test/history` and `test/failover` are unchanged.

| Test | Change | Verdict |
|---|---|---|
| `delete_limit_passes_cascaded_row` | It moved to the fixed scripts, and expects this server's rows instead of MySQL's. The product is unchanged. | **Weaker, restored** as the open `delete_limit_differs_from_sorted_plan`. |
| `downgrade_hides_truncated_log`, `upgrade_restarts_recovered_cluster` | Deleted with the rolling upgrade from 23a1ea9f. | **Weaker, restored** against d859ed1e. Downgrades and rolling upgrades of recovered clusters still exist. |
| `unfinalized_upgrade_converts_as_released` | The same. | **Weaker, restored** with a full stop, which also leaves a cluster unfinalized. It now requires the right value at once. |
| `old_import_command_hangs_after_finalize`, `old_meta_hides_term_of_previous_release` | The same. | Went with 23a1ea9f's nodes. Both passed once with d859ed1e in its place. |
| `forwarded_write_stores_zero_date`, `new_expression_passes_version_gate`, `new_view_passes_version_gate`, `view_gate_misjudges_two_forms`, `old_disk_trusts_previous_release_store`, `range_recover_trusts_previous_release_store`, `createGatedObjects`, the mixed cases of `upgrade_mixes_column_conversions` and `upgrade_keeps_as_of_early` | The same. | Went with the mechanism. Their gates and `checkSurvivorVersions` remain as code that no cluster reaches. |
| Five scripts that upgrade from an older release | A full stop replaces the rolling upgrade. | As strict. |
| Removal of `oracle_confirmation` | Deleted. `TestDeposedMetaLeaderCausesNoStaleRead` still runs. | Went with the mechanism. Five removals in the simulation replace it, but none runs on real processes. The leader's grants before the finalization have no removal. |
| `TestMovedRows`, `TestRefilledKeys`, `serial_order.sql`, four removals of row origins | An increment of a moved row may commit, a read may show it twice, and more histories may get 1213. | **Weaker, [with the product](lost-updates.md).** They still require every overwrite to fail, and now also check the committed values. |
| `TestSafeguardsPreventOrphansWithoutPrefixMarkers`, `ReportsLatency` | Deleted. | Went with the gate and the controller. |
| `stock_update_with_subquery_is_rejected`, `grouped_list_replay_is_quadratic`, `stored_json_valid_rejects_long_number`, `cascaded_reads.sql`, `typed_json_values.sql` | MySQL's result became error 1235. | **Weaker, [with the product](plan-dependent-answers.md).** The scripts also require unchanged rows. |
| `TestWritesBesideOwnCascades` | More lists. A rejection beside a second subquery needs no proof, and the purge above is omitted. | Stricter for answers, and **weaker for needless rejections.** |
| `large_delete_ignores_cascade`, `delete_of_group_maximum_misses_added_match` | They count the rows after error 1235. | Stricter. |
| `TestForcedRenameFailsOlderReadersWithoutRequest` | It waits for `IncompleteMarkDelay` instead of the watch. | As strict for the new rule. |
| `isolated_gateway_reads_incomplete_table` | Unchanged, but it passed without the 11 s wait of `accept-old-disk`. | **Made stricter.** It cuts the gateway just before the command, with a lease of 3 s, and reads 0 of 1,500 rows without that wait. |
| `TestEveryJobEndsWithinRedoBound`, `TestTableChanges`, `TestOperationPairs`, `TestChangeMatrix` | A binlog or a replica is added. | Stricter. The first draws other pairs for a seed. |
| `TestJobsResumeAcrossVersions`, `TestDocsNameEveryReproduction` | d859ed1e's fields and verification jobs; the changelog may name an open bug. | As strict; slightly weaker. |
