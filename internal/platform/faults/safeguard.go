// Package faults holds the fault-injection hooks of the chaos suite.
//
// Invariant: without the build tag faultinject, every hook is an inlined no-op.
package faults

// Safeguard names a mechanism that a test can remove to show that a check then fails.
type Safeguard string

// The safeguards that IsDisabled can remove.
const (
	EpochCheck            Safeguard = "epoch_check"
	Fence                 Safeguard = "fence"
	ConditionalCheckpoint Safeguard = "conditional_checkpoint"
	SpanReplacement       Safeguard = "span_replacement"
	ImportFindings        Safeguard = "import_findings"
	ImportEmptyCheck      Safeguard = "import_empty_check"
	ConditionalImport     Safeguard = "conditional_import"
	Seal                  Safeguard = "seal"
	SchemaLeaseWait       Safeguard = "schema_lease_wait"
	ActivationTimestamp   Safeguard = "activation_timestamp"
	GarbageCollectionHold Safeguard = "garbage_collection_hold"
	IngestSync            Safeguard = "ingest_sync"
	ReadTracking          Safeguard = "read_tracking"
	OldDiskCheck          Safeguard = "old_disk_check"
	LogDamageCheck        Safeguard = "log_damage_check"
	HeartbeatLogCheck     Safeguard = "heartbeat_log_check"
	// Without TransactionIdentity, a speculative transaction that fails early is recorded under its lower bound.
	TransactionIdentity   Safeguard = "transaction_identity"
	PeerFence             Safeguard = "peer_fence"
	ReadSequence          Safeguard = "read_sequence"
	PrimaryKeyRead        Safeguard = "primary_key_read"
	SecondaryCheck        Safeguard = "secondary_check"
	SecondaryRollback     Safeguard = "secondary_rollback"
	StagedPrimaryRollback Safeguard = "staged_primary_rollback"
	StagedReadTracking    Safeguard = "staged_read_tracking"
	SweepRead             Safeguard = "sweep_read"
	FollowerConfirmation  Safeguard = "follower_confirmation"
	ScanConfirmation      Safeguard = "scan_confirmation"
	ConfirmedScanIndex    Safeguard = "confirmed_scan_index"
	ConfirmedScanRead     Safeguard = "confirmed_scan_read"
	TimestampQuorum       Safeguard = "timestamp_quorum"
	TimestampPropagation  Safeguard = "timestamp_propagation"
	GenerationSeal        Safeguard = "generation_seal"
	RestartedIssuerBound  Safeguard = "restarted_issuer_bound"
	IssuerProcess         Safeguard = "issuer_process"
	StatementTimestamp    Safeguard = "statement_timestamp"
	ConflictTimestamp     Safeguard = "conflict_timestamp"
	CommonTimestamp       Safeguard = "common_timestamp"
	SnapshotRowConflict   Safeguard = "snapshot_row_conflict"
	GapValidation         Safeguard = "gap_validation"
	IndexOverlay          Safeguard = "index_overlay"
	// Without FollowerReadTimestamp, a leader ignores the timestamp in a follower's request for a read index.
	FollowerReadTimestamp Safeguard = "follower_read_timestamp"
	// Without EarlierRoundTimestamps, that request covers only the reads of its own round.
	EarlierRoundTimestamps Safeguard = "earlier_round_timestamps"
	// Without EmptySpanWrites, a prewrite leaves its keys in the cached empty spans.
	EmptySpanWrites Safeguard = "empty_span_writes"
	// Without EmptySpanGaps, the cached spans survive a snapshot, a split or a merge.
	EmptySpanGaps Safeguard = "empty_span_gaps"
	// Without EmptySpanTimestamp, a scan skips a span that became empty after its timestamp.
	EmptySpanTimestamp Safeguard = "empty_span_timestamp"
	// Without EmptySpanPendingKeys, a cached span includes the locks and newer versions that its scan has passed.
	EmptySpanPendingKeys Safeguard = "empty_span_pending_keys"
	// Without CommitApproval, a home commits a forwarded statement without waiting for its sender.
	CommitApproval Safeguard = "commit_approval"
	// Without ApprovedCommitRollback, a sender only reads the state of the commit that it has approved.
	ApprovedCommitRollback Safeguard = "approved_commit_rollback"
	// Without UnstagedApproval, a commit that needs an approval may be a parallel one.
	UnstagedApproval Safeguard = "unstaged_approval"
	// Without GroupApproval, a commit group needs only its last member's approval.
	GroupApproval Safeguard = "group_approval"
	// Without ApprovalWithdrawal, a member that leaves its group in Commit is still asked to approve the group's commit.
	ApprovalWithdrawal Safeguard = "approval_withdrawal"
	// Without these, an operator's confirmation overrides the damage that this start, or an earlier one, has found.
	SignOfLoss        Safeguard = "sign_of_loss"
	EarlierSignOfLoss Safeguard = "earlier_sign_of_loss"
	// Without FrameCopy, a restart ignores the second copy of a frame of the write-ahead log.
	FrameCopy Safeguard = "frame_copy"
	// Without DamagedTail, a last frame with damage to both copies passes for a torn write.
	DamagedTail Safeguard = "damaged_tail"
	// Without TruncatedLog, a file of the write-ahead log that ends inside a sector passes for a torn write.
	TruncatedLog Safeguard = "truncated_log"
	// Without EarlyApprovalCheck, a commit relies on the approval of another start timestamp.
	EarlyApprovalCheck Safeguard = "early_approval_check"
	// These four belong to row locks. Only liveness depends on the first three. Without RowLocks, a store loses each lock at once.
	RowLocks           Safeguard = "row_locks"
	DeadlockDetection  Safeguard = "deadlock_detection"
	LockedRowRejection Safeguard = "locked_row_rejection"
	PassedRowCheck     Safeguard = "passed_row_check"
	// These six belong to shared locks (journal/shared-locks.md). Only liveness depends on the last.
	SharedRowCheck           Safeguard = "shared_row_check"
	ShareMarker              Safeguard = "share_marker"
	RepeatedShare            Safeguard = "repeated_share"
	ExclusiveTimestamp       Safeguard = "exclusive_timestamp"
	CommonExclusiveTimestamp Safeguard = "common_exclusive_timestamp"
	ShareReport              Safeguard = "share_report"
	// Without SuspectedOwnerRollback, a gateway removes the locks of a suspected owner without a rollback of its primary key.
	SuspectedOwnerRollback Safeguard = "suspected_owner_rollback"
	// Without FrozenReplicaRetention, an obsolete frozen replica is deleted before its left neighbour has applied the merge.
	FrozenReplicaRetention Safeguard = "frozen_replica_retention"
	// Without SyncRecordFlush, a write is acknowledged before the record on the second device counts it.
	SyncRecordFlush Safeguard = "sync_record_flush"
	// ShardedGap: an insert into one shard of a gap validates all its shards.
	ShardedGap Safeguard = "sharded_gap"
	// These belong to the change of a table: the two conditions of a switch, the tombstones of a rewrite in
	// delete_only, and the comparison of row counts after a new primary key.
	SwitchLeaseWait   Safeguard = "switch_lease_wait"
	SwitchPauseKey    Safeguard = "switch_pause_key"
	RewriteDeleteOnly Safeguard = "rewrite_delete_only"
	RewriteRowCount   Safeguard = "rewrite_row_count"
	// These eight belong to transactions that span an index change.
	AbandonedIndex           Safeguard = "abandoned_index"
	LeaseRetention           Safeguard = "lease_retention"
	DroppedIndexRetention    Safeguard = "dropped_index_retention"
	CurrentReadIndexes       Safeguard = "current_read_indexes"
	RetentionConfirmation    Safeguard = "retention_confirmation"
	RetentionCondition       Safeguard = "retention_condition"
	LeaseRelisting           Safeguard = "lease_relisting"
	CurrentWriteIndexes      Safeguard = "current_write_indexes"
	DuplicateSearchTimestamp Safeguard = "duplicate_search_timestamp"
	// These six belong to backups and to reads of retained snapshots.
	ProtectedSafePoint Safeguard = "protected_safe_point"
	DelayedDeletion    Safeguard = "delayed_deletion"
	ProtectedLockSweep Safeguard = "protected_lock_sweep"
	InitialProtection  Safeguard = "initial_protection"
	CatalogHistory     Safeguard = "catalog_history"
	HistoricalIndexes  Safeguard = "historical_indexes"
	// Without KeyspaceLinks, ReverseLinks or LinkCoverage, the outcome of a lock in an unavailable range is collected.
	KeyspaceLinks Safeguard = "keyspace_links"
	ReverseLinks  Safeguard = "reverse_links"
	LinkCoverage  Safeguard = "link_coverage"
	// Without LateRetirement, a backup loses a keyspace that was retired below its snapshot, but committed after its list of the tables.
	LateRetirement Safeguard = "late_retirement"
	// Without KnownCommitTimestamp, a read treats a committed lock as a version at its start timestamp.
	KnownCommitTimestamp Safeguard = "known_commit_timestamp"
	// Without SpareRemoval, several transactions take the same spare timestamp.
	SpareRemoval Safeguard = "spare_removal"
	// Without RepeatedCommitConflict, the repetition of a stalled parallel commit conflicts only from its new start timestamp on.
	RepeatedCommitConflict Safeguard = "repeated_commit_conflict"
	UncachedForcedOutcome  Safeguard = "uncached_forced_outcome"
	ForcedListWait         Safeguard = "forced_list_wait"
	ForcedEntryRedo        Safeguard = "forced_entry_redo"
	ForcedCommitSweep      Safeguard = "forced_commit_sweep"
	MinReadTimestamp       Safeguard = "min_read_timestamp"
	// Without PastIndexSweep, a past snapshot reads an index beside undecided commits of its table.
	PastIndexSweep Safeguard = "past_index_sweep"
	// Without SweptListTimestamp, it then uses a list of the forced commits from before that sweep.
	SweptListTimestamp Safeguard = "swept_list_timestamp"
	// Without PastForcedList, it uses a list that only serves its own timestamp.
	PastForcedList Safeguard = "past_forced_list"
	// Without CommitRecord, a gateway stages its commits as in format 3, which cannot be forced.
	CommitRecord Safeguard = "commit_record"
	// ImmediateRetry affects speed only. Without it, a stale epoch is followed by 2/4/8/16 s backoff.
	ImmediateRetry Safeguard = "immediate_retry"

	// Without SliceOrder, a validation visits the blocks of a chunk one after another.
	SliceOrder Safeguard = "slice_order"

	ParentLeaseWait         Safeguard = "parent_lease_wait"
	ValidationRepublication Safeguard = "validation_republication"
	ParentRepublication     Safeguard = "parent_republication"
	UnvalidatedForeignKey   Safeguard = "unvalidated_foreign_key"
	ChildSearchTimestamp    Safeguard = "child_search_timestamp"
)

// The safeguards of journal/version-reads.md.
const (
	// Without VersionReadScope, a read of versions lets a leader admit later commits in its interval.
	VersionReadScope Safeguard = "version_read_scope"
	// Without VersionReadLocks, it ignores the locks whose outcome the store does not know.
	VersionReadLocks Safeguard = "version_read_locks"
	// Without VersionPollQuorum, the answer of a leader counts without a follower's.
	VersionPollQuorum Safeguard = "version_poll_quorum"
	// Without VersionPollIndex, a leader answers before it has applied the entries that the read must see.
	VersionPollIndex Safeguard = "version_poll_index"
	// Without RecentWriteGaps, a replica's log of written keys continues after a merge or a snapshot.
	RecentWriteGaps Safeguard = "recent_write_gaps"
	// Without RecentWriteLocks, that log starts without the keys that are locked.
	RecentWriteLocks Safeguard = "recent_write_locks"
	// Without RecentWriteFloor, it also serves the intervals that begin before it.
	RecentWriteFloor Safeguard = "recent_write_floor"
)

// The safeguards of journal/binlog-recording.md.
const (
	// Without BinlogFence, a writer of the binlog overwrites a head that it has not read.
	BinlogFence Safeguard = "binlog_fence"
	// Without BinlogSchemaOrder, the job lists the schema changes before it takes the timestamp of an interval.
	BinlogSchemaOrder Safeguard = "binlog_schema_order"
)

// The safeguards of journal/explicit-transactions.md.
const (
	// Without CurrentRowLeadership, a leader returns a row with its lock although it may be deposed.
	CurrentRowLeadership Safeguard = "current_row_leadership"
	// Without CurrentRowTracking, the timestamp cache ignores that read.
	CurrentRowTracking Safeguard = "current_row_tracking"
	// Without CurrentRowConfirmation, a statement combines that row with reads at a later timestamp.
	CurrentRowConfirmation Safeguard = "current_row_confirmation"
	// Without CurrentRowWrite, a statement reads at a later timestamp than that of its own writes.
	CurrentRowWrite Safeguard = "current_row_write"
)

// The safeguards of journal/lost-updates.md and journal/serial-order.md.
const (
	// Without MovedRowCheck, a write ignores that the snapshot has shown its row under another primary key.
	MovedRowCheck Safeguard = "moved_row_check"
	// Without DroppedIndexMarker, a backdated writer ignores the readers of an index that was dropped during its transaction.
	DroppedIndexMarker Safeguard = "dropped_index_marker"
	// Without VacatedKeyCheck, that check ignores the keys from which the transaction itself has moved rows.
	VacatedKeyCheck Safeguard = "vacated_key_check"
	// Without MovedRowLaterRead, a locking read exempts a moved row also from later plain reads.
	MovedRowLaterRead Safeguard = "moved_row_later_read"
	// Without CommitValidation, recorded reads count as unchanged at the commit timestamp.
	CommitValidation Safeguard = "commit_validation"
	// Without PendingWriteCheck, that validation ignores the writes that are still locks.
	PendingWriteCheck Safeguard = "pending_write_check"
	// Without PendingWriteOrder, it includes them in its second read instead of its first.
	PendingWriteOrder Safeguard = "pending_write_order"
	// Without ReadMarkerCheck, a transaction is backdated past another one's read of its keys.
	ReadMarkerCheck Safeguard = "read_marker_check"
	// Without BackdatedMarkerCheck, a transaction commits although it has missed a write that was backdated to before its reads.
	BackdatedMarkerCheck Safeguard = "backdated_marker_check"
	// Without SwitchedWriteTimestamp, a write of an open transaction may read at a timestamp before the last switch of its table.
	SwitchedWriteTimestamp Safeguard = "switched_write_timestamp"
)

// Without DurableRangeState, a replica does not save the changes that a transactional command makes to its pb.RangeState.
const DurableRangeState Safeguard = "durable_range_state"
