package rowcodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// compileAssignment returns an expression whose table has only the column source, and whose value is that column converted to target.
func compileAssignment(source, target *Column, hasCurrentRules bool) (*compiledExpression, error) {
	text, err := chooseConversionText(source, target, hasCurrentRules)
	if err != nil {
		return nil, err
	}
	input := *source
	input.Descriptor = source.Descriptor.CloneVT()
	input.Descriptor.Name = "v"
	compiled := &compiledExpression{
		table: &Table{Columns: []*Column{&input}}, text: text, encoding: pb.CurrentKeyEncoding, isStrict: true, assignedColumn: target, columnIndexes: []uint32{0},
	}
	_, err = compiled.acquireEvaluator()
	return compiled, err
}

// chooseConversionText returns an expression over the column v that INSERT converts as ALTER TABLE converts v.
// It rejects the types for which MySQL has further rules, or uses the current date.
func chooseConversionText(source, target *Column, hasCurrentRules bool) (string, error) {
	sourceKind, targetKind := source.Descriptor.Kind, target.Descriptor.Kind
	isFraction := sourceKind == pb.ColumnKind_COLUMN_KIND_FLOAT || sourceKind == pb.ColumnKind_COLUMN_KIND_DECIMAL
	isNumber, isTime := isFraction || sqltypes.IsIntegral(source.Type.Type()) || types.IsBit(source.Type), sourceKind == pb.ColumnKind_COLUMN_KIND_TIME
	readsMemberText := targetKind == pb.ColumnKind_COLUMN_KIND_ENUM || hasCurrentRules && target.listMembers() != nil
	switch {
	case (isNumber || isTime) && targetKind == pb.ColumnKind_COLUMN_KIND_DATETIME, isTime && types.IsYear(target.Type),
		isFraction && (targetKind == pb.ColumnKind_COLUMN_KIND_TIME || target.listMembers() != nil),
		types.IsBit(source.Type) && (target.width == 0 || readsMemberText), types.IsBit(target.Type) && (source.width == 0 || isTime):
		return "", sqlerror.NewNotSupported("changing column %s from %s to %s; add a column and fill it with UPDATE", source.Descriptor.Name, source.Descriptor.SqlType, target.Descriptor.SqlType)
	case isNumber && (targetKind == pb.ColumnKind_COLUMN_KIND_JSON || readsMemberText), hasCurrentRules && scalar.GetModifiers(source.Type).DigitCount > 0 && target.width == 0,
		sourceKind == pb.ColumnKind_COLUMN_KIND_JSON && (target.isInteger() || targetKind == pb.ColumnKind_COLUMN_KIND_FLOAT):
		return "CONCAT(v)", nil
	case hasCurrentRules && isFraction && target.isInteger() && targetKind == pb.ColumnKind_COLUMN_KIND_UNSIGNED:
		// INSERT rejects a negative value that rounds to 0.
		return "IF(v < 0 AND ROUND(v) = 0, 0, v)", nil
	}
	return "v", nil
}

// convertSignedness writes the target's field to buffer. It reports false unless both integer types admit the value.
func (column *columnConversion) convertSignedness(buffer *[8]byte, field []byte) bool {
	if len(field) != len(buffer) {
		return false
	}
	encoded := binary.BigEndian.Uint64(field)
	binary.BigEndian.PutUint64(buffer[:], encoded^signBit)
	// A value from 0 to math.MaxInt64 has signBit set in a signed field, and clear in an unsigned one.
	isSourceSigned := column.source.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_INTEGER
	return (encoded&signBit != 0) == isSourceSigned && column.target.isCertainlyValid(buffer[:])
}

// convertField returns the field of the target column for that of the source column. The result may alias buffer or field.
func (column *columnConversion) convertField(buffer *[8]byte, field []byte) ([]byte, error) {
	if offset := column.origin.RowIdOffset; offset > 0 {
		rowID, carry := bits.Add64(binary.BigEndian.Uint64(field), offset, 0)
		if field = AppendUnsigned(nil, rowID); carry > 0 {
			return nil, column.makeRowIDError()
		}
	}
	converted, target := field, column.target.Descriptor
	switch {
	case column.origin.LacksValue:
		return nil, sqlerror.TruncatedValue.New("Incorrect %s value: '0000-00-00' for column '%s'; give the column a default", target.SqlType, target.Name)
	case column.source == nil:
		return target.MissingValue, nil
	case column.changesSignedness && column.convertSignedness(buffer, field):
		converted = buffer[:]
	case field != nil && column.assignment != nil && (!column.keepsFields || !column.target.isCertainlyValid(field)):
		var err error
		converted, err = column.assignment.evaluateRow(evaluationLimits{}, [][]byte{field}, column.target)
		if (err == nil || column.isCutInPlace()) && column.keepsFields && !bytes.Equal(converted, field) {
			err = sqlerror.DataTruncated.New("Data truncated for column '%s'", target.Name)
		}
		if err == nil && column.rejectsChanges && column.isChangedValue(field, converted) {
			err = sqlerror.NewNotSupported("rounding or padding the values of column %s without ALGORITHM=COPY", target.Name)
		}
		if err != nil && column.source.Descriptor.IsHidden {
			return nil, column.makeRowIDError()
		} else if err != nil {
			return nil, extendError(err, fmt.Sprintf("the value is '%.64s'", column.source.FormatField(field)))
		}
	}
	if target.IsAutoIncrement && !column.source.Descriptor.IsAutoIncrement && column.target.isNullOrZero(converted) {
		return nil, sqlerror.NewNotSupported("generating a value for the 0 or NULL in the new AUTO_INCREMENT column %s", target.Name)
	}
	if converted == nil && !target.IsNullable {
		return nil, column.nullErrorCode.New("Invalid use of NULL value in column '%s'", target.Name)
	}
	return converted, nil
}

// isChangedValue takes fields of types for which isChangedInPlace holds.
func (column *columnConversion) isChangedValue(field, converted []byte) bool {
	if column.source.width == 0 {
		return utf8.RuneCount(field) < len(converted)
	}
	// Rounding to its own number of decimals may change the last bits of a value.
	tolerance := 0x1p-50
	if column.source.Type.Type() == sqltypes.Float32 {
		tolerance = 0x1p-23
	}
	value := DecodeFloat(field)
	return math.Abs(DecodeFloat(converted)-value) > tolerance*max(math.Abs(value), 1)
}

// makeRowIDError is the error for a hidden row id that the new AUTO_INCREMENT column does not admit.
func (column *columnConversion) makeRowIDError() error {
	target := column.target.Descriptor
	return sqlerror.NewNotSupported("numbering the rows of this table in the %s column %s, because their numbers have gaps and exceed its range, use a wider type", target.SqlType, target.Name)
}

// isCutInPlace reports whether MySQL shortens the column without converting it, and so reports a long value as error 1265.
func (column *columnConversion) isCutInPlace() bool {
	source, target := column.source.Type, column.target.Type
	hasShortLength := func(columnType sql.Type) bool { return columnType.(sql.StringType).MaxByteLength() <= math.MaxUint8 }
	return (target.Type() == sqltypes.VarChar || target.Type() == sqltypes.VarBinary) && source.Type() == target.Type() &&
		column.source.Descriptor.Collation == column.target.Descriptor.Collation && hasShortLength(source) == hasShortLength(target)
}

// isNullOrZero takes a field of an integer column.
func (column *Column) isNullOrZero(field []byte) bool {
	if field != nil && column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_INTEGER {
		return DecodeInteger(field) == 0
	}
	return field == nil || binary.BigEndian.Uint64(field) == 0
}

// DescribeError returns MySQL's number and the message for an error of this package.
func DescribeError(cause error) (sqlerror.Code, string) {
	if violation, isViolation := errors.AsType[*CheckViolationError](cause); isViolation {
		return sqlerror.CheckViolated, fmt.Sprintf("Check constraint '%s' is violated", violation.Name)
	}
	if tooLarge, isSizeError := errors.AsType[*SizeError](cause); isSizeError {
		return tooLarge.GetCode(), cause.Error()
	}
	if warning, isWarning := errors.AsType[*ExpressionWarning](cause); isWarning {
		return warning.Code, cause.Error()
	}
	converted := sql.CastSQLError(cause)
	return sqlerror.Code(converted.Num), converted.Message
}

// extendError returns a MySQL error with the code of cause.
func extendError(cause error, detail string) error {
	code, message := DescribeError(cause)
	return code.New("%.300s; %s", message, detail)
}

func (conversion *Conversion) describeRow(cause error, rowKey []byte) error {
	return extendError(cause, fmt.Sprintf("ALTER TABLE cannot convert the row with the primary key %.100s", conversion.Source.FormatRowKey(rowKey)))
}

// computeColumns completes the copied columns of a row of Target, and evaluates the constraints.
func (conversion *Conversion) computeColumns(fields [][]byte) error {
	for _, computed := range conversion.computedColumns {
		if err := computed.setNewField(fields); err != nil {
			return err
		}
	}
	for _, check := range conversion.checks {
		if err := check.CheckRow(fields); err != nil {
			return err
		}
	}
	return nil
}

// ConvertRow returns the key and the fields of a row in Target, or a MySQL error. Unless the change is a rewrite, it
// sets only the columns that NewIndexes read.
func (conversion *Conversion) ConvertRow(rowKey []byte, fields [][]byte) (targetKey []byte, targetFields [][]byte, err error) {
	targetFields = make([][]byte, len(conversion.columns))
	fieldBuffers := make([][8]byte, len(conversion.columns))
	for _, columnIndex := range conversion.copiedColumns {
		column := &conversion.columns[columnIndex]
		if targetFields[columnIndex], err = column.convertField(&fieldBuffers[columnIndex], fields[max(column.origin.ColumnIndex, 0)]); err != nil {
			return nil, nil, conversion.describeRow(err, rowKey)
		}
	}
	if err := conversion.computeColumns(targetFields); err != nil {
		return nil, nil, conversion.describeRow(err, rowKey)
	}
	if conversion.Source.Descriptor.IsRewriting() {
		rowKey, err = conversion.Target.AppendRowKey(nil, targetFields)
	}
	return rowKey, targetFields, err
}

// BlockConverter is ConvertRow for the blocks of a scan. It is not safe for concurrent use.
type BlockConverter struct {
	conversion  *Conversion
	projection  *Projection
	fieldBuffer [8]byte
	// columns, buffers and fields are indexed by the columns of Target.
	columns []*block.Vector
	buffers []block.Vector
	fields  [][]byte
}

// NewBlockConverter returns a converter whose results have the columns of Target that the change needs.
func (conversion *Conversion) NewBlockConverter() *BlockConverter {
	var sourceColumns []uint32
	for _, columnIndex := range conversion.copiedColumns {
		if column := conversion.columns[columnIndex]; column.source != nil {
			sourceColumns = append(sourceColumns, uint32(column.origin.ColumnIndex))
		}
	}
	columnCount := len(conversion.columns)
	return &BlockConverter{
		conversion: conversion, projection: conversion.Source.NewProjection(sourceColumns),
		columns: make([]*block.Vector, columnCount), buffers: make([]block.Vector, columnCount), fields: make([][]byte, columnCount),
	}
}

// GetFieldIndexes returns the fields that the scan must request.
func (converter *BlockConverter) GetFieldIndexes() []uint32 { return converter.projection.FieldIndexes }

// MayGrowRows reports whether a converted block may be far larger than the stored one.
func (converter *BlockConverter) MayGrowRows() bool {
	const maxShortFieldBytes = 256
	conversion := converter.conversion
	hasLongMissingValue := func(column *Column) bool { return len(column.Descriptor.MissingValue) > maxShortFieldBytes }
	return len(conversion.computedColumns) > 0 || slices.ContainsFunc(conversion.NewIndexes, (*IndexEncoder).HasExpression) ||
		slices.ContainsFunc(conversion.Source.Columns, hasLongMissingValue) || slices.ContainsFunc(conversion.Target.Columns, hasLongMissingValue)
}

// ConvertRows takes at least one row. Its result is indexed by the columns of Target, and is valid until the next call.
func (converter *BlockConverter) ConvertRows(stored *block.Rows) ([]*block.Vector, error) {
	rows, err := converter.projection.DecodeColumns(stored)
	if err != nil {
		return nil, err
	}
	conversion, inputs := converter.conversion, rows.Fields
	for _, columnIndex := range conversion.copiedColumns {
		// A new column ignores its input.
		column, input := &conversion.columns[columnIndex], &rows.Keys
		if column.source != nil {
			input, inputs = &inputs[0], inputs[1:]
		}
		if converter.columns[columnIndex] = input; column.source != nil && !column.mayFail {
			continue
		}
		output := converter.resetBuffer(columnIndex)
		for row := range rows.Len() {
			field, err := column.convertField(&converter.fieldBuffer, input.At(row))
			if err != nil {
				return nil, conversion.describeRow(err, rows.Keys.At(row))
			}
			output.Append(field)
		}
	}
	return converter.columns, converter.computeColumns(&rows.Keys)
}

func (converter *BlockConverter) resetBuffer(columnIndex int) *block.Vector {
	converter.columns[columnIndex] = &converter.buffers[columnIndex]
	converter.columns[columnIndex].Reset()
	return converter.columns[columnIndex]
}

func (converter *BlockConverter) computeColumns(rowKeys *block.Vector) error {
	conversion := converter.conversion
	for _, computed := range conversion.computedColumns {
		converter.resetBuffer(computed.columnIndex)
	}
	for row := 0; row < rowKeys.Len() && len(conversion.computedColumns)+len(conversion.checks) > 0; row++ {
		for _, columnIndex := range conversion.copiedColumns {
			converter.fields[columnIndex] = converter.columns[columnIndex].At(row)
		}
		if err := conversion.computeColumns(converter.fields); err != nil {
			return conversion.describeRow(err, rowKeys.At(row))
		}
		for _, computed := range conversion.computedColumns {
			converter.buffers[computed.columnIndex].Append(converter.fields[computed.columnIndex])
		}
	}
	return nil
}
