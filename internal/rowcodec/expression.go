package rowcodec

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	_ "github.com/dolthub/go-mysql-server/sql/variables" // Defines collation_connection.
	"github.com/dolthub/vitess/go/sqltypes"

	// Defines the system variables that expressions read.
	_ "github.com/dolthub/go-mysql-server/sql/variables"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlnumeric"
)

// indexableFunctions depend only on their arguments: not on the clock, the time zone, the session
// or the machine. Gateways and workers must compute the same entry for a row.
var indexableFunctions = strings.Fields(`abs ascii bin bit_count bit_length ceil ceiling char_length character_length
	coalesce concat concat_ws crc32 date datediff day dayofmonth dayofweek dayofyear floor greatest hex hour if ifnull
	instr isnull json_extract json_length json_type json_unquote json_valid lcase least left length locate lower lpad ltrim md5
	microsecond mid minute mod month nullif octet_length ord quarter regexp_like replace reverse right round rpad rtrim second sha
	sha1 sha2 sign substr substring substring_index to_days truncate ucase unhex upper weekday year`)

var getFunctionCatalog = sync.OnceValue(func() sql.Catalog {
	catalog := sql.MapCatalog{Funcs: map[string]sql.Function{}}
	for _, builtIn := range function.BuiltIns {
		if slices.Contains(indexableFunctions, builtIn.FunctionName()) {
			catalog.Funcs[builtIn.FunctionName()] = builtIn
			if corrected, ok := FindCorrectedFunction(builtIn.FunctionName()); ok {
				catalog.Funcs[builtIn.FunctionName()] = corrected
			}
		}
	}
	return catalog
})

// compiledExpression evaluates an index expression.
type compiledExpression struct {
	table         *Table
	text          string
	canonicalText string
	columnIndexes []uint32
	// evaluators holds *evaluator values; the engine's expressions cache state and cannot be shared.
	evaluators sync.Pool
}

type evaluator struct {
	ctx  *sql.Context
	root sql.Expression
	row  sql.Row
}

// compileExpression also returns a column with the type of the expression's values.
func compileExpression(table *Table, text string) (*compiledExpression, *Column, error) {
	first, err := newEvaluator(table, text)
	if err != nil {
		return nil, nil, err
	}
	compiled := &compiledExpression{table: table, text: text, canonicalText: formatCanonically(first.ctx, first.root)}
	sql.Inspect(first.ctx, first.root, func(_ *sql.Context, node sql.Expression) bool {
		if field, ok := node.(*expression.GetField); ok {
			compiled.columnIndexes = append(compiled.columnIndexes, uint32(field.Index()))
		}
		return true
	})
	if len(compiled.columnIndexes) == 0 {
		return nil, nil, fmt.Errorf("index expression %s refers to no column", text)
	}
	valueType := first.root.Type(first.ctx)
	switch {
	// A result can be longer or wider than the type that the engine infers.
	case types.IsTextOnly(valueType):
		// A comparison uses this collation, which for many functions is not that of their type.
		collation, _ := sql.GetCoercibility(first.ctx, first.root)
		if collation == sql.Collation_binary || collation == sql.Collation_Unspecified {
			collation = scalar.GetTextCollation(valueType)
		}
		valueType = types.CreateLongText(collation)
	case sqltypes.IsBinary(valueType.Type()):
		valueType = types.LongBlob
	case sqltypes.IsIntegral(valueType.Type()) && valueType.Type() != sqltypes.Year:
		valueType = valueType.Promote()
	case types.IsDecimal(valueType):
		valueType = types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, valueType.(sql.DecimalType).Scale())
	}
	descriptor, err := DescribeColumn(text, valueType, true)
	if err != nil {
		return nil, nil, err
	}
	column, err := NewColumn(descriptor)
	return compiled, column, err
}

// SetLiteralCollation gives a session's literals DefaultCollation. The engine would compare them as bytes.
func SetLiteralCollation(ctx *sql.Context) error {
	return ctx.SetSessionVariable(ctx, "collation_connection", DefaultCollation.Name())
}

func newEvaluator(table *Table, text string) (created *evaluator, err error) {
	// The plan builder reports errors by panicking.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("invalid index expression %s (only deterministic functions are allowed): %v", text, cause)
		}
	}()
	ctx := sql.NewEmptyContext()
	if err := SetLiteralCollation(ctx); err != nil {
		return nil, err
	}
	schema := make(sql.Schema, 0, len(table.Columns)+1)
	for _, column := range table.Columns {
		schema = append(schema, &sql.Column{Name: column.Descriptor.Name, Type: column.Type, Nullable: column.Descriptor.IsNullable})
	}
	schema = append(schema, &sql.Column{
		Name: sql.HiddenSystemColumnPrefix, Type: types.LongText, Nullable: true, Virtual: true,
		Generated: sql.NewUnresolvedColumnDefaultValue("(" + text + ")"),
	})
	resolved := planbuilder.New(ctx, getFunctionCatalog(), nil).ResolveSchemaDefaults("", table.Descriptor.Name, schema)
	root, _, err := transform.Expr(ctx, resolved[len(table.Columns)].Generated.Expr,
		func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			switch node := node.(type) {
			case *expression.GetField:
				return node.WithIndex(schema.IndexOfColName(node.Name())), transform.NewTree, nil
			case *expression.UserVar, *expression.SystemVar, *expression.BindVar, *plan.Subquery, sql.Aggregation:
			default:
				if volatile, ok := node.(sql.NonDeterministicExpression); !ok || !volatile.IsNonDeterministic() {
					return sqlnumeric.CheckOverflow(ctx, node)
				}
			}
			return nil, transform.SameTree, fmt.Errorf("invalid index expression %s: %s is not deterministic", text, node)
		})
	return &evaluator{ctx: ctx, root: root, row: make(sql.Row, len(table.Columns))}, err
}

// evaluateRow returns the expression's value for a row as a field of result.
func (compiled *compiledExpression) evaluateRow(fields [][]byte, result *Column) (field []byte, err error) {
	current, ok := compiled.evaluators.Get().(*evaluator)
	if !ok {
		if current, err = newEvaluator(compiled.table, compiled.text); err != nil {
			return nil, err
		}
	}
	defer compiled.evaluators.Put(current)
	for _, columnIndex := range compiled.columnIndexes {
		if current.row[columnIndex], err = compiled.table.Columns[columnIndex].DecodeField(fields[columnIndex]); err != nil {
			return nil, err
		}
	}
	value, err := current.root.Eval(current.ctx, current.row)
	if current.ctx.WarningCount() > 0 {
		current.ctx.ClearWarnings()
	}
	if err != nil || value == nil {
		return nil, err
	}
	return result.AppendField(current.ctx, nil, value)
}

// formatCanonically prints an expression with unqualified lowercase column names.
func formatCanonically(ctx *sql.Context, root sql.Expression) string {
	unqualified, _, err := transform.Expr(ctx, root, func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := node.(*expression.GetField); ok {
			return expression.NewGetField(0, field.Type(ctx), strings.ToLower(field.Name()), true), transform.NewTree, nil
		}
		return node, transform.SameTree, nil
	})
	if err != nil {
		return ""
	}
	return unqualified.String()
}

// IsComputedBy reports whether a query's expression over the table's columns is the part's column
// or expression.
func (part *KeyPart) IsComputedBy(ctx *sql.Context, candidate sql.Expression) bool {
	if part.expression != nil {
		return formatCanonically(ctx, candidate) == part.expression.canonicalText
	}
	field, ok := candidate.(*expression.GetField)
	return ok && strings.EqualFold(field.Name(), part.Column.Descriptor.Name)
}
