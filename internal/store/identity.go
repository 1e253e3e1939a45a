package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/concurrency"
	"rangefill/internal/node"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// identity is the store id and the disk sequence. It lives in the database, so a copy of the
// replicas' state cannot be older than the sequence that it holds.
type identity struct {
	db        *pebble.DB
	storeID   uint64
	clusterID string
	isNew     bool
	// durableSequence is the only value that may be reported.
	durableSequence atomic.Uint64
	// metaPosition is the latest one that meta has sent. It is written with the next sequence.
	metaPosition atomic.Pointer[pb.MetaPosition]
	// writeStartTime is nil unless a new sequence is being written.
	writeStartTime atomic.Pointer[time.Time]
}

// registerDisk waits while meta refuses the disk, and returns errRetired if no range needs it any more.
func registerDisk(ctx context.Context, db *pebble.DB, environment *node.Environment) (*identity, error) {
	stored := &pb.StoreIdentity{}
	value, closer, err := db.Get(raftlog.MakeIdentityKey())
	if err == nil {
		err = errors.Join(stored.UnmarshalVT(value), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, fmt.Errorf("read the store identity: %w", err)
	}
	config := environment.Config
	response, err := registerUntilAdmitted(ctx, environment, &pb.RegisterStoreRequest{
		StoreId: stored.StoreId, ClusterId: stored.ClusterId, DiskSequence: stored.DiskSequence, MetaPosition: stored.MetaPosition,
		Name: config.Name, Address: config.AdvertiseAddress, Zone: config.Zone,
	})
	if err != nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("register with meta: %w", err))
	}
	if response.IsRetired {
		return nil, errRetired
	}
	registered := &identity{db: db, storeID: response.StoreId, clusterID: response.ClusterId, isNew: stored.StoreId == 0}
	registered.durableSequence.Store(stored.DiskSequence)
	registered.metaPosition.Store(response.MetaPosition)
	return registered, registered.advanceSequence(func() error { return db.LogData(nil, pebble.Sync) })
}

func registerUntilAdmitted(ctx context.Context, environment *node.Environment, request *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
	const retryInterval = time.Second
	for {
		response, err := environment.Meta.RegisterStore(ctx, request)
		if environment.ReportProblem(response.GetRefusal()); response.GetRefusal() == "" {
			return response, err
		}
		if err := concurrency.Sleep(ctx, concurrency.System, retryInterval); err != nil {
			return nil, err
		}
	}
}

func (identity *identity) advanceSequence(syncDatabase func() error) error {
	identity.writeStartTime.Store(new(time.Now()))
	defer identity.writeStartTime.Store(nil)
	next := &pb.StoreIdentity{StoreId: identity.storeID, ClusterId: identity.clusterID, DiskSequence: identity.durableSequence.Load() + 1, MetaPosition: identity.metaPosition.Load()}
	value, err := next.MarshalVT()
	if err != nil {
		return err
	}
	if err := identity.db.Set(raftlog.MakeIdentityKey(), value, pebble.NoSync); err != nil {
		return err
	}
	if err := syncDatabase(); err != nil {
		return err
	}
	identity.durableSequence.Store(next.DiskSequence)
	return nil
}

// isWriteStalled also detects a stall that has blocked replication's event loop, which cannot report it.
func (identity *identity) isWriteStalled() bool {
	const stallDuration = 3 * time.Second
	startTime := identity.writeStartTime.Load()
	return startTime != nil && time.Since(*startTime) > stallDuration
}
