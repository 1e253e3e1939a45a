package meta

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/meta/health"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
)

const (
	minAssessmentInterval = 500 * time.Millisecond
	// maxAssessmentInterval keeps a pause during one assessment from delaying the next by 20 times as much.
	maxAssessmentInterval = 5 * time.Second
	// assessmentDutyDivisor limits the assessment to a twentieth of one core.
	assessmentDutyDivisor   = 20
	heartbeatWaitTimeout    = time.Second
	maxRedundancyCheckCount = 2
	redundancySlotTimeout   = time.Second
	// minHoleAge exceeds the life of the holes that a split or a failover leaves in the directory.
	minHoleAge = registry.LivenessTimeout
)

var (
	unavailableRangeCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_meta_unavailable_ranges", Help: "Ranges without a quorum of serving replicas; 0 on a follower.",
	})
	underReplicatedRangeCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_meta_under_replicated_ranges", Help: "Available ranges with fewer than three serving replicas; 0 on a follower.",
	})
)

// checkRedundancy returns an error unless every range has a serving quorum without the store.
func (leader *leader) checkRedundancy(storeID uint64) error {
	return leader.checkScrubbedRedundancy(storeID, time.Time{})
}

// checkScrubbedRedundancy counts only the stores that have verified all their files since minScrubTime, unless that is zero.
func (leader *leader) checkScrubbedRedundancy(storeID uint64, minScrubTime time.Time) error {
	ctx, cancel := leader.runtime.WithTimeout(leader.ctx, heartbeatWaitTimeout)
	defer cancel()
	startTime := concurrency.GetMonotonicTime(leader.runtime)
	_ = leader.registry.WaitForCurrentLiveness(ctx)
	// A check reads the whole directory, and every store of a restored zone asks for one each second.
	slotContext, cancelSlot := leader.runtime.WithTimeout(leader.ctx, redundancySlotTimeout)
	defer cancelSlot()
	if err := leader.redundancySlots.Acquire(slotContext); err != nil {
		return fmt.Errorf("%d other checks of all ranges are running; try again: %w", maxRedundancyCheckCount, err)
	}
	defer leader.redundancySlots.Release()
	stores := leader.registry.ListStores()
	for index, store := range stores {
		if store.LastContactTime.Before(startTime) || !minScrubTime.IsZero() && !store.IsScrubbedSince(minScrubTime) {
			stores[index].Statistics = nil // It may have died a moment ago, or have unknown damage.
		}
	}
	view := health.NewView(leader.directory.TakeSnapshot(), stores)
	return cmp.Or(view.CheckServingQuorums(storeID), view.CheckCoverage(leader.listAdoptedKeyspaces()))
}

// assessmentInput changes whenever the health of the ranges can.
type assessmentInput struct {
	layoutVersion uint64
	keyspaceCount int
	storeStates   string
}

// summarizeStores describes the stores that are not simply healthy.
func summarizeStores(stores []registry.Store) string {
	var summary []byte
	for _, store := range stores {
		if damagedIDs, spans := store.Statistics.GetDamagedRangeIds(), store.Statistics.GetRetainedSpans(); len(damagedIDs)+len(spans) > 0 {
			summary = fmt.Appendln(summary, store.StoreId, damagedIDs, spans)
		}
		if store.Statistics.GetIsDatabaseDamaged() {
			summary = fmt.Appendln(summary, store.StoreId)
		}
		if rangeIDs := store.Statistics.GetApplyLagRangeIds(); len(rangeIDs) > 0 {
			summary = fmt.Appendln(summary, store.StoreId, rangeIDs)
		}
		for _, voter := range store.Statistics.GetLaggingVoters() {
			summary = fmt.Appendln(summary, voter.RangeId, voter.StoreId)
		}
		recoveringCount, unreachableIDs := len(store.Statistics.GetRecoveringRangeIds()), store.Statistics.GetUnreachableStoreIds()
		if !store.IsAlive || store.Refusal.Cause != "" || store.Statistics.GetIsDiskStalled() || recoveringCount+len(unreachableIDs) > 0 {
			summary = fmt.Appendln(summary, store.StoreId, store.IsAlive, store.IsStopped, store.IsLost, store.IsReplaced, store.IsLossAccepted, store.Refusal.Cause,
				store.Statistics.GetIsDiskStalled(), recoveringCount, store.Statistics.GetAwaitedStoreIds(), unreachableIDs)
		}
	}
	return string(summary)
}

// monitorHealth keeps leader.health and the metrics current until ctx ends.
func (leader *leader) monitorHealth(ctx context.Context) {
	defer unavailableRangeCount.Set(0)
	defer underReplicatedRangeCount.Set(0)
	var holeTimes map[string]time.Time
	var lastInput assessmentInput
	for interval := minAssessmentInterval; concurrency.Sleep(ctx, leader.runtime, interval) == nil; {
		startTime, snapshot := concurrency.GetMonotonicTime(leader.runtime), leader.directory.TakeSnapshot()
		stores, keyspaceIDs := leader.registry.ListStores(), leader.listAdoptedKeyspaces()
		input := assessmentInput{layoutVersion: snapshot.LayoutVersion, keyspaceCount: len(keyspaceIDs), storeStates: summarizeStores(stores)}
		if interval = minAssessmentInterval; input == lastInput && len(holeTimes) == 0 {
			continue
		}
		lastInput = input
		previousHoleTimes, holeCount := holeTimes, 0
		holeTimes = map[string]time.Time{}
		for _, keyspaceID := range keyspaceIDs {
			for _, startKey := range snapshot.ListHoles(keyspaceID) {
				holeTime := cmp.Or(previousHoleTimes[string(startKey)], startTime)
				if holeTimes[string(startKey)] = holeTime; startTime.Sub(holeTime) >= minHoleAge {
					holeCount++
				}
			}
		}
		view := health.NewView(snapshot, stores)
		view.HasPendingReports = leader.hasPendingReports()
		current := view.AssessRanges(replicaCount, holeCount)
		leader.health.Store(current)
		unavailableRangeCount.Set(float64(current.UnavailableRangeCount))
		underReplicatedRangeCount.Set(float64(current.UnderReplicatedRangeCount))
		interval = min(max(minAssessmentInterval, assessmentDutyDivisor*concurrency.GetElapsedTime(leader.runtime, startTime)), maxAssessmentInterval)
	}
}
