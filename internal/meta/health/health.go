// Package health finds the ranges that are unavailable or under-replicated, with causes and remedies.
// It performs no I/O and reads no clock.
//
// A replica serves if its store is alive, has a working disk, reaches a quorum and does not report it as recovering.
package health

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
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
	// cutStoreIDs holds the live stores that this one cannot reach.
	cutStoreIDs map[uint64]bool
}

// View is the state of the stores and the directory at one time.
type View struct {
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
			Store: store, recoveringRangeIDs: map[uint64]bool{}, cutStoreIDs: map[uint64]bool{},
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
	return view
}

func (view View) getStore(storeID uint64) *storeView {
	if storeID >= uint64(len(view.stores)) {
		storeID = 0
	}
	return &view.stores[storeID]
}

func (view View) isServing(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
	store := view.getStore(member.StoreId)
	return store.isServing && !store.recoveringRangeIDs[descriptor.RangeId] && (len(store.cutStoreIDs) == 0 ||
		descriptor.HasQuorum(func(peer *pb.Replica) bool {
			return view.getStore(peer.StoreId).IsAlive && !store.cutStoreIDs[peer.StoreId]
		}))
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

// CheckServingQuorums returns an error if a range has no serving quorum without the store.
func (view View) CheckServingQuorums(storeID uint64) error {
	return view.checkQuorums(storeID, func(descriptor *pb.RangeDescriptor, member *pb.Replica) bool {
		return view.isServing(descriptor, member) && view.getStore(member.StoreId).Statistics != nil
	})
}

// CheckLiveQuorums returns an error if a range has no quorum of live stores without the store.
func (view View) CheckLiveQuorums(storeID uint64) error {
	return view.checkQuorums(storeID, func(_ *pb.RangeDescriptor, member *pb.Replica) bool {
		store := view.getStore(member.StoreId)
		return store.IsAlive && store.Refusal.Cause == ""
	})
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
			case view.isServing(descriptor, member):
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
			key = binary.AppendUvarint(key, storeID)
		}
		problem := problems[string(key)]
		if problem == nil {
			problem = view.describeProblem(failedStoreIDs, isUnavailable)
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
