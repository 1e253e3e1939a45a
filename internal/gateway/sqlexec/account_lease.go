package sqlexec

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

// confirmAccounts returns once the accounts include every revocation that has returned before the call.
func (accounts *accounts) confirmAccounts(ctx context.Context, user string) error {
	if user == node.RootUser {
		return nil
	}
	return accounts.waitForLease(ctx)
}

// waitForLease is confirmAccounts for a statement that shows the accounts, also to root.
func (accounts *accounts) waitForLease(ctx context.Context) error {
	for callUptime := concurrency.System.GetUptime(); ; {
		remaining := time.Duration(accounts.lease.expiryUptime.Load()) - callUptime
		if remaining > accountLeaseDuration/2 {
			return nil
		}
		renewal := accounts.lease.renewals.DoChan("", accounts.renewLease)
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

func (accounts *accounts) renewLease() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), accountRenewalTimeout)
	defer cancel()
	expiryUptime := concurrency.System.GetUptime() + accountLeaseDuration
	err := accounts.reloadAccounts(ctx)
	if err == nil {
		accounts.lease.expiryUptime.Store(int64(expiryUptime))
	}
	return nil, err
}
