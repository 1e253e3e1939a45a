package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

func (editor *definitionEditor) dropForeignKey(name string) error {
	position := findForeignKey(editor.target, name)
	if position < 0 {
		return sqlerror.KeyNotDropped.New("Can't DROP '%s'; check that column/key exists", name)
	}
	editor.target.ForeignKeys = slices.Delete(editor.target.ForeignKeys, position, position+1)
	return nil
}

// moveForeignKeys makes the remaining foreign keys name the columns of the target.
func (editor *definitionEditor) moveForeignKeys() error {
	renameColumns := func(key *pb.ForeignKey, names []string, code sqlerror.Code) error {
		for position, name := range names {
			successor := editor.successors[editor.source.FindColumn(name)]
			if successor == nil {
				return code.New("Cannot drop column '%s': needed in a foreign key constraint '%s'", name, key.Name)
			}
			names[position] = successor.Name
		}
		return nil
	}
	for _, key := range editor.target.ForeignKeys {
		err := renameColumns(key, key.ColumnNames, sqlerror.ForeignKeyColumnNotDropped)
		if err == nil && catalog.IsSameTable(key.Parent, editor.source.GetTableName()) {
			err = renameColumns(key, key.ParentColumnNames, sqlerror.ReferencedColumnNotDropped)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (editor *definitionEditor) addNewForeignKeys() error {
	lastNumber := findLastNumber(editor.source.ForeignKeys, editor.source.Name+pb.ForeignKeyNameInfix)
	return addForeignKeys(editor.ctx, editor.target, editor.declared.foreignKeys, lastNumber)
}

// checkForeignKeyValues rejects new values in the columns of the table's own foreign keys, which no validation would cover.
// Until the switch, a new reference to the table itself is enforced with the existing unique key.
// With forbidsOrphans, an existing one must also keep its comparison. NewForeignKey ensures that between two tables.
func checkForeignKeyValues(conversion *rowcodec.Conversion, forbidsOrphans bool) error {
	source := conversion.Source.Descriptor
	for _, key := range conversion.Target.Descriptor.ForeignKeys {
		isSelfReference := catalog.IsSameTable(key.Parent, source.GetTableName())
		if key.NeedsValidation {
			if isSelfReference && !keepsReferencedKey(conversion, key) {
				return sqlerror.NewNotSupported("adding the foreign key %s together with a change of the key that it references; use separate statements", key.Name)
			}
			continue
		}
		for _, column := range source.Columns {
			successor, keepsFields := conversion.FindSuccessor(column.Name)
			keepsMatches := keepsFields && (!isSelfReference || !forbidsOrphans || hasSameComparison(column, successor))
			if successor != nil && !keepsMatches && (slices.Contains(key.ColumnNames, successor.Name) || isSelfReference && slices.Contains(key.ParentColumnNames, successor.Name)) {
				return sqlerror.ForeignKeyColumnNotChanged.New("Cannot change column '%s': used in a foreign key constraint '%s'", column.Name, key.Name)
			}
		}
	}
	return nil
}

func keepsReferencedKey(conversion *rowcodec.Conversion, key *pb.ForeignKey) bool {
	return conversion.Source.FindLookup(key.ParentColumnNames, true) != nil && !slices.ContainsFunc(key.ParentColumnNames, func(name string) bool {
		successor, keepsFields := conversion.FindSuccessor(name)
		source := conversion.Source.Descriptor
		return !keepsFields || !strings.EqualFold(successor.Name, name) || !hasSameComparison(source.Columns[source.FindColumn(name)], successor)
	})
}

// hasSameComparison takes columns with equal fields. A collation of utf8mb3 has the weights of its namesake of utf8mb4.
func hasSameComparison(column, successor *pb.Column) bool {
	return column.Kind != pb.ColumnKind_COLUMN_KIND_TEXT || strings.Replace(column.Collation, "utf8mb3", "utf8mb4", 1) == strings.Replace(successor.Collation, "utf8mb3", "utf8mb4", 1)
}

// prepareForeignKeys checks a change against the related tables. It returns those that reference a renamed column, and so must join the switch.
func (change *Change) prepareForeignKeys(ctx *sql.Context, table catalog.Table, tableChange *pb.TableChange, needsJob bool) (joining []catalog.Table, _ error) {
	if len(table.ChildTables)+len(tableChange.Target.ForeignKeys) == 0 {
		return nil, nil
	}
	children, err := change.Catalog.ListChildTables(ctx, table.Table)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		// PrepareForeignKeys reports the errors.
		if followed, err := catalog.FollowParentChange(child.Table, table.Table, tableChange); err != nil || needsJob || followed.EqualVT(child.Table) {
			continue
		}
		if err := child.CheckReplaceable(); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnchanged, err)
		}
		joining = append(joining, child)
	}
	next := table.CloneVT()
	// A constraint that a recovery has broken must stay droppable. With joining tables, only the switch can check the new names.
	if next.Change, next.ForeignKeys = tableChange, nil; len(joining) == 0 {
		if err := change.Catalog.PrepareForeignKeys(ctx, table.Table, next); ctx.Err() != nil {
			return nil, ErrNotStarted
		} else if err != nil {
			return nil, err
		}
	}
	conversion, err := rowcodec.NewConversion(next)
	if err != nil {
		return nil, err
	}
	return joining, checkForeignKeyValues(conversion, checksForeignKeys(ctx))
}
