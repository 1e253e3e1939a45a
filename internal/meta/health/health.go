// Package health finds the ranges that are unavailable or under-replicated, with causes and remedies.
// It performs no I/O and reads no clock.
//
// A replica serves if its store is alive, has a working disk, reaches a quorum and does not report it as
// recovering, missing or damaged, and no peer reports that it waits for a snapshot. A replica
// in a damaged database or with an apply lag completes a quorum, but its range is under-replicated.
package health

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"

	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

const (
	maxProblemCount     = 10
	maxListedRangeCount = 10
)

type storeView struct {
	registry.Store
	isServing          bool
	recoveringRangeIDs map[uint64]bool
	// laggingRangeIDs holds the ranges whose voter on this store waits for a snapshot.
	laggingRangeIDs map[uint64]bool
	// cutStoreIDs holds the live stores that this one cannot reach.
	cutStoreIDs map[uint64]bool
}

// View is the state of the stores and the directory at one time.
type View struct {
	// HasPendingReports is true if a serving store may have ranges that snapshot lacks.
	HasPendingReports bool

	snapshot directory.Snapshot
	// stores is indexed by store id. Element 0 stands for every store that is not listed.
	stores []storeView
}

// NewView takes the result of Registry.ListStores.
func NewView(snapshot directory.Snapshot, stores []registry.Store) View {
	view := View{snapshot: snapshot, stores: make([]storeView, len(stores)+1)}
	view.stores[0].StoreAddress = &pb.StoreAddress{Name: "an unregistered store"}
	for _, store := range stores {
		current := storeView{
			Store: store, laggingRangeIDs: map[uint64]bool{}, recoveringRangeIDs: map[uint64]bool{}, cutStoreIDs: map[uint64]bool{},
			isServing: store.IsAlive && store.Refusal.Cause == "" && !store.Statistics.GetIsDiskStalled(),
		}
		for _, rangeID := range store.Statistics.GetRecoveringRangeIds() {
			current.recoveringRangeIDs[rangeID] = true
		}
		for _, storeID := range store.Statistics.GetUnreachableStoreIds() {
			// Only a mutual report tells a partition from a death that meta has yet to notice.
			if storeID <= uint64(len(stores)) && stores[storeID-1].IsAlive && slices.Contains(stores[storeID-1].Statistics.GetUnreachableStoreIds(), store.StoreId) {
				current.cutStoreIDs[storeID] = true
			}
		}
		view.stores[store.StoreId] = current
	}
	for _, sender := range stores {
		for _, voter := range sender.Statistics.GetLaggingVoters() {
			if target := view.getStore(voter.StoreId); sender.IsAlive && target.IsAlive {
				target.laggingRangeIDs[voter.RangeId] = true
			}
		}
	}
	return view
}

func (view View) getStore(storeID uint64) *storeView {
	if storeID >= uint64(len(view.stores)) {
		storeID = 0
	}
	return &view.stores[storeID]
}

func (view View) isServing(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
	return view.isServingWithout(descriptor, member, 0)
}

func (view View) isIntactAndServing(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
	return view.isServing(descriptor, member) && !view.getStore(member.StoreId).Statistics.GetIsDatabaseDamaged()
}

// isServingWithout reports whether member would serve after the store with stoppedStoreID, if any, has stopped.
func (view View) isServingWithout(descriptor *pb.RangeDescriptor, member *pb.Replica, stoppedStoreID uint64) bool {
	store := view.getStore(member.StoreId)
	return store.isServing && !store.recoveringRangeIDs[descriptor.RangeId] && store.findReplicaFault(descriptor) == nil && (len(store.cutStoreIDs) == 0 ||
		descriptor.HasQuorum(func(peer *pb.Replica) bool {
			return peer.StoreId != stoppedStoreID && view.getStore(peer.StoreId).IsAlive && !store.cutStoreIDs[peer.StoreId]
		}))
}

// IsReplicaMissing reports whether a store has retained data in the range's span, and therefore no replica of it.
func IsReplicaMissing(statistics *pb.StoreStatistics, descriptor *pb.RangeDescriptor) bool {
	spans := statistics.GetRetainedSpans()
	index := sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].EndKey, descriptor.Span.StartKey) > 0 })
	return index < len(spans) && spans[index].Overlaps(descriptor.Span)
}

// HasApplyLag reports whether a store's replica of the range is too slow at applying its log to lead.
func HasApplyLag(statistics *pb.StoreStatistics, descriptor *pb.RangeDescriptor) bool {
	_, isFound := slices.BinarySearch(statistics.GetApplyLagRangeIds(), descriptor.RangeId)
	return isFound
}

// CheckCoverage returns an error if part of a keyspace is missing from the directory. The missing
// range may be on any store.
func (view View) CheckCoverage(keyspaceIDs []uint32) error {
	for _, keyspaceID := range keyspaceIDs {
		if len(view.snapshot.ListHoles(keyspaceID)) > 0 {
			return fmt.Errorf("no store has reported part of keyspace %d", keyspaceID)
		}
	}
	return nil
}

// CheckServingQuorums returns an error if a range has no serving quorum without the store, or only one with an apply lag.
func (view View) CheckServingQuorums(storeID uint64) error {
	isServing := func(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
		statistics := view.getStore(member.StoreId).Statistics
		return view.isServingWithout(descriptor, member, storeID) && statistics != nil && !statistics.IsDatabaseDamaged
	}
	if err := view.checkQuorums(storeID, isServing); err != nil {
		return err
	}
	if err := view.checkQuorums(storeID, func(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
		return isServing(descriptor, member) && !HasApplyLag(view.getStore(member.StoreId).Statistics, descriptor)
	}); err != nil {
		return fmt.Errorf("%w until its other replicas have applied their logs", err)
	}
	return nil
}

// CheckLiveQuorums returns an error if a range has no quorum of live stores without the store. A store that has not
// reported to this leader may hold any range without a quorum, whose descriptor may be from a former member.
func (view View) CheckLiveQuorums(storeID uint64) error {
	isLive := func(member *pb.Replica) bool {
		store := view.getStore(member.StoreId)
		return store.IsAlive && store.Refusal.Cause == ""
	}
	err := view.checkQuorums(storeID, func(_ *pb.RangeDescriptor, member *pb.Replica) bool { return isLive(member) })
	if err != nil || view.getStore(storeID).Statistics != nil {
		return err
	}
	for entry := range view.snapshot.IterateEntries() {
		if descriptor := entry.GetRange(); !descriptor.HasQuorum(isLive) &&
			slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool { return !view.getStore(member.StoreId).IsLossAccepted }) {
			return fmt.Errorf("range %d has no quorum, and may have moved to it", descriptor.RangeId)
		}
	}
	return nil
}

// CheckSnapshots returns an error if a range's quorum without the store needs a voter that waits for a snapshot.
func (view View) CheckSnapshots(storeID uint64) error {
	isBlocked := view.findStoresOfWaitingRanges(storeID)
	return view.checkQuorums(storeID, func(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
		store := view.getStore(member.StoreId)
		if store.findReplicaFault(descriptor) == damagedReplica || store.Statistics.GetIsDatabaseDamaged() {
			return false
		}
		// A replica that waits for the removal of a dead store blocks the snapshots of the ranges that were split from it.
		if store.findReplicaFault(descriptor) == nil || len(store.Statistics.GetAwaitedStoreIds()) > 0 || isBlocked[member.StoreId] {
			return true
		}
		// A replica that waits for this removal cannot become the leader that sends the snapshot.
		return slices.ContainsFunc(descriptor.Replicas, func(sender *pb.Replica) bool {
			return slices.Contains(view.getStore(sender.StoreId).Statistics.GetAwaitedStoreIds(), storeID)
		})
	})
}

// findStoresOfWaitingRanges returns the members of the ranges in which a replica waits for awaitedStoreID.
// Such a member cannot learn of a split that it has missed, and so refuses the snapshots of the children.
func (view View) findStoresOfWaitingRanges(awaitedStoreID uint64) map[uint64]bool {
	storeIDs := map[uint64]bool{}
	for entry := range view.snapshot.IterateEntries() {
		descriptor := entry.GetRange()
		if slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool {
			store := view.getStore(member.StoreId)
			return store.recoveringRangeIDs[descriptor.RangeId] && slices.Contains(store.Statistics.GetAwaitedStoreIds(), awaitedStoreID)
		}) {
			for _, member := range descriptor.Replicas {
				storeIDs[member.StoreId] = true
			}
		}
	}
	return storeIDs
}

func (view View) checkQuorums(storeID uint64, isCounted func(descriptor *pb.RangeDescriptor, member *pb.Replica) bool) error {
	for entry := range view.snapshot.IterateEntries() {
		descriptor := entry.GetRange()
		if descriptor.FindReplica(storeID) != nil &&
			!descriptor.HasQuorum(func(member *pb.Replica) bool {
				return member.StoreId != storeID && isCounted(descriptor, member)
			}) {
			return fmt.Errorf("range %d has no quorum without it", descriptor.RangeId)
		}
	}
	return nil
}

// AssessRanges compares every range with replicaCount. holeCount parts of keyspaces are missing from the directory.
func (view View) AssessRanges(replicaCount, holeCount int) *pb.RangeHealth {
	health := &pb.RangeHealth{UnavailableRangeCount: uint64(holeCount)}
	problems := map[string]*pb.RangeProblem{}
	if holeCount > 0 {
		problems["holes"] = view.describeHoles(holeCount)
	}
	var failedStoreIDs []uint64
	var key []byte
	for entry := range view.snapshot.IterateEntries() {
		// Each half of a joint configuration needs its own quorum.
		descriptor, oldServingCount, newServingCount := entry.GetRange(), 0, 0
		failedStoreIDs = failedStoreIDs[:0]
		for _, member := range descriptor.Replicas {
			switch {
			case member.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER:
			case view.isIntactAndServing(descriptor, member) && !HasApplyLag(view.getStore(member.StoreId).Statistics, descriptor):
				if member.Role != pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER {
					oldServingCount++
				}
				if member.Role != pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER {
					newServingCount++
				}
			default:
				failedStoreIDs = append(failedStoreIDs, member.StoreId)
			}
		}
		isUnavailable := len(failedStoreIDs) > 0 && !descriptor.HasQuorum(func(member *pb.Replica) bool { return view.isServing(descriptor, member) })
		switch {
		case isUnavailable:
			health.UnavailableRangeCount++
		case min(oldServingCount, newServingCount) < replicaCount:
			health.UnderReplicatedRangeCount++
		default:
			continue
		}
		slices.Sort(failedStoreIDs)
		key = strconv.AppendBool(key[:0], isUnavailable)
		for _, storeID := range failedStoreIDs {
			key = strconv.AppendBool(binary.AppendUvarint(key, storeID), view.isIntactAndServing(descriptor, descriptor.FindReplica(storeID)))
			if fault := view.getStore(storeID).findReplicaFault(descriptor); fault != nil {
				key = append(key, fault.cause...)
			}
		}
		problem := problems[string(key)]
		if problem == nil {
			problem = view.describeProblem(descriptor, failedStoreIDs, isUnavailable)
			problems[string(key)] = problem
		}
		if problem.RangeCount++; len(problem.RangeIds) < maxListedRangeCount {
			problem.RangeIds = append(problem.RangeIds, descriptor.RangeId)
		}
	}
	health.Problems = slices.SortedFunc(maps.Values(problems), compareProblems)
	health.Problems = health.Problems[:min(len(health.Problems), maxProblemCount)]
	return health
}

func compareProblems(left, right *pb.RangeProblem) int {
	switch {
	case left.IsUnavailable == right.IsUnavailable:
		return cmp.Or(cmp.Compare(right.RangeCount, left.RangeCount), strings.Compare(left.Cause, right.Cause))
	case left.IsUnavailable:
		return -1
	default:
		return 1
	}
}
