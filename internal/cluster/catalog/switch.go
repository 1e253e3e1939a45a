package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// A switch publishes a version that never overlaps with its predecessor, so the two may differ in any way.
// journal/table-changes.md has the safety argument.
const (
	// pausePrefix has a key for each paused version on which no lease has been granted. Its value is the pause's timeout in milliseconds.
	pausePrefix = "lease-pauses/"
	// switchRetryDelay, or the duration of a longer write delay, separates the attempts, which limits the share of the time in which a table is paused.
	switchRetryDelay = 3 * time.Second
)

// PrepareSwitch publishes current again. Once the older leases have ended, the switch has to wait
// neither for a transaction that is open now, nor for a gateway that has failed.
func (catalog *Catalog) PrepareSwitch(ctx context.Context, current Table) (Table, error) {
	published, err := catalog.republishTables(ctx, []Table{current}, false, change{})
	if err != nil {
		return Table{}, err
	}
	return published[0], nil
}

// PrepareSwitches is PrepareSwitch for distinct tables, and waits for their older leases. It fails as WaitWithLockTimeout does.
func (catalog *Catalog) PrepareSwitches(ctx context.Context, tables []Table) ([]Table, error) {
	prepared, err := catalog.republishTables(ctx, tables, false, change{})
	if err == nil {
		_, err = catalog.waitForWriters(ctx, prepared)
	}
	return prepared, err
}

// republishTables publishes the successors of tables, with the same definitions, in one transaction.
func (catalog *Catalog) republishTables(ctx context.Context, tables []Table, isPaused bool, pending change) ([]Table, error) {
	published := make([]Table, len(tables))
	pending.precedesSwitch = true
	for position, current := range tables {
		if current.IsOffline {
			return nil, fmt.Errorf("%w: %s is offline", ErrConflict, current.GetQualifiedName())
		}
		next := current.CloneVT()
		next.Version, next.IsPaused = current.Version+1, isPaused
		if err := catalog.prepareRetention(ctx, &pending, current, next); err != nil {
			return nil, err
		}
		if published[position].Table, pending.conditions = next, append(pending.conditions, current.RequireCurrent()); position > 0 {
			pending.otherVersions = append(pending.otherVersions, versionChange{current.Table, next})
		}
	}
	if _, err := catalog.waitForWriters(ctx, tables); err != nil {
		return nil, err
	}
	first, err := catalog.commitVersion(ctx, tables[0].Table, published[0].Table, pending)
	if errors.Is(err, txn.ErrOutcomeUnknown) {
		// Either outcome leaves the definitions as they were.
		err = fmt.Errorf("%w: %s", ErrConflict, err.Error())
	}
	if err != nil {
		return nil, err
	}
	for position := range published {
		published[position].Revision = first.Revision
	}
	return published, nil
}

// makeNextVersions returns the successor of each paused version. It may add to pending.
type makeNextVersions func(pending *change, pausedVersions []Table) ([]*pb.Table, error)

// attemptSwitch replaces results of PrepareSwitch in one transaction with pending, and returns the first table.
func (catalog *Catalog) attemptSwitch(ctx context.Context, prepared []Table, pending change, pause *Pause, makeVersions makeNextVersions) (Table, error) {
	failureCount, startUptime := pause.FailureCount, catalog.runtime.GetUptime()
	var published Table
	var err error
	// The writer of one table may need another, so several tables rarely switch without a write delay.
	if failureCount > 0 || len(prepared) > 1 {
		published, err = catalog.switchAfterWriters(ctx, prepared, pending, pause, makeVersions)
	} else {
		published, err = catalog.switchInPause(ctx, prepared, pending, pause, makeVersions)
	}
	if pause.FailureCount > failureCount {
		if pause.FailureCount >= maxFailureCount && getLockClient(ctx).Timeout != 0 {
			return Table{}, fmt.Errorf("%w: %s", txn.ErrLockTimeout, pause.DescribeFailure())
		}
		delay := switchRetryDelay
		if failureCount > 0 {
			delay = max(delay, catalog.runtime.GetUptime()-startUptime)
		}
		_ = concurrency.Sleep(ctx, catalog.runtime, min(delay, cmp.Or(getLockClient(ctx).Timeout, delay)))
	}
	return published, err
}

func (catalog *Catalog) switchAfterWriters(ctx context.Context, prepared []Table, pending change, pause *Pause, makeVersions makeNextVersions) (Table, error) {
	endDelay, err := catalog.startWriteDelay(ctx, prepared)
	if err != nil {
		return Table{}, err
	}
	defer endDelay()
	drained, isDrained, err := catalog.drainWriters(ctx, prepared, pending.conditions, pause.getWriteDelayTimeout(), endDelay)
	if err != nil {
		return Table{}, err
	}
	if !isDrained {
		startUptime := catalog.runtime.GetUptime()
		if _, err := catalog.PrepareSwitches(ctx, drained); err != nil && !errors.Is(err, ErrConflict) {
			return Table{}, err
		}
		pause.recordFailure(prepared[0], catalog.runtime.GetUptime()-startUptime, true)
		return Table{}, fmt.Errorf("%w: a writer of %s has outlasted the write delay", ErrConflict, prepared[0].GetQualifiedName())
	}
	// A writer that the delay has admitted may outlast the pause by any time.
	defer catalog.runtime.AfterFunc(pause.getTimeout(), func() { catalog.runtime.Go(endDelay) }).Stop()
	return catalog.switchInPause(ctx, drained, pending, pause, makeVersions)
}

// switchInPause publishes the next versions once no older lease is valid, on the condition that the paused ones have never been leased.
func (catalog *Catalog) switchInPause(ctx context.Context, prepared []Table, pending change, pause *Pause, makeVersions makeNextVersions) (published Table, err error) {
	pausing, startUptime := change{conditions: slices.Clone(pending.conditions)}, catalog.runtime.GetUptime()
	for _, table := range prepared {
		pausing.operations = append(pausing.operations, metakv.Put(makeIDKey(pausePrefix, table.TableId), metakv.EncodeNumber(uint64(pause.getTimeout().Milliseconds()))))
	}
	pausedVersions, err := catalog.republishTables(ctx, prepared, true, pausing)
	if err != nil {
		return Table{}, err
	}
	defer func() {
		if err != nil {
			catalog.cancelPauses(ctx, pausedVersions)
		}
	}()
	for _, paused := range pausedVersions {
		pauseKey := makeIDKey(pausePrefix, paused.TableId)
		pending.conditions, pending.operations = append(pending.conditions, paused.RequireCurrent()), append(pending.operations, metakv.Delete(pauseKey))
		if !faults.IsDisabled(faults.SwitchPauseKey) {
			pending.conditions = append(pending.conditions, metakv.RequireModifiedAt(pauseKey, paused.Revision))
		}
	}
	var hadWriters bool
	if !faults.IsDisabled(faults.SwitchLeaseWait) {
		hadWriters, err = catalog.waitForWriters(ctx, pausedVersions)
	}
	if err = cmp.Or(err, faults.Reach(ctx, "catalog.while_paused")); err != nil {
		return Table{}, err
	}
	nextVersions, err := makeVersions(&pending, pausedVersions)
	if err != nil {
		return Table{}, err
	}
	for position, next := range nextVersions {
		if next.Version, next.IsPaused = pausedVersions[position].Version+1, false; position > 0 {
			pending.otherVersions = append(pending.otherVersions, versionChange{pausedVersions[position].Table, next})
		}
	}
	pending.isSwitch = true
	if published, err = catalog.commitVersion(ctx, pausedVersions[0].Table, nextVersions[0], pending); isUnappliedConflict(err) {
		pause.recordFailure(pausedVersions[0], catalog.runtime.GetUptime()-startUptime, hadWriters)
	}
	return published, err
}

// SwitchTable replaces the result of PrepareSwitch with the target of a change.
// It fails with ErrConflict if the table has another version, or if a transaction has outlasted the pause.
func (catalog *Catalog) SwitchTable(ctx context.Context, prepared Table, tableSwitch Switch, pause *Pause) (Table, error) {
	// addVersions decides, but only after a pause.
	if conflict := FindLockConflict(ctx, prepared.Table); conflict != nil {
		return Table{}, fmt.Errorf("%w: %w", ErrConflict, conflict)
	}
	pending := change{conditions: slices.Clone(tableSwitch.Conditions), operations: slices.Clone(tableSwitch.Operations), tableChange: tableSwitch.Change}
	return catalog.attemptSwitch(ctx, append([]Table{prepared}, tableSwitch.Children...), pending, pause, func(pending *change, pausedVersions []Table) (_ []*pb.Table, err error) {
		paused := pausedVersions[0]
		next := tableSwitch.makeVersion(paused.Table)
		if next.SwitchTimestamp, err = catalog.cluster.GetTimestamp(ctx); err == nil {
			err = catalog.addCounterChanges(ctx, pending, paused.Table, next)
		}
		nextVersions := []*pb.Table{next}
		for _, child := range pausedVersions[1:] {
			followed, childError := FollowParentChange(child.Table, paused.Table, tableSwitch.Change)
			nextVersions, err = append(nextVersions, followed), cmp.Or(err, childError)
		}
		return nextVersions, err
	})
}

// Switch is the last step of a table's change.
type Switch struct {
	Change *pb.TableChange
	// Children are the results of PrepareSwitch for the tables that reference a renamed column.
	Children []Table
	// MinRowTimestamp and MinIndexTimestamp are the oldest snapshots that may read the target's rows and its new indexes.
	MinRowTimestamp, MinIndexTimestamp uint64
	// Conditions and Operations belong to the transaction that publishes the target.
	Conditions []metakv.Condition
	Operations []metakv.Operation
}

// makeVersion returns the target with all of current that HashDefinition omits.
func (tableSwitch Switch) makeVersion(current *pb.Table) *pb.Table {
	next := copyVersionState(tableSwitch.Change.Target, current)
	next.ReadableTimestamp = tableSwitch.MinRowTimestamp
	for _, key := range next.ForeignKeys {
		key.NeedsValidation = false
	}
	for _, index := range next.Indexes {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC {
			index.State, index.PublicTimestamp = pb.IndexState_INDEX_STATE_PUBLIC, tableSwitch.MinIndexTimestamp
		}
	}
	return next
}

// copyVersionState returns definition without a change, and with the fields of source that may change during one.
func copyVersionState(definition, source *pb.Table) *pb.Table {
	copied := copyFields(definition, source, versionFields|policyFields|verificationFields)
	copied.Change, copied.Database, copied.Name = nil, source.Database, source.Name
	for _, index := range copied.Indexes {
		index.VerifiedTimestamp = 0
		if position := slices.IndexFunc(source.Indexes, index.HasSameKeyspace); position >= 0 {
			index.VerifiedTimestamp = source.Indexes[position].VerifiedTimestamp
		}
	}
	return copied
}

// HashDefinition returns a value that stays the same while the target of a change of the table stays valid.
func (table Table) HashDefinition() uint64 {
	encoded, _ := copyVersionState(table.Table, &pb.Table{}).MarshalVT() // A Table always encodes.
	return xxh3.Hash(encoded)
}
