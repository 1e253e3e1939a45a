package catalog

// A table's drop starts no earlier than those of its children, so a concurrent rename cannot save a child without its parent.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/faults"
	"rangefill/internal/sqlengine/sqlerror"
)

// maxDropConditionCount bounds a transaction of mergeGroups, which has at most three operations for each condition.
const maxDropConditionCount = metakv.MaxOperationCount / 8

// DropTable is DropTables for one name. It fails with ErrTableNotFound.
func (catalog *Catalog) DropTable(ctx context.Context, database, name string) error {
	table, err := catalog.GetTableForChange(ctx, database, name)
	if err != nil {
		return err
	}
	renamed, err := catalog.DropTables(ctx, []Table{table})
	if err == nil && len(renamed) > 0 {
		return fmt.Errorf("%w: %s was renamed", ErrTableNotFound, table.GetQualifiedName())
	}
	return err
}

// DropTables returns once no gateway can write the tables, except for those that it skips because they were renamed. After its first
// step a drop is irrevocable, and gateways finish it if this call is interrupted. An error after that step wraps txn.ErrOutcomeUnknown.
func (catalog *Catalog) DropTables(ctx context.Context, tables []Table) (renamed []Table, err error) {
	return catalog.dropTables(ctx, tables, func() ([]metakv.Condition, error) { return nil, nil })
}

// dropTables calls makeConditions before each attempt to start a drop.
func (catalog *Catalog) dropTables(ctx context.Context, tables []Table, makeConditions func() ([]metakv.Condition, error)) (renamed []Table, err error) {
	var started []Table
	for _, group := range mergeGroups(groupByReferences(ctx, tables)) {
		var groupStarted, groupRenamed []Table
		if groupStarted, groupRenamed, err = catalog.startDrops(ctx, group, makeConditions); err != nil {
			break
		}
		started, renamed = append(started, groupStarted...), append(renamed, groupRenamed...)
	}
	for _, table := range started {
		err = cmp.Or(err, catalog.finishDrop(ctx, table.TableId))
	}
	for _, table := range started {
		catalog.UnlinkParents(ctx, table.GetTableName(), table.ListAllForeignKeys())
	}
	if err != nil && len(started) > 0 {
		return nil, fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
	}
	return renamed, err
}

// groupByReferences orders tables so that children precede their parents. The tables of a cycle share a group.
func groupByReferences(ctx context.Context, tables []Table) (groups [][]Table) {
	childPositions := map[string][]int{}
	for position, table := range tables {
		for _, key := range table.ListAllForeignKeys() {
			if parentKey := makeNameKey(key.Parent.Database, key.Parent.Name); !allowsOrphans(ctx) {
				childPositions[parentKey] = append(childPositions[parentKey], position)
			}
		}
	}
	// Each closure has a table and its descendants, and so is longer than that of a child outside its cycle.
	closures := make([][]int, len(tables))
	for root := range tables {
		closure, isVisited := []int{root}, map[int]bool{root: true}
		for next := 0; next < len(closure); next++ {
			for _, child := range childPositions[makeNameKey(tables[closure[next]].Database, tables[closure[next]].Name)] {
				if !isVisited[child] {
					closure, isVisited[child] = append(closure, child), true
				}
			}
		}
		closures[root] = closure
	}
	slices.SortStableFunc(closures, func(left, right []int) int { return len(left) - len(right) })
	isGrouped := map[uint64]bool{}
	for _, closure := range closures {
		var group []Table
		for _, position := range closure {
			if table := tables[position]; !isGrouped[table.TableId] {
				group, isGrouped[table.TableId] = append(group, table), true
			}
		}
		groups = append(groups, group)
	}
	return groups
}

// mergeGroups joins consecutive groups that fit in one transaction, so that most statements drop all their tables or none.
func mergeGroups(groups [][]Table) (merged [][]Table) {
	var conditionCount, sizeBytes int
	for _, group := range groups {
		var groupConditionCount, groupBytes int
		for _, table := range group {
			groupConditionCount, groupBytes = groupConditionCount+1+conditionsPerRelatedTable*len(table.ChildTables), groupBytes+table.SizeVT()
		}
		if len(merged) == 0 || conditionCount+groupConditionCount > maxDropConditionCount || sizeBytes+groupBytes > fullBatchBytes {
			merged, conditionCount, sizeBytes = append(merged, nil), 0, 0
		}
		merged[len(merged)-1] = append(merged[len(merged)-1], group...)
		conditionCount, sizeBytes = conditionCount+groupConditionCount, sizeBytes+groupBytes
	}
	return merged
}

// startDrops takes those tables of group that still have their names offline in one transaction. started includes the tables that another call drops.
func (catalog *Catalog) startDrops(ctx context.Context, group []Table, makeConditions func() ([]metakv.Condition, error)) (started, renamed []Table, _ error) {
	for {
		var online []Table
		started, renamed = nil, nil
		for _, table := range group {
			current, err := catalog.WaitUntilOnline(ctx, table.TableId)
			if errors.Is(err, ErrTableNotFound) {
				started = append(started, table)
				continue
			} else if err == nil {
				err = catalog.checkName(ctx, current, makeNameKey(table.Database, table.Name))
			}
			switch {
			case errors.Is(err, ErrTableNotFound):
				renamed = append(renamed, table)
			case err != nil:
				return nil, nil, err
			default:
				online = append(online, current)
			}
		}
		if len(online) == 0 {
			return started, renamed, nil
		}
		conditions, err := makeConditions()
		if err == nil {
			err = catalog.publishDrops(ctx, online, change{conditions: conditions})
		}
		if err != nil && !errors.Is(err, ErrConflict) {
			return nil, nil, err
		}
		if err := faults.Reach(ctx, "catalog.after_drop_started"); err != nil {
			return nil, nil, err
		}
	}
}

// publishDrops fails with ErrConflict if one of tables is outdated.
func (catalog *Catalog) publishDrops(ctx context.Context, tables []Table, pending change) error {
	var versions []versionChange
	for _, table := range tables {
		next := table.CloneVT()
		next.Version, next.IsOffline, next.IsPaused = table.Version+1, true, false
		err := catalog.checkUnreferenced(ctx, &pending, table.Table, tables, sqlerror.ParentNotDropped, "drop")
		if err == nil {
			err = catalog.checkLocksBeforeChange(ctx, table, next)
		}
		if err != nil {
			return err
		}
		pending.addCondition(table.RequireCurrent())
		pending.operations, versions = append(pending.operations, metakv.Put(makeIDKey(droppingPrefix, table.TableId), nil)), append(versions, versionChange{table.Table, next})
	}
	for _, table := range tables {
		if err := catalog.EndRetention(ctx, table.TableId); err != nil {
			return err
		}
	}
	if _, err := catalog.waitForWriters(withoutLockTimeout(ctx), tables); err != nil {
		return err
	}
	pending.otherVersions = versions[1:]
	_, err := catalog.commitVersion(ctx, versions[0].current, versions[0].next, pending)
	return err
}

// listNamedTables returns the tables of entries under namePrefix, also those whose drop has started.
func (catalog *Catalog) listNamedTables(ctx context.Context, names []metakv.Entry) (tables []Table, _ error) {
	for _, entry := range names {
		var table Table
		tableID, err := metakv.DecodeNumber(entry)
		if err == nil {
			table, err = catalog.readTable(ctx, tableID)
		}
		if err == nil {
			err = catalog.checkName(ctx, table, entry.Key)
		}
		if err == nil {
			tables = append(tables, table)
		} else if !errors.Is(err, ErrTableNotFound) {
			return nil, err
		}
	}
	return tables, nil
}
