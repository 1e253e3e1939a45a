package member

// Every member expires leases, so an election restarts no TTL. A member deletes a renewal key on
// condition that its revision is the one that it has observed for a whole TTL. No renewal succeeds
// after that, so the revocation that follows may be delayed or repeated.

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	leasePollInterval   = 100 * time.Millisecond
	leaseRequestTimeout = 2 * time.Second
	// maxLeasePollGap bounds what one poll adds to a lease's age, because holders cannot renew during an outage.
	maxLeasePollGap = 300 * time.Millisecond
	// leaseGracePeriod is the time after an election in which holders reconnect, and leases do not age.
	leaseGracePeriod = 2 * time.Second
	// orphanLeaseTTL applies to a lease whose renewal key was never seen: its grant or its expiry was interrupted.
	orphanLeaseTTL        = 10 * time.Second
	maxConcurrentExpiries = 256
)

// observedLease is one member's knowledge of a lease.
type observedLease struct {
	// renewal is nil if the lease has no renewal key.
	renewal *mvccpb.KeyValue
	// remainingTTL does not decrease before the first observation of renewal.
	remainingTTL time.Duration
}

// expireLeases revokes the leases that were not renewed for their TTL, until ctx ends.
func expireLeases(ctx context.Context, server *etcdserver.EtcdServer, checksums *checksumSet) {
	var observed map[int64]observedLease
	var term uint64
	// agingStartTime is the end of the last poll or of the grace period.
	var agingStartTime time.Time
	for concurrency.SleepUntilTick(ctx, concurrency.System, leasePollInterval) == nil {
		renewals, err := readRenewals(ctx, server, checksums)
		if err != nil {
			continue
		}
		now := time.Now()
		// etcd refuses renewals during an alarm.
		if server.Term() != term || len(server.Alarms()) > 0 {
			term, agingStartTime = server.Term(), now.Add(leaseGracePeriod)
		}
		var elapsed time.Duration
		if now.After(agingStartTime) {
			elapsed, agingStartTime = min(now.Sub(agingStartTime), maxLeasePollGap), now
		}
		observed = ageLeases(observed, renewals, elapsed)
		revokeExpiredLeases(ctx, server, observed)
	}
}

// readRenewals returns the renewal key, or nil, of every lease. It needs a quorum.
func readRenewals(ctx context.Context, server *etcdserver.EtcdServer, checksums *checksumSet) (map[int64]*mvccpb.KeyValue, error) {
	ctx, cancel := context.WithTimeout(ctx, leaseRequestTimeout)
	defer cancel()
	response, err := server.Range(ctx, &etcdserverpb.RangeRequest{
		Key: []byte(metakv.LeaseRenewalPrefix), RangeEnd: []byte(metakv.LeaseRenewalPrefix + "\xff"),
	})
	if err == nil {
		err = checksums.checkPairs(ctx, response.Header.Revision, response.Kvs...)
	}
	if err != nil {
		return nil, err
	}
	leases, err := server.LeaseLeases(ctx, &etcdserverpb.LeaseLeasesRequest{})
	renewals := map[int64]*mvccpb.KeyValue{}
	for _, lease := range leases.GetLeases() {
		renewals[lease.ID] = nil
	}
	for _, renewal := range response.Kvs {
		renewals[renewal.Lease] = renewal
	}
	return renewals, err
}

// ageLeases returns the observations of a poll that ended at least elapsed after the previous one.
func ageLeases(previous map[int64]observedLease, renewals map[int64]*mvccpb.KeyValue, elapsed time.Duration) map[int64]observedLease {
	observed := make(map[int64]observedLease, len(renewals))
	for leaseID, renewal := range renewals {
		lease, isKnown := previous[leaseID]
		var remainingTTL time.Duration
		switch {
		case isKnown && lease.renewal.GetModRevision() == renewal.GetModRevision():
			remainingTTL = lease.remainingTTL - elapsed
		case renewal != nil:
			ttl, err := metakv.DecodeNumber(metakv.Entry{Value: renewal.Value, CreateRevision: renewal.CreateRevision})
			if err != nil {
				continue // This member's copy is damaged, so the others expire the lease.
			}
			remainingTTL = time.Duration(ttl)
		case !isKnown:
			remainingTTL = orphanLeaseTTL
		}
		observed[leaseID] = observedLease{renewal, remainingTTL}
	}
	return observed
}

// revokeExpiredLeases leaves a failed expiry to the next poll.
func revokeExpiredLeases(ctx context.Context, server *etcdserver.EtcdServer, observed map[int64]observedLease) {
	ctx, cancel := context.WithTimeout(ctx, leaseRequestTimeout)
	defer cancel()
	var expiries errgroup.Group
	expiries.SetLimit(maxConcurrentExpiries)
	for leaseID, lease := range observed {
		if lease.remainingTTL > 0 || ctx.Err() != nil {
			continue
		}
		expiries.Go(func() error {
			if lease.renewal != nil {
				key := string(lease.renewal.Key)
				request := metakv.MakeConditionalDelete(key, lease.renewal.ModRevision)
				if response, err := server.Txn(ctx, request); err != nil || !response.Succeeded {
					return err
				}
			}
			_, err := server.LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: leaseID})
			return err
		})
	}
	_ = expiries.Wait()
}
