package accounts

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const (
	// A gateway uses its accounts for accountLeaseDuration from the start of a linearizable read. A
	// statement that takes access away waits for that long, so no gateway grants it afterwards.
	accountLeaseDuration = 250 * time.Millisecond
	// accountLeaseMargin covers the difference between the rates of two monotonic clocks.
	accountLeaseMargin    = accountLeaseDuration / 10
	accountRenewalTimeout = time.Minute
)

type accountLease struct {
	expiryUptime atomic.Int64
	renewals     singleflight.Group
}

// ConfirmAccounts returns once the accounts include every revocation that has returned before the call.
func (registry *Registry) ConfirmAccounts(ctx context.Context, user string) error {
	if user == node.RootUser {
		return nil
	}
	return registry.WaitForLease(ctx)
}

// WaitForLease is ConfirmAccounts for a statement that shows the accounts, also to root.
func (registry *Registry) WaitForLease(ctx context.Context) error {
	for callUptime := concurrency.System.GetUptime(); ; {
		remaining := time.Duration(registry.lease.expiryUptime.Load()) - callUptime
		if remaining > accountLeaseDuration/2 {
			return nil
		}
		renewal := registry.lease.renewals.DoChan("", registry.renewLease)
		if remaining > 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case result := <-renewal:
			if result.Err != nil {
				return result.Err
			}
		}
	}
}

func (registry *Registry) renewLease() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), accountRenewalTimeout)
	defer cancel()
	expiryUptime := concurrency.System.GetUptime() + accountLeaseDuration
	err := registry.ReloadAccounts(ctx)
	if err == nil {
		registry.lease.expiryUptime.Store(int64(expiryUptime))
	}
	return nil, err
}
