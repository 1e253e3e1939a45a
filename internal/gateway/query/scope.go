package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// clause is a part of a SELECT, as MySQL's error messages name it.
type clause string

const (
	fromClause   clause = "from clause"
	onClause     clause = "on clause"
	whereClause  clause = "where clause"
	selectClause clause = "field list"
	setClause    clause = "set clause"
	groupClause  clause = "group statement"
	havingClause clause = "having clause"
	orderClause  clause = "order clause"
)

// scope is the names that an expression sees. It is immutable.
type scope struct {
	// parent is the scope of the expression that encloses the query, or nil.
	parent *scope
	// commonTable is the innermost visible common table expression, or nil.
	commonTable *commonTable
	block       *block
	tableNames
	clause clause

	isInAggregate, isInWindow bool
	// isUnchecked exempts columns from ONLY_FULL_GROUP_BY.
	isUnchecked bool
	// isPushedDown is set for a condition that MySQL evaluates inside a derived table.
	isPushedDown bool
}

// tableNames is the names that a table expression defines.
type tableNames struct {
	// columns is the expansion of *, which has a column of USING once.
	columns []*column
	tables  []*source
}

func (names scope) enterClause(next clause) *scope {
	names.clause = next
	return &names
}

// isAfterGrouping reports whether an expression sees groups, if the block has any.
func (names *scope) isAfterGrouping() bool {
	return !names.isInAggregate && (names.clause == selectClause || names.clause == havingClause || names.clause == orderClause)
}

func (binder *binder) bindUnchecked(names *scope, syntax ast.Expr) sql.Expression {
	unchecked := *names
	unchecked.isUnchecked = true
	return binder.bindExpression(&unchecked, syntax)
}

func (binder *binder) resolveColumn(names *scope, name *ast.ColName) *column {
	for current := names; current != nil; current = current.parent {
		if found := findInScope(binder.ctx, current, names, name); found != nil {
			if current != names && current.block.rollup != nil && current.isAfterGrouping() {
				checkError(sqlerror.NewNotSupported("a subquery that reads %s after WITH ROLLUP; use a derived table", formatName(name)))
			}
			if current != names && isStaleReference(current, names, found) {
				current.block.staleReference = formatName(name)
			}
			binder.references.Add(found.slot)
			binder.readSlots.Add(found.slot)
			return found
		}
	}
	panic(bindError{sqlerror.UnknownColumn.New("Unknown column '%s' in '%s'", formatName(name), names.clause)})
}

func formatName(name *ast.ColName) string { return strings.ReplaceAll(ast.String(name), "`", "") }

// seesResult reports whether a name that is written in the scope prefers the select list to the tables, in enclosing queries too.
func (names *scope) seesResult() bool { return names.clause == havingClause && !names.isInAggregate }

// findInScope searches one query for a name that is written in origin, which is names or the scope of a subquery.
// It prefers a table's column to an alias, unless origin.seesResult.
func findInScope(ctx *sql.Context, names, origin *scope, name *ast.ColName) *column {
	block, isOuter := names.block, names != origin
	seesItems := names.clause == groupClause || names.clause == havingClause || names.clause == orderClause || names.clause == selectClause && isOuter
	switch {
	case origin.seesResult() && names.seesResult():
		// A subquery also sees the other columns of a query without groups.
		if found := findInResult(ctx, names, name); found != nil || !isOuter || block.isGrouped() {
			return found
		}
	case origin.seesResult() && seesItems && block.hasBoundItem(name):
		return findInResult(ctx, names, name)
	case names.seesResult() && block.isGrouped() && !origin.isInAggregate && !slices.ContainsFunc(names.findCandidates(name), block.selectsColumn):
		// MySQL rejects such a column unless it is a key of GROUP BY, so an alias can have its name.
		if found := findInResult(ctx, names, name); found != nil {
			return found
		}
	}
	if found := selectUnambiguous(names.findCandidates(name), name, names.clause); found != nil {
		if names.isAfterGrouping() && !names.isUnchecked {
			block.ungrouped = append(block.ungrouped, columnUse{found, names.clause})
		}
		return found
	}
	if seesItems {
		if aliased := block.findItem(name, names.clause); aliased != nil {
			return referToItem(ctx, names, aliased)
		}
	}
	return nil
}

// findInResult searches the columns of GROUP BY, then the names of the items, and then the selected columns.
func findInResult(ctx *sql.Context, names *scope, name *ast.ColName) *column {
	block, candidates := names.block, names.findCandidates(name)
	if keys, _ := partitionSlice(candidates, func(candidate *column) bool { return block.keySlots.Contains(candidate.slot) }); len(keys) > 0 {
		if named, _ := partitionSlice(keys, func(key *column) bool { return slices.Contains(block.namedKeys, key) }); len(named) > 0 {
			keys = slices.DeleteFunc(keys, func(key *column) bool {
				return !slices.Contains(named, key) && slices.ContainsFunc(block.namedKeys, func(other *column) bool { return other.slot == key.slot })
			})
		}
		// The columns of a derived table share a slot if they select the same column, and GROUP BY may have named either.
		if slices.ContainsFunc(names.columns, func(other *column) bool {
			return other.slot == keys[0].slot && !strings.EqualFold(other.Name, keys[0].Name)
		}) {
			if aliased := block.findItem(name, names.clause); aliased != nil && aliased.output.slot != keys[0].slot {
				checkError(sqlerror.NewNotSupported("HAVING on %s, which is both an alias and a repeated column of a derived table; rename one", formatName(name)))
			}
		}
		return selectUnambiguous(keys, name, names.clause)
	}
	if aliased := block.findItem(name, names.clause); aliased != nil {
		return referToItem(ctx, names, aliased)
	}
	selected, _ := partitionSlice(candidates, block.selectsColumn)
	return selectUnambiguous(selected, name, names.clause)
}

func (block *block) selectsColumn(candidate *column) bool {
	return slices.ContainsFunc(block.items, func(selected *item) bool { return selected.output != nil && selected.output.slot == candidate.slot })
}

// hasBoundItem reports whether findItem returns an item, and meets no forward reference.
func (block *block) hasBoundItem(name *ast.ColName) bool {
	named, _ := partitionSlice(block.items, func(selected *item) bool { return name.Name.EqualString(selected.name) })
	return name.Qualifier.IsEmpty() && len(named) > 0 && named[len(named)-1].output != nil
}

func (names tableNames) findCandidates(name *ast.ColName) (candidates []*column) {
	if sqlparse.IsVariable(name) {
		return nil
	}
	columns := names.columns
	if !name.Qualifier.IsEmpty() {
		columns = nil
		for _, table := range names.tables {
			if table.hasName(name.Qualifier) {
				columns = append(columns, table.getVisibleColumns()...)
			}
		}
	}
	for _, candidate := range columns {
		if strings.EqualFold(candidate.Name, name.Name.String()) {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// hasUniqueColumn reports whether only one column of the tables has name. Both columns of USING count, so an alias takes precedence over them in GROUP BY.
func (names tableNames) hasUniqueColumn(name *ast.ColName) bool {
	var all tableNames
	for _, table := range names.tables {
		all.columns = append(all.columns, table.getVisibleColumns()...)
	}
	return len(names.findCandidates(name)) == 1 && len(all.findCandidates(name)) <= 1
}

// selectUnambiguous returns nil if there is no candidate.
func selectUnambiguous(candidates []*column, name *ast.ColName, location clause) *column {
	if len(candidates) > 1 {
		checkError(sqlerror.AmbiguousColumn.New("Column '%s' in %s is ambiguous", formatName(name), location))
	}
	return cmp.Or(candidates...)
}

// findItem returns the item of the select list that has an unqualified name, or nil.
func (block *block) findItem(name *ast.ColName, location clause) (found *item) {
	for _, candidate := range block.items {
		switch {
		case !name.Qualifier.IsEmpty() || !name.Name.EqualString(candidate.name):
		case candidate.output == nil:
			checkError(sqlerror.IllegalReference.New("Reference '%s' not supported (forward reference in item list)", candidate.name))
		case candidate.value != nil:
			// The first expression takes precedence over columns of the same name.
			return candidate
		case found != nil && found.output.slot != candidate.output.slot:
			checkError(sqlerror.AmbiguousColumn.New("Column '%s' in %s is ambiguous", formatName(name), location))
		default:
			found = candidate
		}
	}
	return found
}

// referToItem makes the plan compute an item before the clause that refers to it.
func referToItem(ctx *sql.Context, names *scope, target *item) *column {
	// The search for target has passed all items, and a statement may have as many references.
	checkError(ctx.Err())
	required := beforeSorting
	switch {
	case !names.isAfterGrouping():
		required = beforeGrouping
	case names.clause == havingClause || names.isInWindow:
		required = beforeHaving
	}
	if target.hasWindow && required < beforeSorting {
		checkError(sqlerror.WindowAliasMisused.New("You cannot use the alias '%s' of an expression containing a window function in this context", target.name))
	}
	if target.hasAggregate && required == beforeGrouping {
		checkError(sqlerror.WrongGroupField.New("Can't group on '%s'", target.name))
	}
	names.block.scheduleItem(target, required)
	return target.output
}

// scheduleItem also schedules the earlier items to which a subquery of target refers.
func (block *block) scheduleItem(target *item, required stage) {
	if target.stage <= required || target.value == nil {
		return
	}
	target.stage = required
	slots := findSlots(target.value)
	for _, other := range block.items {
		if other.output != nil && slots.Contains(other.output.slot) {
			if other.hasWindow || other.hasAggregate {
				checkError(sqlerror.IllegalReference.New("Reference '%s' not supported (reference to group function)", other.name))
			}
			block.scheduleItem(other, required)
		}
	}
}
