package rowcodec

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// unknownFieldCount is the number of fields after the last column in which a RowValidator looks for the values of forgotten columns.
const unknownFieldCount = 64

// RowValidator checks stored rows against the types, NOT NULL and CHECK constraints of their own table.
// It is not safe for concurrent use.
type RowValidator struct {
	// UncheckedConstraints has an error for each CHECK of an earlier release that does not compile.
	UncheckedConstraints []error

	table         *Table
	projection    *Projection
	storedColumns []uint32
	// assignments is indexed by column. An element is nil unless its column needs one to check a value.
	assignments []*compiledExpression
	checks      []*Check
}

// NewRowValidator returns the validator of the table's rows.
func (table *Table) NewRowValidator() (validator *RowValidator, err error) {
	validator = &RowValidator{table: table, assignments: make([]*compiledExpression, len(table.Columns))}
	for columnIndex, column := range table.Columns {
		if column.Descriptor.IsVirtual {
			continue
		}
		validator.storedColumns = append(validator.storedColumns, uint32(columnIndex))
		if unbounded := column.copyWithUnboundedType(); unbounded != nil {
			if validator.assignments[columnIndex], err = compileAssignment(unbounded, column, true); err != nil {
				return nil, fmt.Errorf("column %s: %w", column.Descriptor.Name, err)
			}
		}
	}
	for _, descriptor := range table.Descriptor.Checks {
		single := *table
		single.Descriptor = &pb.Table{Name: table.Descriptor.Name, Checks: []*pb.Check{descriptor}}
		checks, err := single.CompileChecks()
		for _, check := range checks {
			// A session without a strict sql_mode stores a row for which the expression warns.
			check.violation.isStrict = false
		}
		if validator.checks = append(validator.checks, checks...); err != nil {
			validator.UncheckedConstraints = append(validator.UncheckedConstraints, err)
		}
	}
	validator.projection = table.NewProjection(validator.storedColumns)
	return validator, nil
}

// copyWithUnboundedType returns a column that decodes the same fields and admits all of them. It returns nil for an
// integer, and for a type that no change can narrow without a rewrite of the rows.
func (column *Column) copyWithUnboundedType() *Column {
	unbounded := *column
	switch kind := column.Descriptor.Kind; {
	case kind == pb.ColumnKind_COLUMN_KIND_TEXT:
		unbounded.Type = types.CreateLongText(sql.Collation_utf8mb4_0900_bin)
	case kind == pb.ColumnKind_COLUMN_KIND_BINARY:
		unbounded.Type = types.LongBlob
	case kind == pb.ColumnKind_COLUMN_KIND_DECIMAL:
		unbounded.Type = types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, uint8(column.scale))
	case kind == pb.ColumnKind_COLUMN_KIND_FLOAT && scalar.GetModifiers(column.Type) != scalar.NumberModifiers{}:
		unbounded.Type = types.Float64
	default:
		return nil
	}
	return &unbounded
}

// GetFieldIndexes returns the fields that the scan must request.
func (validator *RowValidator) GetFieldIndexes() []uint32 {
	fieldIndexes, table := slices.Clone(validator.projection.FieldIndexes), validator.table.Descriptor
	for offset := uint32(0); offset < unknownFieldCount && table.MayHaveUnknownFields; offset++ {
		fieldIndexes = append(fieldIndexes, uint32(table.CountFields())+offset)
	}
	return fieldIndexes
}

// ValidateRows calls onViolation with the first violation of each row of stored that has one.
func (validator *RowValidator) ValidateRows(stored *block.Rows, onViolation func(row string, violation error)) error {
	knownCount := min(len(validator.projection.FieldIndexes), len(stored.Fields))
	rows, err := validator.projection.DecodeColumns(&block.Rows{Keys: stored.Keys, Fields: stored.Fields[:knownCount]})
	if err != nil {
		return err
	}
	fields := make([][]byte, len(validator.table.Columns))
	for row := range rows.Len() {
		for position, columnIndex := range validator.storedColumns {
			fields[columnIndex] = rows.Fields[position].At(row)
		}
		violation := validator.ValidateRow(fields)
		for position := knownCount; position < len(stored.Fields) && violation == nil; position++ {
			if stored.Fields[position].At(row) != nil {
				violation = fmt.Errorf("holds a value of an undone ADD COLUMN, which its next update deletes; save it with `rangefill cluster export-keyspace %d`", validator.table.Descriptor.KeyspaceId)
			}
		}
		if violation != nil {
			onViolation(validator.describeRow(fields), violation)
		}
	}
	return nil
}

// describeRow returns the primary key of a row. A hidden row id identifies no row for a user, so it then returns all stored values.
func (validator *RowValidator) describeRow(fields [][]byte) string {
	table, columnIndexes := validator.table, validator.storedColumns
	if !table.PrimaryKey[0].Column.Descriptor.IsHidden {
		columnIndexes = nil
		for _, part := range table.PrimaryKey {
			columnIndexes = append(columnIndexes, part.Descriptor.ColumnIndex)
		}
	}
	var values []string
	for _, columnIndex := range columnIndexes {
		column, field := *table.Columns[columnIndex], fields[columnIndex]
		if column.isInteger() {
			column.Type = column.Type.Promote()
		}
		if !column.Descriptor.IsHidden {
			values = append(values, fmt.Sprintf("%s=%.64s", column.Descriptor.Name, column.FormatField(field)))
		}
	}
	return strings.Join(values, ", ")
}

// ValidateRow returns the first violation of fields, which is indexed by column. It may set the fields of virtual columns.
func (validator *RowValidator) ValidateRow(fields [][]byte) error {
	for _, columnIndex := range validator.storedColumns {
		switch column, field := validator.table.Columns[columnIndex], fields[columnIndex]; {
		case field == nil && !column.Descriptor.IsNullable:
			return fmt.Errorf("column %s is NULL, but is declared NOT NULL", column.Descriptor.Name)
		case field != nil && !column.isValidField(validator.assignments[columnIndex], field):
			return fmt.Errorf("column %s holds a value that its type %s does not admit", column.Descriptor.Name, column.Descriptor.SqlType)
		}
	}
	for _, computed := range validator.table.generated {
		// As in MySQL, the expression of a nullable virtual column may fail for a row that is older than the column.
		if descriptor := computed.column.Descriptor; descriptor.IsVirtual && (len(validator.checks) > 0 || validator.hasRequiredVirtualColumn()) {
			if err := computed.setField(fields); err != nil && !descriptor.IsNullable {
				return fmt.Errorf("generated column %s: %w", descriptor.Name, err)
			}
		}
	}
	return validator.CheckConstraints(fields)
}

// CheckConstraints is the part of ValidateRow for the CHECK constraints. fields has the virtual columns too.
func (validator *RowValidator) CheckConstraints(fields [][]byte) error {
	for _, check := range validator.checks {
		if err := check.CheckRow(fields); err != nil {
			return err
		}
	}
	return nil
}

func (validator *RowValidator) hasRequiredVirtualColumn() bool {
	return slices.ContainsFunc(validator.table.Descriptor.Columns, func(column *pb.Column) bool { return column.IsVirtual && !column.IsNullable })
}

// isValidField takes a field that is not NULL, and the column's element of RowValidator.assignments.
func (column *Column) isValidField(assignment *compiledExpression, field []byte) bool {
	switch {
	case column.isInteger():
		return column.isCertainlyValid(field)
	case assignment == nil:
		return column.checkWidth(field) == nil
	case column.width == 0 && column.isCertainlyValid(field):
		return true
	}
	if _, isLimit := column.FindFloatLimit(field); isLimit {
		return true
	}
	assigned, err := assignment.evaluateRow(evaluationLimits{}, [][]byte{field}, column)
	if err == nil && column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_FLOAT {
		return !(&columnConversion{source: column}).isChangedValue(field, assigned)
	}
	return err == nil && bytes.Equal(assigned, field)
}

// FindFloatLimit returns the least or greatest value of a FLOAT(M,D) column if field stores it. Single precision may round it out of the range.
func (column *Column) FindFloatLimit(field []byte) (limit float64, isLimit bool) {
	modifiers := scalar.GetModifiers(column.Type)
	if column.Type.Type() != sqltypes.Float32 || modifiers.DigitCount == 0 || len(field) != column.width {
		return 0, false
	}
	value := DecodeFloat(field)
	limit = math.Copysign(math.Pow10(modifiers.DigitCount-modifiers.FractionDigitCount)-1/math.Pow10(modifiers.FractionDigitCount), value)
	return limit, float64(float32(limit)) == value && (value > 0 || !modifiers.IsUnsigned)
}

// AppendPlaceholderEntry appends a well-formed entry with arbitrary values, for a row whose entry cannot be computed.
func (encoder *IndexEncoder) AppendPlaceholderEntry(destination, rowKey []byte) []byte {
	partFields := make([][]byte, len(encoder.entryParts))
	for position, part := range encoder.entryParts {
		partFields[position] = make([]byte, part.Column.width)
	}
	return encoder.AppendKey(destination, partFields, rowKey)
}
