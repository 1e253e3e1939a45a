package sqltable

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/gateway/sqlparse"
)

// assumedRowCount makes the engine's join planner treat every table as large.
const assumedRowCount = 1_000_000

// Table is one reference to a table in one statement. It does not implement TruncateableTable, so
// that DELETE without WHERE stays transactional.
type Table struct {
	schema *Schema
	// session supplies the statement, because a cached plan outlives the one that built it.
	session Session
	// candidates are the keys that the statement may read; the index hints have been applied.
	candidates []*accesspath.Key
	isLocking  bool

	// projection is nil if all columns are read.
	projection    []string
	columnIndexes []int
	// columnIDs identifies this reference's columns in a subquery; see accesspath.Query.
	columnIDs sql.ColSet
	// rowLimit is the number of rows after which a LIMIT probably stops reading, or 0.
	rowLimit int
	// lateConjuncts restrict what the plan reads as a full scan; see RestrictScan.
	lateConjuncts    []sql.Expression
	isRestrictedLate bool
	// prefetched is nil unless the table is the inner side of a lookup join. It is replaced, never changed.
	prefetched *prefetchedReads
}

var (
	_ sql.IndexSearchableTable = (*Table)(nil)
	_ sql.IndexedTable         = (*Table)(nil)
	_ sql.ProjectedTable       = (*Table)(nil)
	_ sql.PrimaryKeyTable      = (*Table)(nil)
	_ sql.StatisticsTable      = (*Table)(nil)
	_ sql.CheckTable           = (*Table)(nil)
	_ sql.CommentedTable       = (*Table)(nil)
)

func newTable(session Session, schema *Schema, options sqlparse.TableOptions) (*Table, error) {
	table := &Table{
		schema: schema, session: session, candidates: schema.visibleKeys,
		isLocking: options.IsLocking, columnIndexes: schema.columnIndexes,
	}
	var named []*accesspath.Key
	for _, name := range options.HintIndexNames {
		key := findKey(schema.visibleKeys, name)
		if key == nil {
			return nil, sqlerror.UnknownKey.New("Key '%s' doesn't exist in table '%s'", name, table.Name())
		}
		named = append(named, key)
	}
	switch options.Hint {
	case sqlparse.HintForce:
		table.candidates = named
	case sqlparse.HintUse:
		table.candidates = append(named, schema.primaryKey)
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
func (table *Table) Schema(*sql.Context) sql.Schema {
	columns := table.schema.Columns.Schema
	if table.projection == nil {
		return columns
	}
	projected := make(sql.Schema, len(table.columnIndexes))
	for position, columnIndex := range table.columnIndexes {
		projected[position] = columns[columnIndex]
	}
	return projected
}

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

// RowCount implements sql.StatisticsTable. The count is never exact, so COUNT(*) reads the rows.
func (table *Table) RowCount(*sql.Context) (uint64, bool, error) {
	if table.session.GetStatement().isExecuting {
		return 0, false, nil
	}
	return assumedRowCount, false, nil
}

// DataLength implements sql.StatisticsTable.
func (table *Table) DataLength(*sql.Context) (uint64, error) { return 0, nil }

// Projections implements sql.ProjectedTable.
func (table *Table) Projections() []string { return table.projection }

// WithProjections implements sql.ProjectedTable.
func (table *Table) WithProjections(_ *sql.Context, names []string) (sql.Table, error) {
	projected := *table
	projected.projection, projected.columnIndexes = append([]string{}, names...), make([]int, len(names))
	for position, name := range names {
		if projected.columnIndexes[position] = table.schema.Columns.IndexOfColName(name); projected.columnIndexes[position] < 0 {
			return nil, sql.ErrTableColumnNotFound.New(table.Name(), name)
		}
	}
	return &projected, nil
}

// GetIndexes implements sql.IndexAddressable. While a statement is planned, it returns the keys
// that a join may look up. Later only information_schema asks, and gets all public keys.
func (table *Table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	var indexes []sql.Index
	for _, key := range table.schema.GetDeclaredKeys() {
		if table.session.GetStatement().isExecuting || table.session.GetStatement().IsMetadataOnly || slices.Contains(table.candidates, key) && isJoinable(key) {
			indexes = append(indexes, &index{table: table, key: key})
		}
	}
	return indexes, nil
}

// PreciseMatch implements sql.IndexAddressable. The engine keeps every filter.
func (table *Table) PreciseMatch() bool { return false }

// SkipIndexCosting implements sql.IndexSearchable: package accesspath replaces the engine's choice.
func (table *Table) SkipIndexCosting() bool { return true }

// LookupForExpressions implements sql.IndexSearchable.
func (table *Table) LookupForExpressions(ctx *sql.Context, conjuncts ...sql.Expression) (sql.IndexLookup, *sql.FuncDepSet, sql.Expression, bool, error) {
	query := accesspath.Query{Conjuncts: conjuncts}
	path := table.choosePath(ctx, query)
	if !path.IsRestricted() && path.Key == table.schema.primaryKey {
		return sql.IndexLookup{}, nil, nil, false, nil
	}
	return table.makeLookup(query, path), &sql.FuncDepSet{}, nil, true, nil
}

func (table *Table) choosePath(ctx *sql.Context, query accesspath.Query) *accesspath.Path {
	return table.choosePathAmong(ctx, query, table.candidates)
}

func (table *Table) choosePathAmong(ctx *sql.Context, query accesspath.Query, candidates []*accesspath.Key) *accesspath.Path {
	query.ColumnIDs, query.ColumnIndexes = table.columnIDs, table.columnIndexes
	return accesspath.Choose(ctx, query, candidates)
}

// ErrPlanUnsuitable means that a cached plan is wrong for the current parameters. No row has been read.
var ErrPlanUnsuitable = errors.New("the cached plan does not suit the parameters")

// refreshPath returns the path of a cached plan for the current values of its parameters.
func (table *Table) refreshPath(ctx *sql.Context, planned *pathRanges) (*accesspath.Path, error) {
	if planned.query.Order == nil {
		return table.choosePath(ctx, planned.query), nil
	}
	if path := table.choosePathAmong(ctx, planned.query, []*accesspath.Key{planned.path.Key}); path.IsOrdered {
		return path, nil
	}
	return nil, ErrPlanUnsuitable
}

func (table *Table) makeLookup(query accesspath.Query, path *accesspath.Path) sql.IndexLookup {
	return sql.IndexLookup{Index: &index{table: table, key: path.Key}, Ranges: &pathRanges{query, path}, IsReverse: path.IsReverse}
}

// IndexedAccess implements sql.IndexAddressable.
func (table *Table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return table }

// Partitions implements sql.Table. Without a usable predicate, a forced index is read in full.
func (table *Table) Partitions(ctx *sql.Context) (sql.PartitionIter, error) {
	table.session.GetStatement().hasScannedTable = true
	return &partition{path: table.choosePath(ctx, accesspath.Query{Conjuncts: table.lateConjuncts})}, nil
}

// ReserveLookupOn reports whether conjuncts restrict no key, but values of column would. If so, the
// plan leaves the table to RestrictScan.
func (table *Table) ReserveLookupOn(ctx *sql.Context, column sql.Expression, conjuncts []sql.Expression) bool {
	table.isRestrictedLate = slices.ContainsFunc(table.candidates, func(key *accesspath.Key) bool { return key.Parts[0].IsComputedBy(ctx, column) }) &&
		!table.choosePath(ctx, accesspath.Query{Conjuncts: conjuncts}).IsRestricted()
	return table.isRestrictedLate
}

// RestrictScan tells a table that the plan reads in full of a predicate that was unknown while it was planned.
func (table *Table) RestrictScan(conjunct sql.Expression) {
	table.lateConjuncts = []sql.Expression{conjunct}
}

// LookupPartitions implements sql.IndexedTable.
func (table *Table) LookupPartitions(ctx *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	switch ranges := lookup.Ranges.(type) {
	case *pathRanges:
		if !table.session.GetStatement().IsReusingPlan {
			return &partition{path: ranges.path}, nil
		}
		path, err := table.refreshPath(ctx, ranges)
		return &partition{path: path}, err
	case sql.MySQLRangeCollection:
		if len(ranges) == 1 {
			return &partition{path: planJoinLookup(ctx, lookup.Index.(*index).key, ranges[0])}, nil
		}
	}
	return nil, fmt.Errorf("unexpected lookup on table %s: %v", table.Name(), lookup.Ranges)
}

// PartitionRows implements sql.Table.
func (table *Table) PartitionRows(ctx *sql.Context, source sql.Partition) (sql.RowIter, error) {
	return newRowReader(ctx, table.session.GetStatement(), table, source.(*partition).path)
}

// readsKeysOnly reports whether a scan of key needs no values.
func (table *Table) readsKeysOnly(key *accesspath.Key) bool {
	return key.Encoder != nil || len(table.columnIndexes) == 0
}

// partition is the only partition of a read, and the iterator that returns it.
type partition struct {
	path       *accesspath.Path
	isReturned bool
}

func (source *partition) Key() []byte { return nil }

func (source *partition) Next(*sql.Context) (sql.Partition, error) {
	if source.isReturned {
		return nil, io.EOF
	}
	source.isReturned = true
	return source, nil
}

func (source *partition) Close(*sql.Context) error { return nil }

// FindTable returns the stored table that node is, or nil.
func FindTable(node sql.Node) *Table {
	resolved, ok := node.(*plan.ResolvedTable)
	if !ok {
		return nil
	}
	table, _ := sql.GetUnderlyingTable(resolved.Table).(*Table)
	return table
}
