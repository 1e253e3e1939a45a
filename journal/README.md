# Journal

Design decisions, with the options that lost, and records of checks. An entry describes the code when
it was written; [docs/](../docs/) describes the current product.

## Storage

- [keyspaces](keyspaces.md): why each table and index has its own ranges.
- [base-storage](base-storage.md): segment files outside Pebble.
- [column-blocks](column-blocks.md): one bit-packed format for base, scans and runs.
- [design-comparisons](design-comparisons.md): out-of-line values, follower scans, forwarding, packing and base, each against its alternative.
- [lock-layout](lock-layout.md): where locks are stored among the versions.
- [wide-rows](wide-rows.md): a copy of the narrow columns against column groups, groups in delta, and a region for each long column.
- [large-stores](large-stores.md): wide tables on stores of 400 GB and on capped disks.
- [row-patches](row-patches.md): patches, patch files, collection without base reads, and freeing space.
- [empty-spans](empty-spans.md): skipping dead entries by a cache of empty spans, against collecting them earlier.
- [garbage-collection](garbage-collection.md): removing old versions and compacting delta into base.
- [admission](admission.md): pacing background work by foreground latency.
- [pacing](pacing.md): one budget from statement latency, the first pass of the log, and CPU affinity; replaces the controller of the entry above.
- [latency-attribution](latency-attribution.md): why unrelated latency slows a build, and two prototypes that were not adopted.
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
- [old-meta-reconciliation](old-meta-reconciliation.md): what `accept-old-meta` learns from the stores.
- [incomplete-marks](incomplete-marks.md): how a gateway that is cut from meta learns that a table has lost rows.
- [fault-model-exceptions](fault-model-exceptions.md): why each case outside the fault model has no fix.
- [partial-partitions](partial-partitions.md): relays for unreachable nodes, and disk faults on meta nodes.
- [timestamp-oracle](timestamp-oracle.md): the clock and the reservation of timestamps, and serving them from the meta leader.
- [leaderless-timestamps](leaderless-timestamps.md): serving them from any majority of the meta nodes instead.
- [directory-and-scheduler](directory-and-scheduler.md): the directory and the scheduler at 400,000 ranges.
- [meta-failover](meta-failover.md): a copy of the directory on the followers, and filling a cold cache.
- [failover](failover.md): what each fault costs a client, and suspicions ahead of the long timeouts.
- [zone-loss](zone-loss.md): what a lost zone costs a build, and three changes that fell short.
- [range-merges](range-merges.md): merging small ranges without undoing a deliberate split.
- [transport](transport.md): frames for small messages, and detecting paused peers.
- [go-runtime](go-runtime.md): timer slack, thread counts, garbage collection and the cost of an idle node.
- [routing-and-retries](routing-and-retries.md): the range cache and the retry loop.

## Transactions and SQL

- [explicit-transactions](explicit-transactions.md): the round trips between `BEGIN` and `COMMIT`.
- [commit-request](commit-request.md): the packages of a transaction, and one file for each commit protocol.
- [lost-updates](lost-updates.md): one rule against lost updates, whatever key a row has.
- [row-origins](row-origins.md): its predecessor, which traced a row through changes of its primary key.
- [serial-order](serial-order.md): validating what writes and locking reads have read.
- [canonical-view-text](canonical-view-text.md): one stored text that always binds the same columns.
- [publication-checks](publication-checks.md): the checks that every new table version passes.
- [index-changes-and-transactions](index-changes-and-transactions.md): why `CREATE INDEX` and `DROP INDEX` fail no transaction.
- [replacing-indexes](replacing-indexes.md): `DROP INDEX` and `ADD INDEX` in one table version.
- [foreign-keys](foreign-keys.md): a constraint in the child alone, checks in InnoDB's order with batched reads, and their cost.
- [table-changes](table-changes.md): missing values stored as NULL, the switch between two definitions, and rewrites.
- [schema-leases](schema-leases.md): schema versions, their leases, and dropping tables.
- [one-phase-commit](one-phase-commit.md): one log entry and one timestamp per write.
- [parallel-commit](parallel-commit.md): one Raft round for an indexed write.
- [client-confirmation](client-confirmation.md): reads and timestamps in two hops instead of four.
- [lost-writes](lost-writes.md): a borrowed timestamp, rows changed in place and generated ids, and why the chaos suite missed them.
- [indexed-writes](indexed-writes.md): fewer steps per indexed write, and a parallel commit whose rows outlive their index.
- [open-batches](open-batches.md): answering from a batch that is published on demand, which gained too little.
- [latest-reads](latest-reads.md): writes and locking reads see the latest commits, and validation replaces gap locks.
- [independent-test-of-new-rules](independent-test-of-new-rules.md): what reading, directed faults and histories found in these and other new rules.
- [lock-table](lock-table.md): row locks that wait and deadlock detection, in place of reservations.
- [shared-locks](shared-locks.md): a replicated timestamp for each shared row, after two designs with lock records.
- [independent-test-of-locks](independent-test-of-locks.md): a lost update and other finds in the lock table, and histories with backups and column changes.
- [independent-test-of-foreign-keys-and-scans](independent-test-of-foreign-keys-and-scans.md): histories with shared locks, foreign keys, block scans, key filters and views, and faults that a test had never injected.
- [final-check](final-check.md): the promises, histories with proven faults, TPC-C under kills, and the failures of `make chaos`.
- [hot-rows](hot-rows.md): commit groups and forwarding for contended rows.
- [hot-row-throughput](hot-row-throughput.md): shared streams and early approvals, against the cost of approving forwarded commits.
- [commit-approval](commit-approval.md): how a gateway finds the outcome of a write whose home has failed.
- [hot-ranges](hot-ranges.md): splits by load, and the behaviour of an overloaded range.
- [sharded-keys](sharded-keys.md): when the last range limits ascending inserts, and hash-sharded keys.
- [overload](overload.md): the congestion collapse, admission at the gateways, and the cost of a session.
- [statement-cost](statement-cost.md): timers, system calls and thread wake-ups in the gateway.
- [sql-engine-integration](sql-engine-integration.md): how much of go-mysql-server to use.
- [statement-cpu](statement-cpu.md): the floor of a statement, huge pages, and the savings that did not appear.
- [statement-speed](statement-speed.md): templates, batched joins, and the plans that read a whole table.
- [subquery-plans](subquery-plans.md): the plans of subqueries and joins that changed results.
- [query-planner](query-planner.md): why the gateway binds and runs statements itself; supersedes the corrections in the three entries above.
- [index-advice](index-advice.md): statistics without literals, trials of hypothetical keys, and the advice for four third-party workloads.
- [key-choice](key-choice.md): asking the ranges against a histogram, and changing course while a statement runs.
- [join-order](join-order.md): cardinalities without statistics, and conditions that follow from an OR.
- [block-scans](block-scans.md): filters, groups and top-N on column blocks without a second evaluator, and why they stay in the gateway.
- [constant-propagation](constant-propagation.md): deriving constants through the equalities of a join.
- [quotient-digits](quotient-digits.md): where MySQL rounds a quotient, and how the planner follows it.
- [differential-fuzzer](differential-fuzzer.md): what random statements found, and where MySQL is no oracle.
- [plan-dependent-answers](plan-dependent-answers.md): an error where MySQL's answer depends on its plan.
- [key-encoding](key-encoding.md): the encoding of index entries.
- [frozen-encodings](frozen-encodings.md): stored bytes that do not depend on the SQL engine.
- [collations](collations.md): the default collation and the defects that it exposed.
- [scalar-expressions](scalar-expressions.md): an evaluator checked against MySQL by a generated matrix.
- [views](views.md): a view as one etcd key, bound as a derived table.
- [session-time-zones](session-time-zones.md): where a `TIMESTAMP` is converted, so that no index depends on a session.
- [framework-forms](framework-forms.md): the forms that stopped frameworks, and four frameworks compared with MySQL.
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
- [resource-limits](resource-limits.md): a limit at each disk and link instead of one budget from latency, and how learned rates collapsed on stolen cores.
- [bulk-isolation](bulk-isolation.md): one bulk request per disk against reserved cores and a separate process, and the roofline of a live build.
- [build-disturbance](build-disturbance.md): what a log sync waits for, the disk against memory traffic and run queues, and latency that a build does not cause.
- [core-yielding](core-yielding.md): who waits for whom in the run queues, `sched_yield` against idle-class threads, and the first writes to new ranges.
- [index-kinds](index-kinds.md): the cost of expression, unique, text and UUID indexes, unencoded sort batches, and larger partitions.
- [forwarded-uploads](forwarded-uploads.md): a worker sends a file once, and its store forwards the copies.
- [build-roofline](build-roofline.md): the entropy of an entry, what occupies the disk, and what overlapping the phases could gain.
- [uuid-and-narrow-rows](uuid-and-narrow-rows.md): why UUID keys load the disk 6 times as much, and what a copy by column gains and costs for narrow rows.
- [upload-connections](upload-connections.md): large files bypass gRPC, and where the stores' CPU time goes.
- [build-forecast](build-forecast.md): predicting the ingest from the CPU and from the disks' write rate.
- [run-copies](run-copies.md): one unsynced copy of a run against two synced ones, and the roofline of an idle build.
- [key-filters](key-filters.md): a Bloom filter for the inserts of random keys, and more runs in memory.
- [fewer-passes](fewer-passes.md): narrowed sort batches, and six other attempts to halve a build's CPU time.
- [fixed-costs](fixed-costs.md): the serial requests of planning and of `DROP INDEX`, and why pages may commit concurrently.
- [striped-runs](striped-runs.md): a merge that reads from one group of stores, slow transfers, and one level for 100 billion rows.
- [workers-beside-stores](workers-beside-stores.md): replica-local scans against ordinary workers on the stores' machines, and unequal machines.
- [two-level-shuffle](two-level-shuffle.md): coarse runs and wide combines for more runs than one merge can read.
- [large-partitions](large-partitions.md): resuming and splitting a partition, and the requests of the shuffle.
- [early-takeover](early-takeover.md): replacing a dead or paused worker before its lease expires.
- [stale-epoch-retry](stale-epoch-retry.md): retrying a rejected ingest without backoff.
- [index-verification](index-verification.md): comparing an index with its table in bounded memory.
- [verification-job](verification-job.md): a sketch that fits in a checkpoint, and who holds the snapshot; replaces the buckets of the entry above.
- [backups](backups.md): extents, increments by digest, and the publication of a restore.
- [protected-timestamps](protected-timestamps.md): safe points per keyspace, delayed deletion and the catalog's history, for backups and `AS OF`.
- [version-reads](version-reads.md): the versions between two timestamps, without waking idle ranges.
- [binlog-events](binlog-events.md): MySQL's events, the order of rows, statements derived from definitions, and the position of a dump.
- [binlog-recording](binlog-recording.md): the job, the log's storage, the order of schema changes, and how a log ends.
- [review-of-changes-and-backups](review-of-changes-and-backups.md): an independent check of table changes, backups and disk confirmations, and why a forced commit fails a backup.
- [import-job](import-job.md): dividing CSV files among workers, uploads, and the safety of the publication.
- [job-engine](job-engine.md): separating claims and checkpoints from the index build, and sorting rows with values.

## Tests, reviews and measurements

- [checks-of-version-7](checks-of-version-7.md): the history, the fault suite and the tests that failed.
- [source-structure](source-structure.md): the split of the planner and of offline repair, and why the readers of old formats remain.
- [baseline](baseline.md): the first complete version, against which later ones are measured.
- [figures-of-3bddb47](figures-of-3bddb47.md): that release against PostgreSQL, and its roofline, wide rows, overload and outages.
- [production-table](production-table.md): the scenario of a table in service, its results, and a purge that held every build.
- [benchmark-method](benchmark-method.md): open-loop traffic, faults in short builds, and PostgreSQL.
- [local-clusters](local-clusters.md): ports, process identity and sizing on one host.
- [scale](scale.md): what failed at 400,000 ranges and 300 stores.
- [thousand-stores](thousand-stores.md): the directory, repair, routes, watches, the shuffle and the cost of a range, at 2 million ranges.
- [copysets](copysets.md): 16 peers per store instead of 667.
- [control-traffic](control-traffic.md): changes instead of lists, group commits, and no timestamp request per scanned range.
- [scan-confirmations](scan-confirmations.md): scans without a read index round per range.
- [independent-reading](independent-reading.md): orphans from staged commits, and the other rules that a second reader has checked.
- [lock-probes](lock-probes.md): why the lock sweep compares start sequences.
- [separate-machines](separate-machines.md): weak scaling from 6 to 54 stores, wide rows and repair, with real round trips.
- [where-the-time-goes](where-the-time-goes.md): the build of 12 billion rows beside its hardware's limit, by phase, tail and wait.
- [full-size-version-8](full-size-version-8.md): the same with limits at each machine, stripes and workers beside the stores.
- [undetected-safeguard-removals](undetected-safeguard-removals.md): removals of a safeguard that no test noticed.
- [edited-fault-tests](edited-fault-tests.md): whether each edit of a fault test kept it as strict.
- [checks-of-version-8](checks-of-version-8.md): an independent reading of the rules since d859ed1e, histories under faults, and four bugs at a MySQL replica.
- [second-reading-of-version-8](second-reading-of-version-8.md): rows returned with their locks, prefetched ids, substituted keys, restores before the finalization, and incomplete marks.
- [admitted-bugs](admitted-bugs.md): the state of each bug that the records of 23a1ea9f admitted.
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
- [audit-of-edited-tests](audit-of-edited-tests.md): the same for the tests that changed with the lock table, and a run of the long forms.

## Bugs

[bugs/](bugs/README.md) has one entry per bug.
