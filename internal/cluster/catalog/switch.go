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
	// switchRetryDelay limits the share of the time in which a table with long transactions is paused.
	switchRetryDelay = 3 * time.Second
)

// PrepareSwitch publishes current again. Once the older leases have ended, the switch has to wait
// neither for a transaction that is open now, nor for a gateway that has failed.
func (catalog *Catalog) PrepareSwitch(ctx context.Context, current Table) (Table, error) {
	return catalog.republishTable(ctx, current, false, change{})
}

func (catalog *Catalog) republishTable(ctx context.Context, current Table, isPaused bool, pending change) (Table, error) {
	if current.IsOffline {
		return Table{}, fmt.Errorf("%w: %s is offline", ErrConflict, current.GetQualifiedName())
	}
	next := current.CloneVT()
	next.IsPaused, pending.precedesSwitch = isPaused, true
	published, err := catalog.publishVersion(ctx, current, next, pending)
	if errors.Is(err, txn.ErrOutcomeUnknown) {
		// Either outcome leaves the definition as it was.
		err = fmt.Errorf("%w: %s", ErrConflict, err.Error())
	}
	return published, err
}

// pauseTable returns the paused successor of prepared once no older lease is valid. It adds the conditions under which that has never been leased.
func (catalog *Catalog) pauseTable(ctx context.Context, pending *change, prepared Table, pause *Pause) (Table, error) {
	pauseKey := makeIDKey(pausePrefix, prepared.TableId)
	putPauseKey := metakv.Put(pauseKey, metakv.EncodeNumber(uint64(pause.getTimeout().Milliseconds())))
	paused, err := catalog.republishTable(ctx, prepared, true, change{conditions: slices.Clone(pending.conditions), operations: []metakv.Operation{putPauseKey}})
	if err != nil {
		return Table{}, err
	}
	pending.conditions, pending.operations = append(pending.conditions, paused.RequireCurrent()), append(pending.operations, metakv.Delete(pauseKey))
	if !faults.IsDisabled(faults.SwitchPauseKey) {
		pending.conditions = append(pending.conditions, metakv.RequireModifiedAt(pauseKey, paused.Revision))
	}
	if !faults.IsDisabled(faults.SwitchLeaseWait) {
		startUptime := catalog.runtime.GetUptime()
		err = catalog.WaitForOlderLeases(ctx, paused.TableId, paused.Version)
		pending.leaseWaitDuration += catalog.runtime.GetUptime() - startUptime
	}
	return paused, cmp.Or(err, faults.Reach(ctx, "catalog.while_paused"))
}

func (catalog *Catalog) pauseTables(ctx context.Context, pending *change, prepared []Table, pause *Pause) (_ []Table, err error) {
	pausedVersions := make([]Table, len(prepared))
	for position, table := range prepared {
		if pausedVersions[position], err = catalog.pauseTable(ctx, pending, table, pause); err != nil {
			catalog.cancelPauses(ctx, pausedVersions...)
			return nil, err
		}
	}
	return pausedVersions, nil
}

// commitSwitch is commitVersion for the results of pauseTables. It returns the first table.
func (catalog *Catalog) commitSwitch(ctx context.Context, pausedVersions []Table, nextVersions []*pb.Table, pending change, pause *Pause) (Table, error) {
	for position, next := range nextVersions {
		if next.Version, next.IsPaused = pausedVersions[position].Version+1, false; position > 0 {
			pending.otherVersions = append(pending.otherVersions, versionChange{pausedVersions[position].Table, next})
		}
	}
	pending.isSwitch = true
	published, err := catalog.commitVersion(ctx, pausedVersions[0].Table, nextVersions[0], pending)
	if err != nil {
		catalog.cancelPauses(ctx, pausedVersions...)
	}
	if isUnappliedConflict(err) {
		pause.recordFailure(pausedVersions[0], pending.leaseWaitDuration)
		_ = concurrency.Sleep(ctx, catalog.runtime, switchRetryDelay)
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
	pausedVersions, err := catalog.pauseTables(ctx, &pending, append([]Table{prepared}, tableSwitch.Children...), pause)
	if err != nil {
		return Table{}, err
	}
	paused := pausedVersions[0]
	next := tableSwitch.makeVersion(paused.Table)
	if next.SwitchTimestamp, err = catalog.cluster.GetTimestamp(ctx); err == nil {
		err = catalog.addCounterChanges(ctx, &pending, paused.Table, next)
	}
	nextVersions := []*pb.Table{next}
	for _, child := range pausedVersions[1:] {
		followed, childError := FollowParentChange(child.Table, paused.Table, tableSwitch.Change)
		nextVersions, err = append(nextVersions, followed), cmp.Or(err, childError)
	}
	if err != nil {
		return Table{}, err
	}
	return catalog.commitSwitch(ctx, pausedVersions, nextVersions, pending, pause)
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
