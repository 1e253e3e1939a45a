package pipeline

import (
	"context"
	"math"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/rpc/pb"
)

// electionWaitTimeout bounds the delay that a failed store adds to a plan.
const electionWaitTimeout = 500 * time.Millisecond

func hasTraffic(stores []*pb.StoreStatus) bool {
	return slices.ContainsFunc(stores, func(status *pb.StoreStatus) bool { return status.Statistics.GetForegroundP99Microseconds() > 0 })
}

// electLeaders reads every range of the new, empty keyspaces. A range elects its leader at its first
// request, which would otherwise be a statement's. It affects only speed, so it ignores all errors.
func electLeaders(ctx context.Context, driver *owner.Driver, keyspaceIDs []uint32) {
	ctx, cancel := driver.Runtime.WithTimeout(ctx, electionWaitTimeout)
	defer cancel()
	operation := kvclient.RangeOperation{Parallelism: math.MaxInt, HandleBatch: func(ctx context.Context, batch kvclient.Batch) error {
		_, _ = driver.KV.ChecksumRanges(ctx, batch.StoreID, &pb.ChecksumRangesRequest{Spans: batch.MakeRangeSpans()})
		return nil
	}}
	for _, keyspaceID := range keyspaceIDs {
		operation.Spans = append(operation.Spans, keys.MakeKeyspaceSpan(keyspaceID))
	}
	_ = driver.KV.RunOnRanges(ctx, operation)
}
