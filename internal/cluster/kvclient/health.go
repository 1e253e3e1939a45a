package kvclient

import (
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// suspectInterval is how long requests avoid a store after it was unreachable.
	suspectInterval = 5 * time.Second
	// probeInterval limits the requests that may wait on a suspect store.
	probeInterval = 200 * time.Millisecond
	// maxFailedRangeCount bounds the failures that dropped keyspaces leave behind.
	maxFailedRangeCount = 1 << 20
)

type suspectStore struct {
	failureTime, probeTime time.Time
	firstFailureUptime     time.Duration
}

// storeHealth selects replicas. It avoids unreachable and slow stores, and balances reads by the number of outstanding batches.
type storeHealth struct {
	runtime concurrency.Runtime
	// isStoreSilent does not block.
	isStoreSilent func(storeID uint64) bool
	mutex         sync.Mutex
	suspects      map[uint64]suspectStore
	batchCounts   map[uint64]int
	// isStoreLocal may be nil.
	isStoreLocal func(storeID uint64) bool
	// rangeFailureUptimes has, by range id, the first failed attempt since the last successful one.
	rangeFailureUptimes map[uint64]time.Duration
	slowEndUptimes      map[uint64]time.Duration
	// scanSpeeds holds the current window, which ends at scanWindowEndUptime, and the previous one.
	scanSpeeds          [2]scanSpeeds
	scanWindowEndUptime time.Duration
}

func newStoreHealth(runtime concurrency.Runtime, transport Transport) *storeHealth {
	health := &storeHealth{
		runtime: runtime, isStoreSilent: func(uint64) bool { return false },
		suspects: map[uint64]suspectStore{}, batchCounts: map[uint64]int{}, rangeFailureUptimes: map[uint64]time.Duration{},
		slowEndUptimes: map[uint64]time.Duration{},
	}
	if network, isNetwork := transport.(*networkTransport); isNetwork {
		health.isStoreSilent = network.isStoreSilent
	}
	return health
}

func (health *storeHealth) recordFailure(storeID uint64) {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	suspect, isPresent := health.suspects[storeID]
	if suspect.failureTime = health.runtime.Now(); !isPresent {
		suspect.firstFailureUptime = health.runtime.GetUptime()
	}
	health.suspects[storeID] = suspect
}

func (health *storeHealth) recordResponse(storeID uint64) {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	delete(health.suspects, storeID)
}

func (health *storeHealth) addBatchCount(storeID uint64, delta int) {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	health.batchCounts[storeID] += delta
}

func (health *storeHealth) isSuspectLocked(storeID uint64) bool {
	suspect, isPresent := health.suspects[storeID]
	return isPresent && isRecent(health.runtime.Now(), suspect.failureTime, suspectInterval)
}

// IsStoreSuspect reports whether the store answers no ping, or the last request failed to reach it, and recently.
func (client *Client) IsStoreSuspect(storeID uint64) bool {
	client.health.mutex.Lock()
	defer client.health.mutex.Unlock()
	return client.health.isStoreSilent(storeID) || client.health.isSuspectLocked(storeID)
}

// selectLeader returns the store most likely to lead the range. A suspect leader is bypassed, since
// a follower either names its successor or starts an election; only retries probe it.
func (health *storeHealth) selectLeader(target route, state *retryState) uint64 {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	leaderStoreID := target.leaderStoreID
	if leaderStoreID != 0 && leaderStoreID != state.avoidedStoreID {
		if !health.isSuspectLocked(leaderStoreID) {
			return leaderStoreID
		}
		suspect, now := health.suspects[leaderStoreID], health.runtime.Now()
		if state.failureCount > 0 && !isRecent(now, suspect.probeTime, probeInterval) {
			suspect.probeTime = now
			health.suspects[leaderStoreID] = suspect
			return leaderStoreID
		}
	}
	return health.selectVoterLocked(target.descriptor, state)
}

// selectVoter returns the least loaded replica, or the leader of a small range, where a follower's
// extra round trip for the read index would cost more than the rows.
func (health *storeHealth) selectVoter(target route, state *retryState) uint64 {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if leaderStoreID := target.leaderStoreID; target.isScannedByLeader() &&
		state.failureCount == 0 && leaderStoreID != state.avoidedStoreID && !health.isSuspectLocked(leaderStoreID) && !health.isSlowLocked(leaderStoreID) {
		return leaderStoreID
	}
	return health.selectVoterLocked(target.descriptor, state)
}

// isScannedByLeader is true for a range so small that a follower's request for a read index would be much of its cost.
func (route route) isScannedByLeader() bool {
	const maxSmallRangeRowCount = 4096
	return route.rowCount > 0 && route.rowCount <= maxSmallRangeRowCount && route.leaderStoreID != 0
}

func (health *storeHealth) selectVoterLocked(descriptor *pb.RangeDescriptor, state *retryState) uint64 {
	const remoteCost, slowCost, avoidedCost, suspectCost, learnerCost = 1 << 19, 1 << 10, 1 << 20, 1 << 21, 1 << 22
	var bestStoreID uint64
	var bestCost int
	offset := int(health.runtime.Uint64() % uint64(len(descriptor.Replicas)))
	for index := range descriptor.Replicas {
		replica := descriptor.Replicas[(offset+index)%len(descriptor.Replicas)]
		cost := health.batchCounts[replica.StoreId]
		if health.isSlowLocked(replica.StoreId) {
			cost += slowCost
		}
		if health.isStoreLocal != nil && !health.isStoreLocal(replica.StoreId) {
			cost += remoteCost
		}
		if state.failureCount > immediateRetryLimit {
			// Load no longer matters: choose at random so that every replica is tried.
			cost = 0
		}
		if replica.StoreId == state.avoidedStoreID {
			cost += avoidedCost
		}
		if health.isStoreSilent(replica.StoreId) || health.isSuspectLocked(replica.StoreId) {
			cost += suspectCost
		}
		if replica.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER {
			cost += learnerCost
		}
		if index == 0 || cost < bestCost {
			bestStoreID, bestCost = replica.StoreId, cost
		}
	}
	return bestStoreID
}
