package query

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// jsonTable is JSON_TABLE.
type jsonTable struct {
	name string
	// matches extracts the row path. Its value is an array of the matches if hasWildcard is set.
	matches     sql.Expression
	hasWildcard bool
	// element and ordinal are the slots of the current match, which assignments read.
	element, ordinal slot
	assignments      []assignment
}

func bindCall(ctx *sql.Context, name string, arguments ...sql.Expression) sql.Expression {
	return requireValue(scalar.NewCall(ctx, name, arguments...))
}

func makeTextLiteral(text string) sql.Expression {
	return expression.NewLiteral(text, types.CreateLongText(sql.Collation_utf8mb4_bin))
}

func (binder *binder) bindJSONTable(names *scope, syntax *ast.JSONTableExpr) *source {
	element, ordinal := binder.addColumn(sql.Column{Name: "element", Type: types.JSON}), binder.addColumn(sql.Column{Name: "ordinal", Type: types.Int64})
	table := &jsonTable{name: syntax.Alias.String(), element: element.slot, ordinal: ordinal.slot}
	table.matches = bindCall(binder.ctx, "json_extract", binder.bindExpression(names, syntax.Data), makeTextLiteral(syntax.Spec.Path))
	if table.hasWildcard = strings.Contains(syntax.Spec.Path, "*") || strings.Contains(syntax.Spec.Path, " to "); table.hasWildcard && hasQuotedWildcard(syntax.Spec.Path) {
		checkError(sqlerror.NewNotSupported("the row path %s in JSON_TABLE; use JSON_EXTRACT for its quoted keys", syntax.Spec.Path))
	}
	created := &source{name: table.name, rows: table, dependencies: findSlots(table.matches)}
	for _, definition := range syntax.Spec.Columns {
		options, value := definition.Opts, ordinal.makeField()
		if definition.Spec != nil || options.ErrorOnEmpty || options.ErrorOnError || !isNullOrAbsent(options.ValOnEmpty) || !isNullOrAbsent(options.ValOnError) {
			checkError(sqlerror.NewNotSupported("NESTED PATH, DEFAULT and ERROR in JSON_TABLE; join a second JSON_TABLE, or use COALESCE"))
		}
		columnType := definition.Type
		if name := strings.ToLower(columnType.Type); strings.HasSuffix(name, "binary") || strings.HasSuffix(name, "blob") {
			checkError(sqlerror.NewNotSupported("a column of the type %s in JSON_TABLE; declare it as VARCHAR, and CAST it", name))
		} else if columnType.Collate == "" && columnType.Charset == "" {
			columnType.Collate = binder.ctx.GetCollation().Name()
		} else if columnType.Collate == "" && columnType.Charset == "utf8mb4" {
			columnType.Collate = sql.Collation_utf8mb4_0900_ai_ci.Name()
		}
		added := binder.addColumn(sql.Column{Name: definition.Name.String(), Source: table.name, Nullable: true, Type: requireValue(types.ColumnTypeToType(&columnType))})
		if checkError(scalar.CheckCollation(scalar.GetTextCollation(added.Type))); !columnType.Autoincrement {
			value = binder.bindJSONColumn(bindCall(binder.ctx, "json_extract", element.makeField(), makeTextLiteral(options.Path)), added, options.Exists)
		}
		created.columns = append(created.columns, added)
		table.assignments = append(table.assignments, assignment{slot: added.slot, value: requireValue(scalar.NewAssignment(binder.ctx, value, added.Name, added.Type))})
	}
	return created
}

func hasQuotedWildcard(path string) bool {
	for index, part := range strings.Split(path, `"`) {
		if index%2 == 1 && (strings.ContainsAny(part, `*\`) || strings.Contains(part, " to ")) {
			return true
		}
	}
	return false
}

func isNullOrAbsent(value ast.Expr) bool {
	_, isNull := value.(*ast.NullVal)
	return isNull || value == nil
}

// bindJSONColumn returns the value of a column before its conversion. Only a JSON column holds an array or an object.
func (binder *binder) bindJSONColumn(match sql.Expression, target *column, testsExistence bool) sql.Expression {
	switch {
	case testsExistence:
		return bindCall(binder.ctx, "not", bindCall(binder.ctx, "isnull", match))
	case types.IsJSON(target.Type):
		return bindCall(binder.ctx, "if", bindCall(binder.ctx, "=", bindCall(binder.ctx, "json_type", match), makeTextLiteral("NULL")), expression.NewLiteral(nil, types.Null), match)
	case !types.IsNumber(target.Type) && !types.IsTextOnly(target.Type) && !types.IsTime(target.Type) || types.IsBit(target.Type) || types.IsYear(target.Type):
		checkError(sqlerror.NewNotSupported("a column of the type %s in JSON_TABLE; declare it as VARCHAR", target.Type))
	}
	isComposite := bindCall(binder.ctx, "in", bindCall(binder.ctx, "json_type", match), makeTextLiteral("NULL"), makeTextLiteral("ARRAY"), makeTextLiteral("OBJECT"))
	text := bindCall(binder.ctx, "json_unquote", match)
	if types.IsInteger(target.Type) {
		// A DOUBLE is rounded to even.
		isDouble := bindCall(binder.ctx, "=", bindCall(binder.ctx, "json_type", match), makeTextLiteral("DOUBLE"))
		text = bindCall(binder.ctx, "if", isDouble, bindCall(binder.ctx, "round", bindCall(binder.ctx, "+", match, expression.NewLiteral(0.0, types.Float64))), text)
	}
	return bindCall(binder.ctx, "if", isComposite, expression.NewLiteral(nil, types.Null), text)
}

func (table *jsonTable) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	matches, err := table.matches.Eval(ctx, row)
	if matches == nil || err != nil {
		return err
	}
	elements := []any{matches.(types.JSONDocument).Val}
	if table.hasWildcard {
		elements = elements[0].([]any)
	}
	for index := 0; index < len(elements) && err == nil; index++ {
		row[table.element], row[table.ordinal] = types.JSONDocument{Val: elements[index]}, int64(index+1)
		warningCount := ctx.WarningCount()
		if err = applyAssignments(ctx, table.assignments, row); err == nil && ctx.WarningCount() != warningCount {
			err = sqlerror.NewNotSupported("a value that does not fit its column, in row %d of the JSON_TABLE %s; declare the column as TEXT", index+1, table.name)
		}
		if err == nil {
			err = emit()
		}
	}
	return err
}

func (table *jsonTable) describePlan(*sql.Context) (string, []operator) {
	return "JSONTable " + table.name, nil
}
