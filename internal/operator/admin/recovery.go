package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// recoveryRoundInterval lets the stores learn the accepted losses, and the directory the new descriptors.
	recoveryRoundInterval = time.Second
	// maxFailedRoundCount ends a recovery that makes no progress.
	maxFailedRoundCount = 15
)

// RecoveryPlan describes the ranges that have no quorum of live stores.
type RecoveryPlan struct {
	// RecoverableRangeIDs have a replica on a live store, and UnrecoverableRangeIDs have none. An unknown id is 0.
	RecoverableRangeIDs   []uint64 `json:"recoverable_range_ids"`
	UnrecoverableRangeIDs []uint64 `json:"unrecoverable_range_ids"`
	// RecoverableKeyspaces and UnrecoverableKeyspaces name the tables and indexes of those ranges.
	RecoverableKeyspaces   []string `json:"recoverable_keyspaces"`
	UnrecoverableKeyspaces []string `json:"unrecoverable_keyspaces"`
	// DeadStores hold, or may hold, the other replicas of the recoverable ranges.
	DeadStores []string `json:"dead_stores"`
}

// RecoveryOptions names the losses that RecoverRanges may accept.
type RecoveryOptions struct {
	LostStoreNames []string
	// SkipsUnrecoverable also accepts the loss of whole ranges.
	SkipsUnrecoverable bool
}

func sortDistinct(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// describeSurvey omits the unrecoverable ranges that belong to no table.
func (client *Client) describeSurvey(ctx context.Context, survey *rangeSurvey) (plan RecoveryPlan, err error) {
	keyspaces, err := client.FindKeyspaces(ctx, "", "")
	names := map[uint32][]string{}
	for _, keyspace := range keyspaces {
		if names[keyspace.ID] = []string{keyspace.Table}; keyspace.Index != "" {
			names[keyspace.ID] = []string{fmt.Sprintf("index %s of %s", keyspace.Index, keyspace.Table)}
		}
	}
	for _, step := range survey.steps {
		if name := names[keys.GetKeyspaceID(step.descriptor.Span.StartKey)]; step.survivorID != 0 {
			plan.RecoverableRangeIDs = append(plan.RecoverableRangeIDs, step.descriptor.RangeId)
			plan.RecoverableKeyspaces = append(plan.RecoverableKeyspaces, name...)
		} else if name != nil {
			plan.UnrecoverableRangeIDs = append(plan.UnrecoverableRangeIDs, step.descriptor.RangeId)
			plan.UnrecoverableKeyspaces = append(plan.UnrecoverableKeyspaces, name...)
		}
	}
	for _, store := range survey.listDeadStores() {
		plan.DeadStores = append(plan.DeadStores, store.FormatName())
	}
	plan.RecoverableKeyspaces, plan.UnrecoverableKeyspaces = sortDistinct(plan.RecoverableKeyspaces), sortDistinct(plan.UnrecoverableKeyspaces)
	plan.DeadStores = sortDistinct(plan.DeadStores)
	return plan, err
}

// PlanRangeRecovery changes nothing.
func (client *Client) PlanRangeRecovery(ctx context.Context) (RecoveryPlan, error) {
	survey, err := client.surveyRanges(ctx, func(store registry.Store) bool { return !store.IsAlive })
	if err != nil {
		return RecoveryPlan{}, err
	}
	return client.describeSurvey(ctx, survey)
}

// checkRecovery returns the plan for options, or why it is refused. It changes nothing.
func (client *Client) checkRecovery(ctx context.Context, options RecoveryOptions) (plan RecoveryPlan, canLoseWrites bool, err error) {
	stores, err := client.listStores(ctx)
	if err != nil {
		return plan, false, err
	}
	isNamed := map[uint64]bool{}
	for _, name := range options.LostStoreNames {
		store, err := registry.FindByName(stores, name)
		if err != nil {
			return plan, false, err
		}
		// The survey misses the unreported ranges of dropped tables, which can decide the locks of other tables.
		isNamed[store.StoreId], canLoseWrites = true, canLoseWrites || !store.IsLossAccepted
	}
	survey, err := client.surveyRanges(ctx, func(store registry.Store) bool { return store.IsLossAccepted || isNamed[store.StoreId] })
	if err == nil {
		err = survey.checkDeadStores()
	}
	if err == nil {
		err = client.checkSurvivorVersions(ctx, survey)
	}
	if err == nil {
		plan, err = client.describeSurvey(ctx, survey)
	}
	if err == nil && len(plan.UnrecoverableKeyspaces) > 0 && !options.SkipsUnrecoverable {
		err = fmt.Errorf("no live store has part of %s; start a store that has it, drop the table or index, or pass --skip-unrecoverable",
			strings.Join(plan.UnrecoverableKeyspaces, ", "))
	}
	return plan, err == nil && (canLoseWrites || len(survey.steps) > 0), err
}

// checkSurvivorVersions rejects a survivor of an earlier release, which does not report that it has missed the end of a job.
func (client *Client) checkSurvivorVersions(ctx context.Context, survey *rangeSurvey) error {
	const sealReportVersion = 7
	records, err := node.ListRecords(ctx, client.Meta.KV)
	isSurvivorByID, isSurvivorByName := map[uint64]bool{}, map[string]bool{}
	for _, step := range survey.steps {
		isSurvivorByID[step.survivorID] = true
	}
	for _, store := range survey.stores {
		isSurvivorByName[store.FormatName()] = isSurvivorByID[store.StoreId]
	}
	if names := joinNodeNames(records, func(record node.Record) bool {
		return isSurvivorByName[record.Name] && record.MaxClusterVersion < sealReportVersion
	}); names != "" {
		return fmt.Errorf("these stores run an earlier release, which cannot show that it has all rows of a rewrite, import or restore: %s; restart them with this binary first", names)
	}
	return err
}

// RecoverRanges checks the whole recovery, calls onPlan, and then accepts the loss of the named dead stores.
// Every range that accepted losses leave without a quorum then continues from its most recent surviving
// replica. It returns their number, and can be repeated after an interruption.
func (client *Client) RecoverRanges(ctx context.Context, options RecoveryOptions, onPlan func(RecoveryPlan)) (int, error) {
	request := &pb.RemoveStoreRequest{Name: options.LostStoreNames[0], FurtherNames: options.LostStoreNames[1:], IsDataLossAccepted: true, IsCheckOnly: true}
	if _, err := client.Meta.RemoveStore(ctx, request); err != nil {
		return 0, fmt.Errorf("nothing was changed: %w", err)
	}
	plan, canLoseWrites, err := client.checkRecovery(ctx, options)
	if err != nil {
		return 0, fmt.Errorf("nothing was changed: %w", err)
	}
	if onPlan(plan); canLoseWrites {
		if err := client.MarkAllIndexesUnverified(ctx); err != nil {
			return 0, err
		}
	}
	request.IsCheckOnly = false
	if _, err := client.Meta.RemoveStore(ctx, request); err != nil {
		return 0, fmt.Errorf("accept the loss of %v: %w", options.LostStoreNames, err)
	}
	recoveredIDs := map[uint64]bool{}
	// The log of a recovered range may hold a split, whose new ranges need another round.
	for failedRoundCount := 0; ; failedRoundCount++ {
		if err := concurrency.Sleep(ctx, concurrency.System, recoveryRoundInterval); err != nil {
			return len(recoveredIDs), err
		}
		previousCount := len(recoveredIDs)
		if err = client.runRecoveryRound(ctx, recoveredIDs); err == nil {
			// A survivor may have died since the first check.
			_, _, err = client.checkRecovery(ctx, options)
		}
		switch {
		case err == nil:
			return len(recoveredIDs), nil
		case len(recoveredIDs) > previousCount:
			failedRoundCount = 0
		case failedRoundCount == maxFailedRoundCount:
			return len(recoveredIDs), fmt.Errorf("%d ranges were recovered, but not all; the command can be repeated: %w", len(recoveredIDs), err)
		}
	}
}

// runRecoveryRound adds to recoveredIDs. It returns nil only if no recoverable range was left, and otherwise the first failure.
func (client *Client) runRecoveryRound(ctx context.Context, recoveredIDs map[uint64]bool) (firstFailure error) {
	survey, err := client.surveyRanges(ctx, func(store registry.Store) bool { return store.IsLossAccepted })
	if err != nil {
		return err
	}
	if err := survey.checkDeadStores(); err != nil {
		return err
	}
	steps := slices.DeleteFunc(survey.steps, func(step recoveryStep) bool { return step.survivorID == 0 })
	if len(steps) == 0 {
		return nil
	}
	for _, descriptor := range survey.ranges {
		if descriptor.RangeId == 0 {
			// An unconfirmed history persists no position. Its confirmation covers this id.
			if descriptor.RangeId, err = metakv.AllocateIDs(ctx, client.Meta.Runtime, client.Meta.KV, metakv.RangeCounterKey, 1); err != nil {
				return err
			}
		}
	}
	timestamp, err := client.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	// A range changes less than once per millisecond, so this exceeds the epochs since an earlier recovery that no survivor knows.
	minEpoch := uint64(keys.GetWallTime(timestamp).UnixMilli())
	for _, step := range steps {
		err := rangeadmin.New(client.Meta).RecoverRange(ctx, step.descriptor, step.following, step.survivorID, minEpoch)
		if firstFailure = cmp.Or(firstFailure, err); err == nil {
			recoveredIDs[step.descriptor.RangeId] = true
		}
	}
	return cmp.Or(firstFailure, errors.New("the directory does not show the recovery"))
}
