package gateway

import (
	"context"
	"math"
	"sync"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/platform/concurrency"
)

const (
	connectionCounterKey  = "counters/connection"
	connectionIDBlockSize = 4096
)

// connectionIDAllocator issues ids that are unique in the cluster, because a load balancer may send a
// KILL to any gateway. It is safe for concurrent use.
type connectionIDAllocator struct {
	store metakv.Store

	mutex         sync.Mutex
	nextID, endID uint64
}

// allocateID wraps around after math.MaxInt32. The ids above that belong to forwarded statements.
func (allocator *connectionIDAllocator) allocateID(ctx context.Context) (uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, sqlexec.LoginTimeout)
	defer cancel()
	allocator.mutex.Lock()
	defer allocator.mutex.Unlock()
	if allocator.nextID == allocator.endID {
		if err := allocator.reserveBlock(ctx); err != nil {
			return 0, err
		}
	}
	id := uint32((allocator.nextID-1)%math.MaxInt32 + 1)
	allocator.nextID++
	return id, nil
}

// reserveBlock requires mutex once connections are accepted.
func (allocator *connectionIDAllocator) reserveBlock(ctx context.Context) error {
	firstID, err := metakv.AllocateIDs(ctx, concurrency.System, allocator.store, connectionCounterKey, connectionIDBlockSize)
	if err == nil {
		allocator.nextID, allocator.endID = firstID, firstID+connectionIDBlockSize
	}
	return err
}
