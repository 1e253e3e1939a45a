package rowcodec

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// computedColumn is a column whose value is an expression over the others of its table.
type computedColumn struct {
	*compiledExpression
	columnIndex int
	column      *Column
}

// compileColumn converts the values of text as a strict INSERT into the column does.
func (table *Table) compileColumn(columnIndex int, text string) (computedColumn, error) {
	column := table.Columns[columnIndex]
	compiled := &compiledExpression{table: table, text: text, encoding: pb.CurrentKeyEncoding, isStrict: true, isIndexable: column.Descriptor.IsVirtual, assignedColumn: column}
	first, err := compiled.acquireEvaluator()
	if err == nil {
		compiled.inspectNodes(first)
	}
	return computedColumn{compiled, columnIndex, column}, err
}

// bindDefault replaces the expression of current.
func (compiled *compiledExpression) bindDefault(current *evaluator) (err error) {
	bindText := func(ctx *sql.Context) (sql.Expression, error) {
		return scalar.BindText(ctx, compiled.text, compiled.table.describeColumns())
	}
	column := &sql.Column{Name: compiled.assignedColumn.Descriptor.Name, Type: compiled.assignedColumn.Type}
	current.ctx, current.kernel = scalar.WithColumnDefaultSettings(current.ctx), nil
	if current.root, err = bindText(current.ctx); err == nil {
		current.root, err = scalar.NewDefaultAssignment(current.ctx, current.root, column, bindText)
	}
	return err
}

// parsesJSON reports whether the column may have a value that setNewField rejects and setField does not.
func (computed computedColumn) parsesJSON() bool {
	current, err := computed.acquireEvaluator()
	if err != nil {
		return true
	}
	defer computed.evaluators.Put(current)
	return transform.InspectExpr(current.ctx, current.root, func(ctx *sql.Context, node sql.Expression) bool {
		call, isCall := node.(sql.FunctionExpression)
		return isCall && (call.FunctionName() == "json_valid" || call.FunctionName() == "json_value") && types.IsText(call.Children()[0].Type(ctx))
	})
}

// dependsOnRules reports false only if a default has the same values with isDefault and without.
func (computed computedColumn) dependsOnRules() bool {
	ctx, err := scalar.NewDefaultContext()
	if err != nil {
		return true
	}
	ctx = scalar.WithColumnDefaultSettings(ctx)
	bound, err := scalar.BindText(ctx, computed.text, computed.table.describeColumns())
	return err != nil || scalar.MayDifferInDefinition(ctx, bound) || scalar.AddTruncation(ctx, computed.text, bound, computed.column.Type) != computed.text
}

func (table *Table) compileGeneratedColumns() error {
	for columnIndex, column := range table.Descriptor.Columns {
		if !column.IsGenerated() {
			continue
		}
		computed, err := table.compileColumn(columnIndex, column.GenerationExpression)
		if err != nil {
			return fmt.Errorf("generated column %s: %w", column.Name, err)
		}
		table.generated = append(table.generated, computed)
	}
	return nil
}

// setField sets the column in fields, to NULL after an error.
func (computed computedColumn) setField(fields [][]byte) error {
	return computed.setLimitedField(evaluationLimits{}, fields)
}

// setNewField is setField for a row that is being written. It also fails for a value that only an existing row may have.
func (computed computedColumn) setNewField(fields [][]byte) error {
	err := computed.setLimitedField(evaluationLimits{rejectsWarnings: true}, fields)
	if warning, isWarning := errors.AsType[*ExpressionWarning](err); isWarning {
		return warning.Code.New("%s", warning.Message)
	}
	return err
}

func (computed computedColumn) setLimitedField(limits evaluationLimits, fields [][]byte) (err error) {
	if fields[computed.columnIndex], err = computed.evaluateRow(limits, fields, computed.column); err != nil {
		return err
	}
	if descriptor := computed.column.Descriptor; fields[computed.columnIndex] == nil && !descriptor.IsNullable {
		return sql.ErrInsertIntoNonNullableProvidedNull.New(descriptor.Name)
	}
	return nil
}

// GenerateColumns computes the generated columns of a row in fields, and in values unless that is nil.
func (table *Table) GenerateColumns(fields [][]byte, values []any) (err error) {
	for _, computed := range table.generated {
		if err = computed.setNewField(fields); err == nil && values != nil {
			values[computed.columnIndex], err = computed.column.DecodeField(fields[computed.columnIndex])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VirtualColumns computes the virtual columns that a reader needs.
type VirtualColumns []computedColumn

// SelectVirtualColumns returns the virtual columns among columnIndexes, and those that they read.
func SelectVirtualColumns[Index int | uint32](table *Table, columnIndexes []Index) (selected VirtualColumns) {
	for _, computed := range slices.Backward(table.generated) {
		readsColumn := func(later computedColumn) bool {
			return slices.Contains(later.columnIndexes, uint32(computed.columnIndex))
		}
		if computed.column.Descriptor.IsVirtual && (slices.Contains(columnIndexes, Index(computed.columnIndex)) || slices.ContainsFunc(selected, readsColumn)) {
			selected = slices.Insert(selected, 0, computed)
		}
	}
	return selected
}

func (selected VirtualColumns) setFields(fields [][]byte) error {
	for _, computed := range selected {
		if err := computed.setField(fields); err != nil {
			return err
		}
	}
	return nil
}

// SplitColumns is SplitTuple with only the selected virtual columns, and fails if one of their expressions does.
func (table *Table) SplitColumns(fields [][]byte, rowKey, tuple []byte, selected VirtualColumns) ([][]byte, error) {
	fields, err := table.splitStoredColumns(fields, rowKey, tuple)
	if err != nil {
		return nil, err
	}
	return fields, selected.setFields(fields)
}
