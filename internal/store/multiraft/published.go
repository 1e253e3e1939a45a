package multiraft

// This file has the methods of a Replica that any goroutine may call.

import (
	"errors"
	"sync"
	"sync/atomic"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/emptyspans"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/recentwrites"
)

// AppliedState is a replica's state machine at one log index, apart from its Pebble data.
type AppliedState struct {
	State  *pb.RangeState
	Merge  *pb.MergeState
	Freeze *pb.FreezeState
	Index  uint64
	Term   uint64
	// RecentSplits holds the entries of the latest splits, oldest first.
	RecentSplits []*pb.EntryPosition
}

type marshaler interface{ MarshalVT() ([]byte, error) }

func writeMessage(writer raftlog.Writer, key []byte, message marshaler) error {
	value, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return writer.Set(key, value, nil)
}

// MakeRecord returns the part of the state that transactional commands do not change.
func (applied *AppliedState) MakeRecord() *pb.ReplicaRecord {
	return &pb.ReplicaRecord{State: applied.State, Merge: applied.Merge, Freeze: applied.Freeze, RecentSplits: applied.RecentSplits}
}

// WriteProgress saves what a transactional command changes.
func (applied *AppliedState) WriteProgress(writer raftlog.Writer) error {
	record := &pb.AppliedRecord{Index: applied.Index, Term: applied.Term, DeltaStatistics: applied.State.DeltaStatistics}
	return writeMessage(writer, raftlog.MakeRecordKey(applied.State.Range.RangeId, raftlog.AppliedRecordKind), record)
}

// WriteAll saves the whole state.
func (applied *AppliedState) WriteAll(writer raftlog.Writer) error {
	key := raftlog.MakeRecordKey(applied.State.Range.RangeId, raftlog.ReplicaRecordKind)
	return errors.Join(writeMessage(writer, key, applied.MakeRecord()), applied.WriteProgress(writer))
}

// publication is what other goroutines see of a replica.
type publication struct {
	leaderStoreHint atomic.Uint64
	reportedTerm    atomic.Uint64
	// LastReportedSizeBytes belongs to the goroutine that reports to meta.
	LastReportedSizeBytes uint64
	// IsReported has the same owner.
	IsReported bool
	isLeader   atomic.Bool
	// SyncedIndex was applied before a finished sync of the database. Only the event loop writes it.
	SyncedIndex atomic.Uint64
	// RecentWrites gets the keys of each applied entry before a view can have it.
	RecentWrites recentwrites.Log
	// EmptySpans gets them at the same time.
	EmptySpans emptyspans.Cache

	// viewMutex makes a commit to Pebble and the change of published atomic for views.
	viewMutex sync.Mutex
	// isHidden refuses views, because the data is being replaced or has been deleted.
	isHidden  bool
	published AppliedState
	// formerEndKey is the end of the span before the last split.
	formerEndKey []byte
	// sealTarget is an index at which the range is sealed and has that epoch.
	sealTarget struct{ epoch, index uint64 }
}

// IsLeader reports whether the replica believes that it leads its range.
func (shared *publication) IsLeader() bool {
	return shared.isLeader.Load()
}

// GetTerm returns a recent Raft term of the replica.
func (shared *publication) GetTerm() uint64 {
	return shared.reportedTerm.Load()
}

// GetPublishedState returns the state of the data that is visible in Pebble.
func (shared *publication) GetPublishedState() AppliedState {
	shared.viewMutex.Lock()
	defer shared.viewMutex.Unlock()
	return shared.published
}

// CommitAndPublish calls commit, which makes the data of applied visible. The caller has exclusive
// write access to the state machine. No sync is needed: after a crash the log is applied again.
func (shared *publication) CommitAndPublish(applied AppliedState, commit func() error) error {
	shared.viewMutex.Lock()
	defer shared.viewMutex.Unlock()
	if err := commit(); err != nil {
		return err
	}
	shared.published = applied
	return nil
}

// hideFromViews makes OpenView fail.
func (shared *publication) hideFromViews() {
	shared.viewMutex.Lock()
	defer shared.viewMutex.Unlock()
	shared.isHidden = true
}

// ChooseReplicationTarget returns the same index to every attempt on a sealed range at one epoch.
// A follower that stays behind a stream of writes would never reach the latest one.
func (shared *publication) ChooseReplicationTarget(applied AppliedState) uint64 {
	if !applied.State.IsSealed {
		return applied.Index
	}
	shared.viewMutex.Lock()
	defer shared.viewMutex.Unlock()
	if epoch := applied.State.Range.Epoch; shared.sealTarget.epoch != epoch {
		shared.sealTarget.epoch, shared.sealTarget.index = epoch, applied.Index
	}
	return shared.sealTarget.index
}

// OpenView calls open while the data in Pebble is exactly that of the returned state.
func (replica *Replica) OpenView(open func(*pb.RangeState)) (AppliedState, *pb.Error) {
	replica.viewMutex.Lock()
	defer replica.viewMutex.Unlock()
	if replica.isHidden {
		return AppliedState{}, pb.NewError(pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND,
			"store_id=%d is replacing or removing its replica of range_id=%d", replica.core.storeID, replica.RangeID)
	}
	open(replica.published.State)
	return replica.published, nil
}

// MakeRoute returns the published descriptor and the presumed leader.
func (replica *Replica) MakeRoute() *pb.RangeRoute {
	return &pb.RangeRoute{Range: replica.GetPublishedState().State.Range, LeaderStoreId: replica.leaderStoreHint.Load()}
}

// listRoutes returns the routes of the range and of the ranges last split from it.
func (replica *Replica) listRoutes() []*pb.RangeRoute {
	replica.viewMutex.Lock()
	span := &pb.Span{StartKey: replica.published.State.Range.Span.EndKey, EndKey: replica.formerEndKey}
	replica.viewMutex.Unlock()
	routes := []*pb.RangeRoute{replica.MakeRoute()}
	if !span.IsEmpty() {
		for _, sibling := range replica.core.ListOverlappingReplicas(span, maxRouteCount-1) {
			routes = append(routes, sibling.MakeRoute())
		}
	}
	return routes
}

// AddRoutes completes a stale-epoch rejection.
func (replica *Replica) AddRoutes(rejection *pb.Error) *pb.Error {
	if rejection.GetCode() == pb.ErrorCode_ERROR_CODE_STALE_EPOCH && len(rejection.Routes) == 0 {
		rejection.Routes = replica.listRoutes()
	}
	return rejection
}

// ListOtherStores returns the stores of the members apart from this one and excludedStoreID.
func (replica *Replica) ListOtherStores(excludedStoreID uint64) []uint64 {
	var storeIDs []uint64
	for _, member := range replica.GetPublishedState().State.Range.Replicas {
		if member.ReplicaId != replica.ReplicaID && member.StoreId != excludedStoreID {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs
}
