package sqltable

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// maxCascadeDepth is InnoDB's limit. The statement's own row counts.
const maxCascadeDepth = 15

// makeSearch returns nil unless the operation removes a value that key references.
func (operation *rowOperation) makeSearch(key *reference) *childSearch {
	values := operation.selectChangedValues(key.Parent, operation.before)
	if values == nil {
		return nil
	}
	return &childSearch{key: key, prefix: key.Child.EncodeValues(values), needsAllRows: key.Descriptor.GetAction(operation.after == nil).ChangesChildren()}
}

// visitSearches calls visit for each value that operations remove, and each foreign key that references it.
func (enforcer *enforcer) visitSearches(ctx *sql.Context, operations []*rowOperation, visit func(*rowOperation, *childSearch) error) error {
	for _, operation := range operations {
		incoming, err := enforcer.graph.resolveChildren(ctx, operation.editor.schema)
		for position := 0; err == nil && position < len(incoming.enforced); position++ {
			if search := operation.makeSearch(incoming.enforced[position]); search != nil {
				err = cmp.Or(visit(operation, search), ctx.Err())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// prefetchChildren reads the rows that the actions of operations will probably need, one level at a time.
func (enforcer *enforcer) prefetchChildren(ctx *sql.Context, operations []*rowOperation) error {
	for depth := 0; depth < maxCascadeDepth && len(operations) > 0; depth++ {
		var searches []*childSearch
		var causes []*rowOperation
		// Constraints on the same columns would otherwise multiply the searches of each level.
		isSearched := map[string]bool{}
		err := enforcer.visitSearches(ctx, operations, func(operation *rowOperation, search *childSearch) error {
			if _, isCached := enforcer.children.cache[search.prefix]; !isCached && !isSearched[search.prefix] {
				isSearched[search.prefix] = true
				searches, causes = append(searches, search), append(causes, operation)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if err := enforcer.children.runSearches(ctx, searches); err != nil {
			return err
		}
		operations = nil
		for position, search := range searches {
			if !search.needsAllRows || !search.key.child.mayBeReferenced {
				continue
			}
			for _, row := range search.rows {
				// applyAction reports the error.
				if action, err := causes[position].makeAction(ctx, search.key, row.fields); err == nil && action.mayRemoveReferencedValue() {
					operations = append(operations, action)
				}
			}
		}
	}
	return nil
}

// applyActions rejects operations, or changes their child rows depth first.
func (enforcer *enforcer) applyActions(ctx *sql.Context, operations []*rowOperation) error {
	if err := enforcer.prefetchChildren(ctx, operations); err != nil {
		return err
	}
	return enforcer.visitSearches(ctx, operations, func(operation *rowOperation, search *childSearch) error {
		key := search.key
		rows, err := enforcer.children.findRows(ctx, search)
		if err != nil {
			return err
		}
		// InnoDB still finds the old entry of a row that references itself.
		isOwnChild := key.child.hasVersionOf(operation.editor.schema.Descriptor) && key.Child.EncodeRow(operation.before) == search.prefix
		if !search.needsAllRows && (len(rows) > 0 || isOwnChild) || isOwnChild && operation.after != nil {
			return rowcodec.MakeReferencedRowError(key.child.Descriptor, key.Descriptor)
		}
		for position := 0; position < len(rows) && err == nil; position++ {
			if editor := enforcer.statement.getEditor(key.child); editor.isCurrent(rows[position]) {
				err = enforcer.applyAction(ctx, operation, key, rows[position])
			} else if change := editor.byRowKey[string(rows[position].rowKey)]; key.Child.EncodeRow(change.after) == search.prefix {
				// An action for an earlier row has set other columns to NULL. It cannot have moved the row.
				err = enforcer.applyAction(ctx, operation, key, childRow{change.rowKey, change.after, true})
			}
		}
		return err
	})
}

// isCurrent reports whether row is a stored one that the statement has not changed.
func (editor *editor) isCurrent(row childRow) bool {
	return !row.isWritten && !editor.isReplaced(row.rowKey)
}

// makeAction returns the operation of CASCADE or SET NULL on a child row.
func (operation *rowOperation) makeAction(ctx *sql.Context, key *reference, fields [][]byte) (*rowOperation, error) {
	action := &rowOperation{editor: operation.editor.statement.getEditor(key.child), before: fields, cause: operation, causingKey: key}
	isCascade := key.Descriptor.GetAction(operation.after == nil) == pb.ReferentialAction_REFERENTIAL_ACTION_CASCADE
	isDeletion, depth := isCascade && operation.after == nil, 1
	for cause := operation; cause != nil; cause = cause.cause {
		// InnoDB rejects an update of a table by its own update, which might never end.
		if depth++; !isDeletion && cause.after != nil && cause.editor == action.editor {
			return nil, rowcodec.MakeReferencedRowError(key.child.Descriptor, key.Descriptor)
		}
	}
	if depth > maxCascadeDepth {
		return nil, sqlerror.CascadeTooDeep.New("Foreign key cascade delete/update exceeds max depth of %d.", maxCascadeDepth)
	}
	if isDeletion {
		return action, nil
	}
	action.after = slices.Clone(fields)
	for position, columnIndex := range key.Child.ColumnIndexes {
		action.after[columnIndex] = nil
		if isCascade {
			action.after[columnIndex] = operation.after[key.Parent.ColumnIndexes[position]]
		}
		if !key.child.Codec.Columns[columnIndex].AdmitsField(ctx, action.after[columnIndex]) {
			return nil, rowcodec.MakeReferencedRowError(key.child.Descriptor, key.Descriptor)
		}
	}
	return action, key.child.Codec.GenerateColumns(action.after, nil)
}

func (enforcer *enforcer) applyAction(ctx *sql.Context, cause *rowOperation, key *reference, row childRow) error {
	action, err := cause.makeAction(ctx, key, row.fields)
	if err != nil {
		return err
	}
	editor := action.editor
	if err := cmp.Or(enforcer.statement.checkRelatedTableLocks(ctx, key.child.Descriptor, true), editor.chargeRow(ctx, action.before, action.after),
		enforcer.checkCascade(ctx, action)); err != nil {
		return err
	}
	change := editor.getChange(row.rowKey)
	var newKey []byte
	if action.after != nil {
		if newKey, err = editor.schema.Codec.AppendRowKey(nil, action.after); err != nil {
			return err
		}
	}
	if bytes.Equal(newKey, row.rowKey) {
		enforcer.statement.recordOverwrite(editor.schema, row.rowKey, key.Child.ColumnIndexes)
	} else {
		editor.recordRemoval(change)
	}
	if !row.isWritten {
		if change.before = row.fields; change.after != nil {
			return key.makeDuplicateError(change)
		}
	}
	if err := editor.setUniquePrefixes(ctx, change, nil); err != nil {
		return err
	}
	if change.after, change.isChecked, change.isCascaded = nil, false, false; action.after != nil {
		if change = editor.getChange(newKey); change.after != nil {
			return key.makeDuplicateError(change)
		}
		change.after, change.isChecked, change.isCascaded = action.after, false, true
		if err := editor.setUniquePrefixes(ctx, change, change); err != nil {
			return err
		}
	}
	return enforcer.enforceOperation(ctx, action, change)
}

// makeDuplicateError returns an error that IGNORE does not skip.
func (key *reference) makeDuplicateError(existing *rowChange) error {
	return sqlerror.CascadedDuplicate.New("Foreign key constraint '%s' would lead to the duplicate entry '%.192s' in table '%s', key 'PRIMARY'",
		key.Descriptor.Name, key.child.Codec.FormatPrimaryKey(existing.after), key.child.Descriptor.Name)
}
