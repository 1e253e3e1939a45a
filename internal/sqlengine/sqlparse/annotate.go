package sqlparse

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// HintKind is the keyword of an index hint.
type HintKind string

// The index hints.
const (
	HintUse    HintKind = ast.UseStr
	HintForce  HintKind = ast.ForceStr
	HintIgnore HintKind = ast.IgnoreStr
)

// TableOptions are the clauses that apply to one table reference. The engine ignores them, so they
// travel to the table as its AS OF value.
type TableOptions struct {
	Hint           HintKind `json:",omitempty"`
	HintIndexNames []string `json:",omitempty"`
	// OmittedIndexNames are those of hints without an effect, which must exist too.
	OmittedIndexNames []string `json:",omitempty"`
	LockingClause
	// IsIndexListing replaces the table's rows with those of SHOW INDEX.
	IsIndexListing bool `json:",omitempty"`
	// IsPast is set by AS OF, whose value is PastTime once the planner has evaluated it.
	IsPast   bool       `json:",omitempty"`
	PastTime *time.Time `json:",omitempty"`
}

func (options TableOptions) attachTo(table *ast.AliasedTableExpr) error {
	encoded, err := json.Marshal(options)
	table.AsOf = &ast.AsOf{Time: ast.NewStrVal(encoded)}
	return err
}

// DecodeTableOptions is given the AS OF value of a table reference.
func DecodeTableOptions(asOf any) (TableOptions, error) {
	var options TableOptions
	text, _ := asOf.(string)
	if err := json.Unmarshal([]byte(text), &options); err != nil {
		return options, sqlerror.NewNotSupported("AS OF")
	}
	return options, nil
}

// annotateTree attaches TableOptions to table references and rejects unsupported clauses.
func (statement *Statement) annotateTree(tree ast.Statement) error {
	var lockingClauses map[*ast.AliasedTableExpr]LockingClause
	tableCount := 0
	statement.IsCacheable = tree == statement.Tree
	visit := func(node ast.SQLNode) (bool, error) {
		statement.IsCacheable = statement.IsCacheable && isCacheable(node)
		switch node := node.(type) {
		case ast.Comments:
			for _, comment := range node {
				if text := strings.ToUpper(string(comment)); strings.HasPrefix(text, "/*+") && strings.Contains(text, "SET_VAR") {
					return false, sqlerror.NewNotSupported("the hint SET_VAR; use SET")
				}
			}
		case *ast.BinaryExpr:
			return true, checkLeftOperand(node.Left)
		case *ast.ComparisonExpr:
			return true, checkLeftOperand(node.Left)
		case *ast.RangeCond:
			return true, checkLeftOperand(node.Left)
		case *ast.JSONTableExpr:
			restoreColumnCollations(node)
		case *ast.Limit:
			statement.recordLimitParameters(node)
		case *ast.Select:
			restoreFirstItemText(node, statement.Text)
			statement.correctItemTexts(node)
			if node.Lock != nil && node.Lock.Type != "" {
				if statement.IsLocking = true; lockingClauses == nil {
					lockingClauses = map[*ast.AliasedTableExpr]LockingClause{}
				}
				if err := addLockingClauses(lockingClauses, node); err != nil {
					return false, err
				}
			}
			return true, cmp.Or(checkInto(node.Into), checkAssignmentOrder(node))
		case *ast.SetOp:
			if node.Lock != nil && node.Lock.Type != "" {
				return false, sqlerror.NewNotSupported("a locking clause on UNION, INTERSECT or EXCEPT")
			}
			return true, checkInto(node.Into)
		case *ast.Insert:
			return true, checkWrite(node.Returning, node.Partitions)
		case *ast.Update:
			return true, checkWrite(node.Returning, nil)
		case *ast.Delete:
			return true, checkWrite(node.Returning, node.Partitions)
		case *ast.FuncExpr:
			if node.Name.EqualString("load_file") {
				return false, sqlerror.NewNotSupported("LOAD_FILE: clients cannot read the gateway's files")
			}
		case *ast.AliasedTableExpr:
			if tableCount++; tableCount > 1 || node.AsOf != nil {
				statement.IsCacheable = false
			}
			return true, annotateTable(node, lockingClauses[node])
		}
		return true, nil
	}
	return Walk(visit, tree)
}

func collectTables(tables map[*ast.AliasedTableExpr]bool, expressions ...ast.TableExpr) {
	for _, expression := range expressions {
		switch expression := expression.(type) {
		case *ast.AliasedTableExpr:
			tables[expression] = true
		case *ast.JoinTableExpr:
			collectTables(tables, expression.LeftExpr, expression.RightExpr)
		case *ast.ParenTableExpr:
			collectTables(tables, expression.Exprs...)
		}
	}
}

func annotateTable(table *ast.AliasedTableExpr, locking LockingClause) error {
	switch _, isNamed := table.Expr.(ast.TableName); {
	case table.AsOf != nil && !isNamed:
		return sqlerror.NewNotSupported("AS OF")
	case len(table.Partitions) > 0:
		return sqlerror.NewNotSupported("PARTITION")
	case !isNamed, table.Hints == nil && !locking.IsLocking && table.AsOf == nil:
		return nil
	}
	options := TableOptions{LockingClause: locking, OmittedIndexNames: extractOmittedNames(table)}
	if table.Hints != nil {
		options.Hint = HintKind(table.Hints.Type)
		for _, name := range table.Hints.Indexes {
			options.HintIndexNames = append(options.HintIndexNames, name.String())
		}
	}
	if table.AsOf != nil {
		return annotatePastTable(table, options)
	}
	return options.attachTo(table)
}

// convertShowIndex returns SHOW INDEX as a SELECT, because the engine drops its WHERE clause.
func convertShowIndex(show *ast.Show) (ast.Statement, error) {
	name := show.Table
	if show.Database != "" {
		name.DbQualifier = ast.NewTableIdent(show.Database)
	}
	table := NewTableReference(name.DbQualifier.String(), name.Name.String())
	query := &ast.Select{
		SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, From: ast.TableExprs{table},
		Where: ast.NewWhere(ast.WhereStr, show.ShowIndexFilterOpt),
	}
	return query, TableOptions{IsIndexListing: true}.attachTo(table)
}

func checkInto(into *ast.Into) error {
	if into != nil && len(into.Variables) == 0 {
		return sqlerror.NewNotSupported("INTO OUTFILE and INTO DUMPFILE: clients cannot write the gateway's files")
	}
	return nil
}

// checkAssignmentOrder rejects a select item that reads the INTO variable of an earlier item. MySQL's plan decides whether it reads the new value.
func checkAssignmentOrder(query *ast.Select) error {
	if query.Into == nil || len(query.Into.Variables) != len(query.SelectExprs) {
		return nil
	}
	isAssigned := map[string]bool{}
	for index, variable := range query.Into.Variables {
		for _, name := range ListColumnNames(query.SelectExprs[index]) {
			if IsVariable(name) && isAssigned[name.Name.Lowered()] {
				return sqlerror.NewNotSupported("reading %s in a select item after the one that INTO assigns to it; copy it to another variable first", name.Name)
			}
		}
		isAssigned[variable.Lowered()] = true
	}
	return nil
}

func checkWrite(returning ast.SelectExprs, partitions ast.Partitions) error {
	if len(returning) > 0 {
		return sqlerror.NewNotSupported("RETURNING")
	}
	if len(partitions) > 0 {
		return sqlerror.NewNotSupported("PARTITION")
	}
	return nil
}

// checkLeftOperand rejects INTERVAL 1 DAY + a > b, which MySQL reads as INTERVAL 1 DAY + (a > b).
func checkLeftOperand(left ast.Expr) error {
	if sum, isBinary := left.(*ast.BinaryExpr); isBinary {
		if _, isInterval := sum.Left.(*ast.IntervalExpr); isInterval {
			return sqlerror.NewNotSupported("an operator after %.80s; put that sum in parentheses", ast.String(sum))
		}
	}
	return nil
}
