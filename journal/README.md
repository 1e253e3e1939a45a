# Journal

Design decisions, with the options that lost, and records of checks. An entry describes the code when
it was written; [docs/](../docs/) describes the current product.

## Storage

- [keyspaces](keyspaces.md): why each table and index has its own ranges.
- [base-storage](base-storage.md): segment files outside Pebble.
- [column-blocks](column-blocks.md): one bit-packed format for base, scans and runs.
- [design-comparisons](design-comparisons.md): out-of-line values, follower scans, forwarding, packing and base, each against its alternative.
- [lock-layout](lock-layout.md): where locks are stored among the versions.
- [wide-rows](wide-rows.md): a copy of the narrow columns against column groups, and groups in delta.
- [large-stores](large-stores.md): wide tables on stores of 400 GB and on capped disks.
- [row-patches](row-patches.md): patches, patch files, collection without base reads, and freeing space.
- [garbage-collection](garbage-collection.md): removing old versions and compacting delta into base.
- [admission](admission.md): pacing background work by foreground latency.
- [pacing](pacing.md): one budget from statement latency, the first pass of the log, and CPU affinity; replaces the controller of the entry above.
- [interference](interference.md): where a statement waits during a build; time slices and the sample.

## Replication and meta

- [raft-scheduling](raft-scheduling.md): driving 20,000 Raft groups per store.
- [replication-core](replication-core.md): replication's decisions apart from its I/O.
- [slow-disks](slow-disks.md): a store whose disk is much slower than the others.
- [store-event-loop](store-event-loop.md): one goroutine for a store's sockets, timer and log writes.
- [raft-log-storage](raft-log-storage.md): a write-ahead log for Raft entries beside Pebble, and damage to it.
- [raft-coalescing](raft-coalescing.md): the CPU cost of replication.
- [range-changes](range-changes.md): the safety of merges, moves and snapshots.
- [old-disks](old-disks.md): a replica that restarts from an old disk.
- [pebble-inventory](pebble-inventory.md): detecting a lost or damaged file of Pebble.
- [restart-proofs](restart-proofs.md): serving after a restart beside a dead peer.
- [cluster-version](cluster-version.md): one gate for new formats, and the two stages of a finalization.
- [format-versions](format-versions.md): opening older data, and keeping versions apart.
- [meta-membership](meta-membership.md): meta members with empty or old disks.
- [last-copy](last-copy.md): what a timer may give up, and detecting an old copy of meta.
- [partial-partitions](partial-partitions.md): relays for unreachable nodes, and disk faults on meta nodes.
- [timestamp-oracle](timestamp-oracle.md): serving timestamps from the meta leader.
- [directory-and-scheduler](directory-and-scheduler.md): the directory and the scheduler at 400,000 ranges.
- [meta-failover](meta-failover.md): a copy of the directory on the followers, and filling a cold cache.
- [failover](failover.md): what each fault costs a client, and suspicions ahead of the long timeouts.
- [range-merges](range-merges.md): merging small ranges without undoing a deliberate split.
- [transport](transport.md): frames for small messages, and detecting paused peers.
- [go-runtime](go-runtime.md): timer slack, thread counts, garbage collection and the cost of an idle node.
- [routing-and-retries](routing-and-retries.md): the range cache and the retry loop.

## Transactions and SQL

- [index-changes-and-transactions](index-changes-and-transactions.md): why `CREATE INDEX` and `DROP INDEX` fail no transaction.
- [replacing-indexes](replacing-indexes.md): `DROP INDEX` and `ADD INDEX` in one table version.
- [schema-leases](schema-leases.md): schema versions, their leases, and dropping tables.
- [one-phase-commit](one-phase-commit.md): one log entry and one timestamp per write.
- [parallel-commit](parallel-commit.md): one Raft round for an indexed write.
- [client-confirmation](client-confirmation.md): reads and timestamps in two hops instead of four.
- [lost-writes](lost-writes.md): a borrowed timestamp, rows changed in place and generated ids, and why the chaos suite missed them.
- [indexed-writes](indexed-writes.md): fewer steps per indexed write, and a parallel commit whose rows outlive their index.
- [latest-reads](latest-reads.md): writes and locking reads see the latest commits, and validation replaces gap locks.
- [independent-test-of-new-rules](independent-test-of-new-rules.md): what reading, directed faults and histories found in these and other new rules.
- [hot-rows](hot-rows.md): commit groups and forwarding for contended rows.
- [hot-ranges](hot-ranges.md): splits by load, and the behaviour of an overloaded range.
- [sharded-keys](sharded-keys.md): when the last range limits ascending inserts, and hash-sharded keys.
- [overload](overload.md): the congestion collapse, and admission at the gateways.
- [statement-cost](statement-cost.md): timers, system calls and thread wake-ups in the gateway.
- [sql-engine-integration](sql-engine-integration.md): how much of go-mysql-server to use.
- [statement-cpu](statement-cpu.md): the floor of a statement, huge pages, and the savings that did not appear.
- [statement-speed](statement-speed.md): templates, batched joins, and the plans that read a whole table.
- [subquery-plans](subquery-plans.md): the plans of subqueries and joins that changed results.
- [query-planner](query-planner.md): why the gateway binds and runs statements itself; supersedes the corrections in the three entries above.
- [key-choice](key-choice.md): asking the ranges against a histogram, and changing course while a statement runs.
- [constant-propagation](constant-propagation.md): deriving constants through the equalities of a join.
- [quotient-digits](quotient-digits.md): where MySQL rounds a quotient, and how the planner follows it.
- [differential-fuzzer](differential-fuzzer.md): what random statements found, and where MySQL is no oracle.
- [key-encoding](key-encoding.md): the encoding of index entries.
- [frozen-encodings](frozen-encodings.md): stored bytes that do not depend on the SQL engine.
- [collations](collations.md): the default collation and the defects that it exposed.
- [scalar-expressions](scalar-expressions.md): an evaluator checked against MySQL by a generated matrix.
- [wire-protocol](wire-protocol.md): why the gateway implements the MySQL protocol, and how a cursor lost writes.
- [privileges](privileges.md): checking the tables that the binder resolves, and account statements.
- [import-ambiguity](import-ambiguity.md): numbers and backslashes that only the whole input decides.
- [authentication](authentication.md): why an account accepts both password plugins, and what a login costs.
- [gateway-limits](gateway-limits.md): bounds on what one client can hold in a gateway.

## The build

- [build-queue](build-queue.md): jobs, claims and checkpoints in etcd.
- [build-sizing](build-sizing.md): subtask memory, run sizes, size estimates and the ETA.
- [build-timeline](build-timeline.md): keeping the disk busy, with huge pages, a limit per stage and tapered subtasks.
- [sort-and-merge](sort-and-merge.md): sorting by distinguishing bits in cache-sized batches, and merging by sorting.
- [vector-kernels](vector-kernels.md): AVX2 and AVX-512 in the codec and the sort, a Rice code for sorted keys, and the roofline after them.
- [exact-weights](exact-weights.md): MySQL's weights for every character, and right answers from keys that lack them.
- [unique-keys](unique-keys.md): unique prefixes, failing a unique build early, and size estimates for frequent values.
- [long-keys](long-keys.md): the cost of text and UUID keys, and a compact encoding of UUIDs.
- [bulk-isolation](bulk-isolation.md): one bulk request per disk against reserved cores and a separate process, and the roofline of a live build.
- [index-kinds](index-kinds.md): the cost of expression, unique, text and UUID indexes, unencoded sort batches, and larger partitions.
- [forwarded-uploads](forwarded-uploads.md): a worker sends a file once, and its store forwards the copies.
- [run-copies](run-copies.md): one unsynced copy of a run against two synced ones, and the roofline of an idle build.
- [large-partitions](large-partitions.md): resuming and splitting a partition, and the requests of the shuffle.
- [early-takeover](early-takeover.md): replacing a dead or paused worker before its lease expires.
- [stale-epoch-retry](stale-epoch-retry.md): retrying a rejected ingest without backoff.
- [index-verification](index-verification.md): comparing an index with its table in bounded memory.
- [verification-job](verification-job.md): a sketch that fits in a checkpoint, and who holds the snapshot; replaces the buckets of the entry above.
- [import-job](import-job.md): dividing CSV files among workers, uploads, and the safety of the publication.
- [job-engine](job-engine.md): separating claims and checkpoints from the index build, and sorting rows with values.

## Tests, reviews and measurements

- [baseline](baseline.md): the first complete version, against which later ones are measured.
- [benchmark-method](benchmark-method.md): open-loop traffic, faults in short builds, and PostgreSQL.
- [local-clusters](local-clusters.md): ports, process identity and sizing on one host.
- [scale](scale.md): what failed at 400,000 ranges and 300 stores.
- [operations-checks](operations-checks.md): the accuracy of the ETA and of estimates, and the documented commands.
- [migration-tools](migration-tools.md): `GET_LOCK`, `READ COMMITTED` and `SERIALIZABLE`, and trials with killed tools.
- [dashboard-incidents](dashboard-incidents.md): errors, stalls, outages and stored charts on the dashboard.
- [simulation](simulation.md): the deterministic simulation.
- [bugs-found-by-fault-tests](bugs-found-by-fault-tests.md): every failure of the chaos suite, with its cause.
- [dependency-and-safety-review](dependency-and-safety-review.md): defects found by reading the code.
- [raft-pebble-grpc-review](raft-pebble-grpc-review.md): assumptions about dependencies, checked against their source.
- [review-of-storage-and-commits](review-of-storage-and-commits.md): a line-by-line review of patches, compaction, commits and the build, with what it covered.
- [review-of-log-and-recovery](review-of-log-and-recovery.md): losses found by reading the log, the restart proofs and the recovery commands.
- [review-of-gateway](review-of-gateway.md): a line-by-line review of privileges, the protocol and the limits of statements, with what it covered.
- [review-of-build](review-of-build.md): a line-by-line review of the build against G1 to G5, with what it covered.
- [promise-audit](promise-audit.md): every promise, how it was checked, and the result.
- [simplification](simplification.md): what a review of the design removed and left, and a check of first use.
- [strict-checks](strict-checks.md): loosened checks that were restored, and those that were wrong.

## Bugs

Each `bug-*.md` gives who found the bug, how it showed, its cause, the fix with its cost, and its test.

- [Stores that had been down confirmed an old copy of meta](bug-absent-stores-accept-old-meta.md)
- [A waiter for a named lock could starve](bug-named-lock-starves.md)
- [A pooled connection rejected all writes](bug-pooled-connection-rejects-writes.md)
- [Reservations blocked healthy writers](bug-reservations-block-writers.md)
- [A large UPDATE starved after the backoff of its reservation](bug-large-update-starves-after-backoff.md)
- [A reservation deadlocks with a transaction until a row lock expires](bug-reservation-deadlocks-with-transaction.md)
- [Read validation blocks rows of healthy ranges](bug-read-validation-blocks-healthy-rows.md)
- [An upsert of an existing row failed with 1869](bug-upsert-of-existing-row-fails.md)
- [An upsert succeeded where MySQL gives 1869](bug-upsert-omits-id-conflict.md)
- [Commits took a gateway beyond twice its memory limit](bug-commits-exceed-gateway-memory.md)
- [A scan with LIMIT resolved abandoned locks one at a time](bug-limited-scan-resolves-locks-singly.md)
- [The loss of one zone blocked schema changes](bug-zone-loss-blocks-ddl.md)
- [Returned stores confirmed an old copy of meta](bug-returned-stores-confirm-old-meta.md)
- [A replaced disk or an added store let an old copy of meta be confirmed](bug-replaced-disk-confirms-old-meta.md)
- [A returned store could not confirm meta](bug-returned-store-cannot-confirm-meta.md)
- [Removed stores confirm an old copy of meta](bug-removed-stores-confirm-old-meta.md) (open)
- [Two of five stores confirmed an old copy of meta](bug-minority-confirms-old-meta.md)
- [A damaged meta leader and its copy outvoted the intact node](bug-damaged-meta-leader-outvotes-intact-peer.md)
- [A survivor that had abandoned its recovery removed healthy members](bug-abandoned-survivor-removes-members.md)
- [Root read revoked privileges on another gateway](bug-root-reads-stale-accounts.md)
- [`DROP INDEX` of an index without a quorum took 63 s](bug-drop-index-waits-for-lost-quorum.md)
- [`accept-old-meta` undid the last removal of a store](bug-accepted-old-meta-undoes-last-removal.md)
- [`accept-old-meta` restored revoked access](bug-old-meta-restores-revoked-access.md)
- [Every account change rewrote all accounts](bug-account-changes-rewrite-all-accounts.md)
- [Account statements were accepted without their effect](bug-account-clauses-without-effect.md)
- [Accounts from format 3 could not be changed or revoked](bug-account-migration.md)
- [An ignored alias, and two faults of parameters](bug-aliases-and-retained-parameters.md)
- [An apply batch exceeded Pebble's limit](bug-apply-batch-overflow.md)
- [Generated ids were not consecutive, ran out, repeated or descended](bug-auto-increment.md)
- [The backlog test replaced its own leader](bug-backlog-test-replaces-leader.md)
- [Builds that did not fit, used the reserve, or stayed paused](bug-build-disk-space.md)
- [Builds that stopped making progress with every quorum present](bug-build-livelocks.md)
- [Workers that exceeded `--memory-bytes`](bug-build-memory.md)
- [A transaction confused two tables](bug-case-folded-tables.md)
- [Only stores noticed an old copy of meta, and not always](bug-clients-use-old-meta.md)
- [A clock that was set back hid a replaced disk](bug-clock-hides-replaced-disk.md)
- [A garbage collection continued across a snapshot](bug-collection-across-snapshot.md)
- [A key lost rows if a bound was a column](bug-column-bound-loses-rows.md)
- [Operator commands took a quorum, or deleted healthy replicas](bug-commands-take-quorum.md)
- [A commit could take effect after its named lock had passed to another session](bug-commit-outlives-named-lock.md)
- [`KILL QUERY` through another gateway cancelled another client's statement](bug-connection-ids-repeat.md)
- [Operands that MySQL converts by special rules](bug-conversions-of-operands.md)
- [Damaged files were not found, or not repaired](bug-damage-is-not-found-or-repaired.md)
- [A meta node served a damaged file](bug-damaged-meta-member-serves.md)
- [A degraded worker kept its claims beside idle, healthy workers](bug-degraded-worker-keeps-claims.md)
- [Deleted large rows kept their space](bug-deleted-large-rows-keep-space.md)
- [DROP TABLE freed no space on full disks](bug-drop-frees-no-space-on-full-disks.md)
- [A waiting `DROP INDEX` acted on a renamed table](bug-drop-index-on-renamed-table.md)
- [One unavailable dropped table stopped all garbage collection](bug-dropped-table-stops-collection.md)
- [A dump changed the types inside JSON, and empty members](bug-dump-changes-typed-json.md)
- [A restore changed values of 22dcf4d, and equal members](bug-dump-changes-upgraded-values.md)
- [Dumps did not restore, or ran injected SQL](bug-dump-does-not-restore.md)
- [A dump omitted an index that was rebuilt meanwhile](bug-dump-omits-rebuilt-index.md)
- [A dump omitted a default that INSERT applies](bug-dump-omits-working-default.md)
- [A dump rounded FLOAT values](bug-dump-rounds-float.md)
- [Index jobs that were retried without end, or outlived their cancellation](bug-endless-index-jobs.md)
- [A paused meta leader ended live leases, and renewed dead ones](bug-etcd-leases-do-not-exclude.md)
- [A retried etcd transaction applied twice](bug-etcd-transaction-applies-twice.md)
- [A follower with an exhausted disk could not rejoin a quorum](bug-exhausted-follower-blocks-reads.md)
- [A transaction with an expired schema lease read a marked index](bug-expired-lease-reads-marked-index.md)
- [Expressions and metadata that ORMs use](bug-expressions-of-orms.md)
- [A failed `INSERT ... SELECT` used up the ids of all its rows](bug-failed-insert-exhausts-ids.md)
- [A follower of a busy range never caught up](bug-follower-repeats-snapshots.md)
- [A forwarded statement computed another value](bug-forwarded-literals.md)
- [Full disks stalled the stores for good](bug-full-disks-stall-stores.md)
- [A generated id equalled an uncommitted explicit id](bug-generated-id-equals-uncommitted-id.md)
- [A meta follower stayed disconnected after a partition](bug-healed-meta-follower-stays-disconnected.md)
- [Import stored values that INSERT rejects](bug-import-accepts-invalid-values.md)
- [Import changed or dropped values of database exports](bug-import-changes-exported-values.md)
- [An import just after an upgrade failed with a schema change](bug-import-fails-after-upgrade.md)
- [Import split a file without a header at the wrong delimiter](bug-import-guesses-delimiter.md)
- [Import stored rows for which a CHECK constraint warns](bug-import-ignores-check-warnings.md)
- [Import stored an id of 0, for which `INSERT` generates one](bug-import-keeps-zero-id.md)
- [Import loaded all rows of one key before it reported the duplicate](bug-import-loads-all-duplicates.md)
- [An import outlived an accepted loss](bug-import-outlives-accepted-loss.md)
- [Index entries and CHECK constraints depended on the current date](bug-index-depends-on-current-date.md)
- [Wrong figures of `index estimate`](bug-index-estimate-errors.md)
- [A query used a key that held other values](bug-index-matched-by-text.md)
- [An interrupted import reported a failure after it had filled the table](bug-interrupted-import-fills-table.md)
- [Bytes that are not UTF-8 equalled U+FFFD](bug-invalid-utf8-matches-replacement-character.md)
- [A gateway that was cut from meta held forwarded writes for a minute](bug-isolated-home-holds-forwarded-writes.md)
- [JSON results ignored `character_set_results`](bug-json-ignores-result-character-set.md)
- [One absent etcd key deleted a table from all stores](bug-keyspace-deleted-on-absence.md)
- [A migration ran twice](bug-knex-migration-lock.md)
- [Concurrent row lookups exhausted a store's memory](bug-large-gets-exhaust-store-memory.md)
- [A large autocommit statement starves](bug-large-retry-starves.md)
- [A latin1 column counted UTF-8 bytes](bug-latin1-length.md)
- [A login with `utf8mb4_0900_bin` was refused](bug-login-with-truncated-collation.md)
- [A very long retention made tables unreadable](bug-long-retention.md)
- [Schema leases expired on a gateway with many tables](bug-many-tables-expire-schema-leases.md)
- [A meta failover hid new ranges for a minute](bug-meta-failover-forgets-new-ranges.md)
- [Meta formed two histories](bug-meta-forms-two-histories.md)
- [The checks against old copies of meta stopped a healthy cluster](bug-meta-restart-checks-stop-healthy-cluster.md)
- [A multi-statement query took quadratic time](bug-multi-statement-quadratic-parse.md)
- [Two statements that exchanged named locks waited for their whole timeout](bug-named-lock-exchange-hangs.md)
- [A named lock outlived a connection that waited in `LOCK TABLES`](bug-named-lock-outlives-connection.md)
- [Session values read in another order](bug-order-of-session-values.md)
- [An outage was reported as healthy](bug-outage-reported-as-healthy.md)
- [A text key of the first encoding changed answers](bug-outdated-key-changes-answers.md)
- [The outcome of a commit depended on its index](bug-parallel-commit.md)
- [Parameters lost their declared or derived types](bug-parameters-lose-their-types.md)
- [The parser dropped or misread parts of statements](bug-parser-drops-syntax.md)
- [A worker that was cut from the stores stalled builds and verifications](bug-partitioned-workers-stall-builds.md)
- [Attempts to reproduce recorded hangs](unexplained-hangs.md)
- [Character sets and metadata of the protocol differed from MySQL's](bug-protocol-metadata-and-character-sets.md)
- [A proved restart waited for a dead store](bug-proved-restart-waits-for-dead-store.md)
- [Ordinary statements that took quadratic time](bug-quadratic-queries.md)
- [`range recover` failed although a survivor had every row](bug-range-recover-misses-survivor.md)
- [Rows that a statement reads ahead](bug-read-ahead-memory.md)
- [An account with only `SELECT` could use `FOR UPDATE` and list the tables of `mysql`](bug-read-only-account-locks-rows.md)
- [One `READ` lock aborted the holder of another, and 200 lockers stalled](bug-reader-aborts-lock-holder.md)
- [Crashes that redid more than one checkpoint](bug-redone-work.md)
- [Commands accepted losses before they had checked or named them](bug-refused-command-accepts-loss.md)
- [A refused survivor replaced the current meta data](bug-refused-survivor-replaces-current-meta.md)
- [Two regressions of the fixes to parameters and row lists](bug-regressions-of-stricter-binding.md)
- [`remove-node` waited for a snapshot that needed the removal](bug-removal-waits-for-its-own-effect.md)
- [A removed store joined again, and a removed meta node could not](bug-removed-node-rejoins.md)
- [Replacing all meta nodes stopped the cluster](bug-replaced-meta-nodes-are-not-discovered.md)
- [A plain restart of a meta node was reported as an old disk](bug-restart-reported-as-old-disk.md)
- [A restored store can vote although it has forgotten writes (not fixed)](bug-restored-machine-votes-with-old-disk.md)
- [A list of rows compared strings as numbers](bug-row-list-uses-scalar-rules.md)
- [Rows with more than 4,096 fields were unreadable](bug-rows-above-4096-fields.md)
- [ROLLBACK TO SAVEPOINT dropped locks](bug-savepoint-locks.md)
- [Session functions and diagnostics differed from MySQL's](bug-session-diagnostics-differ.md)
- [Seven queries differed from MySQL without an error](bug-silent-differences-in-queries.md)
- [A slow migration ran twice](bug-slow-migration-runs-twice.md)
- [Seven small results differed from MySQL](bug-small-wrong-answers.md)
- [A transaction moved its start past another commit](bug-snapshot-advance.md)
- [A store deleted the only other copy of a split's child](bug-split-child-without-copy.md)
- [Idle connections kept syntax trees outside every memory budget](bug-statement-caches-outside-budget.md)
- [One statement crashed or exhausted a gateway](bug-statement-crashes-gateway.md)
- [A store ignored a peer that was restored with meta](bug-store-ignores-restored-peer.md)
- [A store that accepted no connections kept leading](bug-store-with-blocked-port-leads.md)
- [Stored expressions changed their meaning](bug-stored-expression-text.md)
- [Surplus copies of runs paused a build that fitted](bug-surplus-run-copies.md)
- [Three locking statements differed from MySQL](bug-table-lock-error-codes.md)
- [Deadlocks with table locks were invented or missed](bug-table-lock-wait-graph.md)
- [`LOCK TABLES` did not exclude](bug-table-locks-do-not-exclude.md)
- [Statements acted on what they had read before a lock wait](bug-tables-change-during-lock-wait.md)
- [information_schema gave a quarter of a TEXT column's length](bug-text-column-length.md)
- [An index on a TIME column lost rows](bug-time-index-rounds-bound.md)
- [Transactions took memory that nothing counted](bug-transaction-memory.md)
- [Wrong transaction state](bug-transaction-state.md)
- [`TRUNCATE TABLE` during an index build failed with the generic error 1105](bug-truncate-during-build-has-generic-error.md)
- [Statements for an unavailable range stalled their gateway](bug-unavailable-range-stalls-gateway.md)
- [Slow readers and JSON columns exceeded a gateway's memory](bug-uncharged-operator-memory.md)
- [Work that outlived KILL](bug-uninterruptible-expressions.md)
- [A unique build admits a duplicate, and then rolls back](bug-unique-build-admits-duplicate.md)
- [Ingest checkpoints that no digest covered](bug-unverified-ingest-checkpoints.md)
- [UPDATE IGNORE did not conflict on a skipped row](bug-update-ignore-skips-lock.md)
- [An upsert updated another row than MySQL](bug-upsert-key-order.md)
- [An upsert stored an id that was reserved for another of its rows](bug-upsert-stores-reserved-id.md)
- [The documented differences from MySQL](bug-values-differ-from-mysql.md)
- [Lock waiters stalled an idle gateway, and load shedding sustained itself](bug-waiters-hold-admission-slots.md)
- [A waiting schema change acted on a renamed table](bug-waiting-change-follows-renamed-table.md)
- [Waiting meta members resumed the cluster from before a recovery](bug-waiting-members-resume-abandoned-meta.md)
- [A wrong index stayed in use after an upgrade or an accepted loss](bug-wrong-index-stays-in-use.md)
- [A peer's outage used up the last bytes of a full disk](bug-peer-outage-exhausts-full-disk.md)
- [`range recover` ignored a former member with the only copy](bug-range-recover-ignores-former-member.md)
- [Rows that an UPDATE had shrunk kept their space](bug-shrunken-rows-keep-space.md)
- [A removal waited for the snapshot of a split's child](bug-removal-waits-for-split-child.md)
- [Damaged replicas could not repair each other](bug-damaged-replicas-cannot-repair-each-other.md)
- [A damaged follower dropped a split that it had acknowledged](bug-blocked-follower-drops-split.md)
- [A meta leader that could not reach the stores created no ranges](bug-meta-leader-cut-from-stores.md)
- [`accept-old-meta` revived dropped indexes, and removed renamed ones](bug-old-meta-index-blocks-writes.md)
- [A late survivor stopped the cluster that had resumed without it](bug-old-meta-members-miss-recovery.md)
- [A paused node never found the meta nodes that had replaced its own](bug-paused-node-misses-replaced-meta.md)
- [A restart of the third replica made a range wait for an operator](bug-restart-loses-relayed-status.md)
- [Background reads stopped damaged stores, and the scrub omitted value blocks](bug-background-reads-stop-damaged-stores.md)
- [A restart hid known damage from a removal](bug-restart-hides-damage.md)
- [Damage to Pebble's tables was not found, and needed an operator](bug-database-damage-is-not-found.md)
- [A damaged store retired in reliance on damaged peers](bug-retirement-trusts-unscrubbed-peers.md)
- [A damaged store exited after each restart](bug-damaged-store-exits-after-each-restart.md)
- [Unrepairable files stalled the scrub](bug-lost-file-stalls-scrub.md)
- [Unrepairable files were reread continuously](bug-unrepairable-file-is-reread.md)
- [A lagging replica could not repair its peer](bug-lagging-replica-cannot-repair-peer.md)
- [Damaged databases needed an operator](bug-damaged-databases-need-operator.md)
- [The repair of two damaged stores stopped both](bug-damage-repair-stops-both-stores.md)
- [A compaction stopped two damaged stores](bug-compaction-stops-damaged-stores.md)
- [A damaged store reclaims almost no space (open)](bug-failed-compaction-retains-all-space.md)
- [A rebuild discarded the ingested segment that a peer needed](bug-rebuild-discards-shared-ingest.md)
- [A missing format marker needed an operator](bug-missing-format-marker-needs-operator.md)
- [A rebuilt replica kept waiting for a snapshot](bug-rebuilt-replica-stays-blocked.md)
- [A full follower refused one missed entry](bug-full-follower-refuses-one-entry.md)
- [A write failed although only one disk was full](bug-failed-transfer-reports-full-disk.md)
- [A tombstone destroyed a recovered range](bug-tombstone-destroys-recovered-range.md)
- [Inserts failed after an upgrade of many tables](bug-upgrade-of-many-tables-rejects-inserts.md)
- [A build on an unavailable table starved the others](bug-unavailable-table-starves-builds.md)
- [A store that had missed many drops got no answer to its heartbeats](bug-missed-drops-block-heartbeats.md)
- [An import stored duplicates in an outdated key](bug-import-admits-duplicates-in-outdated-key.md)
- [An import failed while most stores were down](bug-import-fails-during-store-outage.md)
- [A removed node blocked `cluster start`](bug-removed-node-blocks-cluster-start.md)
- [An upgrade keeps what earlier releases have stored](bug-upgrade-keeps-earlier-damage.md) (open)
- [A commit of a few large rows was slow to fail over](bug-large-rows-delay-failover.md)
- [A large `INSERT IGNORE` starved beside upserts](bug-bulk-insert-starves-beside-upserts.md)
- [A large `INSERT IGNORE` starved beside plain inserts](bug-bulk-insert-starves-beside-plain-inserts.md) (open)
- [A locking read that found no row excluded nothing](bug-empty-locking-read-excludes-nothing.md)
- [Autocommit lookups never split a range](bug-point-reads-never-split-range.md)
- [Meta nodes on empty directories served an empty catalog](bug-empty-meta-serves-empty-catalog.md)
- [Queued reservations timed out one after another](bug-reservations-time-out-in-series.md)
- [A node's start removed the restart proof of another](bug-start-removes-proof-of-other-node.md)
- [The largest commit to meta timed out on a busy host](bug-large-meta-commit-times-out.md)
- [A new range omitted a zone with a live store](bug-new-range-omits-live-zone.md)
- [Queued transfers to a dead store delayed its repair](bug-queued-transfers-delay-repair.md)
- [An import of large rows exceeded its memory](bug-import-of-large-rows-exceeds-memory.md)
- [An index on JSON documents exceeded a worker's memory](bug-json-index-exceeds-worker-memory.md)
- [Commands that hung, gave poor advice or used too much memory](bug-operator-commands-hang-or-mislead.md)
- [`remove-node` acted on outdated evidence](bug-removal-trusts-outdated-evidence.md)
- [A second restart voided the proof of the first](bug-second-restart-voids-proof.md)
- [Concurrent scans of large rows exhausted a store's memory](bug-scans-of-large-rows-exhaust-store.md)
- [Run files kept an accepted build paused, or went missing unnoticed](bug-run-copies-fill-one-store.md)
- [A running meta node served damage to its file](bug-running-meta-serves-damage.md)
- [A meta node with a hidden record outvoted the intact one](bug-missing-record-outvotes-intact-meta.md)
- [A damaged page header deadlocked a meta node](bug-damaged-page-deadlocks-meta.md)
- [The upgrade filled the disks of meta nodes](bug-upgrade-needs-free-meta-space.md)
- [Abandoned drops kept their connections and locks](bug-abandoned-drops-hold-connections.md)
- [One run under an old copy of meta voided a store's restart proof](bug-unconfirmed-meta-voids-proof.md)
- [An old disk that had run under an old copy of meta gained a restart proof](bug-rehearsed-copy-gains-restart-proof.md)
- [A damaged revision key prevented the recovery of meta](bug-damaged-revision-prevents-recovery.md)
- [A damaged record length prevented the recovery of meta](bug-damaged-record-length-prevents-recovery.md)
- [The recovery of meta dropped a counter, and ids were issued again](bug-dropped-counter-reissues-range-ids.md)
- [The recovery of meta missed damage, or kept damaged records](bug-recovery-of-meta-misses-damage.md)
- [The peers of a recovered meta node exit or panic (open)](bug-former-meta-members-exit-after-recovery.md)
- [A table's previous definition conflicts with the catalog (open)](bug-previous-definition-is-inconsistent.md)
- [A run of an earlier build made all meta nodes seem damaged](bug-rollback-invalidates-key-digest.md)
- [Stores were presumed lost as they reconnected](bug-reconnecting-stores-are-presumed-lost.md)
- [`cluster status` advised dropping tables whose ranges were not reported yet](bug-status-advises-dropping-unreported-ranges.md)
- [Duplicate appends stalled meta after a pause](bug-duplicate-appends-stall-meta.md)
- [The removal of a meta node failed statements](bug-meta-removal-fails-statements.md)
- [Changes of large definitions exhausted the memory of meta nodes](bug-schema-changes-exhaust-meta-memory.md)
- [A meta node with a stalled disk kept its watches](bug-stalled-meta-disk-keeps-watches.md)
- [`wait-until-stoppable` counted meta followers that could not reach each other](bug-stoppable-ignores-meta-link.md)
- [An unverified unique index admitted a duplicate](bug-unverified-unique-index-admits-duplicate.md)
- [An upgrade from 22dcf4d waited for a dead store](bug-upgrade-waits-for-dead-store.md)
- [A scan traversed its page for each row](bug-scan-rescans-page-per-row.md)
- [A list of quoted ids was searched linearly](bug-quoted-id-list-is-quadratic.md)
- [A write rejected a BLOB parameter in a derived table](bug-derived-table-rejects-blob-parameter.md)
- [Assigning a SET column to itself dropped the empty member](bug-set-assignment-drops-empty-member.md)
- [DISTINCT rejected a quotient without a unique key](bug-distinct-rejects-quotient-without-key.md)
- [Time parameters that 3bddb47 accepted were rejected](bug-time-parameters-are-rejected.md)
- [A random sample in a subquery was drawn again for each row](bug-random-sample-is-redrawn-per-row.md)
- [A join of a BIGINT with a string matched adjacent ids](bug-bigint-key-joins-adjacent-strings.md)
- [ROW_NUMBER() OVER () ignored the order of its query](bug-empty-window-ignores-query-order.md)
- [TEXT(n) counted bytes](bug-text-length-counts-bytes.md)
- [UUID() was not ordered by time](bug-uuid-is-not-time-ordered.md)
- [Computed integers had other type codes than in MySQL](bug-result-integer-types-differ.md)
- [A parameter of the wrong type changes the others in MySQL](bug-mismatched-parameter-changes-others.md)
- [A list reported a conflict of collations that MySQL resolves](bug-list-reports-resolved-collation-conflict.md)
- [An ENUM rejected the string '0'](bug-enum-rejects-zero-string.md)
- [A dump in utf8mb3 replaced characters](bug-dump-replaces-characters.md)
- [One large value delayed KILL and timeouts](bug-large-value-delays-timeout.md)
- [A binary string as JSON had another error than in MySQL](bug-binary-json-error-differs.md)
- [A test of forwarding assumed that a hot row stays marked](bug-forwarding-test-assumes-timing.md)
- [A store was ready before it accepted connections](bug-store-is-ready-before-listening.md)
- [Valid statements gave error 1064](bug-valid-syntax-gives-1064.md)
- [The filters of SHOW were case-sensitive](bug-show-filters-are-case-sensitive.md)
- [System variables were missing or showed defaults](bug-state-variables-are-constants.md)
- [A follower's apply lag delayed a failover](bug-apply_lag_delays_failover.md)
- [A size split ignored old versions](bug-split-ignores-old-versions.md)
- [A dump with an index on YEAR() of a zero date did not restore](bug-upgraded-expression-index-breaks-restore.md)
- [A DECIMAL parameter lost its scale](bug-decimal-parameter-loses-scale.md)
- [An unsigned parameter counted as signed](bug-unsigned-parameter-counts-as-mismatch.md)
- [A date for a TIME was rejected beside an integer parameter](bug-time-parameter-rejected-beside-integer.md)
- [Existing definitions were rejected as new ones](bug-upgraded-definitions-are-rejected.md)
- [A write drew a mergeable random sample for each row](bug-merged-random-sample-is-redrawn.md)
- [JSON_VALUE overrode the collation of a column](bug-json-value-overrides-column-collation.md)
- [A subquery of an upsert missed the statement's earlier rows](bug-upsert-subquery-misses-earlier-rows.md)
- [The name of a first select item lost its NOT](bug-leading-not-shadows-column.md)
- [An upsert from a query reported an existing id](bug-select-upsert-reports-existing-id.md)
- [SHOW TABLES kept the previous FOUND_ROWS()](bug-show-keeps-previous-found-rows.md)
- [A subquery's predicate became a JSON boolean](bug-subquery-predicate-becomes-json-boolean.md)
- [A user variable determined a result type](bug-user-variable-is-typed-as-literal.md)
- [Listed functions rejected common forms](bug-listed-functions-reject-common-forms.md)
- [SHOW VARIABLES panicked if one variable was unreadable](bug-show-variables-panics-without-meta.md)
- [A latin1 dump succeeded and did not restore](bug-latin1-dump-does-not-restore.md)
- [An expression of 22dcf4d rejects a restored row](bug-old-expression-rejects-restored-row.md)
- [A selected parameter overrode a collation](bug-derived-parameter-overrides-collation.md)
- [A derived table of a write shared one random sample](bug-nested-random-sample-is-drawn-once.md)
- [JSON_VALUE was rejected in a list](bug-json-value-list-is-rejected.md)
- [YEAR() counted as signed beside a parameter](bug-year-function-counts-as-signed.md)
- [`\s` missed a vertical tab](bug-regexp-misses-vertical-tab.md)
- [Random derived tables in subqueries were evaluated at other times than in MySQL](bug-random-derived-tables-differ.md)
- [A default with JSON_VALUE rejected rows that 3bddb47 accepted](bug-json-value-default-rejects-rows.md)
- [A predicate beside an aggregate became a JSON boolean](bug-grouped-predicate-becomes-json-boolean.md)
- [Column names kept commas, comments and carriage returns](bug-column-names-keep-separators.md)
- [A failed COMMIT or ROLLBACK left its transaction open](bug-failed-commit-leaves-transaction-open.md)
- [A failed preparation of UNLOCK TABLES released the locks](bug-failed-prepare-releases-table-locks.md)
- [A killed USE changed the database](bug-killed-use-changes-database.md)
- [Regular expressions had other matches than in MySQL](bug-regexp-differs-without-error.md)
- [Date and year literals matched other rows than in MySQL](bug-temporal-literals-match-other-rows.md)
- [Invalid values were stored as other values](bug-invalid-values-are-stored.md)
- [An index missed the error value of an ENUM](bug-enum-index-misses-error-value.md)
- [A string parameter failed under SET NAMES binary](bug-binary-session-parameter-panics.md)
- [Every session of a deadlock of named locks could get error 3058](bug-deadlock-fails-every-session.md)
- [Further differences from MySQL](bug-further-sql-differences.md)
- [The default mode stored zero dates](bug-default-mode-stores-zero-dates.md)
- [A parameter in a write stored another value than in MySQL](bug-parameter-in-write-stores-other-value.md)
- [The removal of an old disk removed its node (open)](bug-removal-of-old-disk-removes-node.md)
- [Arithmetic on a rounded parameter was inexact](bug-rounded-parameter-sum-is-inexact.md)
- [A second `DROP TABLE IF EXISTS` returned while the table could still be written](bug-second-drop-returns-early.md)
- [DDL on an unrelated table failed a dump](bug-unrelated-ddl-fails-dump.md)
- [A read after DROP DATABASE returned rows](bug-read-after-drop-database-returns-rows.md)
