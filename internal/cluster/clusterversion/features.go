package clusterversion

// DualPasswordHashes is an account that stores the hashes of both authentication plugins.
var DualPasswordHashes = Feature{Name: "a password for both authentication plugins", MinVersion: 6}

// VerificationJobs is pb.JobKind_JOB_KIND_INDEX_VERIFY.
var VerificationJobs = Feature{Name: "index verification as a job", MinVersion: 6}

// LeaseRetention lets gateways extend the schema leases of transactions that span an index change. An
// earlier node would not wait for such an extension.
var LeaseRetention = Feature{Name: "the retention of schema leases", MinVersion: 6}

// ConditionalRetention extends a retained lease also after its expiry. An earlier node would not wait for such an extension.
var ConditionalRetention = Feature{Name: "the retention of an expired schema lease", MinVersion: 7}

// CombinedIndexChanges are the jobs that drop several indexes or replace some. An earlier owner would run only a part of one.
var CombinedIndexChanges = Feature{Name: "DROP INDEX together with another clause", MinVersion: 6}

// ShardedKeys is the shard_count of a table or an index, and the report of appends in pb.RangeLoad.
var ShardedKeys = Feature{Name: "a sharded key", MinVersion: 6}

// EarlyLockExpiry is pb.CheckTransactionRequest.IsOwnerSuspected.
var EarlyLockExpiry = Feature{Name: "the early expiry of a failed gateway's locks", MinVersion: 6}

// DiskConfirmation is pb.StoreIdentity.HasNoSignOfLoss.
var DiskConfirmation = Feature{Name: "a confirmation that covers a disk's earlier restarts", MinVersion: 6}

// CommitApproval covers pb.ForwardRequest.NeedsApproval and pb.ForwardBatch.
var CommitApproval = Feature{Name: "the approval of a forwarded statement's commit", MinVersion: 6}

// RetainedSnapshots covers pb.Protection, the history of the catalog and the retention of a table.
var RetainedSnapshots = Feature{Name: "AS OF or a table's retention", MinVersion: 6}

// ImportJob is pb.JobKind_JOB_KIND_IMPORT.
var ImportJob = Feature{Name: "an import", MinVersion: 6}

// WriteRates covers pb.StoreStatistics.PeakWriteBytesPerSecond, without which no job has pb.JobPlan.EstimatedWriteSeconds
// or pb.Subtask.LastRunBytes.
var WriteRates = Feature{Name: "the report of a disk's write rate", MinVersion: 6}

// ScanGroups is pb.Job.ScanGroupCount. An earlier worker would take a position for a row key.
var ScanGroups = Feature{Name: "a scan that is divided by the hosts of the replicas", MinVersion: 8}

// ScanConfirmations is pb.BulkClient.DescribeLeaderships and pb.RangeSpan.Confirmation.
var ScanConfirmations = Feature{Name: "a scan that followers confirm in batches", MinVersion: 6}

// DeferredIngestSubtasks is a job that scans before it has ingest subtasks. An earlier owner would take its ingest for finished.
var DeferredIngestSubtasks = Feature{Name: "a scan that precedes the ingest subtasks", MinVersion: 8}

// CoarseRuns covers the partitions_per_slice of pb.JobPlan and pb.RunPart.
var CoarseRuns = Feature{Name: "a run with coarse slices", MinVersion: 6}

// PackedCase is pb.KeyEncoding_KEY_ENCODING_V3.
var PackedCase = Feature{Name: "an index entry with case bits", MinVersion: 8}

// GroupFields is the opposite of segment.Writer.OmitsGroupFields.
var GroupFields = Feature{Name: "a segment file whose long columns can be scanned one by one", MinVersion: 8}

// KeyFilters is segment.Writer.AllowsKeyFilter.
var KeyFilters = Feature{Name: "a segment file with a key filter", MinVersion: 6}

// TableChanges covers switches, pb.JobKind_JOB_KIND_TABLE_CHANGE, and the fields of pb.Table and pb.Column that they set.
var TableChanges = Feature{Name: "a change of columns, constraints or table options", MinVersion: 6}

// DroppedDefaults is pb.Column.LacksDefault.
var DroppedDefaults = Feature{Name: "a nullable column without a default", MinVersion: 7}

// ReadableReplacements is the second offline version of catalog.FinishReplacement, which an earlier node could not bring online.
var ReadableReplacements = Feature{Name: "a read of a table during its import's foreign key check", MinVersion: 7}

// RowIDOffsets is pb.ColumnOrigin.RowIdOffset.
var RowIDOffsets = Feature{Name: "AUTO_INCREMENT = n together with a new AUTO_INCREMENT column", MinVersion: 7}

// CurrentConversions is pb.TableChange.HasCurrentRules.
var CurrentConversions = Feature{Name: "this change of a column's values, which the previous release computes differently", MinVersion: 7}

// GeneratedColumns is pb.Column.GenerationExpression.
var GeneratedColumns = Feature{Name: "a generated column", MinVersion: 6}

// Views is pb.View.
var Views = Feature{Name: "a view", MinVersion: 6}

// QueryScans is pb.ScanBlocksRequest.IsQuery.
var QueryScans = Feature{Name: "a query on column blocks", MinVersion: 6}

// ForeignKeys covers pb.Table.ForeignKeys, pb.Table.ChildTables and pb.Index.IsImplicit.
var ForeignKeys = Feature{Name: "a foreign key", MinVersion: 6}

// TypedJSONValues is a stored expression with which a table would be unusable under version 6.
var TypedJSONValues = Feature{Name: "JSON_VALUE with RETURNING in a table definition", MinVersion: 7}

// LaterViewSyntax is a view that would be unreadable under version 6.
var LaterViewSyntax = Feature{Name: "a view", MinVersion: 7}

// JSONRanges and UnicodeClassDefaults are stored expressions with which a table would be unwritable under version 5.
var (
	JSONRanges           = Feature{Name: "BETWEEN on JSON in an index, a CHECK or a default", MinVersion: 6}
	UnicodeClassDefaults = Feature{Name: "a regular expression with a backslash in a default", MinVersion: 6}
)

// NumberModifiers are the parts of pb.Column.SqlType that scalar.NumberModifiers describes.
var NumberModifiers = Feature{Name: "UNSIGNED on a fractional type, or (M,D) on a floating-point one", MinVersion: 6}

// NoRowOrigins means that no gateway needs pb.Mutation.Origin or sends pb.GetRequest.HistoryTimestamp.
var NoRowOrigins = Feature{Name: "versions without row origins", MinVersion: 8}

// IgnoredRollbacks means that no gateway rejects a row because of a job that is rolling back.
var IgnoredRollbacks = Feature{Name: "the early reply of a job that has timed out", MinVersion: 7}

// BlankImportRows is csvinput.BlankRowsKeep. An earlier worker would skip those rows.
var BlankImportRows = Feature{Name: "--blank-rows keep", MinVersion: 7}

// ImportedBitBytes is csvinput.BitValuesBytes. An earlier worker would read the byte of a digit as that number.
var ImportedBitBytes = Feature{Name: "--bit-values bytes", MinVersion: 8}

// Binlog is pb.JobKind_JOB_KIND_BINLOG, with the reads of versions and the records of schema changes that it needs.
var Binlog = Feature{Name: "the binlog", MinVersion: 8}

// TimestampQuorums lets a majority of the meta nodes grant timestamps, instead of their leader.
var TimestampQuorums = Feature{Name: "timestamps without a leader", MinVersion: 8}
