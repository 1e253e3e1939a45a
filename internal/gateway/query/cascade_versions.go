package query

// The versions of the rows that the cascades of a statement have changed.

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlmemory"
)

// tableHistory has the cascades of a statement into one table.
type tableHistory struct {
	// table is the reference whose slots primaryKeys read.
	table       *source
	primaryKeys []sortKey
	changes     []cascadedChange

	// storedVersions maps the primary key of each changed row to its stored version, which has no values.
	storedVersions map[string]*rowVersion
	addedVersions  []*rowVersion
}

// cascadedChange is one cascade. causeKey is the primary key of the target's row that has caused it.
type cascadedChange struct {
	causeKey, beforeKey, afterKey string
	// after is indexed by column, and nil for a deletion.
	after sql.Row
}

// rowVersion is visible to a row of the target that follows from firstIndex to lastIndex matched rows.
type rowVersion struct {
	firstIndex, lastIndex int
	values                sql.Row
}

func (version *rowVersion) isVisible(index int) bool {
	return version.firstIndex <= index && index <= version.lastIndex
}

// encodeValues returns the keys of a row of table. values is indexed by column.
func encodeValues(ctx *sql.Context, keys []sortKey, table *source, values sql.Row) (string, error) {
	encoded, _, err := appendKeys(ctx, nil, keys, append(make(sql.Row, table.columns[0].slot), values...))
	return string(encoded), err
}

func (history *tableHistory) addCascade(ctx *sql.Context, watcher *cascadeWatcher, cascade sqltable.Cascade) error {
	before, after, cause, err := cascade.DecodeRows()
	change := cascadedChange{after: after}
	if err == nil {
		change.causeKey, err = encodeValues(ctx, watcher.keys.primary, watcher.target.source, cause)
	}
	if err == nil {
		change.beforeKey, err = encodeValues(ctx, history.primaryKeys, history.table, before)
	}
	if err == nil && after != nil {
		change.afterKey, err = encodeValues(ctx, history.primaryKeys, history.table, after)
	}
	if err != nil {
		return err
	}
	history.changes = append(history.changes, change)
	return watcher.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(after)+sqlmemory.EntryBytes+int64(len(change.causeKey)+len(change.beforeKey)+len(change.afterKey)))
}

// buildVersions follows the statement's last cascade.
func (history *tableHistory) buildVersions(watcher *cascadeWatcher) {
	latestVersions := map[string]*rowVersion{}
	history.storedVersions = map[string]*rowVersion{}
	for _, change := range history.changes {
		causeIndex := watcher.rowIndexes[change.causeKey]
		if watcher.rows[causeIndex].isSkipped {
			continue
		}
		if latest := latestVersions[change.beforeKey]; latest != nil {
			latest.lastIndex = causeIndex
			delete(latestVersions, change.beforeKey)
		} else {
			history.storedVersions[change.beforeKey] = &rowVersion{lastIndex: causeIndex}
		}
		if change.after != nil {
			added := &rowVersion{causeIndex + 1, math.MaxInt, change.after}
			latestVersions[change.afterKey], history.addedVersions = added, append(history.addedVersions, added)
		}
	}
}

// versionScan returns the rows that cascades have written to table, each with its *rowVersion in versionSlot.
type versionScan struct {
	table       *source
	versions    []*rowVersion
	versionSlot slot
}

func (scan *versionScan) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	for _, version := range scan.versions {
		copy(row[scan.table.columns[0].slot:], version.values)
		row[scan.versionSlot] = version
		if err := emit(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (scan *versionScan) describePlan(*sql.Context) (string, []operator) {
	return "Cascaded rows of " + scan.table.name, nil
}

// versionUnion returns the added versions of a table, and then its stored rows with a nil versionSlot.
type versionUnion struct {
	added, stored operator
	versionSlot   slot
}

func (union *versionUnion) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	if err := union.added.produceRows(ctx, row, emit); err != nil {
		return err
	}
	row[union.versionSlot] = nil
	return union.stored.produceRows(ctx, row, emit)
}

func (union *versionUnion) describePlan(*sql.Context) (string, []operator) {
	return "UnionAll", []operator{union.added, union.stored}
}

// planVersions is planSource for a table with added versions. local and correlated divide the consumer's conjuncts.
func (planner *planner) planVersions(member *source, consumer request, local, correlated []*predicate) subplan {
	scan, storedTable := member.addedVersions, *member
	storedTable.addedVersions = nil
	stored := planner.planSource(&storedTable, consumer)
	added := planner.newHashLookup(makeFilter(scan, local), member.slots, consumer.needed, correlated)
	if member.storedRow == 0 {
		// The union does not have the driver's order, which only the target can do without.
		stored.driver = nil
	}
	return subplan{&versionUnion{makeFilter(added, correlated), stored.operator, scan.versionSlot}, stored.driver}
}
