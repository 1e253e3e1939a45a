package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// tableExpressions are the expressions of a CREATE TABLE.
type tableExpressions struct {
	// declaredTypes has the default and the generation expression of each of columns.
	columns       []*pb.Column
	declaredTypes []ast.ColumnType
	checks        []*ast.ConstraintDefinition
}

// extractExpressions removes the expressions from spec, because the engine converts and prints them inexactly.
func extractExpressions(spec *ast.TableSpec) (extracted tableExpressions, err error) {
	for _, column := range spec.Columns {
		declared := &column.Type
		if declared.GeneratedExpr != nil && (declared.Default != nil || declared.OnUpdate != nil || declared.Autoincrement) {
			return extracted, sqlerror.WrongUsage.New("Incorrect usage of DEFAULT, ON UPDATE or AUTO_INCREMENT and generated column %s", column.Name)
		}
		extracted.declaredTypes = append(extracted.declaredTypes, *declared)
		declared.Default, declared.Constraint, declared.GeneratedExpr, declared.Stored = nil, nil, nil, false
	}
	extracted.checks, spec.Constraints = spec.Constraints, nil
	return extracted, nil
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
	for position, declared := range extracted.declaredTypes {
		column := extracted.columns[position]
		if declared.Default != nil {
			column.DefaultExpression, err = scalar.FormatDefault(ctx, declared.Default, columns[slices.Index(definition.Columns, column)], columns)
			err = cmp.Or(err, checkQualifiers(definition, declared.Default))
		} else if declared.GeneratedExpr != nil {
			if column.IsVirtual = !bool(declared.Stored); !scalar.IsExistingDefinition(ctx) && !scalar.IsRestoringOwnRounding(ctx, declared.GeneratedExpr) {
				// Unlike a CHECK or an index, a generated column of MySQL's dump gets MySQL's digits.
				scalar.AddDigitLimits(ctx, declared.GeneratedExpr, columns, types.IsText(columns[slices.Index(definition.Columns, column)].Type))
			}
			column.GenerationExpression, err = scalar.FormatKeyExpression(ctx, declared.GeneratedExpr, columns)
			if err = cmp.Or(err, checkQualifiers(definition, declared.GeneratedExpr)); err != nil && sql.CastSQLError(err).Num == int(sqlerror.InvalidKey) {
				err = sqlerror.GeneratedFunction.New("Expression of generated column '%s' contains a disallowed function: %s", column.Name, sql.CastSQLError(err).Message)
			} else if err == nil && !scalar.IsExistingDefinition(ctx) {
				column.GenerationExpression = addTruncation(ctx, column, columns)
				if column.IsVirtual && column.Kind == pb.ColumnKind_COLUMN_KIND_TEXT {
					err = scalar.CheckVirtualText(ctx, column.GenerationExpression, columns)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	checkNumber := findLastNumber(definition.Checks, definition.Name+pb.CheckNameInfix)
	for _, constraint := range extracted.checks {
		details, name := constraint.Details.(*ast.CheckConstraintDefinition), constraint.Name
		if name == "" {
			checkNumber++
			name = pb.MakeConstraintName(definition.Name, pb.CheckNameInfix, strconv.Itoa(checkNumber))
		}
		text, err := scalar.FormatCheck(ctx, details.Expr, columns)
		if err = cmp.Or(err, checkQualifiers(definition, details.Expr), sqlparse.CheckIdentifier(name)); err != nil {
			return err
		}
		definition.Checks = append(definition.Checks, &pb.Check{Name: name, Expression: text, IsEnforced: details.Enforced, HasMysqlName: true})
	}
	return checkColumnOrder(definition)
}

// addTruncation returns scalar.AddTruncation for a generated column, which is one of columns.
func addTruncation(ctx *sql.Context, column *pb.Column, columns sql.Schema) string {
	ctx = scalar.WithDefaultSettings(ctx)
	// checkDefinition reports an error.
	if bound, err := scalar.BindText(ctx, column.GenerationExpression, columns); err == nil {
		return scalar.AddTruncation(ctx, column.GenerationExpression, bound, columns[columns.IndexOfColName(column.Name)].Type)
	}
	return column.GenerationExpression
}

// hasTruncation returns scalar.HasTruncation for a generated column, which is one of columns.
func hasTruncation(ctx *sql.Context, column *pb.Column, columns sql.Schema) bool {
	bound, err := scalar.BindText(scalar.WithDefaultSettings(ctx), column.GenerationExpression, columns)
	return err == nil && scalar.HasTruncation(column.GenerationExpression, bound, columns[columns.IndexOfColName(column.Name)].Type)
}

// findLastNumber returns the greatest number that follows prefix in the name of a constraint, or 0.
func findLastNumber[Constraint interface{ GetName() string }](constraints []Constraint, prefix string) (lastNumber int) {
	for _, constraint := range constraints {
		if suffix, isGenerated := strings.CutPrefix(constraint.GetName(), prefix); isGenerated {
			number, _ := strconv.ParseInt(suffix, 10, 32)
			lastNumber = max(lastNumber, int(number))
		}
	}
	return lastNumber
}

// listReadColumns returns the distinct columns of table in a stored expression, which may be empty. It omits unknown ones.
func listReadColumns(table *pb.Table, text string) (columnIndexes []int) {
	if text == "" {
		return nil
	}
	tree, _ := sqlparse.ParseStoredExpression(text)
	for _, name := range sqlparse.ListColumnNames(ast.Exprs{tree}) {
		if columnIndex := table.FindColumn(name.Name.String()); columnIndex >= 0 && !slices.Contains(columnIndexes, columnIndex) {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	return columnIndexes
}

func hasDefaultExpression(column *pb.Column) bool {
	return strings.HasPrefix(column.DefaultExpression, "(")
}

// checkColumnOrder rejects a default or a generated column that reads a column before an INSERT has computed that.
func checkColumnOrder(definition *pb.Table) error {
	for columnIndex, column := range definition.Columns {
		for _, readIndex := range listReadColumns(definition, cmp.Or(column.GenerationExpression, column.DefaultExpression)) {
			switch read := definition.Columns[readIndex]; {
			case !column.IsGenerated() && readIndex >= columnIndex && hasDefaultExpression(read):
				return sql.ErrInvalidDefaultValueOrder.New(column.Name)
			case !column.IsGenerated() && read.IsGenerated():
				return sqlerror.NewNotSupported("the default of column %s, which reads the generated column %s", column.Name, read.Name)
			case read.IsGenerated() && readIndex >= columnIndex:
				return sqlerror.GeneratedColumnOrder.New("Generated column '%s' can refer only to generated columns defined prior to it", column.Name)
			case column.IsGenerated() && read.IsAutoIncrement:
				return sqlerror.GeneratedFromAutoIncrement.New("Generated column '%s' cannot refer to auto-increment column", column.Name)
			}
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
	definition = definition.CloneVT()
	if err := normalizeKeyParts(definition); err != nil {
		return err
	}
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
	table.ResetFields()
	reduced := &pb.Table{Name: table.Name, Columns: table.Columns, PrimaryKey: table.PrimaryKey, Collation: table.Collation, Comment: table.Comment, ShardCount: table.ShardCount}
	for _, column := range table.Columns {
		// MySQL's SHOW CREATE TABLE does not restore LacksDefault either.
		column.DefaultExpression, column.LacksDefault = fmt.Sprint(column.DefaultExpression != ""), false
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
	clause := ddltext.FormatIndex(table, index)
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
