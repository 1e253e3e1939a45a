# Bugs

Each entry gives who found the bug, how it showed, its cause, the fix with its cost, and its test.

- [Stores that had been down confirmed an old copy of meta](absent-stores-accept-old-meta.md)
- [A waiter for a named lock could starve](named-lock-starves.md)
- [A pooled connection rejected all writes](pooled-connection-rejects-writes.md)
- [Reservations blocked healthy writers](reservations-block-writers.md)
- [A large UPDATE starved after the backoff of its reservation](large-update-starves-after-backoff.md)
- [A reservation deadlocks with a transaction until a row lock expires](reservation-deadlocks-with-transaction.md)
- [Read validation blocks rows of healthy ranges](read-validation-blocks-healthy-rows.md)
- [An upsert of an existing row failed with 1869](upsert-of-existing-row-fails.md)
- [An upsert succeeded where MySQL gives 1869](upsert-omits-id-conflict.md)
- [Commits took a gateway beyond twice its memory limit](commits-exceed-gateway-memory.md)
- [A scan with LIMIT resolved abandoned locks one at a time](limited-scan-resolves-locks-singly.md)
- [The loss of one zone blocked schema changes](zone-loss-blocks-ddl.md)
- [Returned stores confirmed an old copy of meta](returned-stores-confirm-old-meta.md)
- [A replaced disk or an added store let an old copy of meta be confirmed](replaced-disk-confirms-old-meta.md)
- [A returned store could not confirm meta](returned-store-cannot-confirm-meta.md)
- [Removed stores confirm an old copy of meta](removed-stores-confirm-old-meta.md) (open)
- [Two of five stores confirmed an old copy of meta](minority-confirms-old-meta.md)
- [A damaged meta leader and its copy outvoted the intact node](damaged-meta-leader-outvotes-intact-peer.md)
- [A survivor that had abandoned its recovery removed healthy members](abandoned-survivor-removes-members.md)
- [Root read revoked privileges on another gateway](root-reads-stale-accounts.md)
- [`DROP INDEX` of an index without a quorum took 63 s](drop-index-waits-for-lost-quorum.md)
- [`accept-old-meta` undid the last removal of a store](accepted-old-meta-undoes-last-removal.md)
- [`accept-old-meta` restored revoked access](old-meta-restores-revoked-access.md)
- [Every account change rewrote all accounts](account-changes-rewrite-all-accounts.md)
- [Account statements were accepted without their effect](account-clauses-without-effect.md)
- [Accounts from format 3 could not be changed or revoked](account-migration.md)
- [An ignored alias, and two faults of parameters](aliases-and-retained-parameters.md)
- [An apply batch exceeded Pebble's limit](apply-batch-overflow.md)
- [Generated ids were not consecutive, ran out, repeated or descended](auto-increment.md)
- [The backlog test replaced its own leader](backlog-test-replaces-leader.md)
- [Builds that did not fit, used the reserve, or stayed paused](build-disk-space.md)
- [Builds that stopped making progress with every quorum present](build-livelocks.md)
- [Workers that exceeded `--memory-bytes`](build-memory.md)
- [A transaction confused two tables](case-folded-tables.md)
- [Only stores noticed an old copy of meta, and not always](clients-use-old-meta.md)
- [A clock that was set back hid a replaced disk](clock-hides-replaced-disk.md)
- [A garbage collection continued across a snapshot](collection-across-snapshot.md)
- [A key lost rows if a bound was a column](column-bound-loses-rows.md)
- [Operator commands took a quorum, or deleted healthy replicas](commands-take-quorum.md)
- [A commit could take effect after its named lock had passed to another session](commit-outlives-named-lock.md)
- [`KILL QUERY` through another gateway cancelled another client's statement](connection-ids-repeat.md)
- [Operands that MySQL converts by special rules](conversions-of-operands.md)
- [Damaged files were not found, or not repaired](damage-is-not-found-or-repaired.md)
- [A meta node served a damaged file](damaged-meta-member-serves.md)
- [A degraded worker kept its claims beside idle, healthy workers](degraded-worker-keeps-claims.md)
- [Deleted large rows kept their space](deleted-large-rows-keep-space.md)
- [DROP TABLE freed no space on full disks](drop-frees-no-space-on-full-disks.md)
- [A waiting `DROP INDEX` acted on a renamed table](drop-index-on-renamed-table.md)
- [One unavailable dropped table stopped all garbage collection](dropped-table-stops-collection.md)
- [A dump changed the types inside JSON, and empty members](dump-changes-typed-json.md)
- [A restore changed values of 22dcf4d, and equal members](dump-changes-upgraded-values.md)
- [Dumps did not restore, or ran injected SQL](dump-does-not-restore.md)
- [A dump omitted an index that was rebuilt meanwhile](dump-omits-rebuilt-index.md)
- [A dump omitted a default that INSERT applies](dump-omits-working-default.md)
- [A dump rounded FLOAT values](dump-rounds-float.md)
- [Index jobs that were retried without end, or outlived their cancellation](endless-index-jobs.md)
- [A paused meta leader ended live leases, and renewed dead ones](etcd-leases-do-not-exclude.md)
- [A retried etcd transaction applied twice](etcd-transaction-applies-twice.md)
- [A follower with an exhausted disk could not rejoin a quorum](exhausted-follower-blocks-reads.md)
- [A transaction with an expired schema lease read a marked index](expired-lease-reads-marked-index.md)
- [Expressions and metadata that ORMs use](expressions-of-orms.md)
- [A failed `INSERT ... SELECT` used up the ids of all its rows](failed-insert-exhausts-ids.md)
- [A follower of a busy range never caught up](follower-repeats-snapshots.md)
- [A forwarded statement computed another value](forwarded-literals.md)
- [Full disks stalled the stores for good](full-disks-stall-stores.md)
- [A generated id equalled an uncommitted explicit id](generated-id-equals-uncommitted-id.md)
- [A meta follower stayed disconnected after a partition](healed-meta-follower-stays-disconnected.md)
- [Import stored values that INSERT rejects](import-accepts-invalid-values.md)
- [Import changed or dropped values of database exports](import-changes-exported-values.md)
- [An import just after an upgrade failed with a schema change](import-fails-after-upgrade.md)
- [Import split a file without a header at the wrong delimiter](import-guesses-delimiter.md)
- [Import stored rows for which a CHECK constraint warns](import-ignores-check-warnings.md)
- [Import stored an id of 0, for which `INSERT` generates one](import-keeps-zero-id.md)
- [Import loaded all rows of one key before it reported the duplicate](import-loads-all-duplicates.md)
- [An import outlived an accepted loss](import-outlives-accepted-loss.md)
- [Index entries and CHECK constraints depended on the current date](index-depends-on-current-date.md)
- [Wrong figures of `index estimate`](index-estimate-errors.md)
- [A query used a key that held other values](index-matched-by-text.md)
- [An interrupted import reported a failure after it had filled the table](interrupted-import-fills-table.md)
- [Bytes that are not UTF-8 equalled U+FFFD](invalid-utf8-matches-replacement-character.md)
- [A gateway that was cut from meta held forwarded writes for a minute](isolated-home-holds-forwarded-writes.md)
- [JSON results ignored `character_set_results`](json-ignores-result-character-set.md)
- [One absent etcd key deleted a table from all stores](keyspace-deleted-on-absence.md)
- [A migration ran twice](knex-migration-lock.md)
- [Concurrent row lookups exhausted a store's memory](large-gets-exhaust-store-memory.md)
- [A large autocommit statement starves](large-retry-starves.md)
- [A latin1 column counted UTF-8 bytes](latin1-length.md)
- [A login with `utf8mb4_0900_bin` was refused](login-with-truncated-collation.md)
- [A very long retention made tables unreadable](long-retention.md)
- [Schema leases expired on a gateway with many tables](many-tables-expire-schema-leases.md)
- [A meta failover hid new ranges for a minute](meta-failover-forgets-new-ranges.md)
- [Meta formed two histories](meta-forms-two-histories.md)
- [The checks against old copies of meta stopped a healthy cluster](meta-restart-checks-stop-healthy-cluster.md)
- [A multi-statement query took quadratic time](multi-statement-quadratic-parse.md)
- [Two statements that exchanged named locks waited for their whole timeout](named-lock-exchange-hangs.md)
- [A named lock outlived a connection that waited in `LOCK TABLES`](named-lock-outlives-connection.md)
- [Session values read in another order](order-of-session-values.md)
- [An outage was reported as healthy](outage-reported-as-healthy.md)
- [A text key of the first encoding changed answers](outdated-key-changes-answers.md)
- [The outcome of a commit depended on its index](parallel-commit.md)
- [Parameters lost their declared or derived types](parameters-lose-their-types.md)
- [The parser dropped or misread parts of statements](parser-drops-syntax.md)
- [A worker that was cut from the stores stalled builds and verifications](partitioned-workers-stall-builds.md)
- [Attempts to reproduce recorded hangs](../unexplained-hangs.md)
- [Character sets and metadata of the protocol differed from MySQL's](protocol-metadata-and-character-sets.md)
- [A proved restart waited for a dead store](proved-restart-waits-for-dead-store.md)
- [Ordinary statements that took quadratic time](quadratic-queries.md)
- [`range recover` failed although a survivor had every row](range-recover-misses-survivor.md)
- [Rows that a statement reads ahead](read-ahead-memory.md)
- [An account with only `SELECT` could use `FOR UPDATE` and list the tables of `mysql`](read-only-account-locks-rows.md)
- [One `READ` lock aborted the holder of another, and 200 lockers stalled](reader-aborts-lock-holder.md)
- [Crashes that redid more than one checkpoint](redone-work.md)
- [Commands accepted losses before they had checked or named them](refused-command-accepts-loss.md)
- [A refused survivor replaced the current meta data](refused-survivor-replaces-current-meta.md)
- [Two regressions of the fixes to parameters and row lists](regressions-of-stricter-binding.md)
- [`remove-node` waited for a snapshot that needed the removal](removal-waits-for-its-own-effect.md)
- [A removed store joined again, and a removed meta node could not](removed-node-rejoins.md)
- [Replacing all meta nodes stopped the cluster](replaced-meta-nodes-are-not-discovered.md)
- [A plain restart of a meta node was reported as an old disk](restart-reported-as-old-disk.md)
- [A restored store can vote although it has forgotten writes (not fixed)](restored-machine-votes-with-old-disk.md)
- [A list of rows compared strings as numbers](row-list-uses-scalar-rules.md)
- [Rows with more than 4,096 fields were unreadable](rows-above-4096-fields.md)
- [ROLLBACK TO SAVEPOINT dropped locks](savepoint-locks.md)
- [Session functions and diagnostics differed from MySQL's](session-diagnostics-differ.md)
- [Seven queries differed from MySQL without an error](silent-differences-in-queries.md)
- [A slow migration ran twice](slow-migration-runs-twice.md)
- [Seven small results differed from MySQL](small-wrong-answers.md)
- [A transaction moved its start past another commit](snapshot-advance.md)
- [A store deleted the only other copy of a split's child](split-child-without-copy.md)
- [Idle connections kept syntax trees outside every memory budget](statement-caches-outside-budget.md)
- [One statement crashed or exhausted a gateway](statement-crashes-gateway.md)
- [A store ignored a peer that was restored with meta](store-ignores-restored-peer.md)
- [A store that accepted no connections kept leading](store-with-blocked-port-leads.md)
- [Stored expressions changed their meaning](stored-expression-text.md)
- [Surplus copies of runs paused a build that fitted](surplus-run-copies.md)
- [Three locking statements differed from MySQL](table-lock-error-codes.md)
- [Deadlocks with table locks were invented or missed](table-lock-wait-graph.md)
- [`LOCK TABLES` did not exclude](table-locks-do-not-exclude.md)
- [Statements acted on what they had read before a lock wait](tables-change-during-lock-wait.md)
- [information_schema gave a quarter of a TEXT column's length](text-column-length.md)
- [An index on a TIME column lost rows](time-index-rounds-bound.md)
- [Transactions took memory that nothing counted](transaction-memory.md)
- [Wrong transaction state](transaction-state.md)
- [`TRUNCATE TABLE` during an index build failed with the generic error 1105](truncate-during-build-has-generic-error.md)
- [Statements for an unavailable range stalled their gateway](unavailable-range-stalls-gateway.md)
- [Slow readers and JSON columns exceeded a gateway's memory](uncharged-operator-memory.md)
- [Work that outlived KILL](uninterruptible-expressions.md)
- [A unique build admits a duplicate, and then rolls back](unique-build-admits-duplicate.md)
- [Ingest checkpoints that no digest covered](unverified-ingest-checkpoints.md)
- [UPDATE IGNORE did not conflict on a skipped row](update-ignore-skips-lock.md)
- [An upsert updated another row than MySQL](upsert-key-order.md)
- [An upsert stored an id that was reserved for another of its rows](upsert-stores-reserved-id.md)
- [The documented differences from MySQL](values-differ-from-mysql.md)
- [Lock waiters stalled an idle gateway, and load shedding sustained itself](waiters-hold-admission-slots.md)
- [A waiting schema change acted on a renamed table](waiting-change-follows-renamed-table.md)
- [Waiting meta members resumed the cluster from before a recovery](waiting-members-resume-abandoned-meta.md)
- [A wrong index stayed in use after an upgrade or an accepted loss](wrong-index-stays-in-use.md)
- [A peer's outage used up the last bytes of a full disk](peer-outage-exhausts-full-disk.md)
- [A write-ahead log above its size limit kept a full follower out of the quorum](wal-growth-exhausts-full-disk.md)
- [`range recover` ignored a former member with the only copy](range-recover-ignores-former-member.md)
- [Rows that an UPDATE had shrunk kept their space](shrunken-rows-keep-space.md)
- [A removal waited for the snapshot of a split's child](removal-waits-for-split-child.md)
- [Damaged replicas could not repair each other](damaged-replicas-cannot-repair-each-other.md)
- [A damaged follower dropped a split that it had acknowledged](blocked-follower-drops-split.md)
- [A meta leader that could not reach the stores created no ranges](meta-leader-cut-from-stores.md)
- [`accept-old-meta` revived dropped indexes, and removed renamed ones](old-meta-index-blocks-writes.md)
- [A late survivor stopped the cluster that had resumed without it](old-meta-members-miss-recovery.md)
- [A paused node never found the meta nodes that had replaced its own](paused-node-misses-replaced-meta.md)
- [A restart of the third replica made a range wait for an operator](restart-loses-relayed-status.md)
- [Background reads stopped damaged stores, and the scrub omitted value blocks](background-reads-stop-damaged-stores.md)
- [A restart hid known damage from a removal](restart-hides-damage.md)
- [Damage to Pebble's tables was not found, and needed an operator](database-damage-is-not-found.md)
- [A damaged store retired in reliance on damaged peers](retirement-trusts-unscrubbed-peers.md)
- [A damaged store exited after each restart](damaged-store-exits-after-each-restart.md)
- [Unrepairable files stalled the scrub](lost-file-stalls-scrub.md)
- [Unrepairable files were reread continuously](unrepairable-file-is-reread.md)
- [A lagging replica could not repair its peer](lagging-replica-cannot-repair-peer.md)
- [Damaged databases needed an operator](damaged-databases-need-operator.md)
- [The repair of two damaged stores stopped both](damage-repair-stops-both-stores.md)
- [A compaction stopped two damaged stores](compaction-stops-damaged-stores.md)
- [A damaged store reclaims almost no space](failed-compaction-retains-all-space.md)
- [A rebuild discarded the ingested segment that a peer needed](rebuild-discards-shared-ingest.md)
- [A missing format marker needed an operator](missing-format-marker-needs-operator.md)
- [A rebuilt replica kept waiting for a snapshot](rebuilt-replica-stays-blocked.md)
- [A full follower refused one missed entry](full-follower-refuses-one-entry.md)
- [A write failed although only one disk was full](failed-transfer-reports-full-disk.md)
- [A tombstone destroyed a recovered range](tombstone-destroys-recovered-range.md)
- [Inserts failed after an upgrade of many tables](upgrade-of-many-tables-rejects-inserts.md)
- [A build on an unavailable table starved the others](unavailable-table-starves-builds.md)
- [A store that had missed many drops got no answer to its heartbeats](missed-drops-block-heartbeats.md)
- [An import stored duplicates in an outdated key](import-admits-duplicates-in-outdated-key.md)
- [An import failed while most stores were down](import-fails-during-store-outage.md)
- [A removed node blocked `cluster start`](removed-node-blocks-cluster-start.md)
- [An upgrade keeps what earlier releases have stored](upgrade-keeps-earlier-damage.md) (open)
- [A commit of a few large rows was slow to fail over](large-rows-delay-failover.md)
- [A large `INSERT IGNORE` starved beside upserts](bulk-insert-starves-beside-upserts.md)
- [A large `INSERT IGNORE` starved beside plain inserts](bulk-insert-starves-beside-plain-inserts.md) (open)
- [A locking read that found no row excluded nothing](empty-locking-read-excludes-nothing.md)
- [Autocommit lookups never split a range](point-reads-never-split-range.md)
- [Meta nodes on empty directories served an empty catalog](empty-meta-serves-empty-catalog.md)
- [Queued reservations timed out one after another](reservations-time-out-in-series.md)
- [A node's start removed the restart proof of another](start-removes-proof-of-other-node.md)
- [The largest commit to meta timed out on a busy host](large-meta-commit-times-out.md)
- [A new range omitted a zone with a live store](new-range-omits-live-zone.md)
- [Queued transfers to a dead store delayed its repair](queued-transfers-delay-repair.md)
- [An import of large rows exceeded its memory](import-of-large-rows-exceeds-memory.md)
- [An index on JSON documents exceeded a worker's memory](json-index-exceeds-worker-memory.md)
- [Commands that hung, gave poor advice or used too much memory](operator-commands-hang-or-mislead.md)
- [`remove-node` acted on outdated evidence](removal-trusts-outdated-evidence.md)
- [A second restart voided the proof of the first](second-restart-voids-proof.md)
- [Concurrent scans of large rows exhausted a store's memory](scans-of-large-rows-exhaust-store.md)
- [Run files kept an accepted build paused, or went missing unnoticed](run-copies-fill-one-store.md)
- [A running meta node served damage to its file](running-meta-serves-damage.md)
- [A meta node with a hidden record outvoted the intact one](missing-record-outvotes-intact-meta.md)
- [A damaged page header deadlocked a meta node](damaged-page-deadlocks-meta.md)
- [The upgrade filled the disks of meta nodes](upgrade-needs-free-meta-space.md)
- [Abandoned drops kept their connections and locks](abandoned-drops-hold-connections.md)
- [One run under an old copy of meta voided a store's restart proof](unconfirmed-meta-voids-proof.md)
- [An old disk that had run under an old copy of meta gained a restart proof](rehearsed-copy-gains-restart-proof.md)
- [A damaged revision key prevented the recovery of meta](damaged-revision-prevents-recovery.md)
- [A damaged record length prevented the recovery of meta](damaged-record-length-prevents-recovery.md)
- [The recovery of meta dropped a counter, and ids were issued again](dropped-counter-reissues-range-ids.md)
- [The recovery of meta missed damage, or kept damaged records](recovery-of-meta-misses-damage.md)
- [The peers of a recovered meta node exit or panic](former-meta-members-exit-after-recovery.md)
- [A table's previous definition conflicts with the catalog](previous-definition-is-inconsistent.md)
- [A run of an earlier build made all meta nodes seem damaged](rollback-invalidates-key-digest.md)
- [Stores were presumed lost as they reconnected](reconnecting-stores-are-presumed-lost.md)
- [`cluster status` advised dropping tables whose ranges were not reported yet](status-advises-dropping-unreported-ranges.md)
- [Duplicate appends stalled meta after a pause](duplicate-appends-stall-meta.md)
- [The removal of a meta node failed statements](meta-removal-fails-statements.md)
- [Changes of large definitions exhausted the memory of meta nodes](schema-changes-exhaust-meta-memory.md)
- [A meta node with a stalled disk kept its watches](stalled-meta-disk-keeps-watches.md)
- [`wait-until-stoppable` counted meta followers that could not reach each other](stoppable-ignores-meta-link.md)
- [An unverified unique index admitted a duplicate](unverified-unique-index-admits-duplicate.md)
- [An upgrade from 22dcf4d waited for a dead store](upgrade-waits-for-dead-store.md)
- [A scan traversed its page for each row](scan-rescans-page-per-row.md)
- [A list of quoted ids was searched linearly](quoted-id-list-is-quadratic.md)
- [A write rejected a BLOB parameter in a derived table](derived-table-rejects-blob-parameter.md)
- [Assigning a SET column to itself dropped the empty member](set-assignment-drops-empty-member.md)
- [DISTINCT rejected a quotient without a unique key](distinct-rejects-quotient-without-key.md)
- [Time parameters that 3bddb47 accepted were rejected](time-parameters-are-rejected.md)
- [A random sample in a subquery was drawn again for each row](random-sample-is-redrawn-per-row.md)
- [A join of a BIGINT with a string matched adjacent ids](bigint-key-joins-adjacent-strings.md)
- [ROW_NUMBER() OVER () ignored the order of its query](empty-window-ignores-query-order.md)
- [TEXT(n) counted bytes](text-length-counts-bytes.md)
- [UUID() was not ordered by time](uuid-is-not-time-ordered.md)
- [Computed integers had other type codes than in MySQL](result-integer-types-differ.md)
- [A parameter of the wrong type changes the others in MySQL](mismatched-parameter-changes-others.md)
- [A list reported a conflict of collations that MySQL resolves](list-reports-resolved-collation-conflict.md)
- [An ENUM rejected the string '0'](enum-rejects-zero-string.md)
- [A dump in utf8mb3 replaced characters](dump-replaces-characters.md)
- [One large value delayed KILL and timeouts](large-value-delays-timeout.md)
- [A binary string as JSON had another error than in MySQL](binary-json-error-differs.md)
- [A test of forwarding assumed that a hot row stays marked](forwarding-test-assumes-timing.md)
- [A store was ready before it accepted connections](store-is-ready-before-listening.md)
- [Valid statements gave error 1064](valid-syntax-gives-1064.md)
- [The filters of SHOW were case-sensitive](show-filters-are-case-sensitive.md)
- [System variables were missing or showed defaults](state-variables-are-constants.md)
- [A follower's apply lag delayed a failover](apply_lag_delays_failover.md)
- [A size split ignored old versions](split-ignores-old-versions.md)
- [A dump with an index on YEAR() of a zero date did not restore](upgraded-expression-index-breaks-restore.md)
- [A DECIMAL parameter lost its scale](decimal-parameter-loses-scale.md)
- [An unsigned parameter counted as signed](unsigned-parameter-counts-as-mismatch.md)
- [A date for a TIME was rejected beside an integer parameter](time-parameter-rejected-beside-integer.md)
- [Existing definitions were rejected as new ones](upgraded-definitions-are-rejected.md)
- [A write drew a mergeable random sample for each row](merged-random-sample-is-redrawn.md)
- [JSON_VALUE overrode the collation of a column](json-value-overrides-column-collation.md)
- [A subquery of an upsert missed the statement's earlier rows](upsert-subquery-misses-earlier-rows.md)
- [The name of a first select item lost its NOT](leading-not-shadows-column.md)
- [An upsert from a query reported an existing id](select-upsert-reports-existing-id.md)
- [SHOW TABLES kept the previous FOUND_ROWS()](show-keeps-previous-found-rows.md)
- [A subquery's predicate became a JSON boolean](subquery-predicate-becomes-json-boolean.md)
- [A user variable determined a result type](user-variable-is-typed-as-literal.md)
- [Listed functions rejected common forms](listed-functions-reject-common-forms.md)
- [SHOW VARIABLES panicked if one variable was unreadable](show-variables-panics-without-meta.md)
- [A latin1 dump succeeded and did not restore](latin1-dump-does-not-restore.md)
- [An expression of 22dcf4d rejects a restored row](old-expression-rejects-restored-row.md)
- [A selected parameter overrode a collation](derived-parameter-overrides-collation.md)
- [A derived table of a write shared one random sample](nested-random-sample-is-drawn-once.md)
- [JSON_VALUE was rejected in a list](json-value-list-is-rejected.md)
- [YEAR() counted as signed beside a parameter](year-function-counts-as-signed.md)
- [`\s` missed a vertical tab](regexp-misses-vertical-tab.md)
- [Random derived tables in subqueries were evaluated at other times than in MySQL](random-derived-tables-differ.md)
- [A default with JSON_VALUE rejected rows that 3bddb47 accepted](json-value-default-rejects-rows.md)
- [A predicate beside an aggregate became a JSON boolean](grouped-predicate-becomes-json-boolean.md)
- [Column names kept commas, comments and carriage returns](column-names-keep-separators.md)
- [A failed COMMIT or ROLLBACK left its transaction open](failed-commit-leaves-transaction-open.md)
- [A failed preparation of UNLOCK TABLES released the locks](failed-prepare-releases-table-locks.md)
- [A killed USE changed the database](killed-use-changes-database.md)
- [Regular expressions had other matches than in MySQL](regexp-differs-without-error.md)
- [Date and year literals matched other rows than in MySQL](temporal-literals-match-other-rows.md)
- [Invalid values were stored as other values](invalid-values-are-stored.md)
- [An index missed the error value of an ENUM](enum-index-misses-error-value.md)
- [A string parameter failed under SET NAMES binary](binary-session-parameter-panics.md)
- [Every session of a deadlock of named locks could get error 3058](deadlock-fails-every-session.md)
- [Further differences from MySQL](further-sql-differences.md)
- [The default mode stored zero dates](default-mode-stores-zero-dates.md)
- [A parameter in a write stored another value than in MySQL](parameter-in-write-stores-other-value.md)
- [The removal of an old disk removed its node](removal-of-old-disk-removes-node.md)
- [Arithmetic on a rounded parameter was inexact](rounded-parameter-sum-is-inexact.md)
- [A second `DROP TABLE IF EXISTS` returned while the table could still be written](second-drop-returns-early.md)
- [DDL on an unrelated table failed a dump](unrelated-ddl-fails-dump.md)
- [A read after DROP DATABASE returned rows](read-after-drop-database-returns-rows.md)
- [An accepted loss deleted the rows of a rewritten table](accepted-loss-deletes-rewritten-rows.md)
- [An added unsigned primary key was NULL in every row](added-unsigned-id-is-null.md)
- [Aggregates differed from MySQL, or between rows and blocks](aggregates-differ-from-mysql.md)
- [`ALTER TABLE` checked the wrong privilege, and listed duplicates](alter-table-privileges.md)
- [AS OF missed commits after a meta failover](as-of-misses-commits-after-failover.md)
- [A `DELETE` with cascades removed other rows than MySQL](cascade-changes-other-rows.md)
- [A power loss repeated checkpointed rows](checkpoint-refers-to-unsynced-runs.md)
- [Values, names and definitions changed between the client and the gateway](client-values-and-metadata.md)
- [Two references to one common table saw different rows](common-table-references-disagree.md)
- [Concurrent imports of compressed files nearly stopped](compressed-imports-take-turns.md)
- [Constraint checks neither waited for writers nor kept their result](constraint-checks-ignore-other-writers.md)
- [Constraint names were duplicated, or ignored a rename](constraint-names-ignore-renames.md)
- [A copied condition ignored sql_mode](copied-condition-ignores-sql-mode.md)
- [A copy of a cluster destroyed a finished backup](copy-destroys-finished-backup.md)
- [A damaged last log frame passed for a torn write](damaged-last-frame-loses-write.md)
- [A log that was truncated inside a sector passed for a torn write](truncated-log-passes-for-torn-write.md)
- [AS OF could not read a table of a dropped database](dropped-database-hides-retained-table.md)
- [A dump succeeded and did not restore](dump-succeeds-and-does-not-restore.md)
- [Errors named tables and values that the account could not see](errors-name-hidden-tables.md)
- [A command's final error printed a row's control characters](errors-print-control-characters.md)
- [A quick restart lost its proof](fast-restart-loses-proof.md)
- [A `FLOAT(M,D)` did not equal the parameter that was stored in it](float-constant-misses-row.md)
- [A forced commit failed a backup and every earlier AS OF](forced-commit-ends-past-snapshots.md)
- [A forced commit with a locked parent left an orphan](forced-commit-leaves-orphan.md)
- [Foreign key checks that outlasted the retention never ended](foreign-key-check-outlasts-retention.md)
- [A forwarded write ran under the rules of another release](forwarded-write-ignores-sql-mode.md)
- [`FOUND_ROWS()` and two listings were wrong](found-rows-and-listings-are-wrong.md)
- [An import reset the counter, or failed after `backup retain`](import-loses-table-state.md)
- [An import accepted files that it misread](import-misreads-files.md)
- [An import mixed two versions of a file](import-mixes-file-versions.md)
- [An import skipped rows of blank values](import-skips-blank-rows.md)
- [An import took an error for the end of its input](import-takes-error-for-end.md)
- [An incremental backup succeeded and did not restore](incremental-backup-does-not-restore.md)
- [Index drops never ended, and a build failed after its backfill](index-drops-never-end.md)
- [Keys lost a column, or kept a prefix](keys-lose-or-keep-parts.md)
- [`LAST_INSERT_ID(id)` changed a key of 2^63 or more](large-insert-id-is-clamped.md)
- [A late renewal of a schema lease failed a transaction](late-renewal-fails-transaction.md)
- [A locking read returned an outdated row after a lost lock](lost-lock-returns-outdated-row.md)
- [An update was lost after a change of the primary key](moved-row-loses-update.md)
- [Nested views crashed the gateway, and hung or failed listings](nested-views-exhaust-gateway.md)
- [A new stored expression passed the version gate](new-expression-passes-version-gate.md)
- [A nullable `ENUM` rejected an `INSERT` after `DROP DEFAULT`](nullable-enum-needs-default.md)
- [Rows of an old disk violate a later `ALTER TABLE`](old-disk-violates-later-definition.md)
- [`accept-old-meta` hung running commands, and repeated job ids](old-meta-hangs-commands-and-repeats-job-ids.md)
- [`accept-old-meta` deleted rows and indexes, and showed a forgotten column](old-meta-loses-later-changes.md)
- [A deletion that waited for a rewrite left an orphan](parent-rewrite-leaves-orphan.md)
- [A locking read counted as a reread of columns that it did not return](partial-reread-loses-update.md)
- [Gateways and workers outlived `recover-meta` with forgotten state](recovered-meta-keeps-clients.md)
- [A partition between a worker and one store stalled a build for 7 s](relay-leaves-bulk-connections.md)
- [In the hour that a zone repeats, joins, windows and `MAX` took other rows](repeated-hour-selects-other-rows.md)
- [A repeated statement missed a committed row](repeated-statement-misses-row.md)
- [A restart after a forced commit left an index without its entries](restart-loses-forced-index-entries.md)
- [A restore published unusable tables, or discarded its work](restore-publishes-unusable-tables.md)
- [Resumed watches stalled a meta failover](resumed-watches-delay-meta-failover.md)
- [A retired keyspace was deleted before its snapshots ended](retired-keyspace-is-deleted-early.md)
- [Brief faults of S3 ended or hung jobs](s3-faults-end-jobs.md)
- [`ALTER TABLE` and `DROP TABLE` left orphans](schema-changes-leave-orphans.md)
- [The subquery of SET locked nothing](set-subquery-loses-update.md)
- [Admission took any latency for its own overload](slow-network-collapses-admission.md)
- [A slow store blocked repairs, and a lossy one was not found](slow-store-detection.md)
- [One slow disk blocked the seal of a build](slow-sync-blocks-seal.md)
- [The staging timeout repeated every slow commit](staging-timeout-repeats-slow-commits.md)
- [Three statements escaped the limits on time and memory](statements-outlast-limits.md)
- [Generated columns, `CHECK` and unique expressions ignored the session's zone](stored-expressions-ignore-time-zone.md)
- [The owner deleted the run copies that it had just restored](surplus-deletion-trusts-returned-store.md)
- [A table switched under `LOCK TABLES`](switch-ignores-table-locks.md)
- [`CREATE TABLE ... SELECT` took its columns from another definition](table-copy-binds-twice.md)
- [A `TIMESTAMP` near its limits could not be read outside UTC](timestamp-near-limit-is-unreadable.md)
- [Four statements had the wrong transaction boundary or mode](transaction-boundaries-in-set-and-start.md)
- [`FOR UPDATE` in some subqueries took no lock](traversal-omits-subqueries.md)
- [`ALTER TABLE` stored other values than MySQL](type-changes-store-other-values.md)
- [Reads that no special case selected were not validated](unvalidated-reads-commit-write-skew.md)
- [`index verify` marked a correct index as mismatched](verification-pairs-two-table-versions.md)
- [The names of a view were resolved again, to other columns and databases](view-names-are-resolved-again.md)
- [A nested view had the wrong `CURRENT_USER()`, and `EXPLAIN` showed a view's text](views-expose-account-and-text.md)
- [A write landed in another transaction than its client believed](write-lands-in-other-transaction.md)
- [Exemptions from the time zone checks accepted wrong rows](zone-exemptions-accept-wrong-rows.md)
- [A parent's index drop rolls back a child's import](parent-index-change-fails-child-import.md)
- [`ADD FOREIGN KEY` skipped rows, and accepted an orphan](sliced-validation-skips-rows.md)
- [A truncated run passes the audit](truncated-run-copy-passes-audit.md)
- [`accept-old-disk` skipped a store that had not registered yet](accept-old-disk-skips-late-store.md)
- [Admitted limits of security and memory](admitted-security-limits.md)
- [The differences that earlier entries admitted](admitted-sql-differences.md)
- [Copied advice failed for a name with adjacent spaces](advice-collapses-spaces.md)
- [The page proposed an index that was just built](advice-proposes-built-index.md)
- [AS OF converted a time without the latest anchors](as-of-lacks-anchors.md)
- [A backup had views from after its snapshot](backup-has-later-views.md)
- [A backup omitted a table that accept-old-meta had kept](backup-omits-kept-table-copy.md)
- [A build's page described another index](build-page-describes-another-index.md)
- [A cascade computed a unique virtual column in UTC](cascade-ignores-time-zone.md)
- [Backups of two clusters to one URL were not ordered](clusters-share-backup-url.md)
- [Renaming a referenced column failed if a child table had a child](column-rename-fails-with-grandchild.md)
- [A commit could copy a torn regular expression](copied-call-races-with-pattern.md)
- [A crash made an import decode a compressed file from its start](crash-restarts-compressed-input.md)
- [A promoted meta node passed for a learner](promoted-member-passes-for-learner.md)
- [A meta leader omitted the marks of an unproved start](meta-leader-omits-unproved-marks.md)
- [Damage to etcd's tables of members and leases went unnoticed](damaged-etcd-tables-pass-for-intact.md)
- [A healthy meta node exited as damaged after a snapshot](snapshot-marks-meta-as-damaged.md)
- [`range split` failed just after the death of a store](split-fails-after-store-death.md)
- [`accept-old-disk` waited for clients, and then omitted tables](old-disk-acceptance-waits-for-clients.md)
- [`accept-old-disk` failed after a lost response](old-disk-acceptance-loses-response.md)
- [An open transaction read a half-filled table under its former name](open-transaction-reads-incomplete-table.md)
- [A meta node led for 7 s without serving](unready-meta-leader-stalls-cluster.md)
- [`export-keyspace` shifted the columns of a rewritten table](export-misreads-recreated-table.md)
- [`export-keyspace` exchanged the columns of a truncated or imported table](export-exchanges-truncated-columns.md)
- [`cluster verify-rows` had no `--json`](verify-rows-lacks-json.md)
- [One bit of etcd's applied index stopped the cluster](damaged-applied-index-stops-cluster.md)
- [The dashboard showed a mismatched index as healthy](dashboard-shows-mismatched-index-as-healthy.md)
- [A `DELETE` counted one reference to a common table twice](delete-counts-common-table-twice.md)
- [`DELETE ... LIMIT` on a table that references itself followed the wrong plan](delete-limit-depends-on-plan.md)
- [On full disks, the seventh `DROP TABLE` did not return](drop-waits-after-last-spare-log.md)
- [A restored view read a later column instead of its alias](dumped-view-reads-later-column.md)
- [A large generated column exceeded a worker's memory](generated-column-exceeds-worker-memory.md)
- [After one stall, the writes of hot rows never recovered](hot-row-collapses-after-stall.md)
- [Small files took a worker far above its memory budget](import-input-exceeds-worker-memory.md)
- [An import missed a change that updated no file time](import-misses-untimed-change.md)
- [One statement took twelve times a gateway's memory limit](large-values-exceed-gateway-memory.md)
- [Limits differed from the manual](limits-differ-from-manual.md)
- [lock_wait_timeout limited no wait](lock-wait-timeout-is-ignored.md)
- [A dropped index rejected a long value](dropped-index-rejects-long-value.md)
- [The unique key of a timed-out job still failed writes](timed-out-key-fails-writes.md)
- [`LOCK TABLES` on a view did not protect its definition](locked-view-is-replaced.md)
- [The rename of one table ignored lock_wait_timeout](rename-ignores-lock-wait-timeout.md)
- [A dead idle gateway failed schema changes with 1205](dead-gateway-fails-ddl-with-lock-timeout.md)
- [The restore of one table omitted its foreign keys silently](table-restore-omits-foreign-keys-silently.md)
- [An old `import` command hangs after `finalize-upgrade` (open)](old-import-command-hangs-after-finalize.md)
- [Long select lists outlasted their timeout](long-select-lists-outlast-timeout.md)
- [Tests of a meta node damaged a record that had moved](member-tests-damage-moved-record.md)
- [The page of a missing job showed two errors](missing-job-page-shows-two-errors.md)
- [`accept-old-disk` served a half-filled table](old-disk-serves-half-filled-table.md)
- [`accept-old-disk` always failed for an incomplete table with a foreign key](old-disk-with-foreign-key-is-never-accepted.md)
- [`accept-old-disk` took a store of 23a1ea9f for complete](old-disk-trusts-previous-release.md)
- [A torn write made a meta node ignore `confirm-disk`](torn-meta-write-voids-confirmation.md)
- [`verify-rows` named valid rows, and their export did not load](valid-rows-are-called-invalid.md)
- [An oversized row took five times its size before error 1118](oversized-row-is-copied-before-refusal.md)
- [An owner's crash repeated an import's foreign key check](owner-crash-repeats-foreign-key-check.md)
- [A table with 520 child tables could not be changed](parent-of-many-tables-exceeds-etcd-limit.md)
- [A prepared statement took a later collation, and a rejected write ended `READ ONLY`](prepared-statement-takes-later-collation.md)
- [A plain read made a `READ COMMITTED` transaction fail](read-committed-plain-read-conflicts.md)
- [The stores accepted a survivor of meta that had forgotten a drop](recovered-meta-forgets-drop.md)
- [`recover-meta` issued range ids again](recovered-meta-reissues-range-ids.md)
- [`recover-meta` issued the `AUTO_INCREMENT` value of a deleted row again](recovered-meta-reissues-deleted-id.md)
- [Inserts that waited for their `AUTO_INCREMENT` counter blocked other tables](waiting-counter-blocks-other-tables.md)
- [A restore of large definitions never ended](restore-of-large-definitions-never-ends.md)
- [A restore reported 100% while its index job was paused](restore-reports-completion-before-indexes.md)
- [A retried transaction starved beside small writers](retried-transaction-starves.md)
- [One burst of conflicts locked a whole table](one-burst-locks-table.md)
- [An update was lost if its moved row was found before the plain read](moved-row-found-before-plain-read.md)
- [A write through a join starved after a plain read](join-write-starves-after-plain-read.md)
- [The check for moved rows lost updates and starved writers](moved-row-check-infers-moves.md)
- [`REPLACE` starved the write of an unrelated row](replace-starves-unrelated-write.md)
- [An update was lost if the value of a unique expression index had moved](expression-key-move-loses-update.md)
- [An update was lost if a `REPLACE` followed the move of its row](replace-after-move-loses-update.md)
- [The trace of moved rows delayed a commit without a bound](trace-of-moves-delays-commit.md)
- [A second pending write hid a commit from the validation](second-pending-write-hides-commit.md)
- [A gateway that was cut from meta blocked hot rows](gateway-without-meta-blocks-rows.md)
- [An abandoned home restarted the lock wait timeout](abandoned-home-restarts-lock-timeout.md)
- [A killed autocommit write returned a conflict](killed-write-returns-conflict.md)
- [The space check refused a rewrite of large rows that fitted](rewrite-of-large-rows-is-refused.md)
- [A busy index was listed as unused after a rewrite](rewritten-index-is-listed-as-unused.md)
- [A large row blocked changes of its table](large-row-blocks-changes.md)
- [Regressions of the fixes for `RAND(seed)`, regular expressions, `ROUND` and large rows](regressions-of-accepted-forms.md)
- [A failed AWS profile made writes anonymous](s3-write-without-credentials.md)
- [`ADD FOREIGN KEY` had an infinite rate, which failed every JSON report](foreign-key-job-reports-infinite-rate.md)
- [On a slow network, every schema version stalled all writes](schema-version-stalls-distant-gateways.md)
- [Senders abandoned a home that was only as slow as the cluster](slow-home-is-abandoned.md)
- [The statistics claimed a period that a restart had lost](statistics-claim-period-of-restarted-gateway.md)
- [A stopped store was also reported as dead](stopped-store-is-reported-as-dead.md)
- [Defaults and generated columns rounded a `DOUBLE` into `YEAR` and `BIT`](stored-expression-rounds-double.md)
- [A subquery missed the cascades of its own statement](subquery-misses-cascade.md)
- [A `DELETE` with a subquery on a table with replies was rejected](delete-with-subquery-is-refused.md)
- [A purge in batches deleted one row instead of its `LIMIT`](delete-limit-stops-early.md)
- [ALTER TABLE and RENAME starved, and stopped readers meanwhile](switch-starves-and-stops-readers.md)
- [An unavailable range stopped the collection of every table](unavailable-range-stops-collection.md)
- [`AS OF` through an index of a held table blocked for two minutes](held-table-hangs-past-index-read.md)
- [An upgrade did not name what 23a1ea9f had damaged](upgrade-keeps-damaged-data.md)
- [A rewrite during an upgrade published an index with deleted rows](upgrade-mixes-column-conversions.md)
- [The scans of ALTER TABLE ignored the row limit](validation-ignores-row-limit.md)
- [A locked view could be dropped or replaced](view-changes-under-table-lock.md)
- [A string that a view computed from a number had its creator's collation](view-keeps-creator-collation.md)
- [A table definition rounded a quotient to other digits than MySQL](definition-keeps-quotient-digits.md)
- [`ADD COLUMN` gave existing rows another default than new ones](added-default-differs-for-existing-rows.md)
- [A typed `JSON_VALUE` failed the restore of MySQL's dump](typed-json-value-fails-restore.md)
- [`RAND(seed)` selected other rows across a derived table, and made a view unreadable](seeded-random-crosses-derived-table.md)
- [A multiline `^` matched after a final LF](line-start-matches-after-last-newline.md)
- [An index on a rounded dividend changed an answer](index-on-padded-rounding-misses-rows.md)
- [A rounded parameter beside an integer lost digits](rounded-integer-parameter-loses-digits.md)
- [`CREATE TABLE ... SELECT` gave a column without a default the default NULL](copy-regains-dropped-default.md)
- [A stored -0, integer types and a column name differ from MySQL (open)](equal-values-have-other-forms.md)
- [A string that is no integer kept the derived types of other parameters](fractional-text-keeps-parameter-types.md)
- [Three text values differed from MySQL](three-leads-of-text-values.md)
- [A subquery in `HAVING` read an alias where MySQL reads the column](having-subquery-prefers-alias.md)
- [No query used an expression index from MySQL's dump](introducer-hides-expression-index.md)
- [`ALTER TABLE` rewrote a `LEAST` that the user wrote](written-least-is-taken-for-digit-limit.md)
- [The dump of a rounded quotient of 23a1ea9f did not restore](dump-of-rounded-column-does-not-restore.md)
- [`ADD COLUMN` stored another default before `finalize-upgrade`](added-default-passes-version-gate.md)
- [An added virtual `JSON_VALUE ... RETURNING` failed every read of a row](added-typed-json-column-breaks-reads.md)
- [A view that joins on `CAST(... AS CHAR)` was unreadable](view-with-cast-in-join-is-unreadable.md)
- [A view with `RAND(seed)` had other rows in a subquery](seeded-view-in-subquery-selects-other-rows.md)
- [A sum that shares its window with `MAX` differed in a repeated hour](shared-window-differs-in-repeated-hour.md)
- [A `DELETE` with `IN (SELECT DISTINCT ...)` ignored its own cascade](distinct-list-ignores-cascade.md)
- [The replay of a grouped list took quadratic time](grouped-list-replay-is-quadratic.md)
- [An `UPDATE` of the primary key was refused for its cascades](primary-key-update-is-refused.md)
- [A write with `SYSDATE()`, `UUID()` or a random sample was refused for a harmless cascade](volatile-write-with-own-cascade-is-refused.md)
- [A later window, or one over a join, sorted a repeated hour by instants](later-window-orders-by-instant.md)
- [Two rare JSON forms have the values of another plan of MySQL (partly open)](four-rare-values-differ.md)
- [A parameter lost characters after `SET NAMES`](prepared-parameter-loses-characters.md)
- [A `DELETE` with `EXISTS` ignored its own cascade](delete-with-exists-ignores-cascade.md)
- [Hundreds of unreserved words failed as names](foreign-key-on-keyword-column.md)
- [Index hints and `JSON_TABLE` of MySQL's dump were syntax errors](view-forms-of-dump-do-not-restore.md)
- [A write through a join lost the update of a moved row](referenced-moved-row-loses-update.md)
- [A transaction of large rows had one timeout, and sent 512 MB at once](large-rows-share-one-timeout.md)
- [`DELETE ... LIMIT` with a grouped list ignored its own cascade (partly open)](limited-delete-ignores-cascade.md)
- [A large `DELETE ... LIMIT` with a grouped list was rejected](batched-delete-of-group-keys-is-rejected.md)
- [An `UPDATE` with `IN` or `EXISTS` read the key that it had assigned (partly open)](update-with-subquery-reads-new-key.md)
- [A window beside a constant table sorted a repeated hour by local times](constant-table-changes-window-order.md)
- [`INSERT ... SELECT`, views and subqueries rounded `JSON_VALUE ... RETURNING DECIMAL`](returned-decimal-is-stored-rounded.md)
- [Taking a reinsertion for an update lost updates](one-commit-reinsertion-loses-updates.md)
- [An update was lost if one statement moved a row and used its key again](refilled-key-loses-update.md)
- [An update was lost after a `REPLACE` that shifted rows](shifting-replace-loses-update.md)
- [A `REPLACE` that archives unique values starves the write of an unread row](archiving-replace-starves-unread-write.md)
- [`CREATE UNIQUE INDEX` fails the write of an unread row](unique-build-fails-unrelated-write.md)
- [A killed rename aborts an open writer](killed-rename-aborts-writer.md)
- [A second `accept-old-disk` advised the drop of an intact table](second-acceptance-names-intact-table.md)
- [`DROP INDEX` let two check-then-insert transactions both commit](dropped-index-hides-write-skew.md)
- [`DROP INDEX` fails a transaction that must be backdated](index-drop-fails-backdated-writer.md)
- [A row that was only locked counts as changed](locked-row-counts-as-changed.md)
- [`DELETE` and `INSERT` of one key starve the write of an unread row](refresh-starves-unread-write.md)
- [A delay above 750 ms leaves a gateway 32 slots](very-slow-disks-leave-fewest-slots.md)
- [`KILL QUERY` of an `ALTER TABLE` closed its connection](killed-alter-closes-connection.md)
- [A killed index replacement succeeded while the unique key still rejected rows](killed-index-replacement-keeps-unique-key.md)
- [A rename after one that had timed out aborted an open writer](repeated-rename-aborts-writer.md)
- [An assigned primary key misled the replay of cascades](assigned-key-misleads-cascade-replay.md)
- [One text of 20 digits failed a query with `JSON_VALID`](json-valid-fails-on-long-digits.md)
- [An index changed `JSON_VALID` of a long number](index-changes-json-valid.md)
- [Windows and grouped joins read digits of a view that MySQL has rounded](joined-view-keeps-returned-digits.md)
- [`RETURNING DECIMAL` is padded in JSON and in a string column](returned-decimal-is-padded.md)
- [A `CHECK` on two nullable `TIMESTAMP` columns could be added only in UTC](nullable-order-check-needs-utc.md)
- [Definitions of Rails and Knex were syntax errors](framework-ddl-is-syntax-error.md)
- [Unquoted names with `$` or outside ASCII were syntax errors](unquoted-names-are-syntax-errors.md)
- [`ORDER BY` and `GROUP BY` took a subquery `AS OF` another time](past-subqueries-share-signature.md)
- [`AS OF` ignored a zone after the time](past-time-ignores-zone-suffix.md)
- [`AS OF` read the half-filled rows of a dropped table](old-disk-serves-half-filled-past-table.md)
- [A view with new syntax passed the version gate](new-view-passes-version-gate.md)
- [`GROUP BY` preferred a column of `USING` to an alias](group-by-alias-of-using-column.md)
- [An index build on a child table failed a `SERIALIZABLE` deletion of a parent](child-index-build-fails-serializable-delete.md)
- [A truncated index value made `REPLACE` delete another row](index-expression-ignores-warning.md)
- [A crashed meta follower called its intact disk damaged](crashed-follower-counts-as-damaged.md)
- [Status values were placeholders](status-values-are-placeholders.md)
- [Failed commit groups starve a hot row](failed-groups-starve-hot-row.md)
