package multiraft

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/timestampcache"
)

// Storage is the store's database and write-ahead log. No method waits for a sync.
type Storage interface {
	// Writer adds to the pending batch.
	raftlog.Writer
	// ClearSpan adds the deletion of a span's data to the pending batch.
	ClearSpan(span *pb.Span) error
	// CommitBatch makes the pending batch visible, atomically.
	CommitBatch() error
	// OpenLog returns the log that record describes.
	OpenLog(rangeID uint64, record *pb.LogRecord) *raftlog.Log
	// AppendToLog is raftlog.Log.Append with the pending batch and the store's WAL.
	AppendToLog(log *raftlog.Log, entries []*raftpb.Entry) (isInWAL bool, err error)
	// ReadTombstone returns nil if the range has none. It is safe for concurrent use.
	ReadTombstone(rangeID uint64) (*pb.RangeTombstone, error)
	// HasFile reports whether a segment file is synced on this store.
	HasFile(file *pb.FileReference) bool
}

// Driver carries out everything that takes time. No method blocks or calls the core: it starts the
// work, and a later event passes the outcome to the method that its comment names.
type Driver interface {
	// SendBatch may lose, delay or duplicate the batch.
	SendBatch(batch *pb.RaftBatch)
	// StartSync makes all writes to target so far durable: Core.FinishSync. Syncs of one target do not overlap.
	StartSync(target SyncTarget)
	// RecycleWALFile ends the checkpoint that Core.StartCheckpoint began.
	RecycleWALFile()
	// StartDeferralTimer waits for a small fraction of a tick: Core.EndDeferral.
	StartDeferralTimer()
	// StartApply applies data commands and publishes the result: ApplyTask.Finish.
	StartApply(task *ApplyTask)
	// SendSnapshot copies the published state to a member: Replica.FinishSnapshot, also after cancel.
	SendSnapshot(sender *Replica, target *pb.Replica) (cancel func())
	// FetchFile copies a segment file from one of the stores: Core.FinishFetch.
	FetchFile(file *pb.FileReference, storeIDs []uint64)
	// LocateStores looks up the stores that may hold key: Replica.RequestStatuses, or nothing.
	LocateStores(requester *Replica, key []byte)
	// LookupRanges looks up the applied descriptors that overlap span: Core.ReleaseRetainedSpans, or nothing.
	LookupRanges(span *pb.Span)
	// RequestTimestamp asks the oracle: request.SetLowWaterMark.
	RequestTimestamp(request *timestampcache.LowWaterMarkRequest)
	// FetchPeerTimestamp asks the oracle: Core.SetPeerTimestamps, or nothing.
	FetchPeerTimestamp(storeIDs []uint64)
	// ServePeerRequest executes another store's request: Core.SendPeerResponse.
	ServePeerRequest(storeID uint64, request *pb.PeerRequest)
	// FinishAbandonedChange aborts the merge, or ends the move, that applied shows: Replica.EndChange.
	FinishAbandonedChange(leader *Replica, applied AppliedState)
	// ReportReplica tells meta's directory of a changed route, or of a size that may have changed.
	ReportReplica(changed *Replica, isRouteChanged bool)
	// ReachFaultPoint marks a point at which fault injection may end the process.
	ReachFaultPoint(name string)
}

// StoreStatus is the state that the core shares with other goroutines.
type StoreStatus struct {
	// IsDiskFull is an input. It makes the store refuse the writes and snapshots that need space.
	IsDiskFull atomic.Bool
	// IsDiskExhausted is an input. It means that a full disk has used most of its reserve.
	IsDiskExhausted atomic.Bool
	IsDiskStalled   atomic.Bool
	IsSlow          atomic.Bool
	// RetransmittedPerMillion is an input: the share of the store's TCP segments that were sent again.
	RetransmittedPerMillion atomic.Uint64
	// WasActive is set by every request and log entry.
	WasActive   atomic.Bool
	LeaderCount atomic.Int64
	// RecoveringCount is the number of replicas that still need the status of a voter.
	RecoveringCount atomic.Int64
	RecoveryReport  atomic.Pointer[RecoveryReport]
}
