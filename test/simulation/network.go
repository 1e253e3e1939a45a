package simulation

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/metakv"
)

const (
	metadataTimeout = time.Second
	// maxLongDelay exceeds a lease and a whole build, so a request can arrive after either.
	maxLongDelay = 12 * time.Second
)

var errCrashed = errors.New("the process has crashed")

// drawDelay returns the time that one message takes.
func (world *world) drawDelay() time.Duration {
	if world.drawFault(world.config.LongDelayProbability) {
		return world.drawDuration(0, maxLongDelay)
	}
	return world.drawDuration(200*time.Microsecond, 4*time.Millisecond)
}

// callRemote delivers a request to handle, which runs as a server task, and waits for the response. Either
// may be delayed or lost, and the request is handled even if the caller has given up.
func callRemote[Response any](ctx context.Context, world *world, caller *process, timeout time.Duration, isIdempotent bool,
	handle func() (Response, error),
) (response Response, err error) {
	if caller.isCrashed {
		// The wait keeps a retry loop that ignores its context from spinning.
		return response, errors.Join(errCrashed, caller.sleep(ctx, timeout))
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
	serve := func() {
		world.server.Go(func() {
			result, resultErr := handle()
			if resultErr != errNoResponse && !caller.isPartitioned && !world.drawFault(world.config.LossProbability) {
				world.callAfter(world.drawDelay(), func() { answer(result, resultErr) })
			}
		})
	}
	if !caller.isPartitioned && !world.drawFault(world.config.LossProbability) {
		world.callAfter(world.drawDelay(), serve)
		if isIdempotent && world.drawFault(world.config.DuplicateProbability) {
			world.callAfter(world.drawDuration(0, maxLongDelay), func() { world.server.Go(func() { _, _ = handle() }) })
		}
	}
	var zero Response
	expiry := world.callAfter(timeout, func() { answer(zero, context.DeadlineExceeded) })
	waitErr := answered.Wait(ctx)
	if expiry.fire = nil; waitErr != nil {
		return zero, waitErr
	}
	return response, err
}

// errNoResponse makes a request time out.
var errNoResponse = errors.New("no response")

// callUntilAnswered retries a request to the meta nodes, as the real clients do.
func callUntilAnswered[Response any](ctx context.Context, world *world, caller *process, handle func() (Response, error)) (Response, error) {
	for {
		response, err := callRemote(ctx, world, caller, metadataTimeout, false, handle)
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
	return callUntilAnswered(ctx, client.world, client.process, func() (metakv.Entry, error) { return client.world.getEntry(key), nil })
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
	return result.entries, result.revision, err
}

// Commit implements metakv.Store.
func (client *metadataClient) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	if client.onCommit != nil {
		client.onCommit(ctx)
		defer client.onCommit(ctx)
	}
	result, err := callRemote(ctx, client.world, client.process, metadataTimeout, false, func() (metakv.CommitResult, error) {
		return client.world.commit(conditions, operations)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		client.world.statistics.UnknownOutcomeCount++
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
		if client.process.isPartitioned || world.drawFault(world.config.LossProbability) {
			brokenErr = errNoResponse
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
	_, err := callRemote(ctx, client.world, client.process, metadataTimeout, true, func() (struct{}, error) {
		return struct{}{}, client.world.metadata.RenewLease(context.Background(), lease)
	})
	return err
}

// RevokeLease implements metakv.Store.
func (client *metadataClient) RevokeLease(ctx context.Context, lease metakv.LeaseID) error {
	_, err := callRemote(ctx, client.world, client.process, metadataTimeout, true, func() (struct{}, error) {
		return struct{}{}, client.world.metadata.RevokeLease(context.Background(), lease)
	})
	return err
}
