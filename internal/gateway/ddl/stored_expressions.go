package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// tableExpressions are the defaults, by column, and the CHECK constraints of a CREATE TABLE.
type tableExpressions struct {
	defaults []ast.Expr
	checks   []*ast.ConstraintDefinition
}

// extractExpressions removes the expressions from spec, because the engine converts and prints them inexactly.
func extractExpressions(spec *ast.TableSpec) (extracted tableExpressions) {
	for _, column := range spec.Columns {
		extracted.defaults = append(extracted.defaults, column.Type.Default)
		column.Type.Default, column.Type.Constraint = nil, nil
	}
	extracted.checks, spec.Constraints = spec.Constraints, nil
	return extracted
}

func describeColumns(table *pb.Table) (sql.Schema, error) {
	schema, err := sqltable.NewSchema(&pb.Table{Columns: table.Columns})
	if err != nil {
		return nil, err
	}
	return schema.GetDeclaredColumns(), nil
}

func (extracted tableExpressions) addToDefinition(ctx *sql.Context, definition *pb.Table) error {
	columns, err := describeColumns(definition)
	if err != nil {
		return err
	}
	for columnIndex, tree := range extracted.defaults {
		if tree == nil {
			continue
		}
		definition.Columns[columnIndex].DefaultExpression, err = scalar.FormatDefault(ctx, tree, columns[columnIndex], columns)
		if err = cmp.Or(err, checkQualifiers(definition, tree)); err != nil {
			return err
		}
	}
	for index, constraint := range extracted.checks {
		details := constraint.Details.(*ast.CheckConstraintDefinition)
		suffix := fmt.Sprintf("_chk_%d", index+1)
		name := cmp.Or(constraint.Name, fmt.Sprintf("%.*s%s", sqlparse.MaxIdentifierLength-len(suffix), definition.Name, suffix))
		text, err := scalar.FormatCheck(ctx, details.Expr, columns)
		if err = cmp.Or(err, checkQualifiers(definition, details.Expr), sqlparse.CheckIdentifier(name)); err != nil {
			return err
		}
		definition.Checks = append(definition.Checks, &pb.Check{Name: name, Expression: text, IsEnforced: details.Enforced})
	}
	return checkDefaultOrder(ctx, definition, columns)
}

// checkDefaultOrder rejects a default that reads its own column, or a later one whose default is an expression.
func checkDefaultOrder(ctx *sql.Context, definition *pb.Table, columns sql.Schema) error {
	hasExpression := func(index int) bool { return strings.HasPrefix(definition.Columns[index].DefaultExpression, "(") }
	for columnIndex, column := range definition.Columns {
		if !hasExpression(columnIndex) {
			continue
		}
		bound, err := scalar.BindText(scalar.WithDefaultSettings(ctx), column.DefaultExpression, columns)
		if err != nil {
			return err
		}
		if transform.InspectExpr(ctx, bound, func(_ *sql.Context, node sql.Expression) bool {
			field, isField := node.(*expression.GetField)
			return isField && field.Index() >= columnIndex && hasExpression(field.Index())
		}) {
			return sql.ErrInvalidDefaultValueOrder.New(column.Name)
		}
	}
	return nil
}

// checkQualifiers rejects a column of another table. The stored text has no qualifiers.
func checkQualifiers(table *pb.Table, tree ast.Expr) error {
	for _, column := range sqlparse.ListColumnNames(tree) {
		if !column.Qualifier.IsEmpty() && !strings.EqualFold(column.Qualifier.Name.String(), table.Name) {
			return sql.ErrTableColumnNotFound.New(column.Qualifier.Name.String(), column.Name.String())
		}
	}
	return nil
}

func formatKeyExpression(ctx *sql.Context, table *pb.Table, tree ast.Expr) (string, error) {
	columns, err := describeColumns(table)
	if err = cmp.Or(err, checkQualifiers(table, tree)); err != nil {
		return "", err
	}
	text, err := scalar.FormatKeyExpression(ctx, tree, columns)
	if err != nil {
		return "", sqlerror.InvalidKey.New("%s", sql.CastSQLError(err).Message)
	}
	return text, nil
}

func formatDefinition(ctx *sql.Context, definition *pb.Table) (string, error) {
	schema, err := sqltable.NewSchema(definition)
	if err != nil {
		return "", err
	}
	return schema.FormatDefinition(ctx)
}

// checkTableRoundTrip rejects a new table unless its SHOW CREATE TABLE creates the same table.
func checkTableRoundTrip(ctx *sql.Context, planStatement Planner, definition *pb.Table, database *pb.Database) error {
	text, err := formatDefinition(ctx, definition)
	if err != nil {
		return err
	}
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(database.Name)
	var restored *pb.Table
	var restoredText string
	statement, _, err := sqlparse.Parse(ctx, text, ast.ParserOptions{})
	if err == nil {
		restored, _, err = makeDefinition(scalar.WithExistingDefinition(ctx), planStatement, statement, database)
	}
	if err == nil {
		err = applyPartitioning(restored, statement.Partitioning)
	}
	if err == nil {
		restoredText, err = formatDefinition(ctx, restored)
	}
	if err != nil {
		return cmp.Or(ctx.Err(), ctx.Session.(sqltable.Session).GetStatement().GetStorageError(),
			sqlerror.NewNotSupported("the definition of table %s, whose SHOW CREATE TABLE would fail in a restore: %v", definition.Name, err))
	}
	if restoredText != text || !omitExpressionTexts(restored).EqualVT(omitExpressionTexts(definition)) {
		return sqlerror.NewNotSupported("the definition of table %s, whose SHOW CREATE TABLE would restore another table", definition.Name)
	}
	return nil
}

// omitExpressionTexts returns what SHOW CREATE TABLE must preserve exactly. Package scalar compares the meaning
// of expressions, whose text differs if an earlier version stored it.
func omitExpressionTexts(table *pb.Table) *pb.Table {
	table = table.CloneVT()
	reduced := &pb.Table{Name: table.Name, Columns: table.Columns, PrimaryKey: table.PrimaryKey, Collation: table.Collation, Comment: table.Comment, ShardCount: table.ShardCount}
	for _, column := range table.Columns {
		column.DefaultExpression = fmt.Sprint(column.DefaultExpression != "")
	}
	for _, check := range table.Checks {
		reduced.Checks = append(reduced.Checks, &pb.Check{IsEnforced: check.IsEnforced})
	}
	for _, index := range table.Indexes {
		for _, part := range index.Parts {
			part.Expression = fmt.Sprint(part.Expression != "")
		}
		reduced.Indexes = append(reduced.Indexes, &pb.Index{
			Name: index.Name, Parts: index.Parts, IsUnique: index.IsUnique, IsInvisible: index.IsInvisible, Comment: index.Comment, ShardCount: index.ShardCount,
		})
	}
	return reduced
}

// checkIndexRoundTrip rejects a result of makeIndex unless its clause in SHOW CREATE TABLE creates the same index.
func checkIndexRoundTrip(ctx *sql.Context, table *pb.Table, index *pb.Index) error {
	clause := sqltable.FormatIndex(table, index)
	statement, remainder, err := sqlparse.Parse(ctx, "CREATE TABLE t (c INT, "+clause+")", ast.ParserOptions{})
	if err == nil && remainder == "" {
		keys, _ := extractKeys(statement.Tree.(*ast.DDL).TableSpec)
		if slices.ContainsFunc(keys, func(key *ast.IndexSpec) bool {
			restored, err := makeIndex(ctx, table, key)
			return err == nil && restored.EqualVT(index)
		}) {
			return nil
		}
	}
	return sqlerror.NewNotSupported("the index %.200q, which SHOW CREATE TABLE could not restore", clause)
}
