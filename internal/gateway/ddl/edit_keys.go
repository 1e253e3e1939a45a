package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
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
func (editor *definitionEditor) moveKeyParts() error {
	target := editor.target
	target.PrimaryKey = editor.moveParts(target.PrimaryKey)
	for _, index := range target.Indexes {
		index.Parts = editor.moveParts(index.Parts)
	}
	target.Indexes = slices.DeleteFunc(target.Indexes, func(index *pb.Index) bool { return len(index.Parts) == 0 })
	return nil
}

func (editor *definitionEditor) moveParts(parts []*pb.KeyPart) (moved []*pb.KeyPart) {
	for _, part := range parts {
		if part.Expression == "" {
			columnIndex := slices.Index(editor.target.Columns, editor.successors[part.ColumnIndex])
			if columnIndex < 0 {
				continue
			}
			if part.ColumnIndex = uint32(columnIndex); part.PrefixLength > 0 && !admitsPrefix(editor.target.Columns[columnIndex], part.PrefixLength) {
				part.PrefixLength = 0
			}
		}
		moved = append(moved, part)
	}
	return moved
}

func admitsPrefix(column *pb.Column, prefixLength uint32) bool {
	codec, err := rowcodec.NewColumn(column)
	if err != nil {
		return false
	}
	stringType, isString := codec.Type.(sql.StringType)
	return isString && int64(prefixLength) <= stringType.MaxCharacterLength()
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
