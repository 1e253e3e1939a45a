package sqlparse

import (
	"reflect"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// acceptedTableOptions maps an option to its accepted values; nil accepts any.
var acceptedTableOptions = map[string][]string{
	"character set": nil, "collate": nil, "comment": nil, "auto_increment": nil,
	"engine": nil, "row_format": {"default", "dynamic", "compact"},
}

func checkDDL(ddl *ast.DDL, source *source) error {
	switch {
	case ddl.TriggerSpec != nil || ddl.ProcedureSpec != nil || ddl.EventSpec != nil:
		return sqlerror.NewNotSupported("triggers, stored routines and events")
	case ddl.Temporary:
		return sqlerror.NewNotSupported("temporary tables")
	case ddl.OptSelect != nil:
		return sqlerror.NewNotSupported("column definitions in CREATE TABLE ... SELECT; use CREATE TABLE and INSERT ... SELECT")
	case ddl.TableSpec != nil:
		return checkTableSpec(ddl, source)
	}
	return nil
}

// countNames returns the number of words and quoted names that equal name, except the names of constraints, some of which the parser drops.
func (source *source) countNames(name string) (count int) {
	for index := range source.tokens {
		if !source.isString(index) && !source.matchesAt(index-1, "CONSTRAINT") && strings.EqualFold(source.getName(index), name) {
			count++
		}
	}
	return count
}

// dropsWord reports whether the text of ddl has fewer occurrences of word than source.
func dropsWord(ddl *ast.DDL, source *source, word string) bool {
	printed, _ := scanFirstStatement(ast.String(ddl), ast.ParserOptions{})
	return printed.countNames(word) < source.countNames(word)
}

func checkTableSpec(ddl *ast.DDL, source *source) error {
	spec := ddl.TableSpec
	for _, option := range spec.TableOpts {
		values, isKnown := acceptedTableOptions[strings.ToLower(option.Name)]
		if !isKnown || values != nil && !slices.Contains(values, strings.ToLower(option.Value)) {
			return sqlerror.NewNotSupported("the table option %s=%s", option.Name, option.Value)
		}
	}
	// The parser drops INVISIBLE from a column, so every occurrence must be accounted for.
	invisibleCount := source.countMatches("INVISIBLE")
	for _, index := range spec.Indexes {
		for _, option := range index.Options {
			if strings.EqualFold(option.Name, "invisible") {
				invisibleCount--
			}
		}
	}
	if invisibleCount > 0 && dropsWord(ddl, source, "invisible") {
		return sqlerror.NewNotSupported("invisible columns (quote an identifier that is named INVISIBLE)")
	}
	for _, column := range spec.Columns {
		if err := checkColumnType(column.Name.String(), &column.Type); err != nil {
			return err
		}
	}
	return nil
}

func checkColumnType(name string, columnType *ast.ColumnType) error {
	switch {
	case bool(columnType.Zerofill):
		return sqlerror.NewNotSupported("ZEROFILL (column %s)", name)
	}
	return nil
}

// checkAlterTable removes the optionCount placeholder clauses that rewriteSource left. The parser
// returns the same empty clause for everything that it drops.
func checkAlterTable(statement *Statement, alter *ast.AlterTable, optionCount int) error {
	clauseCount := len(alter.Statements)
	alter.Statements = slices.DeleteFunc(alter.Statements, func(clause *ast.DDL) bool {
		return reflect.DeepEqual(clause, &ast.DDL{Action: clause.Action, Auth: clause.Auth, Table: clause.Table})
	})
	if slices.ContainsFunc(alter.Statements, func(clause *ast.DDL) bool { return len(clause.ToTables) > 0 }) {
		return sqlerror.NewNotSupported("RENAME TO together with another clause; use separate statements")
	}
	if len(alter.PartitionSpecs) > 0 || clauseCount-len(alter.Statements) != optionCount ||
		slices.ContainsFunc(alter.Statements, func(clause *ast.DDL) bool {
			return clause.IndexSpec == nil && (clause.DefaultSpec == nil || statement.Alteration.Definitions == nil)
		}) {
		return sqlerror.NewNotSupported("%.200s", statement.Text)
	}
	return nil
}
