package registry

// A restore of meta restarts its processes. A history is therefore confirmed once per process: by a
// majority of the stores, which intersects the majority that has persisted each acknowledged change.

import (
	"context"
	"fmt"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// IsHistoryAdmitted reports whether a majority of the stores has found nothing missing from the history.
// Until then no store learns a new position, so all of them can still return to another history.
func (baseline *Baseline) IsHistoryAdmitted() bool { return baseline.isHistoryAdmitted.Load() }

// AdmitHistory records that another member has had the history confirmed.
func (baseline *Baseline) AdmitHistory() { baseline.isHistoryAdmitted.Store(true) }

// countWitnesses counts the stores that are not lost, and those of them for which isCounted holds. It requires condition.
func (registry *Registry) countWitnesses(isCounted func(*storeState) bool) (count, totalCount int) {
	for _, state := range registry.stores {
		if state.record.isLost() {
			continue
		}
		if totalCount++; isCounted(state) {
			count++
		}
	}
	return count, totalCount
}

// missingQuorum is a cached result of checkHistory.
type missingQuorum struct {
	reason       string
	expiryUptime time.Duration
}

// checkHistory returns "" once the history is admitted, and otherwise what it waits for. It requires condition.
func (registry *Registry) checkHistory() string {
	if registry.config.Baseline.IsHistoryAdmitted() {
		return ""
	}
	if len(registry.listUnknownPositions()) > 0 || registry.isCurrent(registry.refusedHeartbeat) {
		return OldMetaRefusal.String()
	}
	// Every heartbeat, and every retry of a waiting gateway or worker, asks. The count visits all stores.
	uptime := registry.config.Runtime.GetUptime()
	if registry.missingQuorum.reason != "" && uptime < registry.missingQuorum.expiryUptime {
		return registry.missingQuorum.reason
	}
	hasReported := func(state *storeState) bool {
		// A store that has fallen silent may have continued under another history.
		return (state.statistics != nil || state.isStarting) && concurrency.GetElapsedTime(registry.config.Runtime, state.lastContactTime) < LivenessTimeout
	}
	if !registry.canAdmitHistory(hasReported) {
		count, totalCount := registry.countRemainingVoters(registry.getCurrentVoters(), hasReported)
		registry.missingQuorum = missingQuorum{
			reason:       fmt.Sprintf("%d of %d stores have reported since the meta nodes started (expected a majority); %s", count, totalCount, registry.describeAbsentVoters(hasReported)),
			expiryUptime: uptime + GetFanOutInterval(len(registry.stores))/4,
		}
		return registry.missingQuorum.reason
	}
	registry.config.Baseline.AdmitHistory()
	registry.condition.Broadcast()
	return ""
}

// CheckHistory returns "" once the history is admitted, and otherwise what it waits for.
func (registry *Registry) CheckHistory() string {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	return registry.checkHistory()
}

// InheritConfirmation admits the history once a member with a confirmed history has replicated this leader's
// first write, which shows that the leader continues that history. It returns once the history is admitted or ctx ends.
func (registry *Registry) InheritConfirmation(ctx context.Context, hasConfirmedReplica func(ctx context.Context, key string) bool) {
	const pollInterval = 200 * time.Millisecond
	for ctx.Err() == nil && !registry.config.Baseline.IsHistoryAdmitted() {
		if hasConfirmedReplica(ctx, makeHistoryKey(registry.history.position.Load())) {
			registry.condition.Lock()
			registry.config.Baseline.AdmitHistory()
			registry.condition.Broadcast()
			registry.condition.Unlock()
			return
		}
		_ = concurrency.Sleep(ctx, registry.config.Runtime, pollInterval)
	}
}

// ConfirmHistory returns once the history is admitted and the stores have persisted this leader's position.
func (registry *Registry) ConfirmHistory(ctx context.Context) error {
	registry.condition.Lock()
	err := registry.condition.WaitUntil(ctx, func() bool { return registry.checkHistory() == "" })
	registry.condition.Unlock()
	if err == nil {
		_, err = registry.PersistPosition(ctx, registry.history.position.Load().Revision)
	}
	return err
}

// selectPosition returns the position for a store that has stored. It requires condition.
func (registry *Registry) selectPosition(stored *pb.MetaPosition) *pb.MetaPosition {
	if registry.checkHistory() != "" {
		return stored
	}
	return registry.history.position.Load()
}

// recordDurablePosition reports whether the store must persist a later position at once. It requires condition.
func (registry *Registry) recordDurablePosition(state *storeState, durable *pb.MetaPosition) (isSyncDue bool) {
	requestedRevision := registry.requestedPosition.GetRevision()
	wasSyncDue := state.durableRevision < requestedRevision
	// The revision of another leadership may be from an abandoned history.
	if durable.GetLeadershipId() == registry.history.position.Load().LeadershipId {
		state.durableRevision = max(state.durableRevision, durable.Revision)
	}
	if wasSyncDue {
		registry.notifyPersistWaiters()
	}
	return state.durableRevision < requestedRevision
}

// CheckMajority returns "" if a majority of the stores can sync a position, and otherwise the consequence and the remedy.
func (registry *Registry) CheckMajority() string {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	canSync := func(state *storeState) bool { return state.isAlive && !state.statistics.GetIsDiskStalled() }
	if registry.hasMajority(canSync) {
		return ""
	}
	const consequence = ", so account changes and schema changes take effect but are not acknowledged; "
	if registry.hasMajority(func(state *storeState) bool { return state.isAlive }) {
		return "no majority of the stores can write" + consequence + "check the disks that are stalled or full"
	}
	return "no majority of the stores is running" + consequence + registry.describeAbsentVoters(canSync)
}

// WaitForMajority returns once a majority of the stores has synced the position at a revision that PersistPosition has returned.
func (registry *Registry) WaitForMajority(ctx context.Context, revision int64) error {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	return registry.waitForSyncs(ctx, func() bool {
		return registry.hasMajority(func(state *storeState) bool { return state.durableRevision >= revision })
	})
}

// isPersisted does not wait for a majority that cannot form, since the drop of a table or an index must
// take effect beside dead stores and full disks. It requires condition.
func (registry *Registry) isPersisted(revision int64) bool {
	liveCount, totalCount := registry.countWitnesses(func(state *storeState) bool { return state.isAlive })
	pendingCount, _ := registry.countWitnesses(func(state *storeState) bool {
		return state.isAlive && state.durableRevision < revision && !state.statistics.GetIsDiskStalled()
	})
	hasSynced := func(state *storeState) bool { return state.durableRevision >= revision }
	return totalCount == 0 || registry.hasMajority(hasSynced) || liveCount > 0 && pendingCount == 0
}

// IsPersisted reports whether PersistPosition need not wait for an etcd revision.
func (registry *Registry) IsPersisted(revision int64) bool {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	return registry.GetRevision() >= revision && registry.isPersisted(revision)
}

// PersistPosition returns once the stores have synced a position at or after an etcd revision, with the
// revision of that position.
func (registry *Registry) PersistPosition(ctx context.Context, revision int64) (persistedRevision int64, err error) {
	if registry.GetRevision() < revision {
		err = registry.advancePosition(ctx)
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	if err == nil {
		err = registry.condition.WaitUntil(ctx, registry.config.Baseline.IsHistoryAdmitted)
	}
	if err != nil {
		return 0, err
	}
	if registry.requestedPosition.GetRevision() < revision {
		registry.requestPosition()
	}
	persistedRevision = registry.requestedPosition.GetRevision()
	isPersisted := func() bool { return registry.isPersisted(persistedRevision) }
	if isPersisted() {
		return persistedRevision, nil
	}
	// Every gateway asks after a schema change, and each sync wakes the waiters, which then visit all stores. So only one waits for those.
	registry.condition.Unlock()
	err = registry.persistWaiterMutex.LockUnlessCanceled(ctx)
	registry.condition.Lock()
	if err != nil {
		return 0, err
	}
	defer registry.persistWaiterMutex.Unlock()
	return persistedRevision, registry.waitForSyncs(ctx, isPersisted)
}

// waitForSyncs requires condition.
func (registry *Registry) waitForSyncs(ctx context.Context, isSatisfied func() bool) (err error) {
	for err == nil && !isSatisfied() {
		hasProgress := registry.hasPersistProgress
		registry.condition.Unlock()
		err = hasProgress.Wait(ctx)
		registry.condition.Lock()
	}
	return err
}

// notifyPersistWaiters requires condition.
func (registry *Registry) notifyPersistWaiters() {
	registry.hasPersistProgress.Set()
	registry.hasPersistProgress = registry.config.Runtime.NewEvent()
}

// requestPosition asks the stores to sync the current position. It requires condition.
func (registry *Registry) requestPosition() {
	registry.requestedPosition = registry.history.position.Load()
	registry.isPositionRequested.Set()
	registry.isPositionRequested = registry.config.Runtime.NewEvent()
}

// GetRevision returns the etcd revision of the current position.
func (registry *Registry) GetRevision() int64 { return registry.history.position.Load().Revision }

// PollPosition returns the position that the stores were last asked to persist, once it differs from known.
// It returns known if ctx ends first.
func (registry *Registry) PollPosition(ctx context.Context, known *pb.MetaPosition) *pb.MetaPosition {
	for {
		registry.condition.Lock()
		requested, isRequested := registry.requestedPosition, registry.isPositionRequested
		registry.condition.Unlock()
		if requested != nil && !requested.EqualVT(known) {
			return requested
		}
		if isRequested.Wait(ctx) != nil {
			return known
		}
	}
}
