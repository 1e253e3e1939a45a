package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// lockQueuePrefix holds a key TABLE/HOLDER under the holder's etcd lease for each requested or granted WRITE lock.
const lockQueuePrefix = "table-lock-queue/"

// waitForEarlierWriters makes an unlock wake one request for a WRITE lock instead of all. Exclusion does not depend on it.
func (catalog *Catalog) waitForEarlierWriters(ctx context.Context, tableID uint64, lease metakv.LeaseID) error {
	defer concurrency.BeginWait(ctx)()
	prefix := makeIDKey(lockQueuePrefix, tableID) + "/"
	_, _, err := catalog.commitOperations(ctx, nil, metakv.PutWithLease(makeIDKey(prefix, uint64(lease)), nil, lease))
	if err != nil && !errors.Is(err, metakv.ErrLeaseNotFound) {
		return err
	}
	for {
		requests, _, err := catalog.store.List(ctx, prefix)
		slices.SortFunc(requests, func(left, right metakv.Entry) int { return cmp.Compare(left.CreateRevision, right.CreateRevision) })
		index := slices.IndexFunc(requests, func(request metakv.Entry) bool { return request.Lease == lease })
		if err != nil || index <= 0 {
			return err
		}
		if err := catalog.waitForFirstHolder(ctx, []int64{int64(requests[index-1].Lease), int64(requests[0].Lease)}); err != nil {
			return err
		}
	}
}
