package ddl

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

func (editor *definitionEditor) makeUnknownColumnError(name string) error {
	return sqlerror.UnknownColumn.New("Unknown column '%s' in '%s'", name, editor.source.Name)
}

func makeDuplicateColumnError(name string) error {
	return sqlerror.DuplicateColumn.New("Duplicate column name '%s'", name)
}

// checkRepeatedNames rejects two clauses for one column.
func (editor *definitionEditor) checkRepeatedNames() error {
	isChanged, isDefined := map[string]bool{}, map[string]bool{}
	for _, clause := range editor.statement.Alteration.Columns {
		switch oldName, newName := strings.ToLower(clause.OldName), strings.ToLower(clause.NewName); {
		case newName == "":
		case isChanged[oldName]:
			return editor.makeUnknownColumnError(clause.OldName)
		case isDefined[newName]:
			return makeDuplicateColumnError(clause.NewName)
		default:
			isChanged[oldName], isDefined[newName] = oldName != "", true
		}
	}
	return nil
}

// changeColumns first replaces and drops the existing columns, and then adds and moves columns in the order of their clauses.
func (editor *definitionEditor) changeColumns() (err error) {
	target, clauses := editor.target, editor.statement.Alteration.Columns
	editor.successors = slices.Clone(target.Columns)
	columns := make([]*pb.Column, len(clauses))
	for _, isDrop := range []bool{true, false} {
		for position, clause := range clauses {
			if isDrop == (clause.NewName == "") && err == nil {
				columns[position], err = editor.replaceColumn(clause)
			}
		}
	}
	target.Columns = slices.DeleteFunc(slices.Clone(editor.successors), func(column *pb.Column) bool { return column == nil || column.IsHidden })
	for position := 0; position < len(clauses) && err == nil; position++ {
		err = editor.moveColumn(clauses[position], columns[position])
	}
	if err != nil {
		return err
	}
	for columnIndex, column := range target.Columns {
		if target.FindColumn(column.Name) != columnIndex {
			return makeDuplicateColumnError(column.Name)
		}
	}
	if len(target.Columns) == 0 {
		return sqlerror.AllColumnsDropped.New("You can't delete all columns with ALTER TABLE; use DROP TABLE instead")
	}
	return checkColumnCount(len(target.Columns))
}

// replaceColumn returns the column that a clause defines, or nil for a drop.
func (editor *definitionEditor) replaceColumn(clause sqlparse.ColumnClause) (column *pb.Column, err error) {
	if clause.DefinitionIndex >= 0 {
		column = editor.declared.definition.Columns[clause.DefinitionIndex]
	}
	if clause.OldName == "" {
		return column, nil
	}
	sourceIndex := editor.source.FindColumn(clause.OldName)
	switch isAvailable := sourceIndex >= 0 && editor.successors[sourceIndex] == editor.target.Columns[sourceIndex]; {
	case !isAvailable && clause.NewName == "":
		return nil, sqlerror.KeyNotDropped.New("Can't DROP '%s'; check that column/key exists", clause.OldName)
	case !isAvailable:
		return nil, editor.makeUnknownColumnError(clause.OldName)
	case column != nil:
		declared := editor.declared.expressions.declaredTypes[clause.DefinitionIndex]
		if isVirtual := declared.GeneratedExpr != nil && !bool(declared.Stored); isVirtual != editor.source.Columns[sourceIndex].IsVirtual {
			return nil, sqlerror.GeneratedColumnMisused.New("'Changing the STORED status' is not supported for the generated column %s", clause.OldName)
		}
	case clause.NewName != "":
		column = editor.source.Columns[sourceIndex].CloneVT()
		column.Name, err = clause.NewName, sqlparse.CheckIdentifier(clause.NewName)
	}
	editor.successors[sourceIndex] = column
	return column, err
}

func (editor *definitionEditor) moveColumn(clause sqlparse.ColumnClause, column *pb.Column) error {
	if clause.OldName != "" && !clause.IsFirst && clause.PredecessorName == "" {
		return nil
	}
	target := editor.target
	target.Columns = slices.DeleteFunc(target.Columns, func(other *pb.Column) bool { return other == column })
	columnIndex := len(target.Columns)
	if clause.IsFirst {
		columnIndex = 0
	} else if clause.PredecessorName != "" {
		if columnIndex = target.FindColumn(clause.PredecessorName) + 1; columnIndex == 0 {
			return editor.makeUnknownColumnError(clause.PredecessorName)
		}
	}
	target.Columns = slices.Insert(target.Columns, columnIndex, column)
	return nil
}

// changeDefaults applies DROP DEFAULT, and leaves SET DEFAULT to addExpressions.
func (editor *definitionEditor) changeDefaults() error {
	expressions := &editor.declared.expressions
	for _, clause := range editor.listTreeClauses() {
		if clause.DefaultSpec == nil {
			continue
		}
		name := clause.DefaultSpec.Column.String()
		sourceIndex := editor.source.FindColumn(name)
		if sourceIndex < 0 || slices.Contains(expressions.columns, editor.successors[sourceIndex]) ||
			slices.ContainsFunc(editor.statement.Alteration.Columns, func(other sqlparse.ColumnClause) bool { return strings.EqualFold(other.OldName, name) }) {
			return editor.makeUnknownColumnError(name)
		}
		column := editor.successors[sourceIndex]
		if column.DefaultExpression = ""; clause.DefaultSpec.Value != nil && column.IsGenerated() {
			return sqlerror.WrongUsage.New("Incorrect usage of DEFAULT and generated column %s", name)
		}
		// As in MySQL, an ENUM always has an implicit default.
		column.LacksDefault = editor.recordsDroppedDefaults && clause.DefaultSpec.Value == nil &&
			column.IsNullable && !column.IsGenerated() && column.Kind != pb.ColumnKind_COLUMN_KIND_ENUM
		expressions.columns, expressions.declaredTypes = append(expressions.columns, column), append(expressions.declaredTypes, ast.ColumnType{Default: clause.DefaultSpec.Value})
	}
	return nil
}

// assignFields gives each column its previous field, or one that no tuple of the table has.
func (editor *definitionEditor) assignFields() {
	source, target := editor.source, editor.target
	target.FieldCount = uint32(source.CountFields())
	isInOrder := true
	for columnIndex, column := range target.Columns {
		if sourceIndex := slices.Index(editor.successors, column); sourceIndex >= 0 {
			column.FieldIndex, column.MissingValue = uint32(source.GetFieldIndex(sourceIndex)), source.Columns[sourceIndex].MissingValue
		} else {
			column.FieldIndex = target.FieldCount
			target.FieldCount++
		}
		isInOrder = isInOrder && int(column.FieldIndex) == columnIndex
	}
	if isInOrder && int(target.FieldCount) == len(target.Columns) {
		target.FieldCount = 0
	}
}

func (editor *definitionEditor) listOrigins() (origins []*pb.ColumnOrigin, err error) {
	for _, column := range editor.target.Columns {
		origin := &pb.ColumnOrigin{ColumnIndex: int32(slices.Index(editor.successors, column))}
		switch origins = append(origins, origin); {
		case origin.ColumnIndex >= 0 || column.IsGenerated():
		case column.IsAutoIncrement:
			if origin.ColumnIndex = int32(slices.IndexFunc(editor.source.Columns, (*pb.Column).GetIsHidden)); origin.ColumnIndex < 0 || editor.successors[origin.ColumnIndex] != nil {
				return nil, sqlerror.NewNotSupported("ADD COLUMN %s with AUTO_INCREMENT, unless the statement gives the table its first primary key", column.Name)
			}
			origin.RowIdOffset = max(editor.declared.autoIncrement, 1) - 1
		default:
			if err := editor.chooseMissingValue(column, origin); err != nil {
				return nil, err
			}
		}
		// A job computes its values in UTC.
		if scalar.GetTimeZone(editor.ctx) != nil && (origin.IsComputedDefault || origin.ColumnIndex >= 0 && isTimestamp(column) != isTimestamp(editor.source.Columns[origin.ColumnIndex])) {
			return nil, sqlerror.NewNotSupported("computing or converting the column %s outside UTC; SET time_zone = '+00:00', or fill a new column with UPDATE", column.Name)
		}
	}
	return origins, nil
}

func isTimestamp(column *pb.Column) bool { return strings.HasPrefix(column.SqlType, "timestamp") }

// chooseMissingValue decides what the existing rows have in a new column.
func (editor *definitionEditor) chooseMissingValue(column *pb.Column, origin *pb.ColumnOrigin) error {
	codec, err := rowcodec.NewColumn(column)
	if err != nil {
		return err
	}
	var value any
	switch {
	case scalar.IsZeroDateDefault(column.DefaultExpression, codec.Type):
		value = codec.Type.Zero()
	case column.DefaultExpression != "":
		value, origin.IsComputedDefault, err = editor.evaluateDefault(codec)
	case column.IsNullable:
	case column.Kind == pb.ColumnKind_COLUMN_KIND_JSON:
		value = types.JSONDocument{}
	case column.Kind == pb.ColumnKind_COLUMN_KIND_ENUM:
		value = uint16(1)
	default:
		mode := sql.LoadSqlMode(editor.ctx)
		value, origin.LacksValue = codec.Type.Zero(), column.Kind == pb.ColumnKind_COLUMN_KIND_DATETIME && codec.Type.Type() != sqltypes.Timestamp && mode.Strict() && mode.ModeEnabled("NO_ZERO_DATE")
	}
	if err == nil && value != nil {
		column.MissingValue, err = codec.AppendField(editor.ctx, nil, value)
	}
	return err
}

// checkMissingValues keeps every row within what the restore of a dump can write.
func (editor *definitionEditor) checkMissingValues() error {
	countBytes := func(table *pb.Table) (byteCount int) {
		for _, column := range table.Columns {
			byteCount += len(keys.AppendField(nil, column.MissingValue))
		}
		return byteCount
	}
	const limitBytes = keys.MaxRestoredValueBytes - keys.MaxValueBytes
	if byteCount := countBytes(editor.target); byteCount > max(limitBytes, countBytes(editor.source)) {
		return sqlerror.RowTooLarge.New("Row size too large: the added columns of table %s would give each row %d bytes (limit %d); add the column without a default, and UPDATE the rows",
			editor.source.Name, byteCount, limitBytes)
	}
	return nil
}

// evaluateDefault returns the default of a column, unless it depends on the row.
func (editor *definitionEditor) evaluateDefault(column *rowcodec.Column) (value any, dependsOnRow bool, err error) {
	name, text := column.Descriptor.Name, column.Descriptor.DefaultExpression
	ctx := scalar.WithStoredDefaultSettings(editor.ctx, text, column.Type)
	columns, err := describeColumns(editor.target)
	if err != nil {
		return nil, false, err
	}
	bound, err := scalar.BindText(ctx, text, columns)
	if err != nil {
		return nil, false, err
	}
	if dependsOnRow = len(listReadColumns(editor.target, text)) > 0; scalar.IsVolatile(ctx, bound) || dependsOnRow && !scalar.IsDeterministic(ctx, bound) {
		return nil, false, sqlerror.NewNotSupported("ADD COLUMN %s with the nondeterministic default %.80s; add the column, then SET DEFAULT and UPDATE the rows", name, text)
	}
	if bound, err = scalar.NewAssignment(ctx, bound, name, column.Type); err != nil || dependsOnRow {
		return nil, true, err
	}
	if value, err = bound.Eval(ctx, nil); err == nil && value == nil && !column.Descriptor.IsNullable {
		err = sql.ErrInsertIntoNonNullableProvidedNull.New(name)
	}
	return value, false, err
}
