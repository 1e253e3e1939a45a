package rowcodec

import (
	"fmt"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	_ "github.com/dolthub/go-mysql-server/sql/variables" // Defines collation_connection.
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/scalarv1"
)

// compiledExpression evaluates an index expression.
type compiledExpression struct {
	table    *Table
	text     string
	encoding pb.KeyEncoding
	// reference is compared with the expressions of queries, and never evaluated. It is nil if a query may
	// compute other values than the entries hold.
	reference            sql.Expression
	dependsOnCurrentDate bool
	// hasOutdatedCase is set if the entries may hold some letters in another case than a query computes.
	hasOutdatedCase bool
	// hasOutdatedSign is set if the entries may hold a value for which a new index reports an unsigned overflow.
	hasOutdatedSign bool
	// hasFunction is set if the expression has any operation but +, - and *, or a NULL.
	hasFunction bool
	// isStrict makes a warning an error, as in an INSERT.
	isStrict bool
	// isIndexable is set for an index expression and a virtual column, whose values existing entries may hold.
	isIndexable bool
	// isDefault selects the values that the default of assignedColumn has in an INSERT.
	isDefault bool
	// assignedColumn, unless nil, converts the values.
	assignedColumn *Column
	columnIndexes  []uint32
	// current is nil unless the encoding is KEY_ENCODING_V1. It is the text in the current encoding, with values of currentResult.
	current       *compiledExpression
	currentResult *Column
	// evaluators holds *evaluator values; the engine's expressions cache state and cannot be shared.
	evaluators sync.Pool
}

type evaluator struct {
	ctx  *sql.Context
	root sql.Expression
	row  sql.Row
	// kernel is nil if the expression has none.
	kernel kernel
	// fields holds the result of evaluateBlock.
	fields block.Vector
}

// compileExpression also returns a column with the type of the expression's values.
func compileExpression(table *Table, text string, encoding pb.KeyEncoding) (*compiledExpression, *Column, error) {
	first, err := newEvaluator(table, text, encoding)
	if err != nil {
		return nil, nil, err
	}
	compiled := &compiledExpression{table: table, text: text, encoding: encoding}
	compiled.inspectNodes(first)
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
	if encoding == pb.KeyEncoding_KEY_ENCODING_V1 {
		// Nothing tells the warnings of an expression that only an earlier release accepted.
		if current, result, err := compileExpression(table, text, pb.CurrentKeyEncoding); err == nil {
			compiled.current, compiled.currentResult, current.isIndexable = current, result, true
		}
	}
	if encoding != pb.KeyEncoding_KEY_ENCODING_V1 {
		compiled.reference, compiled.dependsOnCurrentDate = first.root, scalar.DependsOnCurrentDate(first.ctx, first.root)
	} else if current, bindErr := newEvaluator(table, text, pb.CurrentKeyEncoding); bindErr == nil && scalarv1.HasSameValues(current.ctx, current.root) &&
		scalar.GetTextCollation(current.root.Type(current.ctx)) == scalar.GetTextCollation(valueType) {
		compiled.reference, compiled.hasOutdatedCase = current.root, scalarv1.IsCaseMapping(current.root)
		compiled.hasOutdatedSign = types.IsUnsigned(current.root.Type(current.ctx)) && transform.InspectExpr(first.ctx, first.root, scalarv1.IsSignedArithmetic)
	}
	return compiled, column, err
}

// inspectNodes sets columnIndexes and hasFunction.
func (compiled *compiledExpression) inspectNodes(first *evaluator) {
	sql.Inspect(first.ctx, first.root, func(_ *sql.Context, node sql.Expression) bool {
		if field, ok := node.(*expression.GetField); ok {
			compiled.columnIndexes = append(compiled.columnIndexes, uint32(field.Index()))
		} else if call, isCall := node.(sql.FunctionExpression); isCall {
			compiled.hasFunction = compiled.hasFunction || !slices.Contains([]string{"+", "-", "*"}, call.FunctionName())
		} else if literal, isLiteral := node.(*expression.Literal); !isLiteral || literal.Value() == nil {
			compiled.hasFunction = true
		}
		return true
	})
}

// SetLiteralCollation gives a session's literals DefaultCollation. The engine would compare them as bytes.
func SetLiteralCollation(ctx *sql.Context) error {
	return ctx.SetSessionVariable(ctx, "collation_connection", DefaultCollation.Name())
}

func newEvaluator(table *Table, text string, encoding pb.KeyEncoding) (created *evaluator, err error) {
	created = &evaluator{row: make(sql.Row, len(table.Columns))}
	if created.ctx, err = scalar.NewDefaultContext(); err != nil {
		return nil, err
	}
	schema := table.describeColumns()
	if encoding == pb.KeyEncoding_KEY_ENCODING_V1 {
		created.root, err = scalarv1.Bind(created.ctx, table.Descriptor.Name, schema, text)
	} else if created.root, err = scalar.BindText(created.ctx, text, schema); err == nil && !scalar.IsDeterministic(created.ctx, created.root) {
		err = fmt.Errorf("invalid expression %s: it is not deterministic", text)
	} else if err == nil {
		created.kernel = compileKernel(created.ctx, created.root)
	}
	return created, err
}

func (table *Table) describeColumns() sql.Schema {
	schema := make(sql.Schema, len(table.Columns))
	for index, column := range table.Columns {
		schema[index] = &sql.Column{Name: column.Descriptor.Name, Type: column.Type, Nullable: column.Descriptor.IsNullable}
	}
	return schema
}

// acquireEvaluator returns a value that the caller puts into compiled.evaluators.
func (compiled *compiledExpression) acquireEvaluator() (*evaluator, error) {
	if current, isPooled := compiled.evaluators.Get().(*evaluator); isPooled {
		return current, nil
	}
	current, err := newEvaluator(compiled.table, compiled.text, compiled.encoding)
	if err == nil && compiled.isStrict {
		current.ctx = scalar.WithDefaultSettings(current.ctx)
	}
	if err == nil && compiled.isDefault {
		err = compiled.bindDefault(current)
	} else if column := compiled.assignedColumn; err == nil && column != nil {
		current.kernel = compileAssignmentKernel(current.ctx, current.root, current.kernel, column)
		current.root, err = scalar.NewAssignment(current.ctx, current.root, column.Descriptor.Name, column.Type)
	}
	if err == nil && compiled.isIndexable {
		current.ctx = scalar.WithIndexedValues(current.ctx)
	}
	return current, err
}

// evaluateBlock is evaluateRow for all rows. It returns nil if that fails for one. The result belongs to current.
func (compiled *compiledExpression) evaluateBlock(current *evaluator, limits evaluationLimits, rows projectedRows, result *Column) *block.Vector {
	if current.kernel != nil {
		if computed := current.kernel(rows); computed != nil {
			return computed
		}
	}
	current.fields.Reset()
	fields, buffer := make([][]byte, len(compiled.table.Columns)), make([]byte, 0, 256)
	for row := range rows.Len() {
		for position, columnIndex := range rows.columnIndexes {
			fields[columnIndex] = rows.Fields[position].At(row)
		}
		field, err := compiled.appendValue(buffer, current, &limits, fields, result)
		if err != nil || len(field) > keys.MaxKeyBytes {
			return nil
		}
		current.fields.Append(field)
	}
	return &current.fields
}

// evaluateRow returns the expression's value for a row as a field of result.
func (compiled *compiledExpression) evaluateRow(limits evaluationLimits, fields [][]byte, result *Column) ([]byte, error) {
	current, err := compiled.acquireEvaluator()
	if err != nil {
		return nil, err
	}
	defer compiled.evaluators.Put(current)
	return compiled.appendValue(nil, current, &limits, fields, result)
}

// appendValue returns nil for NULL.
func (compiled *compiledExpression) appendValue(destination []byte, current *evaluator, limits *evaluationLimits, fields [][]byte, result *Column) (_ []byte, err error) {
	isVersion1 := compiled.encoding == pb.KeyEncoding_KEY_ENCODING_V1
	if isVersion1 && limits.rejectsWarnings {
		if warning := compiled.findCurrentWarning(*limits, fields); warning != nil {
			return nil, warning
		}
	}
	if budget := processDocumentBudget.Load(); budget != nil && limits.ctx != nil {
		if reservedBytes, err := budget.reserveDocuments(*limits, compiled, fields); err != nil {
			return nil, err
		} else if reservedBytes > 0 {
			defer budget.available.Release(reservedBytes)
		}
	}
	// A pooled evaluator must retain no document.
	defer clear(current.row)
	inputBytes := 0
	for _, columnIndex := range compiled.columnIndexes {
		column, stored := compiled.table.Columns[columnIndex], fields[columnIndex]
		inputBytes += len(stored)
		if isVersion1 && column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_JSON && stored != nil {
			current.row[columnIndex], err = scalarv1.ParseJSON(current.ctx, scalar.FormatStoredTemporals(stored))
		} else {
			current.row[columnIndex], err = column.DecodeField(stored)
		}
		if err != nil {
			return nil, err
		}
	}
	value, err := current.root.Eval(limits.makeContext(current.ctx, inputBytes), current.row)
	if warning := takeWarning(current.ctx); warning != nil && err == nil && limits.rejectsWarnings && !isVersion1 {
		return nil, warning
	}
	if err != nil || value == nil {
		return nil, err
	}
	return result.AppendField(current.ctx, destination, value)
}

// DependsOnCurrentDate reports whether the part's expression, which only an earlier version accepted, has
// another value on every day. Writes do not find the old entries of such an index, so no query may read it.
func (part *KeyPart) DependsOnCurrentDate() bool {
	return part.expression != nil && part.expression.dependsOnCurrentDate
}

// HasColumnNullability reports true only if MySQL declares the part nullable exactly if one of its columns is.
func (part *KeyPart) HasColumnNullability() bool {
	return part.expression == nil || !part.expression.hasFunction
}

// IsComputedBy reports whether a query's expression over the table's columns is the part's column
// or expression, or compares exactly like it.
func (part *KeyPart) IsComputedBy(ctx *sql.Context, candidate sql.Expression) bool {
	if part.HasExactSubstitution() && part.IsSubstituteOf(ctx, candidate) {
		return true
	}
	if part.expression != nil {
		return part.isSameExpression(ctx, part.expression.reference, candidate)
	}
	field, ok := candidate.(*expression.GetField)
	return ok && !part.Column.Descriptor.IsHidden && field.Name() == part.Column.Descriptor.Name
}
