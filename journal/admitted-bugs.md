# The bugs that the records of 23a1ea9f admitted

A model read the journal, the manual and the tests of 23a1ea9f, and listed each defect that they mention, including those that were documented as limits. Another model then established the state of each.

*Fixed* names the commit and its test; the second model checked that both exist, and did not run most of those tests. *Tried* marks what it ran itself, beside MySQL 8.4 where an answer matters, on 4 shared cores.
*Open, untested* means that nobody has reproduced or refuted the statement. *Impossible* refers to the [proofs](fault-model-exceptions.md).

## Lost data

| Defect | State |
|---|---|
| A damaged last log frame passes for a torn write | Fixed: 4170180d and 3d27536f, `damaged_last_frame_loses_write` and `damaged_frame_copies_lose_write`. Erasure of both copies is impossible to detect: `erased_frame_copies_lose_write`. |
| A store that is restored with meta votes | Fixed: 0366637b, `store_restored_with_meta_forgets_write`. Impossible for restored memory, for `confirm-disk` on a copy, and if meta has moved too. |
| Removed stores confirm an old meta | Impossible: `removed_stores_confirm_old_meta`. |
| An accepted loss leaves part of a transaction | Impossible: `accepted_loss_leaves_partial_transaction`. |
| An unproved meta node votes [just after a promotion](bugs/promoted-member-passes-for-learner.md); a removal under an unconfirmed history [does not wait for the stores](bugs/accepted-old-meta-undoes-last-removal.md) | Fixed; the entries name the tests. |
| `recover-meta` reverts a record with several damaged bits; etcd's own tables have no checksums | Open. A table's definition now comes from the stores (d9b65e38), and the applied index is checked (3d1a0f98, `damaged_applied_index_stops_cluster`). A start checks [the leases and members](bugs/damaged-etcd-tables-pass-for-intact.md). |
| Writes after DDL that got 1064 join the open transaction | Fixed: d0c7dc5a, `rejected_ddl_rolls_back_later_writes`. |
| After a forced rollback, later writes autocommit | Fixed: d0c7dc5a, `expired_rejection_commits_partial_transaction`. |
| `accept-old-meta` drops a rewritten table, or restores narrower types | Fixed: d9b65e38, `TestAcceptedOldMetaKeepsRewriteThatHasSwitchedSince`. Open if the stores last ran 23a1ea9f: `old_meta_undoes_released_column_change`. |

## Wrong answers

| Defect | State |
|---|---|
| An outdated row after a lost row lock | Fixed: 0d6640f0, `locking_read_is_outdated_after_range_move`. |
| An import misses a rewrite of its file that keeps the size and the time | Fixed: 9cedc3bf and e614b745, `import_rescan_makes_index_differ` and `import_misses_change_through_mapping`. |
| Write skew between two updates | Fixed: 0d6640f0, `default_isolation_commits_write_skew`. |
| Aggregates differ from MySQL, or between rows and blocks | Fixed: 95d9850c, `grouped_values_differ_from_mysql` and `block_scan_changes_extreme_string`. The last digits of a sum of doubles depend on the rows' order, as in MySQL. |
| A backup has later views | Fixed: 4db20797, `TestBackupHasViewsOfItsSnapshot`. |
| A dumped view resolves its names again | Fixed: af140445 and 6fbd8dad, `dump_changes_view` and `dumped_view_reads_later_column`. |
| An upsert finds another duplicate once a unique key has become the primary key | Refuted. The reference was a table with the former keys. Tried: after that change, MySQL also updates the row of the new primary key. |
| Digits of a quotient through a view, or compared with a subquery | Not reproduced. Tried 32 queries: 25 agreed, 6 with `IN` were error 1235, and one on a `TEMPTABLE` view agreed with MySQL without its condition pushdown. The original queries were not kept. |
| `EXECUTE ... USING` compares text as bytes | Refuted. Tried: `'a'` equals `'A'`, as in MySQL. |
| `CONCAT(id) IS NULL` is `false` in JSON | Fixed: 95d9850c, `grouped_values_differ_from_mysql`; tried. |
| Old `CHECK` constraints and indexes keep their values, such as a case-sensitive `JSON_VALUE` | Open by design: stored entries depend on them. |
| An upgrade keeps earlier damage | Partly fixed: 7740b6ec names invalid rows and altered tables, `upgrade_keeps_invalid_rows`. Nothing is repaired. |
| Stored expressions ignore the time zone | Fixed: 95d9850c, `stored_expression_ignores_time_zone`. |
| `WHERE` ignores its statement's cascades | Fixed: f436b117 and 682606bb, `cascade_changes_other_rows`. Open, untested: `IGNORE` may skip another of several violations than MySQL. |
| A stored -0 is 0; other integer types and column names | Open, tried: `equal_values_have_other_forms`. |
| JSON numbers, `TIME` parameters and trailing zeros differ | Open by design, with the [reasons](../docs/expressions.md#known-differences-from-mysql). |
| A `UNIQUE` build admits a duplicate and then rolls back | No defect: [MySQL does so too](bugs/unique-build-admits-duplicate.md). |

## Crashes and hangs

| Defect | State |
|---|---|
| A request that reads a damaged Pebble block ends the store; damage to its identity ends each start | Open, untested |
| The switch of `ALTER TABLE` closes a wait cycle, and stops readers | Fixed: 7bb834c8, `switch_wait_cycle_starves_alter`. |
| Overlapping writers starve `ALTER TABLE` and `RENAME` | Fixed: 7bb834c8, `TestPauseAdaptsToOverlappingWriters` and `rename_starves_with_many_children`. |
| One unavailable range stops all garbage collection | [Fixed](bugs/unavailable-range-stops-collection.md): `unavailable_range_stops_garbage_collection`. |
| Damaged stores reclaim no space | Fixed for dropped data: f20782fb, `failed_compaction_retains_all_space`. Open while the damaged table exists. |
| Old peers exit or panic after `recover-meta` | Fixed: 0366637b, `former_meta_members_exit_after_recovery`. No test shows the panic. |
| A reverted definition makes a table unreadable | Fixed: d9b65e38, `previous_definition_is_inconsistent`. |
| On full disks, `DROP TABLE` hangs once the spare logs are used up | [Fixed](bugs/drop-waits-after-last-spare-log.md): `drop_waits_after_last_spare_log`. |
| A backup's manifest passes through etcd and each worker's memory | Open, untested; the size is a projection. |
| An S3 response can stall for ever | Fixed: 9cedc3bf, `stalled_s3_response_hangs_verify`. |
| A large transaction takes gigabytes in a store | Open. Tried 30 rows of 16 MB: the stores peaked at 1.1, 1.1 and 2.2 GiB. No setting bounds that. |
| No job test has rows of several megabytes | Fixed: 40132da8, `generated_column_exceeds_worker_memory`. |
| A drop of several tables waits without a timeout, and `KILL QUERY` closes its connection | Fixed: 7bb834c8, `schema_change_waits_are_bounded`. |
| `KILL QUERY` and `max_execution_time` do not apply before admission | Refuted: `TestKillAndTimeoutEndTheWaitForAdmission` precedes the release. Tried behind 600 stalled reads: both ended a statement after 1 s. |
| Builds once outlasted 300 s, and a seal waited 43 s | Open, untested. 438fcf2d fixed one cause of such a seal, `slow_disk_blocks_build`. |
| Thousands of waiters for a named lock overrun their timeout | Fixed: d00af2e3, `many_lock_waiters_overrun_timeout`. Open if each also holds a lock. |
| A gateway may take twice `--max-heap-bytes`, by default all memory of a small host; `KILL` cannot interrupt one value | Partly fixed: 95d9850c, `concurrent_repeat_exceeds_gateway_memory`. The default is unchanged, and no test has a cgroup. |

## Failed statements and outages

| Defect | State |
|---|---|
| Builds on 300 stores fail 43% of the statements | Causes fixed: 66d5be16 and e81a2df9, `slow_network_collapses_admission` and `hot_row_collapses_after_stall`. Not checked again at that size here. Open: `slow_network_fails_writes_during_faults`. |
| A meta failover took 21 s | Fixed: 84c9cc7d, `resumed_watches_delay_meta_failover`. |
| Without a fault, a busy host fails transactions beside an index change | Partly fixed: 4d16578e. [Open](bugs/late-renewal-fails-transaction.md): `busy_host_expires_schema_lease`. |
| Before finalization, index changes fail transactions | Open by design; G8 needs a finalized cluster. |
| A write after a plain read gets 1213 where InnoDB commits | Open by design, tried. InnoDB's result can be a lost update. |
| A forced commit fails a backup and earlier `AS OF` reads | Fixed: 88235c65, `TestBackupAndPastSnapshotOutlastForcedCommit`; tried. |
| With a million ranges, builds fail up to 5.5% of the statements | Open, untested |
| Zone faults on 18 and 54 stores failed statements, and one index was not verified | Open, untested |
| A rolling upgrade stalls writes, and clients of a stopping gateway get 1053 | The stall did not recur: both rolling tests passed with their limit of 1 s on 46bd6704. 1053 is MySQL's error at a shutdown. |
| A snapshot from before a table change gets 1213 | Open by design, tried. |
| A new primary key rolls back after a pause of minutes or a transient duplicate; a rewrite checks no space for concurrent writes | Open, untested |
| Meta nodes and gateways do not detect packet loss | Open, untested. c13013f2 corrected the rule for stores, `lossy_store_keeps_leaders`. |
| A hung disk stops writes for 2.7 s, and a gateway's death once did for 1.3 s | Open, as missed targets |
| With all disks slow, inserts wait for many seconds | Open, untested |
| Writes once stalled for 20 s, a minute after a meta failover | Open, untested |
| Wall clocks order competing recoveries of meta, and one run found no leader | Open, untested |
| Two damaged replicas at different safe points cannot rebuild a segment | Impossible: `TestKnownBugLaterCompactionOfLaggingPeerPreventsRebuild`. |
| Needless deadlock victims; two locks of an absent key conflict; span locks delay other rows | Open. Tried the second: it gives 1205. |
| Large catalog commits fail on a slow link between meta nodes; uploaded blocks of an import are not repaired | Open, untested |
| Frequent drops delay a backup's start | Not reproduced. Tried beside three clients that created and dropped tables: three backups took 0.4 s each. |
| `DATE(MIN(d))` of a zero date, and `IN` over a mixed `UNION`, fail | Tried: both are error 1235 with a remedy, which G7 allows. |
| `ALTER TABLE` rejects -0.25 for an unsigned column | Fixed. Tried: it stores 0, as MySQL does. |
| A wrong error for an alias in `HAVING` | Not reproduced. Tried four forms, which agreed with MySQL. |
| `CREATE TABLE ... SELECT` leaves its internal table | Fixed: 9754e245, `gateway_restart_leaves_copy_table`. |
| A brief loss of S3 credentials fails a job | Fixed: 9cedc3bf, `credential_outage_rolls_import_back`. |
| A power loss repeats more than one checkpoint | Fixed: cbd8b6cc, `power_loss_repeats_checkpointed_scan`. |
| Rare forms of SQL are rejected, which fails `--compact` dumps | Fixed: 270da54e, `rare_forms_are_rejected`. |
| A dump with an old expression does not restore | [Fixed](bugs/old-expression-rejects-restored-row.md): the dump fails, and names the row. |
| `backup restore --table` omits the table's foreign keys | Open by design, tried. The command does not say so. |
| Outages with an intact quorum | Open: `double_power_loss_needs_operator`, `unconfirmed_meta_voids_proof`, `backlog_exceeds_full_disk`, `apply_lag_delays_failover` and `TestKnownBugDamagedStoresThatShareRangesCannotRetire`. |
| A destroyed page prevents `recover-meta` | Fixed for damaged page headers: 4d3d3adf. Open for a lost page: `TestSalvageRejectsLostPageWithoutChange`. |
| Goodput under overload is below 90% | Open, as a missed target |

## Security

| Defect | State |
|---|---|
| Default accounts have unsalted hashes, which backups include; all roles are active | Open by design |
| S3 requests continue anonymously after a provider's error | Fixed for writes: 7e05839f, in [this entry](bugs/s3-write-without-credentials.md). Reads stay anonymous, and a profile may still run its `credential_process`. |
| `recover-meta` can revert an account; an old binary's `accept-old-meta` locks no user | Tried: a damaged record reverts a `REVOKE`, but no gateway serves before `accept-old-meta` has locked the user (`recovered_meta_restores_revoked_privilege`). Only `root` keeps a previous password, as documented. Fixed for [a wrong applied index](bugs/damaged-applied-index-stops-cluster.md#a-sole-survivor), which the stores did not notice. Meta refuses another binary's command. |
| A session of a dropped account gets the grants of its successor | Open by design, [as in MySQL](bugs/session-diagnostics-differ.md) |

## Tests that failed

The five scripts in this table belong to [suites outside the repository](final-check.md#regression-scripts-on-5b0e5411).

| Test | State |
|---|---|
| `make chaos` had no complete passing run | Open. On 46bd6704 the commands for the simulation and the upgrade passed, as did 216 scripts of fixed bugs, and 34 of the 37 open bugs showed; three depend on a race. The binary of the other 27 was deleted during the run; they passed on e9d3fbe2. |
| The removal of `transaction_identity` failed no test | [Fixed](undetected-safeguard-removals.md): e657e1cc, `TestEarlyFailureRollsBackNoOtherCommit`. |
| `TestIndexChangesFailNoTransaction` | The cause is the open `busy_host_expires_schema_lease`. Tried: the long form passed once on 86d78257. |
| `TestLaterOfTwoMetaRecoveriesPrevails`, once | Not reproduced. Tried 12 runs on one busy core, which passed in 14 to 42 s. The failure was at a load average of 600; its cause is not shown. |
| The rolling upgrade, once | It exceeded a limit on time, for an idle machine, at a load average of 70 or more. It passed on 46bd6704. |
| `TestOwnerFailoverWithHundredsOfSubtasksInFlight` | The test was wrong. It now requires its pause (482ddd07), and also runs without one (2d80bbb7); tried. |
| `multi_statement_quadratic_parse` | Tried: 36 s of its 90. It was not compared with 3983302 again, so that missed target stays. |
| `many_tables_expire_schema_leases` timed out | Its setup creates 6,000 tables within a limit of 400 s. Tried: 30 to 41 tables per second up to 2,400, and 27 to 35 on 3983302. It timed out beside three other clusters, and passed in 311 s beside one. |
| `transaction_retains_scanned_pages`, `information_schema_quadratic`, `apply_batch_overflow_panics_at_every_start` | Tried: all passed. The first two take over 2 minutes on those cores. The other scripts of that suite were not run again here. |
| Two builds on 300 stores were not verified | They cannot be now. |
| `TestStaleEpochsAreRetriedWithoutSleep`, once | Its last check reads about 4,000 ranges one at a time within 2 minutes, and was still advancing at the timeout. Tried: it passed, and no read was repeated. The test is unchanged. |

## Tests that were weaker, or hid a failure

| Test | State |
|---|---|
| The replay on MySQL accepted a cached locked row | Restored: 0d6640f0, `TestReplayRejectsStaleReads`. It still accepts a repeated search at its first revision. |
| `testRejectedSchemaChanges` required the loss of later writes, and replaced a deleted expected failure | Restored: d0c7dc5a. |
| `TestPauseAdaptsToOverlappingWriters` required the starvation | Restored: 7bb834c8. |
| The test of a dump with an old expression passed by asserting the bug | Marked as an expected failure: 8243f393. |
| Three scripts of differing values were deleted | Restored in 28169679 as `equal_values_have_other_forms`, without the cases in which MySQL loses information. |
| The engine's suites skipped views and new primary keys | They run, with the suite of views: 8243f393. The listed rejections are error 1235, and a new one fails. |
| Any error of git or of the poller skipped tests | Fixed: 482ddd07. |
| The rolling upgrade accepted every 1053 | It accepts one only around a gateway's restart (f7b32487); tried. The limit on stalls still needs `-full`, since CI asserts no speed. |
| `TestConcurrentInsertsOfOneValueDuringUniqueBuild` ran without row locks | It runs with and without, and still needs `-full`; tried. |
| The import of large rows needs `-full`, and allows 512 MiB for a budget of 384 | Unchanged. Tried: the worker took 432 MiB, and the script a minute. |
| The differential test excuses another plan of MySQL, some trailing zeros and 1205 | Unchanged. Those follow the documented differences. |
| The simulation excuses rescans after `confirm-disk` and unreadable indexes before its end; three safeguards need `-rare-safeguards` | Unchanged. `make chaos` runs those, and they passed on 46bd6704. |
| The forced backup dropped its other table | That table now has replicas that stay up, and its rows are restored and counted; tried. |
| `TestPreviousReleaseWorksUntilFinalization` repeated its command | It waits for the registrations, and runs the command once (f7b32487); tried. |
| `TestMajorityRestartsAfterTotalOutage` waits for all founding members | Necessary: one that has not started etcd has an empty disk, and may not vote. `TestMembersRestartAfterOutageDuringFoundation` has the omitted outage; tried 40 times. |
| `TestImportIsAtomicUnderFaults`, `unique_build_admits_plain_duplicate`, `lagging_replica_cannot_repair_peer`, the tests of deleted mechanisms, and edits for new markup or stricter checks | The first reader found them no weaker, or already replaced. Not checked again. |

The expected failures of 23a1ea9f are in the tables above, under their defects.

## Rules without an independent check

| Rule | State |
|---|---|
| Foreign keys with parallel commits | Testers found two more orphans, fixed in 0d6640f0: `forced_commit_leaves_orphan` and `parent_rewrite_leaves_orphan`. A later tester forced 40 commits beside foreign keys, and found none. |
| The fix of pooled plans, 930b3ea7 | Read. It had [one more race](bugs/copied-call-races-with-pattern.md), fixed in 90c3facf: `TestCopyOfCallOmitsCompiledPattern`. |
| The simulation has a model of index maintenance | Open |
| Forced commits were barely exercised | That hid `restart_loses_forced_index_entries`, fixed in 6441fe55. The simulation now has `past_reads_of_forced_commits`, and still accepts no loss. |
| Lock probes have no scenario | Open |
| `--sync-record-dir` has had no power cut on real processes, and may be on the same device | Open, untested |
| Histories had no full disk, torn write, S3 or second release; some checks had no planted violation | A tester's history on 46bd6704 had full disks, torn writes and clock jumps; only its check of `AS OF` failed, which uses the host's clock. The rest is open. |
| `is_stopped` has no version gate | Refuted by reading: it is an optional JSON field for the status and the events. |
| etcd's peer connections state no version; gates were reviewed without a mixed cluster | The first is open. Mixed clusters showed `forwarded_write_stores_zero_date` and `upgrade_mixes_column_conversions`, fixed in c4450e90 and 436fffba. |
| Only the simulation notices the removal of the safeguards of confirmed scans, and it omits key filters, pings, SQL and etcd | Open |
| Nothing declares which jobs may run together | Open. `TestEveryJobEndsWithinRedoBound` runs pairs of every kind (3584bcbe). |
| Three fixes of symptoms that were seen once, and six differences of a replay | Open, untested |
| Edits of fault tests were only partly read by others | The first model read them; the table above is the result. |
| Pebble's log replay and gRPC's buffer pool were not reviewed | 4170180d fixed a loss in the first, `TestDamageToAnyByteOfDatabaseLogIsReportedOrLosesNothing`. The second is open. |
| [The entry on views](views.md) described a removed shortcut | Corrected |
