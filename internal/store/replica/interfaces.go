package replica

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/emptyspans"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/recentwrites"
	"rangefill/internal/store/timestampcache"
)

// KeyPrefixLimit divides the store's Pebble keys: a first byte below it belongs to replication,
// any other to the StateMachine.
const KeyPrefixLimit = 0x10

// StateMachine holds the data of all replicas of a store. Replication calls it.
// A *pb.RangeState is immutable: methods return a new value, or the argument if nothing changed.
type StateMachine interface {
	// Apply applies a committed command whose epoch matches state. It is deterministic, reads and
	// writes through the indexed batch, and reports a rejection in the response. An error other
	// than ErrDamaged stops the store. A transactional command changes only DeltaStatistics.
	Apply(batch *pebble.Batch, state *pb.RangeState, command *pb.DataCommand) (*pb.RangeState, *pb.KVResponse, error)
	// BeginRun precedes several calls of Apply on one batch, and endRun precedes its commit.
	BeginRun(batch *pebble.Batch) (endRun func() error)
	// GetPhysicalSpans returns the Pebble key spans of the locks and the delta in a logical span.
	GetPhysicalSpans(span *pb.Span) []pebble.KeyRange
	// EstimateSize returns the logical size and the row count of base and delta.
	EstimateSize(state *pb.RangeState) (sizeBytes, rowCount uint64)
	// ChooseSplitKeys returns at most count ascending keys that divide the range's data evenly.
	ChooseSplitKeys(view *View, count int) ([][]byte, error)

	// HasFile reports whether a segment file is synced on this store, and protects it from
	// deletion for a grace period.
	HasFile(file *pb.FileReference) bool
	// FetchFile copies a segment file from one of the stores and syncs it.
	FetchFile(ctx context.Context, file *pb.FileReference, storeIDs []uint64) error
	// ExportSegment returns a new segment file with the rows of segment, for a snapshot.
	ExportSegment(segment *pb.Segment) ([]byte, error)
	// ImportSegment validates the result of ExportSegment and syncs it under a new name.
	ImportSegment(data []byte) (*pb.FileReference, error)
}

// View is a consistent view of one replica. The caller must close it.
type View struct {
	State *pb.RangeState
	// Reader is valid only within the physical spans of State's range.
	Reader pebble.Reader

	// Leadership, if set, makes the view linearizable only once the store header.PeerStoreId confirms it.
	Leadership *pb.Leadership
	// RecentWrites, if set, is the log of the view's replica, and Index is that of the view's last entry.
	RecentWrites *recentwrites.Log
	Index        uint64
	// EmptySpans is set together with RecentWrites.
	EmptySpans *emptyspans.Cache
	// manager, if set, counts the view as a reference to State's files.
	manager *Manager
}

// Close releases the view.
func (view *View) Close() {
	_ = view.Reader.Close()
	if view.manager != nil {
		view.manager.pins.unpinState(view.State)
	}
}

// ReadMode selects the replicas that may serve a read.
type ReadMode = multiraft.ReadMode

// The read modes, which package multiraft describes.
const (
	ReadFromLeader         = multiraft.ReadFromLeader
	ReadFromAnyReplica     = multiraft.ReadFromAnyReplica
	ReadFromPresumedLeader = multiraft.ReadFromPresumedLeader
	ReadStale              = multiraft.ReadStale
)

// ErrDamaged is wrapped by the errors of a StateMachine that another replica's data would not cause.
var ErrDamaged = multiraft.ErrDamaged

// Ranges is the replication layer as the data services see it. Rejections are *pb.Error values.
type Ranges interface {
	// Propose replicates a command and returns the result of applying it. The header's epoch is
	// checked at apply. A replica appends an ingest entry only once it has the file.
	Propose(ctx context.Context, header *pb.RangeHeader, command *pb.DataCommand) (*pb.KVResponse, error)
	// OpenView returns a view at the header's epoch. If the view is linearizable, no one-phase commit
	// that it lacks can change scope.
	OpenView(ctx context.Context, header *pb.RangeHeader, mode ReadMode, scope timestampcache.Scope) (*View, error)
	// OpenViewByKey returns a stale view of the replica or the retained span that contains key, at any epoch.
	OpenViewByKey(ctx context.Context, key []byte) (*View, error)
	// StartProposal is Propose for a transactional command, without a waiting goroutine. The request
	// starts at the caller's next ProcessEvents. finish is called once, on any goroutine, unless the
	// manager stops or its disk hangs. It may read the disk briefly, but must not wait for another request.
	StartProposal(header *pb.RangeHeader, command *pb.DataCommand, finish func(*pb.KVResponse, error))
	// StartRead is to OpenView what StartProposal is to Propose. mode is not ReadStale.
	StartRead(header *pb.RangeHeader, mode ReadMode, scope timestampcache.Scope, finish func(*View, error))
	// RunOnWorker continues a finish callback on a goroutine that may wait for the disk.
	RunOnWorker(task func())
	// DescribeLeadership is that of multiraft.Replica. It starts and finishes as StartRead does.
	DescribeLeadership(header *pb.RangeHeader, finish func(*pb.Leadership))
	// IsLeader reports whether the local replica of a range believes that it leads. It does not block.
	IsLeader(rangeID uint64) bool
	// ProcessEvents has the started requests handled. It may run Raft and any request's finish on
	// the calling goroutine, which must hold no lock that those need.
	ProcessEvents()
	// WaitUntilReplicated returns, on the leader, once everything that it has applied is applied
	// and synced on every live voter and on a quorum. It may ignore the commands that follow a seal.
	WaitUntilReplicated(ctx context.Context, header *pb.RangeHeader) error
	// DescribeLeaderships returns the result of DescribeLeadership for each header.
	DescribeLeaderships(ctx context.Context, headers []*pb.RangeHeader) ([]*pb.Leadership, error)
	// AdmitConfirmedReads returns, per span, the opener of a linearizable view if its confirmation suffices, and otherwise nil.
	AdmitConfirmedReads(ctx context.Context, spans []*pb.RangeSpan, scope timestampcache.Scope) ([]ViewOpener, error)
	// PollLeaderships returns the leadership of each replica in the ascending keyspaces that knows its leader. Each leader records a read of scope.
	PollLeaderships(ctx context.Context, keyspaceIDs []uint32, scope timestampcache.Scope) (*LeadershipPoll, error)
	// ProbeFullyApplied returns the result of multiraft.Replica.ProbeFullyApplied for each header, or nil without a local replica.
	ProbeFullyApplied(ctx context.Context, headers []*pb.RangeHeader, scope timestampcache.Scope) (startSequences [][]uint64, err error)
	// RewriteLocally runs a change that leaves the logical contents at and above the safe point
	// unchanged, serialized with Apply and committed atomically with the state that it returns.
	RewriteLocally(ctx context.Context, rangeID uint64, rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error
	// ReportDamage has the local replica of a range replaced by a snapshot, if it still uses file.
	ReportDamage(rangeID uint64, file *pb.FileReference)
	// ReportRebuild ends the wait for that snapshot, so that the replica applies its log again.
	ReportRebuild(rangeID uint64)
	// VisitStates calls visit for every initialized replica.
	VisitStates(visit func(state *pb.RangeState, isLeader bool))
	// ListReferencedFiles returns the names of the segment files that a range state, a Raft log, an
	// open view or a snapshot in progress needs. A file that is absent from it is not needed after
	// a crash either.
	ListReferencedFiles() (map[string]struct{}, error)
	// ExciseDroppedKeyspaces deletes the Pebble tables of dropped keyspaces and removed replicas. Unlike a compaction, it rewrites no data.
	ExciseDroppedKeyspaces(ctx context.Context) error
}
