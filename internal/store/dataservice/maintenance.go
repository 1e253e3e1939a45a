package dataservice

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/rangestate"
)

const (
	minMaintenanceInterval = time.Second
	// A round visits every replica, which takes about a thousandth of intervalPerReplica.
	intervalPerReplica = 2 * time.Millisecond
	// maxSafePointAdvanceCount limits the ranges that one round wakes. Those with the most garbage go first.
	maxSafePointAdvanceCount = 64
	// fullDiskRetryRounds is the mean interval at which a store that is short of space retries a compaction.
	fullDiskRetryRounds = 8
)

// runPeriodically is named in the store's handleCorruption, so that a damaged block of Pebble only fails the round.
func (service *Service) runPeriodically(ctx context.Context, failureMessage string, runRound func(context.Context) error) {
	for concurrency.SleepUntilTick(ctx, service.runtime, max(time.Duration(service.replicaCount.Load())*intervalPerReplica, minMaintenanceInterval).Truncate(minMaintenanceInterval)) == nil {
		if err := runRound(ctx); err != nil && ctx.Err() == nil {
			service.logWarning(failureMessage, err)
		}
	}
}

func (service *Service) sweepSegments(ctx context.Context) error {
	return service.files.SweepSegments(concurrency.GetMonotonicTime(service.runtime), func() (map[string]struct{}, error) {
		referenced, err := service.ranges.ListReferencedFiles()
		if err == nil {
			service.retainStagedSegments(ctx, referenced)
		}
		return referenced, err
	})
}

// sweepRuns deletes the runs of jobs without a run owner key. The key is written before a job's
// first claim, so it precedes every run that is listed before the read.
func (service *Service) sweepRuns(ctx context.Context) error {
	for _, jobID := range service.files.ListRunJobs() {
		entry, err := service.config.Metadata.Get(rpc.WithConfirmedHistory(ctx, nil), metakv.MakeRunOwnerKey(jobID))
		if err == nil && !entry.Exists() {
			err = service.files.DeleteRuns(jobID, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type garbageEstimate struct {
	header      *pb.RangeHeader
	recordCount uint64
	safePoint   uint64
}

// collectGarbage raises the safe point of led ranges that have garbage, and collects on the
// replicas whose safe point has risen. It touches no other range.
func (service *Service) collectGarbage(ctx context.Context) error {
	safePoints, replicaCount := service.safePoints.Load(), int64(0)
	var estimates []garbageEstimate
	var dueHeaders, postponedHeaders []*pb.RangeHeader
	service.ranges.VisitStates(func(state *pb.RangeState, isLeader bool) {
		safePoint := safePoints.FindSafePoint(keys.GetKeyspaceID(state.Range.Span.StartKey))
		if replicaCount++; mvcc.IsCollectionDue(state) {
			dueHeaders = append(dueHeaders, state.Range.MakeHeader())
		} else if recordCount := mvcc.EstimateGarbage(state, safePoint); isLeader && recordCount > 0 {
			estimates = append(estimates, garbageEstimate{state.Range.MakeHeader(), recordCount, safePoint})
		} else if state.DeltaStatistics.GetIsCompactionPostponed() && rangestate.IsCollectable(state) {
			postponedHeaders = append(postponedHeaders, state.Range.MakeHeader())
		}
	})
	// A range may get no further writes. Its lock may remain, so a round retries only one.
	if len(postponedHeaders) > 0 && (service.checkDiskSpace(0) == nil || service.runtime.Uint64()%fullDiskRetryRounds == 0) {
		dueHeaders = append(dueHeaders, postponedHeaders[service.runtime.Uint64()%uint64(len(postponedHeaders))])
	}
	service.replicaCount.Store(replicaCount)

	slices.SortFunc(estimates, func(left, right garbageEstimate) int { return cmp.Compare(right.recordCount, left.recordCount) })
	group := concurrency.NewWaitGroup(service.runtime)
	for _, estimate := range estimates[:min(len(estimates), maxSafePointAdvanceCount)] {
		group.Go(func() {
			// After a rejection, a later round tries again.
			_, _ = service.proposeCommand(ctx, estimate.header, &pb.DataCommand{Command: &pb.DataCommand_AdvanceSafePoint{AdvanceSafePoint: estimate.safePoint}})
		})
	}
	var lastError error
	for _, header := range dueHeaders {
		if err := service.collectRange(ctx, header); isUnexpectedError(err) {
			lastError = err
		}
	}
	group.Wait()
	return lastError
}

// isUnexpectedError is false for nil, and for a change of the range, after which a later round tries again.
func isUnexpectedError(err error) bool {
	return err != nil && !errors.Is(err, mvcc.ErrRangeChanged) && pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_UNSPECIFIED
}

func (service *Service) makeCollectionOptions(ctx context.Context, rangeID uint64) mvcc.CollectionOptions {
	return mvcc.CollectionOptions{
		Rewrite: func(rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error {
			if err := faults.Reach(ctx, "mvcc.collect"); err != nil {
				return err
			}
			return service.ranges.RewriteLocally(ctx, rangeID, rewrite)
		},
		RunUnit: makeUnitRunner(ctx, service.admission.Maintenance), Random: service.runtime, IsCompactionAllowed: service.checkDiskSpace(0) == nil,
		UseReserve: service.useReserve,
	}
}

func (service *Service) collectRange(ctx context.Context, header *pb.RangeHeader) error {
	return service.rewriteWithBackoff(ctx, "collection", header, func(view mvcc.View) error {
		deletedCount, err := service.engine.Collect(view, service.makeCollectionOptions(ctx, header.RangeId))
		collectedKeyCount.Add(float64(deletedCount))
		return err
	})
}
