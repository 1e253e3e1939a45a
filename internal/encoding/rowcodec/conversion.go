package rowcodec

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// Conversion turns the rows of a table into those of the target of its pb.TableChange. Gateways and workers share it, and
// its result depends only on the row. It is immutable and safe for concurrent use.
type Conversion struct {
	Source, Target *Table
	// NewIndexes are those that the change builds.
	NewIndexes []*IndexEncoder

	// hasCurrentRules is that of the change. A rule that changes a value, or whether a row converts, must depend on such a field.
	hasCurrentRules bool
	// columns has one element for each column of Target.
	columns []columnConversion
	// checks are the constraints that the rows are not known to satisfy.
	checks []*Check
	// copiedColumns and computedColumns are those that are needed, the latter in the order of their evaluation.
	copiedColumns   []int
	computedColumns []computedColumn
}

type columnConversion struct {
	// source is nil for a new column.
	source, target *Column
	origin         *pb.ColumnOrigin
	// keepsFields is set if every row that converts has the same field before and after. keepsValues also requires the same type.
	keepsFields, keepsValues bool
	// keepsOperand is set if an expression that succeeded on the column still does.
	keepsOperand bool
	// mayFail is set if some row may not convert.
	mayFail bool
	// changesSignedness is set if one type is a signed integer and the other an unsigned one.
	changesSignedness bool
	// rejectsChanges is set if MySQL may keep a value that assignment changes.
	rejectsChanges bool
	// assignment converts the source column. It is nil if that is not needed.
	assignment    *compiledExpression
	nullErrorCode sqlerror.Code
}

// NewConversion takes a table that has a Change.
func NewConversion(descriptor *pb.Table) (conversion *Conversion, err error) {
	conversion = &Conversion{hasCurrentRules: descriptor.Change.HasCurrentRules}
	if conversion.Source, err = NewTable(descriptor); err != nil {
		return nil, err
	}
	if conversion.Target, err = NewTable(descriptor.Change.Target); err != nil {
		return nil, err
	}
	for _, index := range descriptor.Change.ListNewIndexes() {
		encoder, err := conversion.Target.NewIndexEncoder(index)
		if err != nil {
			return nil, err
		}
		conversion.NewIndexes = append(conversion.NewIndexes, encoder)
	}
	for columnIndex, origin := range descriptor.Change.Origins {
		if err := conversion.addColumn(columnIndex, origin); err != nil {
			return nil, err
		}
	}
	conversion.setNullErrorCodes()
	conversion.markInPlaceColumns()
	for _, computed := range conversion.Target.generated {
		conversion.addGeneratedColumn(computed)
	}
	if conversion.checks, err = conversion.Target.CompileChecks(); err != nil {
		return nil, err
	}
	conversion.checks = slices.DeleteFunc(conversion.checks, func(check *Check) bool {
		return conversion.keepsInputs(check.violation) &&
			slices.ContainsFunc(descriptor.Checks, func(existing *pb.Check) bool { return existing.IsEnforced && existing.Expression == check.text })
	})
	conversion.selectNeededColumns()
	return conversion, nil
}

func (conversion *Conversion) addColumn(columnIndex int, origin *pb.ColumnOrigin) (err error) {
	conversion.columns = append(conversion.columns, columnConversion{target: conversion.Target.Columns[columnIndex], origin: origin, mayFail: origin.LacksValue})
	column := &conversion.columns[columnIndex]
	if origin.IsComputedDefault {
		computed, err := conversion.Target.compileColumn(columnIndex, column.target.Descriptor.DefaultExpression)
		// compileColumn has pooled no evaluator.
		computed.isDefault = conversion.hasCurrentRules
		conversion.computedColumns = append(conversion.computedColumns, computed)
		return err
	}
	if origin.ColumnIndex < 0 {
		return nil
	}
	column.source = conversion.Source.Columns[origin.ColumnIndex]
	source, target := column.source.Descriptor, column.target.Descriptor
	if target.IsGenerated() {
		return nil
	}
	keepsFields, admitsAll := compareTypes(column.source, column.target)
	if conversion.hasCurrentRules && column.source.Type.Type() == sqltypes.Float32 && !column.source.hasSameType(column.target) && scalar.GetModifiers(column.target.Type).DigitCount > 0 {
		// A DOUBLE(M,D) rounds the exact value of a FLOAT.
		keepsFields, admitsAll = false, false
	}
	column.keepsFields, column.keepsValues = keepsFields && origin.RowIdOffset == 0, column.source.hasSameType(column.target) && origin.RowIdOffset == 0
	column.keepsOperand = keepsOperand(column.source, column.target)
	column.mayFail = !admitsAll || source.IsNullable && !target.IsNullable || target.IsAutoIncrement && !source.IsAutoIncrement
	if admitsAll {
		return nil
	}
	column.changesSignedness = column.source.isInteger() && column.target.isInteger() && source.Kind != target.Kind
	column.assignment, err = compileAssignment(column.source, column.target, conversion.hasCurrentRules)
	return err
}

// setNullErrorCodes follows MySQL, whose error for a NULL depends on whether it copies the table.
func (conversion *Conversion) setNullErrorCodes() {
	code := sqlerror.InvalidNull
	if slices.ContainsFunc(conversion.columns, func(column columnConversion) bool {
		return column.source != nil && !column.source.hasSameType(column.target)
	}) {
		code = sqlerror.DataTruncated
	}
	for columnIndex := range conversion.columns {
		conversion.columns[columnIndex].nullErrorCode = code
	}
}

// markInPlaceColumns sets rejectsChanges, unless MySQL certainly copies the table.
func (conversion *Conversion) markInPlaceColumns() {
	isCopy := !conversion.hasCurrentRules || conversion.Source.Descriptor.Change.IsCopy || slices.ContainsFunc(conversion.columns, func(column columnConversion) bool {
		return column.assignment != nil && !column.keepsFields && !isChangedInPlace(column.source, column.target)
	})
	for columnIndex, column := range conversion.columns {
		conversion.columns[columnIndex].rejectsChanges = !isCopy && column.assignment != nil && isChangedInPlace(column.source, column.target)
	}
}

func (conversion *Conversion) addGeneratedColumn(computed computedColumn) {
	column := &conversion.columns[computed.columnIndex]
	column.keepsValues = column.source != nil && column.source.Descriptor.GenerationExpression == computed.text &&
		column.source.hasSameType(column.target) && conversion.keepsInputs(computed.compiledExpression)
	column.keepsOperand = column.source != nil && column.source.Descriptor.GenerationExpression == computed.text && keepsOperand(column.source, column.target) &&
		!slices.ContainsFunc(computed.columnIndexes, func(columnIndex uint32) bool {
			input := conversion.columns[columnIndex]
			return !input.keepsOperand || !strings.EqualFold(input.source.Descriptor.Name, input.target.Descriptor.Name)
		})
	// As in MySQL, the values of a new virtual column are not validated. The planner relies on NOT NULL, however.
	column.keepsFields = column.keepsValues
	column.mayFail = column.source != nil && !column.keepsOperand || !column.target.Descriptor.IsNullable && (!column.keepsValues || column.source.Descriptor.IsNullable)
	// A typed JSON_VALUE rejects some documents that MySQL accepts, which would fail every read of their rows.
	column.mayFail = column.mayFail || column.source == nil && (sqlparse.HasReturningCall(computed.text) || computed.parsesJSON())
	conversion.computedColumns = append(conversion.computedColumns, computed)
}

// keepsInputs reports whether an expression over Target has the value of the same text over Source.
func (conversion *Conversion) keepsInputs(compiled *compiledExpression) bool {
	return !slices.ContainsFunc(compiled.columnIndexes, func(columnIndex uint32) bool {
		column := conversion.columns[columnIndex]
		return !column.keepsValues || !strings.EqualFold(column.source.Descriptor.Name, column.target.Descriptor.Name)
	})
}

// selectNeededColumns omits, unless the rows are rewritten, the columns on which no failure, new index or new foreign key depends.
func (conversion *Conversion) selectNeededColumns() {
	var inputs []uint32
	for _, check := range conversion.checks {
		inputs = append(inputs, check.violation.columnIndexes...)
	}
	for _, index := range conversion.NewIndexes {
		inputs = append(inputs, index.columnIndexes...)
	}
	for _, key := range conversion.Source.Descriptor.Change.ListUnvalidatedForeignKeys() {
		for _, name := range key.ColumnNames {
			inputs = append(inputs, uint32(conversion.Target.Descriptor.FindColumn(name)))
		}
		if lookup := conversion.Target.FindLookup(key.ColumnNames, false); lookup != nil && lookup.Encoder != nil {
			inputs = append(inputs, lookup.Encoder.columnIndexes...)
		}
	}
	isNeeded := func(columnIndex int) bool {
		return conversion.Source.Descriptor.IsRewriting() || conversion.columns[columnIndex].mayFail || slices.Contains(inputs, uint32(columnIndex))
	}
	for _, computed := range slices.Backward(conversion.computedColumns) {
		if isNeeded(computed.columnIndex) {
			inputs = append(inputs, computed.columnIndexes...)
		}
	}
	conversion.computedColumns = slices.DeleteFunc(conversion.computedColumns, func(computed computedColumn) bool { return !isNeeded(computed.columnIndex) })
	for columnIndex, column := range conversion.columns {
		if isNeeded(columnIndex) && !column.origin.IsComputedDefault && !column.target.Descriptor.IsGenerated() {
			conversion.copiedColumns = append(conversion.copiedColumns, columnIndex)
		}
	}
}

// DependsOnRules reports whether the change of descriptor may convert a row differently with HasCurrentRules and without.
func DependsOnRules(descriptor *pb.Table) (bool, error) {
	var conversions [2]*Conversion
	for index := range conversions {
		variant := descriptor.CloneVT()
		variant.Change.HasCurrentRules = index == 0
		var err error
		if conversions[index], err = NewConversion(variant); err != nil {
			return false, err
		}
	}
	// computedColumns lacks the defaults until the change is marked as a rewrite.
	for columnIndex, column := range conversions[0].columns {
		if column.origin.IsComputedDefault {
			computed, err := conversions[0].Target.compileColumn(columnIndex, column.target.Descriptor.DefaultExpression)
			if err != nil || computed.dependsOnRules() {
				return true, err
			}
		}
	}
	return !slices.EqualFunc(conversions[0].columns, conversions[1].columns, func(current, earlier columnConversion) bool {
		return current.keepsFields == earlier.keepsFields && current.rejectsChanges == earlier.rejectsChanges &&
			(current.assignment == nil) == (earlier.assignment == nil) && (current.assignment == nil || current.assignment.text == earlier.assignment.text)
	}), nil
}

// MayRejectRows reports whether a row of Source may violate a type or a constraint of Target.
func (conversion *Conversion) MayRejectRows() bool {
	return len(conversion.checks) > 0 || slices.ContainsFunc(conversion.columns, func(column columnConversion) bool { return column.mayFail })
}

// FindRewrittenColumn returns a column of Target whose values the tuples of Source do not hold, or nil.
func (conversion *Conversion) FindRewrittenColumn() *pb.Column {
	for columnIndex, column := range conversion.columns {
		target := column.target.Descriptor
		isInPlace := column.keepsFields && conversion.Source.Descriptor.GetFieldIndex(int(column.origin.ColumnIndex)) == conversion.Target.Descriptor.GetFieldIndex(columnIndex)
		if !target.IsVirtual && !isInPlace && (column.source != nil || column.origin.IsComputedDefault || target.IsGenerated()) {
			return target
		}
	}
	return nil
}

// KeepsKey reports whether every row has the same bytes in parts of Target as in sourceParts of Source.
func (conversion *Conversion) KeepsKey(sourceParts, parts []*KeyPart) bool {
	return slices.EqualFunc(sourceParts, parts, func(sourcePart, part *KeyPart) bool {
		return part.HasSameBytes(sourcePart.Part) && conversion.keepsPartFields(sourcePart, part)
	})
}

func (conversion *Conversion) keepsPartFields(sourcePart, part *KeyPart) bool {
	if sourcePart.IsExpression() || part.IsExpression() {
		return sourcePart.Descriptor.Expression == part.Descriptor.Expression && sourcePart.expression.encoding == part.expression.encoding && conversion.keepsInputs(part.expression)
	}
	column := conversion.columns[part.Descriptor.ColumnIndex]
	return column.source == sourcePart.Column && column.keepsFields
}

// keepsDistinctValues reports true only if rows that differ in sourceParts also differ in parts, and have NULL in the same ones.
func (conversion *Conversion) keepsDistinctValues(sourceParts, parts []*KeyPart) bool {
	return !slices.ContainsFunc(sourceParts, func(sourcePart *KeyPart) bool {
		return !slices.ContainsFunc(parts, func(part *KeyPart) bool {
			isIntegerCopy := !part.IsExpression() && conversion.columns[part.Descriptor.ColumnIndex].source == sourcePart.Column &&
				sourcePart.Column.isInteger() && part.Column.isInteger() && !part.Column.Descriptor.IsGenerated()
			return isIntegerCopy || conversion.keepsPartFields(sourcePart, part) && part.IsAsDistinctiveAs(sourcePart.Part)
		})
	})
}

// MayMergeRows reports whether two rows of Source may have the same primary key in Target.
func (conversion *Conversion) MayMergeRows() bool {
	return !conversion.keepsDistinctValues(conversion.Source.PrimaryKey, conversion.Target.PrimaryKey)
}

// ListUnprovenIndexes returns the new unique indexes whose uniqueness does not follow from an index of Source.
func (conversion *Conversion) ListUnprovenIndexes() (indexes []*pb.Index) {
	source := conversion.Source
	for _, encoder := range conversion.NewIndexes {
		if encoder.Descriptor.IsUnique && !slices.ContainsFunc(source.Descriptor.Indexes, func(index *pb.Index) bool {
			if !index.IsUnique || index.State != pb.IndexState_INDEX_STATE_PUBLIC || source.Descriptor.FindUnverifiedIndex(index) != nil {
				return false
			}
			sourceParts, err := source.makeKeyParts(index)
			return err == nil && conversion.keepsDistinctValues(sourceParts, encoder.Parts)
		}) {
			indexes = append(indexes, encoder.Descriptor)
		}
	}
	return indexes
}
