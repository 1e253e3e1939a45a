package sqltable

// A statement enforces foreign keys row by row, in the order of InnoDB. It postpones and batches the reads
// where that cannot change the outcome. journal/foreign-keys.md has the safety argument.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// rowOperation is one insertion, update or deletion of a row.
type rowOperation struct {
	editor        *editor
	before, after [][]byte
	// cause is the operation on the parent row whose action under causingKey this is, or nil.
	cause      *rowOperation
	causingKey *reference
}

// selectChangedValues returns the values of lookup in fields, which is before or after, or nil if the operation keeps them or one is NULL.
func (operation *rowOperation) selectChangedValues(lookup *rowcodec.Lookup, fields [][]byte) [][]byte {
	if operation.before != nil && operation.after != nil && hasEqualFields(operation.before, operation.after, lookup.ColumnIndexes) {
		return nil
	}
	return lookup.SelectValues(fields)
}

func (operation *rowOperation) changesPrimaryKey() bool {
	return operation.before != nil && operation.after != nil && slices.ContainsFunc(operation.editor.schema.Descriptor.PrimaryKey, func(part *pb.KeyPart) bool {
		return !keys.IsEqualField(operation.before[part.ColumnIndex], operation.after[part.ColumnIndex])
	})
}

// mayRemoveReferencedValue needs no lease on the child tables.
func (operation *rowOperation) mayRemoveReferencedValue() bool {
	schema := operation.editor.schema
	return schema.mayBeReferenced && operation.before != nil && (operation.after == nil || slices.ContainsFunc(schema.publicKeys, func(key *accesspath.Key) bool {
		return key.Descriptor.IsUnique && slices.ContainsFunc(key.GetDeclaredParts(), func(part *rowcodec.KeyPart) bool {
			return part.IsWholeColumn() && !keys.IsEqualField(operation.before[part.Descriptor.ColumnIndex], operation.after[part.Descriptor.ColumnIndex])
		})
	}))
}

// enforcer is the state of the foreign keys in one statement.
type enforcer struct {
	statement *Statement
	graph     referenceGraph
	parents   parentChecker
	children  childFinder
	// removals are the postponed operations of lastEditor that may remove a referenced value.
	removals   []*rowOperation
	lastEditor *editor
	// undoLog has the earlier states of the changes of the current row of a statement with IGNORE.
	undoLog []savedChange
	// watchCascade is nil unless WatchCascades has set it.
	watchCascade func(Cascade) error
	// zonedInputs caches scalar.ListZonedInputs.
	zonedInputs map[*Schema]map[int]string
	// generatedChecks caches rowcodec.Table.CompileGeneratedChecks.
	generatedChecks map[*Schema][]*rowcodec.Check
}

type savedChange struct {
	editor *editor
	change *rowChange
	// state is nil if the change did not exist.
	state *rowChange
}

func (statement *Statement) getEnforcer() *enforcer {
	if statement.enforcer == nil {
		statement.enforcer = &enforcer{statement: statement, graph: referenceGraph{statement: statement}, parents: parentChecker{statement: statement}, children: childFinder{statement: statement}}
	}
	return statement.enforcer
}

// changeRow replaces the row before, whose key is oldKey, with after. Either may be nil. It returns the change that holds after.
func (editor *editor) changeRow(ctx *sql.Context, oldKey []byte, before, after [][]byte) (*rowChange, error) {
	statement := editor.statement
	if !editor.schema.hasRelatedTables || !ctx.Session.(Session).ChecksForeignKeys() {
		return editor.recordChange(ctx, oldKey, before, after)
	}
	enforcer := statement.getEnforcer()
	editor.duplicate, enforcer.undoLog = nil, enforcer.undoLog[:0]
	if enforcer.lastEditor != editor || len(enforcer.removals)+len(enforcer.parents.postponed) >= maxBatchSize {
		if err := enforcer.runPostponedChecks(ctx); err != nil {
			return nil, err
		}
	}
	enforcer.lastEditor = editor
	operation := &rowOperation{editor: editor, before: before, after: after}
	change, recordError := editor.recordChange(ctx, oldKey, before, after)
	var err error
	switch {
	case recordError == nil:
		err = enforcer.enforceOperation(ctx, operation, change)
	case editor.duplicate != nil && before == nil:
		err = enforcer.requireParents(ctx, operation, editor.listKeysBeforeDuplicate())
	default:
		return nil, recordError
	}
	if err == nil && statement.IsIgnoring {
		err = enforcer.runPostponedChecks(ctx)
	}
	if err == nil {
		return change, recordError
	}
	editor.duplicate = nil
	if statement.IsIgnoring && isForeignKeyViolation(err) {
		if err := enforcer.undoRow(ctx); err != nil {
			return nil, err
		}
	}
	return nil, err
}

// listKeysBeforeDuplicate returns the foreign keys that InnoDB checks for a new row before it finds its duplicate. A row that is
// not inserted cannot be its own parent, so references to the table itself are omitted.
func (editor *editor) listKeysBeforeDuplicate() []*declaredKey {
	schema := editor.schema
	earlierKeys := schema.duplicateSearchKeys[:slices.Index(schema.duplicateSearchKeys, editor.duplicateKey)]
	return slices.DeleteFunc(slices.Clone(schema.foreignKeys), func(declared *declaredKey) bool {
		return declared.lookup == nil || !slices.Contains(earlierKeys, schema.getLookupKey(declared.lookup)) || catalog.IsSameTable(declared.descriptor.Parent, schema.Descriptor.GetTableName())
	})
}

func isForeignKeyViolation(err error) bool {
	return hasErrorCode(err, sqlerror.RowIsReferenced) || hasErrorCode(err, sqlerror.NoReferencedRow)
}

// enforceOperation follows the recording of an operation. change holds its new row, if any.
func (enforcer *enforcer) enforceOperation(ctx *sql.Context, operation *rowOperation, change *rowChange) error {
	if operation.after != nil {
		operation.editor.writtenRows.addChange(change)
	}
	if operation.mayRemoveReferencedValue() {
		if err := enforcer.removeValues(ctx, operation, change); err != nil {
			return err
		}
	}
	return enforcer.requireParents(ctx, operation, operation.editor.schema.foreignKeys)
}

func (enforcer *enforcer) requireParents(ctx *sql.Context, operation *rowOperation, foreignKeys []*declaredKey) error {
	for _, declared := range foreignKeys {
		if declared.lookup == nil {
			return rowcodec.MakeMissingIndexError(declared.child.Descriptor, declared.descriptor)
		}
		values := operation.selectChangedValues(declared.lookup, operation.after)
		if operation.cause == nil && operation.changesPrimaryKey() {
			// InnoDB inserts every entry of the row again.
			values = declared.lookup.SelectValues(operation.after)
		}
		if values == nil || operation.cause != nil && operation.causingKey.Descriptor == declared.descriptor {
			continue
		}
		key, err := enforcer.graph.resolveParent(ctx, declared)
		if err == nil {
			err = enforcer.parents.requireParent(key, values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (enforcer *enforcer) removeValues(ctx *sql.Context, operation *rowOperation, change *rowChange) error {
	editor := operation.editor
	incoming, err := enforcer.graph.resolveChildren(ctx, editor.schema)
	if err != nil {
		return err
	}
	for _, key := range incoming.enforced {
		if operation.selectChangedValues(key.Parent, operation.before) == nil {
			continue
		}
		prefix := key.Parent.EncodeRow(operation.before)
		// Other unique values may be duplicates until the statement ends. Here, that would mix the children of two rows.
		for _, other := range editor.writtenRows.findChanges(key.Parent, prefix) {
			if other != change {
				return editor.makeDuplicateError(editor.schema.getLookupKey(key.Parent), other.rowKey, other.after)
			}
		}
		enforcer.parents.recordRemoval(prefix)
	}
	if operation.cause == nil && !enforcer.statement.IsIgnoring {
		if isCyclic, err := enforcer.graph.isCyclic(ctx, editor.schema); err != nil || !isCyclic {
			enforcer.removals = append(enforcer.removals, operation)
			return err
		}
	}
	return enforcer.applyActions(ctx, []*rowOperation{operation})
}

func (enforcer *enforcer) runPostponedChecks(ctx *sql.Context) error {
	if err := enforcer.applyActions(ctx, enforcer.removals); err != nil {
		return err
	}
	enforcer.removals = nil
	enforcer.children.clearCache()
	return enforcer.parents.readParents(ctx)
}

// saveChange precedes each modification of a change, and follows its creation.
func (enforcer *enforcer) saveChange(editor *editor, change *rowChange, isNew bool) {
	if enforcer != nil && enforcer.statement.IsIgnoring {
		enforcer.undoLog = append(enforcer.undoLog, savedChange{editor, change, selectValue(isNew, nil, new(*change))})
	}
}

// undoRow takes back a row that IGNORE skips, with its actions.
func (enforcer *enforcer) undoRow(ctx *sql.Context) error {
	for _, saved := range slices.Backward(enforcer.undoLog) {
		editor, change := saved.editor, saved.change
		if err := editor.setUniquePrefixes(ctx, change, nil); err != nil {
			return err
		}
		if saved.state == nil {
			delete(editor.byRowKey, string(change.rowKey))
			editor.changes, change.after = editor.changes[:len(editor.changes)-1], nil
			continue
		}
		*change = *saved.state
		editor.writtenRows.addChange(change)
		if err := editor.setUniquePrefixes(ctx, change, change); err != nil {
			return err
		}
	}
	enforcer.children.clearCache()
	enforcer.parents.undoRow()
	return nil
}
