package namedlock

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// ErrLeaseExpired means that another session may hold the locks.
var ErrLeaseExpired = errors.New("the lease of the session's named locks could not be renewed")

// lease is an etcd lease that, unlike a metakv.Session, ends locally before etcd can expire it.
type lease struct {
	id  metakv.LeaseID
	ttl time.Duration
	// deadline is 0.9 ttl after the last successful request was sent, which allows for clock drift.
	deadline atomic.Pointer[time.Time]
	ctx      context.Context
	cancel   context.CancelCauseFunc
}

// grantLease calls onExpiry from another goroutine unless the lease is cancelled first.
func grantLease(ctx context.Context, store metakv.Store, ttl time.Duration, onExpiry func()) (_ *lease, err error) {
	granted := &lease{ttl: ttl}
	granted.extendDeadline(time.Now())
	ctx, cancel := context.WithTimeout(ctx, ttl/2)
	defer cancel()
	if granted.id, err = store.GrantLease(ctx, ttl); err != nil {
		return nil, fmt.Errorf("grant a lease for named locks: %w", err)
	}
	granted.ctx, granted.cancel = context.WithCancelCause(context.Background())
	go func() {
		granted.renewUntilExpiry(store)
		if granted.cancel(ErrLeaseExpired); errors.Is(context.Cause(granted.ctx), ErrLeaseExpired) {
			onExpiry()
		}
	}()
	return granted, nil
}

func (lease *lease) extendDeadline(requestTime time.Time) {
	lease.deadline.Store(new(requestTime.Add(lease.ttl / 10 * 9)))
}

func (lease *lease) isExpired() bool {
	return lease.ctx.Err() != nil || !time.Now().Before(*lease.deadline.Load())
}

func (lease *lease) renewUntilExpiry(store metakv.Store) {
	limitToDeadline := func(duration time.Duration) time.Duration { return min(duration, time.Until(*lease.deadline.Load())) }
	for concurrency.Sleep(lease.ctx, concurrency.System, limitToDeadline(lease.ttl/10)) == nil && !lease.isExpired() {
		requestTime := time.Now()
		ctx, cancel := context.WithTimeout(lease.ctx, limitToDeadline(lease.ttl/4))
		err := store.RenewLease(ctx, lease.id)
		if cancel(); errors.Is(err, metakv.ErrLeaseNotFound) {
			return
		} else if err == nil {
			lease.extendDeadline(requestTime)
		}
	}
}
