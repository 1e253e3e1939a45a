package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// Table is one reference to a table in one statement. The engine sees only its description.
type Table struct {
	withoutEngineForeignKeys
	schema *Schema
	// session supplies the statement, because a cached plan outlives the one that built it.
	session Session
	// candidates are the keys that the statement may read; the index hints have been applied.
	candidates                 []*accesspath.Key
	unreadable                 unreadableKeys
	hasIgnoredHint             bool
	isLocking, skipsLockedRows bool
	lockOptions                txn.LockOptions
	// hasExclusiveHint is set for FORCE INDEX and USE INDEX.
	hasExclusiveHint bool
	assumedLookupKey *accesspath.Key
}

var (
	_ sql.IndexAddressable   = (*Table)(nil)
	_ sql.AutoIncrementTable = (*Table)(nil)
	_ sql.PrimaryKeyTable    = (*Table)(nil)
	_ sql.CheckTable         = (*Table)(nil)
	_ sql.CommentedTable     = (*Table)(nil)
)

func newTable(session Session, schema *Schema, unreadable unreadableKeys, options sqlparse.TableOptions) (*Table, error) {
	table := &Table{
		schema: schema, session: session, candidates: schema.visibleKeys,
		unreadable: unreadable, isLocking: options.IsLocking, skipsLockedRows: options.SkipsLockedRows,
		lockOptions: txn.LockOptions{IsShared: options.IsLocking && !options.IsForUpdate, IsNonblocking: options.IsNowait || options.SkipsLockedRows},
	}
	if session.UsesInvisibleIndexes() {
		table.candidates = schema.readableKeys
	}
	if len(schema.Descriptor.UnverifiedIndexes) > 0 {
		table.candidates = slices.DeleteFunc(slices.Clone(table.candidates), schema.isUnverified)
	}
	if len(unreadable.newer) > 0 {
		table.candidates = slices.DeleteFunc(slices.Clone(table.candidates), unreadable.isNewer)
	}
	var named []*accesspath.Key
	for index, name := range slices.Concat(options.HintIndexNames, options.OmittedIndexNames) {
		key, isOmitted := findKey(table.candidates, name), index >= len(options.HintIndexNames)
		if unverified := findKey(schema.publicKeys, name); unverified != nil && schema.isUnverified(unverified) {
			if options.Hint == sqlparse.HintForce && !isOmitted {
				return nil, schema.makeUnverifiedIndexError(unverified)
			}
			continue
		}
		if key == nil && (findKey(unreadable.newer, name) != nil || findKey(unreadable.former, name) != nil) {
			options.Hint, table.hasIgnoredHint = selectValue(options.Hint == sqlparse.HintIgnore || isOmitted, options.Hint, ""), true
			continue
		}
		if key == nil {
			return nil, sqlerror.UnknownKey.New("Key '%s' doesn't exist in table '%s'", name, table.Name())
		}
		if !isOmitted {
			named = append(named, key)
		}
	}
	switch options.Hint {
	case sqlparse.HintForce:
		table.candidates, table.hasExclusiveHint = named, true
	case sqlparse.HintUse:
		table.candidates, table.hasExclusiveHint = append(named, schema.primaryKey), true
	case sqlparse.HintIgnore:
		// The table is its primary key, so that remains.
		table.candidates = slices.DeleteFunc(slices.Clone(table.candidates), func(key *accesspath.Key) bool {
			return key != schema.primaryKey && slices.Contains(named, key)
		})
	}
	return table, nil
}

// GetSchema returns the table version that the statement uses.
func (table *Table) GetSchema() *Schema { return table.schema }

// HasReusablePlan reports whether other transactions on the same version may choose among the same keys.
func (table *Table) HasReusablePlan() bool {
	return len(table.unreadable.newer) == 0 && !table.hasIgnoredHint
}

// Name implements sql.Table.
func (table *Table) Name() string { return table.schema.Descriptor.Name }

func (table *Table) String() string { return table.Name() }

// Database implements sql.Databaseable.
func (table *Table) Database() string { return table.schema.Descriptor.Database }

// Comment implements sql.CommentedTable.
func (table *Table) Comment() string { return table.schema.Descriptor.Comment }

// Collation implements sql.Table.
func (table *Table) Collation() sql.CollationID { return table.schema.Collation }

// Schema implements sql.Table.
func (table *Table) Schema(*sql.Context) sql.Schema { return table.schema.Columns.Schema }

// PrimaryKeySchema implements sql.PrimaryKeyTable.
func (table *Table) PrimaryKeySchema(*sql.Context) sql.PrimaryKeySchema { return table.schema.Columns }

// GetChecks implements sql.CheckTable.
func (table *Table) GetChecks(*sql.Context) ([]sql.CheckDefinition, error) {
	var checks []sql.CheckDefinition
	for _, check := range table.schema.Descriptor.Checks {
		checks = append(checks, sql.CheckDefinition{Name: check.Name, CheckExpression: check.Expression, Enforced: check.IsEnforced})
	}
	return checks, nil
}

// GetIndexes implements sql.IndexAddressable.
func (table *Table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	var indexes []sql.Index
	for _, key := range table.schema.GetDeclaredKeys() {
		indexes = append(indexes, &index{table: table, key: key})
	}
	return indexes, nil
}

// PreciseMatch implements sql.IndexAddressable.
func (table *Table) PreciseMatch() bool { return false }

// IndexedAccess implements sql.IndexAddressable.
func (table *Table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return nil }

var errEngineRead = sqlerror.NewNotSupported("reading a table in this kind of statement")

// Partitions implements sql.Table. Rows are read only through NewReader.
func (table *Table) Partitions(*sql.Context) (sql.PartitionIter, error) { return nil, errEngineRead }

// PartitionRows implements sql.Table.
func (table *Table) PartitionRows(*sql.Context, sql.Partition) (sql.RowIter, error) {
	return nil, errEngineRead
}

// IsLocking reports whether the reference has FOR UPDATE or FOR SHARE.
func (table *Table) IsLocking() bool { return table.isLocking }

// GetUniqueColumnIndexes returns the columns of each unique key that consists of columns.
func (table *Table) GetUniqueColumnIndexes() (keys [][]int) {
	for _, key := range table.schema.GetDeclaredKeys() {
		var columnIndexes []int
		for _, part := range key.GetDeclaredParts() {
			if part.IsWholeColumn() {
				columnIndexes = append(columnIndexes, int(part.Descriptor.ColumnIndex))
			}
		}
		if key.Descriptor.IsUnique && len(columnIndexes) == len(key.Descriptor.Parts) && !table.unreadable.isNewer(key) {
			keys = append(keys, columnIndexes)
		}
	}
	return keys
}

// FindTable returns the stored table that node is, or nil.
func FindTable(node sql.Node) *Table {
	resolved, ok := node.(*plan.ResolvedTable)
	if !ok {
		return nil
	}
	table, _ := sql.GetUnderlyingTable(resolved.Table).(*Table)
	return table
}
