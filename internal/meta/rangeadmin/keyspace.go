package rangeadmin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/placement"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// maxPartsPerSplit bounds one Raft command. Larger splits take several rounds.
	maxPartsPerSplit    = 512
	splitParallelism    = 32
	movesPerStore       = 4
	maxMoveAttemptCount = 3
	maxScatterPlanCount = 3
	// directoryTimeout is the wait for the directory to show a complete keyspace.
	directoryTimeout = 30 * time.Second
)

func isTiling(reports []*pb.RangeReport, span *pb.Span) bool {
	nextKey := span.StartKey
	for _, report := range reports {
		if !bytes.Equal(report.Route.Range.Span.StartKey, nextKey) {
			return false
		}
		nextKey = report.Route.Range.Span.EndKey
	}
	return bytes.Equal(nextKey, span.EndKey)
}

// listKeyspace waits until the directory tiles the keyspace and has no range at an epoch in outdated.
func (admin *Admin) listKeyspace(ctx context.Context, keyspaceID uint32, outdated []*pb.RangeReport) ([]*pb.RangeReport, error) {
	outdatedEpochs := map[uint64]uint64{}
	for _, report := range outdated {
		outdatedEpochs[report.Route.Range.RangeId] = report.Route.Range.Epoch
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	span := keys.MakeKeyspaceSpan(keyspaceID)
	for backoff := (concurrency.Backoff{}); ; {
		reports, err := admin.meta.ListRanges(ctx, span)
		if err == nil && isTiling(reports, span) && !slices.ContainsFunc(reports, func(report *pb.RangeReport) bool {
			return report.Route.Range.Epoch == outdatedEpochs[report.Route.Range.RangeId]
		}) {
			return reports, nil
		}
		if waitError := backoff.Wait(ctx, concurrency.System); waitError != nil {
			return nil, fmt.Errorf("the directory lacks ranges of keyspace %d; check that the stores are running: %w", keyspaceID, errors.Join(waitError, err))
		}
	}
}

// allocateParts returns the number of parts for each size, at least 1 each and totalCount in all,
// that minimizes the largest part. totalCount is at least len(sizes).
func allocateParts(sizes []uint64, totalCount int) []int {
	countParts := func(size uint64, partSize int) int { return max(1, int(math.Ceil(float64(size)/float64(partSize)))) }
	partSize := 1 + sort.Search(int(slices.Max(sizes)), func(index int) bool {
		count := 0
		for _, size := range sizes {
			count += countParts(size, index+1)
		}
		return count <= totalCount
	})
	counts, order, remainingCount := make([]int, len(sizes)), make([]int, len(sizes)), totalCount
	for index, size := range sizes {
		counts[index], order[index] = countParts(size, partSize), index
		remainingCount -= counts[index]
	}
	sort.SliceStable(order, func(left, right int) bool {
		return sizes[order[left]]*uint64(counts[order[right]]) > sizes[order[right]]*uint64(counts[order[left]])
	})
	for index := range remainingCount {
		counts[order[index%len(order)]]++
	}
	return counts
}

// GetMergeLimit returns the merge limit of a keyspace that was deliberately cut into ranges of rangeBytes.
func GetMergeLimit(rangeBytes uint64) uint64 { return rangeBytes / 2 }

// setMergeLimit keeps the scheduler from undoing a split of reports into rangeCount ranges.
func (admin *Admin) setMergeLimit(ctx context.Context, keyspaceID uint32, reports []*pb.RangeReport, rangeCount int) error {
	var totalBytes uint64
	for _, report := range reports {
		totalBytes += report.SizeBytes
	}
	limit := metakv.EncodeNumber(GetMergeLimit(totalBytes / uint64(max(rangeCount, len(reports)))))
	_, err := admin.meta.KV.Commit(ctx, nil, metakv.Put(metakv.MakeMergeLimitKey(keyspaceID), limit))
	return err
}

// SplitKeyspace splits a keyspace into rangeCount ranges of about equal size, scatters them, and
// returns their number. That is more if the keyspace had more, and less if it has too few rows.
func (admin *Admin) SplitKeyspace(ctx context.Context, keyspaceID uint32, rangeCount int) (int, error) {
	reports, err := admin.listKeyspace(ctx, keyspaceID, nil)
	if err == nil {
		err = admin.setMergeLimit(ctx, keyspaceID, reports, rangeCount)
	}
	for err == nil && len(reports) < rangeCount {
		var outdated []*pb.RangeReport
		if outdated, err = admin.splitRanges(ctx, reports, rangeCount); len(outdated) == 0 {
			break
		}
		if err == nil {
			reports, err = admin.listKeyspace(ctx, keyspaceID, outdated)
		}
	}
	if err == nil {
		// The splits have made the stores report current sizes.
		err = admin.setMergeLimit(ctx, keyspaceID, reports, rangeCount)
	}
	if err != nil {
		return 0, err
	}
	// A store that has just died counts as alive for some seconds, so only a later plan omits it.
	for planCount := 1; ; planCount++ {
		if err = admin.scatterRanges(ctx, reports); err == nil || planCount == maxScatterPlanCount || ctx.Err() != nil {
			return len(reports), err
		}
		if reports, err = admin.listKeyspace(ctx, keyspaceID, nil); err != nil {
			return 0, err
		}
	}
}

// splitRanges makes one round of splits and returns the reports that are now outdated.
func (admin *Admin) splitRanges(ctx context.Context, reports []*pb.RangeReport, rangeCount int) ([]*pb.RangeReport, error) {
	sizes := make([]uint64, len(reports))
	for index, report := range reports {
		sizes[index] = report.SizeBytes
	}
	outdated := make([]*pb.RangeReport, len(reports))
	group, ctx := concurrency.NewGroup(ctx, concurrency.System, splitParallelism)
	for index, partCount := range allocateParts(sizes, rangeCount) {
		if partCount > maxPartsPerSplit {
			partCount = min(partCount/maxPartsPerSplit+1, maxPartsPerSplit)
		}
		if partCount == 1 {
			continue
		}
		group.Go(func() error {
			_, err := admin.SplitEvenly(ctx, reports[index].Route, partCount)
			if err == nil || errors.Is(err, ErrRangeChanged) {
				outdated[index] = reports[index]
			} else if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_INVALID_REQUEST { // Too few keys.
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(outdated, func(report *pb.RangeReport) bool { return report == nil }), err
}

func (admin *Admin) scatterRanges(ctx context.Context, reports []*pb.RangeReport) error {
	response, err := admin.meta.ListStores(ctx)
	if err != nil {
		return err
	}
	var addresses []*pb.StoreAddress
	for _, status := range response.Stores {
		addresses = append(addresses, status.Store)
	}
	copysets := placement.ComputeCopysets(addresses)
	var candidates []placement.Candidate
	for _, status := range response.Stores {
		if placement.CanHoldReplicas(status.Store, status.Statistics) {
			candidates = append(candidates, placement.Candidate{
				StoreID: status.Store.StoreId, Zone: status.Store.Zone, IsAvailable: placement.CanReceiveReplicas(status.Store, status.Statistics), IsDegraded: true,
				CopysetIndex: copysets.GetIndex(status.Store.StoreId), ReplicaCount: int(status.Statistics.GetReplicaCount()), LeaderCount: int(status.Statistics.GetLeaderCount()),
			})
		}
	}
	const replicaCount = placement.ReplicaCount
	if len(candidates) < replicaCount {
		return fmt.Errorf("cannot scatter ranges: %d stores can receive replicas (expected at least %d)", len(candidates), replicaCount)
	}
	assigner := placement.NewAssigner(candidates, replicaCount, concurrency.System)
	group, ctx := concurrency.NewGroup(ctx, concurrency.System, movesPerStore*len(candidates))
	for _, report := range reports {
		storeIDs, leaderStoreID := assigner.AssignRange()
		group.Go(func() error { return admin.placeRange(ctx, report.Route, storeIDs, leaderStoreID) })
	}
	return group.Wait()
}

// placeRange leaves a range to the scheduler if someone else changes it meanwhile.
func (admin *Admin) placeRange(ctx context.Context, route *pb.RangeRoute, storeIDs []uint64, leaderStoreID uint64) (err error) {
	for range maxMoveAttemptCount {
		var moved *pb.RangeRoute
		if moved, err = admin.ChangeReplicas(ctx, route, storeIDs); err == nil && moved.LeaderStoreId != leaderStoreID {
			err = admin.TransferLeader(ctx, moved, leaderStoreID)
		}
		if err == nil || errors.Is(err, ErrRangeChanged) {
			return nil
		}
	}
	return err
}

// MoveRange makes storeIDs the voters of the range with the id.
func (admin *Admin) MoveRange(ctx context.Context, rangeID uint64, storeIDs []uint64) error {
	reports, err := admin.meta.ListAllRanges(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(reports, func(report *pb.RangeReport) bool { return report.Route.Range.RangeId == rangeID })
	if index < 0 {
		return fmt.Errorf("range %d does not exist; see `rangefill range list`", rangeID)
	}
	route := reports[index].Route
	moved, err := admin.ChangeReplicas(ctx, route, storeIDs)
	if err != nil {
		return err
	}
	// A listing after the move should show it. The move is done even if the directory is slow.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for backoff := (concurrency.Backoff{}); backoff.Wait(ctx, concurrency.System) == nil; {
		response, _ := admin.meta.LookupRanges(ctx, &pb.LookupRangesRequest{Span: moved.Range.Span, Limit: 1})
		if len(response.GetRanges()) > 0 && response.Ranges[0].Route.Range.Epoch >= moved.Range.Epoch {
			break
		}
	}
	return nil
}
