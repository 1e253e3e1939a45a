package simulation

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/metakv"
)

const metadataTimeout = time.Second

var errCrashed = errors.New("the process has crashed")

// callEtcd delivers a request to handle, and waits for the response. Either may be delayed or lost,
// and the request is handled even if the caller has given up.
func callEtcd[Response any](ctx context.Context, world *world, caller *process, handle func() (Response, error)) (response Response, err error) {
	if caller.isCrashed {
		// The wait keeps a retry loop that ignores its context from spinning.
		return response, errors.Join(errCrashed, caller.sleep(ctx, metadataTimeout))
	}
	if ctx.Err() != nil {
		return response, ctx.Err()
	}
	answered := &event{scheduler: world.scheduler}
	answer := func(result Response, resultErr error) {
		if !answered.isSet {
			response, err = result, resultErr
			answered.Set()
		}
	}
	if !world.drawLoss(caller, world.etcd.name) {
		world.callAfter(world.drawDelay(), func() {
			if result, resultErr := handle(); !world.drawLoss(world.etcd, caller.name) {
				world.callAfter(world.drawDelay(), func() { answer(result, resultErr) })
			}
		})
	}
	var zero Response
	expiry := world.callAfter(metadataTimeout, func() { answer(zero, context.DeadlineExceeded) })
	waitErr := answered.Wait(ctx)
	if expiry.fire = nil; waitErr != nil {
		return zero, waitErr
	}
	return response, err
}

var errWatchBroken = errors.New("the watch is broken")

// callUntilAnswered retries a request to the meta nodes, as the real clients do.
func callUntilAnswered[Response any](ctx context.Context, world *world, caller *process, handle func() (Response, error)) (Response, error) {
	for {
		response, err := callEtcd(ctx, world, caller, handle)
		if ctx.Err() != nil || caller.isCrashed || !errors.Is(err, context.DeadlineExceeded) {
			return response, err
		}
	}
}

// metadataClient is one process's connection to etcd.
type metadataClient struct {
	world   *world
	process *process
	// onCommit, if set, is called before each transaction is sent and after it returns.
	onCommit func(ctx context.Context)
}

// Get implements metakv.Store.
func (client *metadataClient) Get(ctx context.Context, key string) (metakv.Entry, error) {
	defer client.world.delayIngest(ctx, client.process)
	return callUntilAnswered(ctx, client.world, client.process, func() (metakv.Entry, error) { return client.world.getEntry(key), nil })
}

// ListPage implements metakv.Store.
func (client *metadataClient) ListPage(ctx context.Context, prefix, afterKey string, limit int) ([]metakv.Entry, error) {
	return callUntilAnswered(ctx, client.world, client.process, func() ([]metakv.Entry, error) {
		return client.world.metadata.ListPage(context.Background(), prefix, afterKey, limit)
	})
}

// List implements metakv.Store.
func (client *metadataClient) List(ctx context.Context, prefix string) ([]metakv.Entry, int64, error) {
	type listing struct {
		entries  []metakv.Entry
		revision int64
	}
	result, err := callUntilAnswered(ctx, client.world, client.process, func() (result listing, err error) {
		result.entries, result.revision, err = client.world.metadata.List(context.Background(), prefix)
		return result, err
	})
	if prefix == metakv.ReaderHoldPrefix && client.world.config.HasExpiredHolds && client.world.areFaultsActive {
		result.entries = nil
	}
	client.delayLeaseList(ctx, prefix, result.entries)
	client.delayRecorder(ctx, prefix)
	return result.entries, result.revision, err
}

// Commit implements metakv.Store.
func (client *metadataClient) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	client.delayRetention(ctx, operations)
	if client.onCommit != nil {
		client.onCommit(ctx)
		defer client.onCommit(ctx)
	}
	result, err := callEtcd(ctx, client.world, client.process, func() (metakv.CommitResult, error) {
		return client.world.commit(conditions, operations)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		client.world.statistics.UnknownEtcdOutcomeCount++
	}
	return result, err
}

// Watch implements metakv.Store. Changes arrive late, and the watch can break.
func (client *metadataClient) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) error {
	world := client.world
	var brokenErr error
	err := world.metadata.Watch(ctx, prefix, afterRevision, func(changes []metakv.Entry) bool {
		if brokenErr = client.process.sleep(ctx, world.drawDelay()); brokenErr != nil {
			return false
		}
		if world.drawLoss(world.etcd, client.process.name) {
			brokenErr = errWatchBroken
			return false
		}
		return onChange(changes)
	})
	return errors.Join(err, brokenErr)
}

// GrantLease implements metakv.Store.
func (client *metadataClient) GrantLease(ctx context.Context, ttl time.Duration) (metakv.LeaseID, error) {
	return callUntilAnswered(ctx, client.world, client.process, func() (metakv.LeaseID, error) {
		return client.world.metadata.GrantLease(context.Background(), ttl)
	})
}

// RenewLease implements metakv.Store.
func (client *metadataClient) RenewLease(ctx context.Context, lease metakv.LeaseID) error {
	_, err := callEtcd(ctx, client.world, client.process, func() (struct{}, error) {
		return struct{}{}, client.world.metadata.RenewLease(context.Background(), lease)
	})
	return err
}

// RevokeLease implements metakv.Store.
func (client *metadataClient) RevokeLease(ctx context.Context, lease metakv.LeaseID) error {
	_, err := callEtcd(ctx, client.world, client.process, func() (struct{}, error) {
		return struct{}{}, client.world.metadata.RevokeLease(context.Background(), lease)
	})
	return err
}
