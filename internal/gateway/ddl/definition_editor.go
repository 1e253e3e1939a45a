package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// definitionEditor applies the clauses of an ALTER TABLE to a copy of its table, in MySQL's order: a clause names an existing
// object by its old name, and a position or a new object by the new names.
type definitionEditor struct {
	ctx            *sql.Context
	statement      *sqlparse.Statement
	declared       *declarations
	source, target *pb.Table
	// successors has, for each column of source, that of target or nil.
	successors []*pb.Column
	// recordsDroppedDefaults is set if the cluster version has clusterversion.DroppedDefaults.
	recordsDroppedDefaults bool
}

func (editor *definitionEditor) listTreeClauses() []*ast.DDL {
	return editor.statement.Tree.(*ast.AlterTable).Statements
}

func (editor *definitionEditor) applyClauses() (*pb.TableChange, error) {
	for _, applyStep := range []func() error{
		editor.changeConstraints, editor.changeExistingIndexes, editor.changeColumns, editor.changeDefaults, editor.changeOptions, editor.checkDependencies,
		editor.moveKeyParts, editor.moveForeignKeys, editor.updateDigitLimits, editor.addExpressions, editor.addNewKeys, editor.addNewForeignKeys, editor.changePartitioning,
	} {
		if err := applyStep(); err != nil {
			return nil, err
		}
	}
	if err := checkDefinition(editor.target); err != nil {
		return nil, err
	}
	editor.assignFields()
	editor.changeCounter()
	origins, err := editor.listOrigins()
	if err == nil {
		err = editor.checkMissingValues()
	}
	return &pb.TableChange{Target: editor.target, Origins: origins, IsCopy: editor.statement.Alteration.Algorithm == "COPY"}, err
}

func (editor *definitionEditor) changeConstraints() error {
	target := editor.target
	for _, name := range editor.statement.Alteration.DroppedForeignKeys {
		if err := editor.dropForeignKey(name); err != nil {
			return err
		}
	}
	for _, clause := range editor.statement.Alteration.Constraints {
		isForeignKey := !clause.IsCheck && findForeignKey(target, clause.Name) >= 0
		position := slices.IndexFunc(target.Checks, func(check *pb.Check) bool { return strings.EqualFold(check.Name, clause.Name) })
		isKey := !clause.IsCheck && (target.FindIndex(clause.Name).GetIsUnique() || strings.EqualFold(clause.Name, accesspath.PrimaryKeyName) && editor.hasPrimaryKey())
		switch {
		case isKey && position >= 0, isForeignKey && (isKey || position >= 0):
			return sqlerror.AmbiguousConstraint.New("Table has multiple constraints with the name '%s'. Use constraint specific clause", clause.Name)
		case (isKey || isForeignKey) && !clause.IsDrop:
			return sqlerror.NewNotSupported("ALTER CONSTRAINT for the key %s", clause.Name)
		case isForeignKey:
			_ = editor.dropForeignKey(clause.Name) // It exists.
		case isKey:
			editor.dropKey(clause.Name)
		case position < 0 && clause.IsCheck:
			return sqlerror.UnknownCheck.New("Check constraint '%s' is not found in the table", clause.Name)
		case position < 0:
			return sqlerror.UnknownConstraint.New("Constraint '%s' does not exist", clause.Name)
		case clause.IsDrop:
			target.Checks = slices.Delete(target.Checks, position, position+1)
		default:
			target.Checks[position].IsEnforced = clause.IsEnforced
		}
	}
	return nil
}

func (editor *definitionEditor) changeOptions() error {
	target, declared := editor.target, editor.declared
	if target.Collation = declared.definition.Collation; declared.hasOption("comment") {
		target.Comment = declared.definition.Comment
	}
	for _, column := range target.Columns {
		if editor.statement.Alteration.ConvertsColumns && column.Collation != "" {
			if err := convertCharacterSet(column, target.Collation); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertCharacterSet enlarges a TEXT so that it holds as many characters as before.
func convertCharacterSet(column *pb.Column, collationName string) error {
	previous, err := rowcodec.NewColumn(column)
	if err != nil {
		return err
	}
	column.Collation = collationName
	converted, err := rowcodec.NewColumn(column)
	if err != nil {
		return sqlerror.NewNotSupported("CONVERT TO the collation %s for column %s; use MODIFY", collationName, column.Name)
	}
	if types.IsTextBlob(previous.Type) {
		text := previous.Type.(sql.StringType)
		length := strconv.AppendInt(nil, text.MaxByteLength()/text.CharacterSet().MaxLength(), 10)
		column.SqlType = "tinytext"
		resizeTextColumn(column, ast.ColumnType{Type: "text", Length: ast.NewIntVal(length)}, converted.Type)
	}
	return scalar.CheckCollation(scalar.GetTextCollation(converted.Type))
}

// checkDependencies rejects the drop or the rename of a column that an expression reads. A CHECK on only that column is dropped with it.
func (editor *definitionEditor) checkDependencies() (err error) {
	source, target := editor.source, editor.target
	checkExpression := func(text string, code sqlerror.Code, owner string) {
		for _, columnIndex := range listReadColumns(source, text) {
			if name := source.Columns[columnIndex].Name; !strings.EqualFold(editor.successors[columnIndex].GetName(), name) {
				err = cmp.Or(err, code.New("Column '%s' cannot be dropped or renamed, because %s uses it", name, owner))
			}
		}
	}
	for _, column := range target.Columns {
		checkExpression(column.GenerationExpression, sqlerror.GeneratedColumnDependency, "the generated column "+column.Name)
		checkExpression(column.DefaultExpression, sqlerror.DefaultDependency, "the default of column "+column.Name)
	}
	for _, index := range target.Indexes {
		for _, part := range index.Parts {
			checkExpression(part.Expression, sqlerror.IndexExpressionDependency, "an expression of index "+index.Name)
		}
	}
	target.Checks = slices.DeleteFunc(target.Checks, func(check *pb.Check) bool {
		columnIndexes := listReadColumns(source, check.Expression)
		return len(columnIndexes) == 1 && editor.successors[columnIndexes[0]] == nil
	})
	for _, check := range target.Checks {
		checkExpression(check.Expression, sqlerror.CheckDependency, "the check constraint "+check.Name)
	}
	return err
}

// updateDigitLimits applies scalar.UpdateDigitLimits to the expressions that the statement keeps.
func (editor *definitionEditor) updateDigitLimits() error {
	sourceColumns, sourceErr := describeColumns(editor.source)
	targetColumns, targetErr := describeColumns(editor.target)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	updateText := func(text *string, keepsSpelling, isPrinted bool) {
		if strings.Contains(*text, "/") || isPrinted && *text != "" {
			*text = scalar.UpdateDigitLimits(editor.ctx, sqlparse.Printer{KeepsSpelling: keepsSpelling}, *text, sourceColumns, targetColumns, isPrinted)
		}
	}
	for columnIndex, column := range editor.target.Columns {
		updateText(&column.GenerationExpression, true, types.IsText(targetColumns[columnIndex].Type))
	}
	for _, check := range editor.target.Checks {
		updateText(&check.Expression, false, false)
	}
	for _, index := range editor.target.Indexes {
		for _, part := range index.Parts {
			updateText(&part.Expression, true, false)
		}
	}
	return nil
}

func (editor *definitionEditor) addExpressions() error {
	target, existingCount := editor.target, len(editor.target.Checks)
	if err := editor.declared.expressions.addToDefinition(editor.ctx, target); err != nil {
		return err
	}
	for position := existingCount; position < len(target.Checks); position++ {
		name := target.Checks[position].Name
		if slices.ContainsFunc(target.Checks[:position], func(other *pb.Check) bool { return strings.EqualFold(other.Name, name) }) {
			return sqlerror.DuplicateCheckName.New("Duplicate check constraint name '%s'", name)
		}
	}
	return editor.addTruncations()
}

// addTruncations applies addTruncation to the generated columns whose operands the statement makes floating-point.
// It rejects the opposite change, because the stored text does not show whether the user wrote the truncation.
func (editor *definitionEditor) addTruncations() error {
	sourceColumns, sourceErr := describeColumns(editor.source)
	targetColumns, targetErr := describeColumns(editor.target)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	for sourceIndex, column := range editor.successors {
		source := editor.source.Columns[sourceIndex]
		if !source.IsGenerated() || column.GetGenerationExpression() == "" {
			continue
		}
		if !slices.Contains(editor.declared.expressions.columns, column) && hasTruncation(editor.ctx, source, sourceColumns) && !hasTruncation(editor.ctx, column, targetColumns) {
			return sqlerror.NewNotSupported("changing the floating-point operand of the generated column %s, which is stored as %.80s; MODIFY that column in the same statement", column.Name, column.GenerationExpression)
		}
		if addTruncation(editor.ctx, source, sourceColumns) == source.GenerationExpression {
			column.GenerationExpression = addTruncation(editor.ctx, column, targetColumns)
		}
	}
	return nil
}

func (editor *definitionEditor) changePartitioning() error {
	if editor.statement.Alteration.RemovesPartitioning {
		if editor.target.ShardCount == 0 {
			return sqlerror.NotPartitioned.New("Partition management on a not partitioned table is not possible")
		}
		editor.target.ShardCount = 0
	}
	return applyPartitioning(editor.target, editor.statement.Partitioning)
}

// changeCounter keeps the AUTO_INCREMENT counter, unless the statement sets it or moves it to another column.
func (editor *definitionEditor) changeCounter() {
	source, target := editor.source, editor.target
	target.SequenceId = cmp.Or(source.SequenceId, uint64(source.KeyspaceId))
	columnIndex := slices.IndexFunc(source.Columns, (*pb.Column).GetIsAutoIncrement)
	if editor.declared.hasOption("auto_increment") || columnIndex < 0 || !editor.successors[columnIndex].GetIsAutoIncrement() {
		target.SequenceId, target.MinAutoIncrement = 0, editor.declared.autoIncrement
	}
}
