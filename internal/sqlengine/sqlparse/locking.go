package sqlparse

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// shareMarker is the first table of a FOR UPDATE OF that stands for FOR SHARE, whose options the parser lacks.
const shareMarker = "for share"

// LockingClause is FOR UPDATE or FOR SHARE for one table.
type LockingClause struct {
	// IsLocking is set by both, and IsForUpdate by FOR UPDATE only.
	IsLocking       bool `json:",omitempty"`
	IsForUpdate     bool `json:",omitempty"`
	IsNowait        bool `json:",omitempty"`
	SkipsLockedRows bool `json:",omitempty"`
}

// rewriteForShare is given the index of FOR.
func (source *source) rewriteForShare(index int) {
	switch {
	case source.matchesAt(index+2, "OF"):
		source.replaceTokens(index, 3, "FOR UPDATE OF `"+shareMarker+"`,")
	case source.matchesAt(index+2, "NOWAIT|SKIP"):
		source.replaceTokens(index, 2, "FOR UPDATE OF `"+shareMarker+"`")
	default:
		source.replaceTokens(index, 2, "LOCK IN SHARE MODE")
	}
}

// addLockingClauses adds the tables to which the locking clause of query applies.
func addLockingClauses(clauses map[*ast.AliasedTableExpr]LockingClause, query *ast.Select) error {
	text, names := query.Lock.Type, query.Lock.Tables
	clause := LockingClause{
		IsLocking: true, IsForUpdate: text != ast.ShareModeStr, IsNowait: strings.HasSuffix(text, " nowait"), SkipsLockedRows: strings.HasSuffix(text, " skip locked"),
	}
	if len(names) > 0 && strings.HasSuffix(text, " "+names[len(names)-1].String()) {
		// The suffix is the name of a table.
		clause.IsNowait, clause.SkipsLockedRows = false, false
	}
	if len(names) > 0 && names[0].Name.String() == shareMarker {
		clause.IsForUpdate, names = false, names[1:]
	}
	tables := map[*ast.AliasedTableExpr]bool{}
	collectTables(tables, query.From...)
	unresolved := slices.Clone(names)
	for table := range tables {
		isNameOfTable := func(name ast.TableName) bool { return isNameOf(name, table) }
		if len(names) == 0 || slices.ContainsFunc(names, isNameOfTable) {
			clauses[table], unresolved = clause, slices.DeleteFunc(unresolved, isNameOfTable)
		}
	}
	if len(unresolved) > 0 {
		return sqlerror.UnresolvedTableLock.New("Unresolved table name `%s` in locking clause.", unresolved[0].Name.String())
	}
	return nil
}

func isNameOf(name ast.TableName, table *ast.AliasedTableExpr) bool {
	if !table.As.IsEmpty() {
		return strings.EqualFold(table.As.String(), name.Name.String())
	}
	own, isNamed := table.Expr.(ast.TableName)
	return isNamed && strings.EqualFold(own.Name.String(), name.Name.String()) &&
		(own.DbQualifier.IsEmpty() || name.DbQualifier.IsEmpty() || strings.EqualFold(own.DbQualifier.String(), name.DbQualifier.String()))
}
