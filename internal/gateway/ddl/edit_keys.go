package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// hasPrimaryKey is valid until moveKeyParts.
func (editor *definitionEditor) hasPrimaryKey() bool {
	return editor.target.PrimaryKey != nil && !slices.ContainsFunc(editor.source.Columns, (*pb.Column).GetIsHidden)
}

func (editor *definitionEditor) dropKey(name string) (isDropped bool) {
	target := editor.target
	if strings.EqualFold(name, accesspath.PrimaryKeyName) && editor.hasPrimaryKey() {
		target.PrimaryKey = nil
		return true
	}
	dropped := target.FindIndex(name)
	target.Indexes = slices.DeleteFunc(target.Indexes, func(index *pb.Index) bool { return index == dropped })
	return dropped != nil
}

func (editor *definitionEditor) changeExistingIndexes() (err error) {
	var renames []*ast.DDL
	for _, clause := range editor.listTreeClauses() {
		if clause.IndexSpec == nil {
			continue
		}
		switch action, name := strings.ToLower(clause.IndexSpec.Action), cmp.Or(clause.IndexSpec.ToName.String(), accesspath.PrimaryKeyName); action {
		case ast.CreateStr:
		case ast.RenameStr:
			renames = append(renames, clause)
		case ast.DropStr:
			if !editor.dropKey(name) {
				err = sqlerror.DowngradeError(editor.ctx, clause.IfExists, sqlerror.KeyNotDropped, sqlerror.KeyNotDropped.New("Can't DROP '%s'; check that column/key exists", name))
			}
		default:
			err = sqlerror.NewNotSupported("%s KEYS together with another clause", strings.ToUpper(action))
		}
		if err != nil {
			return err
		}
	}
	return changeIndexes(catalog.Table{Table: editor.target.CloneVT()}, editor.target, renames, editor.statement.VisibilityChanges)
}

// moveKeyParts makes the remaining keys refer to the columns of the target. A key ends with its last column.
func (editor *definitionEditor) moveKeyParts() (err error) {
	target := editor.target
	target.PrimaryKey, err = editor.moveParts(target.PrimaryKey)
	for position := 0; position < len(target.Indexes) && err == nil; position++ {
		target.Indexes[position].Parts, err = editor.moveParts(target.Indexes[position].Parts)
	}
	target.Indexes = slices.DeleteFunc(target.Indexes, func(index *pb.Index) bool { return len(index.Parts) == 0 })
	return err
}

func (editor *definitionEditor) moveParts(parts []*pb.KeyPart) (moved []*pb.KeyPart, err error) {
	for _, part := range parts {
		if part.Expression == "" {
			sourceIndex := int(part.ColumnIndex)
			columnIndex := editor.findKeyColumn(sourceIndex)
			if columnIndex < 0 {
				continue
			}
			part.ColumnIndex = uint32(columnIndex)
			if part.PrefixLength, err = editor.choosePrefixLength(sourceIndex, editor.target.Columns[columnIndex], part.PrefixLength); err != nil {
				return nil, err
			}
		}
		moved = append(moved, part)
	}
	return moved, nil
}

// findKeyColumn returns the column of the target that replaces one of the source in its keys, or -1.
// As in MySQL, that is the first which is its successor, or a new column with its name.
func (editor *definitionEditor) findKeyColumn(sourceIndex int) int {
	source := editor.source.Columns[sourceIndex]
	return slices.IndexFunc(editor.target.Columns, func(column *pb.Column) bool {
		return column == editor.successors[sourceIndex] || !source.IsHidden && strings.EqualFold(column.Name, source.Name) && !slices.Contains(editor.successors, column)
	})
}

// choosePrefixLength returns the prefix length of a key part that moves from a column of the source to column.
func (editor *definitionEditor) choosePrefixLength(sourceIndex int, column *pb.Column, prefixLength uint32) (uint32, error) {
	source, sourceErr := rowcodec.NewColumn(editor.source.Columns[sourceIndex])
	target, targetErr := rowcodec.NewColumn(column)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return 0, err
	}
	targetType, isString := target.Type.(sql.StringType)
	if !isString {
		return 0, nil
	}
	// A descriptor of format 6 may have a prefix of the whole length. Removing that rebuilds the key, so it stays until the type changes.
	if column == editor.successors[sourceIndex] && column.SqlType == source.Descriptor.SqlType {
		return prefixLength, nil
	}
	prefixLength = normalizePrefixLength(source.Type, prefixLength)
	sourceType, wasString := source.Type.(sql.StringType)
	switch isNew := column != editor.successors[sourceIndex]; {
	case isNew && prefixLength == 0 && (!wasString || sourceType.MaxCharacterLength() < targetType.MaxCharacterLength()):
		// MySQL would index only a prefix with the length of the previous column.
		return 0, sqlerror.NewNotSupported("replacing the key column %s with a longer string; drop and add its keys in the same statement", column.Name)
	case types.IsTextBlob(targetType) && int64(prefixLength) > targetType.MaxCharacterLength():
		return 0, sqlerror.KeyTooLong.New("Specified key was too long; column %s has prefix_length=%d, expected at most %d", column.Name, prefixLength, targetType.MaxCharacterLength())
	}
	return normalizePrefixLength(targetType, prefixLength), nil
}

// addNewKeys also restores the hidden row id of a table that still has no primary key.
func (editor *definitionEditor) addNewKeys() error {
	target, declared := editor.target, editor.declared
	for _, clause := range editor.listTreeClauses() {
		if clause.IndexSpec == nil || !strings.EqualFold(clause.IndexSpec.Action, ast.CreateStr) {
			continue
		}
		if existing := target.FindIndex(clause.IndexSpec.ToName.String()); existing != nil && clause.IfNotExists {
			_ = sqlerror.DowngradeError(editor.ctx, true, sqlerror.DuplicateKeyName, fmt.Errorf("index %s exists", existing.Name))
			continue
		}
		declared.keys = append(declared.keys, clause.IndexSpec)
	}
	if err := addKeys(editor.ctx, target, declared); err != nil {
		return err
	}
	if firstAdded := slices.IndexFunc(target.Indexes, func(index *pb.Index) bool { return index.KeyspaceId == 0 }); firstAdded >= 0 {
		warnAboutRedundantIndexes(editor.ctx, target, firstAdded)
	}
	var rowID *pb.Column
	if last := target.Columns[len(target.Columns)-1]; last.IsHidden {
		rowID = last
	}
	if sourceIndex := slices.IndexFunc(editor.source.Columns, (*pb.Column).GetIsHidden); sourceIndex >= 0 {
		editor.successors[sourceIndex] = rowID
	} else if rowID != nil {
		return sqlerror.NewNotSupported("DROP PRIMARY KEY, or of all its columns, without ADD PRIMARY KEY in the same statement")
	}
	return nil
}
