package simulation

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// scanBeforeCommit has a follower read the range of prewrite above its commit timestamp, and a moment later below it,
// so that the second read index round may confirm the first. compareAfterCommit repeats the first read.
func (node *nodeProcess) scanBeforeCommit(ctx context.Context, prewrite *pb.PrewriteRequest, leaderStoreID uint64) (compareAfterCommit func()) {
	world, key := node.world, prewrite.PrimaryKey
	timestamp, err := node.kv.GetTimestamp(ctx)
	lookup, _ := node.meta.LookupRanges(ctx, &pb.LookupRangesRequest{Span: &pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, Limit: 1})
	if err != nil || len(lookup.GetRanges()) == 0 {
		return func() {}
	}
	descriptor := lookup.Ranges[0].Route.Range
	followerIndex := slices.IndexFunc(descriptor.Replicas, func(member *pb.Replica) bool { return member.StoreId != leaderStoreID })
	computeChecksum := func(timestamp uint64) *pb.RangeChecksum {
		response, err := node.transport.ChecksumRanges(ctx, descriptor.Replicas[max(followerIndex, 0)].StoreId, &pb.ChecksumRangesRequest{
			Timestamp: timestamp, Spans: []*pb.RangeSpan{{Header: descriptor.MakeHeader(), Span: descriptor.Span}},
		})
		if err != nil || response.Checksums[0].Error != nil || len(response.Checksums[0].Locks) > 0 {
			return nil
		}
		return response.Checksums[0]
	}
	tasks := concurrency.NewWaitGroup(node)
	tasks.Go(func() {
		_ = node.sleep(ctx, world.drawDuration(0, 10*time.Millisecond))
		computeChecksum(prewrite.CommitTimestamp - 1)
	})
	expected := computeChecksum(timestamp)
	tasks.Wait()
	return func() {
		actual := computeChecksum(timestamp)
		if expected == nil || actual == nil {
			return
		}
		if world.statistics.FollowerScanCount++; !actual.EqualVT(expected) {
			world.reportViolation("a follower's scan at timestamp=%d has missed commit_timestamp=%d", timestamp, prewrite.CommitTimestamp)
		}
	}
}
