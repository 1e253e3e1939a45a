package ddl

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

var referentialActions = map[ast.ReferenceAction]pb.ReferentialAction{
	ast.Restrict: pb.ReferentialAction_REFERENTIAL_ACTION_RESTRICT, ast.Cascade: pb.ReferentialAction_REFERENTIAL_ACTION_CASCADE,
	ast.SetNull: pb.ReferentialAction_REFERENTIAL_ACTION_SET_NULL, ast.SetDefault: pb.ReferentialAction_REFERENTIAL_ACTION_SET_DEFAULT,
}

func checksForeignKeys(ctx *sql.Context) bool {
	return ctx.Session.(sqltable.Session).ChecksForeignKeys()
}

// allowOrphans returns the context for a creation, a drop or a truncation.
func allowOrphans(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(catalog.WithOrphanPolicy(ctx.Context, !checksForeignKeys(ctx)))
}

func findForeignKey(table *pb.Table, name string) int {
	return slices.IndexFunc(table.ForeignKeys, func(key *pb.ForeignKey) bool { return strings.EqualFold(key.Name, name) })
}

// extractForeignKeys removes the foreign keys from spec.
func extractForeignKeys(spec *ast.TableSpec) (extracted []*ast.ConstraintDefinition) {
	spec.Constraints = slices.DeleteFunc(spec.Constraints, func(constraint *ast.ConstraintDefinition) bool {
		_, isForeignKey := constraint.Details.(*ast.ForeignKeyDefinition)
		if isForeignKey {
			extracted = append(extracted, constraint)
		}
		return isForeignKey
	})
	return extracted
}

// addForeignKeys adds constraints, with NeedsValidation, and their implicit indexes to a table that has all its other keys.
func addForeignKeys(ctx *sql.Context, table *pb.Table, constraints []*ast.ConstraintDefinition, lastNumber int) error {
	for _, constraint := range constraints {
		details := constraint.Details.(*ast.ForeignKeyDefinition)
		key := &pb.ForeignKey{
			Name: constraint.Name, OnDelete: referentialActions[details.OnDelete], OnUpdate: referentialActions[details.OnUpdate], NeedsValidation: true,
			Parent: &pb.TableName{Database: cmp.Or(details.ReferencedTable.DbQualifier.String(), table.Database), Name: details.ReferencedTable.Name.String()},
		}
		if key.Name == "" {
			lastNumber++
			key.Name = pb.MakeConstraintName(table.Name, pb.ForeignKeyNameInfix, strconv.Itoa(lastNumber))
		}
		if len(details.Source) != len(details.ReferencedColumns) {
			return sqlerror.WrongForeignKey.New("Incorrect foreign key definition for '%s': Key reference and table reference don't match", key.Name)
		}
		if findForeignKey(table, key.Name) >= 0 {
			return makeDuplicateForeignKeyError(key)
		}
		err := cmp.Or(sqlparse.CheckIdentifier(key.Name), sqlparse.CheckIdentifier(key.Parent.Database), sqlparse.CheckIdentifier(key.Parent.Name))
		if err = cmp.Or(err, addImplicitIndex(ctx, table, cmp.Or(constraint.Name, details.Index), details.Source)); err != nil {
			return err
		}
		for position, name := range details.Source {
			key.ColumnNames = append(key.ColumnNames, table.Columns[table.FindColumn(name.String())].Name)
			key.ParentColumnNames = append(key.ParentColumnNames, details.ReferencedColumns[position].String())
		}
		table.ForeignKeys = append(table.ForeignKeys, key)
	}
	if len(table.ForeignKeys) > pb.MaxIndexCount {
		return sqlerror.TooManyKeys.New("Too many foreign keys specified; max %d allowed", pb.MaxIndexCount)
	}
	slices.SortFunc(table.ForeignKeys, func(left, right *pb.ForeignKey) int {
		return strings.Compare(strings.ToUpper(left.Name), strings.ToUpper(right.Name))
	})
	for _, key := range table.ForeignKeys {
		required := &pb.Index{}
		for _, name := range key.ColumnNames {
			if err := checkReferencingColumn(table, key, table.FindColumn(name)); err != nil {
				return err
			}
			required.Parts = append(required.Parts, &pb.KeyPart{ColumnIndex: uint32(table.FindColumn(name))})
		}
		if !required.IsPrefixOf(table.PrimaryKey) && !slices.ContainsFunc(table.Indexes, func(index *pb.Index) bool { return required.IsPrefixOf(index.Parts) }) {
			return rowcodec.MakeMissingIndexError(table, key)
		}
	}
	return nil
}

func makeDuplicateForeignKeyError(key *pb.ForeignKey) error {
	return sqlerror.DuplicateForeignKeyName.New("Duplicate foreign key constraint name '%s'", key.Name)
}

// checkReferencingColumn has MySQL's rules, under which an action never has to evaluate a CHECK or a stored generated column.
func checkReferencingColumn(table *pb.Table, key *pb.ForeignKey, columnIndex int) error {
	const setNull = pb.ReferentialAction_REFERENTIAL_ACTION_SET_NULL
	column, isAssigned := table.Columns[columnIndex], key.OnDelete == setNull || key.OnUpdate.ChangesChildren()
	readsColumn := func(text string) bool { return slices.Contains(listReadColumns(table, text), columnIndex) }
	checkIndex := slices.IndexFunc(table.Checks, func(check *pb.Check) bool { return readsColumn(check.Expression) })
	switch {
	case column.IsVirtual:
		return sqlerror.VirtualForeignKey.New("Foreign key '%s' uses virtual column '%s' which is not supported.", key.Name, column.Name)
	case strings.HasSuffix(column.SqlType, "text") || strings.HasSuffix(column.SqlType, "blob"):
		return sqlerror.KeyWithoutLength.New("BLOB/TEXT column '%s' cannot be used in the foreign key '%s'", column.Name, key.Name)
	case column.IsGenerated() && isAssigned:
		return sqlerror.GeneratedForeignKey.New("Cannot define foreign key '%s' with SET NULL or ON UPDATE CASCADE on the generated column '%s'", key.Name, column.Name)
	case !column.IsNullable && (key.OnDelete == setNull || key.OnUpdate == setNull):
		return sqlerror.ForeignKeyColumnNotNull.New("Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL", column.Name, key.Name)
	case checkIndex >= 0 && isAssigned:
		return sqlerror.CheckOnForeignKey.New("Column '%s' cannot be used in a check constraint '%s': needed in a foreign key constraint '%s' referential action.",
			column.Name, table.Checks[checkIndex].Name, key.Name)
	case (isAssigned || key.OnDelete.ChangesChildren()) && slices.ContainsFunc(table.Columns, func(other *pb.Column) bool { return !other.IsVirtual && readsColumn(other.GenerationExpression) }):
		return sqlerror.ForeignKeyNotAdded.New("Cannot add foreign key constraint '%s' with CASCADE or SET NULL: a stored generated column reads '%s'", key.Name, column.Name)
	}
	return nil
}

// resolveParents checks the new foreign keys of table against the other tables, and adopts the parents' spelling. It clears
// NeedsValidation unless validatesRows is set.
func (change *Change) resolveParents(ctx *sql.Context, table *pb.Table, validatesRows bool) error {
	added := (&pb.TableChange{Target: table}).ListUnvalidatedForeignKeys()
	if len(added) == 0 {
		return nil
	}
	if err := change.RequireFeature(ctx, clusterversion.ForeignKeys); err != nil {
		return err
	}
	if err := change.Catalog.CheckForeignKeyNames(ctx, table, added); err != nil {
		return err
	}
	for _, key := range added {
		if err := change.resolveParent(ctx, table, key); err != nil {
			return err
		}
		key.NeedsValidation = validatesRows
	}
	return nil
}

func (change *Change) resolveParent(ctx *sql.Context, child *pb.Table, key *pb.ForeignKey) error {
	err := cmp.Or(checkNotReserved(key.Parent.Database), change.checkPrivilege(ctx, makeTableRequirement(key.Parent.Database, key.Parent.Name, ast.AuthType_FOREIGN_KEY)))
	parent := catalog.Table{Table: child}
	if err == nil && !catalog.IsSameTable(key.Parent, child.GetTableName()) {
		parent, err = change.Catalog.GetTable(ctx, key.Parent.Database, key.Parent.Name)
	}
	switch isMissing := errors.Is(err, catalog.ErrTableNotFound); {
	case isMissing && checksForeignKeys(ctx):
		return sqlerror.MissingParentTable.New("Failed to open the referenced table '%s'", key.Parent.Name)
	case isMissing:
		return nil
	case err != nil:
		return err
	}
	key.Parent = parent.GetTableName()
	for position, name := range key.ParentColumnNames {
		if columnIndex := parent.FindColumn(name); columnIndex >= 0 {
			key.ParentColumnNames[position] = parent.Columns[columnIndex].Name
		}
	}
	return nil
}
