package metakv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/platform/concurrency"
)

// Session is a lease that is renewed in the background. A live Session does not prove that the
// lease is live: only a Commit that is conditional on a key of the lease does.
type Session struct {
	store  Store
	lease  LeaseID
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// NewSession grants a lease and renews it until ctx ends, Close is called or the lease has expired.
func NewSession(ctx context.Context, runtime concurrency.Runtime, store Store, ttl time.Duration) (*Session, error) {
	lease, err := store.GrantLease(ctx, ttl)
	if err != nil {
		return nil, fmt.Errorf("grant lease with ttl=%s: %w", ttl, err)
	}
	session := &Session{store: store, lease: lease}
	session.ctx, session.cancel = context.WithCancelCause(ctx)
	runtime.Go(func() { session.renewLease(runtime, ttl) })
	return session, nil
}

func (session *Session) renewLease(runtime concurrency.Runtime, ttl time.Duration) {
	renewalInterval, retryInterval := ttl/4, ttl/50
	for interval := renewalInterval; concurrency.Sleep(session.ctx, runtime, interval) == nil; {
		ctx, cancel := runtime.WithTimeout(session.ctx, ttl/2)
		err := session.store.RenewLease(ctx, session.lease)
		cancel()
		switch {
		case errors.Is(err, ErrLeaseNotFound):
			session.cancel(ErrLeaseNotFound)
		case err != nil:
			interval = retryInterval
		default:
			interval = renewalInterval
		}
	}
}

// GetLease returns the lease.
func (session *Session) GetLease() LeaseID { return session.lease }

// GetContext returns a context that ends with the session. After an expiry its cause is ErrLeaseNotFound.
func (session *Session) GetContext() context.Context { return session.ctx }

// Close ends the session and revokes the lease. If it fails, the lease expires instead.
func (session *Session) Close(ctx context.Context) error {
	session.cancel(nil)
	return session.store.RevokeLease(ctx, session.lease)
}
