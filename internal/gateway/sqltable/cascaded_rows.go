package sqltable

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// CascadedRow is a stored row that the action of a foreign key has updated in this statement. Its values are indexed by column.
type CascadedRow struct {
	Before, After  sql.Row
	ChangedColumns []int
}

// VisitCascadedRows calls visit for each CascadedRow of the table, or only for stored unless that is nil.
func (table *Table) VisitCascadedRows(stored *StoredRow, visit func(CascadedRow) error) error {
	schema := table.schema
	editor := table.session.GetStatement().findEditor(schema.Descriptor)
	if editor == nil || !schema.mayBeReferenced {
		return nil
	}
	changes := editor.changes
	if stored != nil {
		changes = []*rowChange{editor.byRowKey[string(stored.key)]}
	}
	for _, change := range changes {
		if change == nil || !change.isCascaded || change.before == nil || change.after == nil {
			continue
		}
		before, beforeErr := schema.decodeRow(change.before, schema.columnIndexes)
		after, afterErr := schema.decodeRow(change.after, schema.columnIndexes)
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return err
		}
		if err := visit(CascadedRow{before, after, listChangedColumns(change.before, change.after)}); err != nil {
			return err
		}
	}
	return nil
}

// DecodeStoredRow returns the values that a row had before the statement, indexed by column.
func (table *Table) DecodeStoredRow(stored *StoredRow) (sql.Row, error) {
	fields, err := table.schema.Codec.SplitTuple(nil, stored.key, stored.tuple)
	if err != nil {
		return nil, err
	}
	return table.schema.decodeRow(fields, table.schema.columnIndexes)
}

// listChangedColumns returns nil if after is nil.
func listChangedColumns(before, after [][]byte) (columnIndexes []int) {
	for columnIndex, field := range after {
		if !isEqualField(before[columnIndex], field) {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	return columnIndexes
}

// Cascade is the action of a foreign key on one row of Table.
type Cascade struct {
	Table *pb.Table
	// KeyPaths has chains of foreign keys that lead from that row to the row that the statement itself has changed.
	KeyPaths [][]*pb.ForeignKey
	// ChangedColumns is nil for a deletion.
	ChangedColumns []int
}

// WatchCascades makes the running statement call watch before each Cascade, and fail with its error. A call may be as late as Apply.
func (table *Table) WatchCascades(watch func(Cascade) error) {
	if table.schema.mayBeReferenced && table.session.ChecksForeignKeys() {
		table.session.GetStatement().getEnforcer().watchCascade = watch
	}
}

func (enforcer *enforcer) checkCascade(ctx *sql.Context, action *rowOperation) error {
	schema, isZoned := action.editor.schema, action.after != nil && scalar.GetTimeZone(ctx) != nil
	if err := enforcer.checkGeneratedValues(action); err != nil || !isZoned && enforcer.watchCascade == nil {
		return err
	}
	cascade := Cascade{Table: schema.Descriptor, ChangedColumns: listChangedColumns(action.before, action.after)}
	if isZoned {
		if err := enforcer.checkZonedInputs(schema, cascade.ChangedColumns); err != nil {
			return err
		}
	}
	if enforcer.watchCascade == nil {
		return nil
	}
	var err error
	if cascade.KeyPaths, err = enforcer.listKeyPaths(ctx, action); err != nil {
		return err
	}
	return enforcer.watchCascade(cascade)
}

// listKeyPaths returns the chain of keys that has caused action, and a further one for each row on it that also references the statement's row directly.
func (enforcer *enforcer) listKeyPaths(ctx *sql.Context, action *rowOperation) (paths [][]*pb.ForeignKey, err error) {
	root := action
	for root.cause != nil {
		root = root.cause
	}
	var causingKeys []*pb.ForeignKey
	for current := action; current != root && err == nil; current = current.cause {
		err = enforcer.visitSearches(ctx, []*rowOperation{root}, func(_ *rowOperation, search *childSearch) error {
			key := search.key
			if key.child.hasVersionOf(current.editor.schema.Descriptor) && key.Child.EncodeRow(current.before) == search.prefix &&
				(current.after == nil || key.Child.EncodeRow(current.after) == search.prefix) {
				paths = append(paths, append(slices.Clip(causingKeys), key.Descriptor))
			}
			return nil
		})
		causingKeys = append(causingKeys, current.causingKey.Descriptor)
	}
	return append(paths, causingKeys), err
}

// checkZonedInputs rejects a change of columnIndexes for which MySQL would compute a stored value in the zone of the session.
func (enforcer *enforcer) checkZonedInputs(schema *Schema, columnIndexes []int) error {
	if enforcer.zonedInputs == nil {
		enforcer.zonedInputs = map[*Schema]map[int]string{}
	}
	if enforcer.zonedInputs[schema] == nil {
		enforcer.zonedInputs[schema] = scalar.ListZonedInputs(schema.Descriptor)
	}
	for _, columnIndex := range columnIndexes {
		if description, isInput := enforcer.zonedInputs[schema][columnIndex]; isInput {
			return sqlerror.NewNotSupported("a cascade into table %s outside UTC, because it changes %s, which depends on the time zone; SET time_zone = '+00:00'",
				schema.Descriptor.Name, description)
		}
	}
	return nil
}

// checkGeneratedValues fails if action violates a CHECK through a generated column. MySQL stores such a row, which no dump or backup restores.
func (enforcer *enforcer) checkGeneratedValues(action *rowOperation) (err error) {
	schema := action.editor.schema
	if action.after == nil || len(schema.Descriptor.Checks) == 0 {
		return nil
	}
	checks, isCached := enforcer.generatedChecks[schema]
	if !isCached {
		if checks, err = schema.Codec.CompileGeneratedChecks(); err != nil {
			return err
		} else if enforcer.generatedChecks == nil {
			enforcer.generatedChecks = map[*Schema][]*rowcodec.Check{}
		}
		enforcer.generatedChecks[schema] = checks
	}
	for _, check := range checks {
		err := check.CheckRow(action.after)
		if violation, isViolation := errors.AsType[*rowcodec.CheckViolationError](err); isViolation {
			err = sql.ErrCheckConstraintViolated.New(violation.Name)
		}
		// A row that was already invalid stays changeable.
		if err != nil && check.CheckRow(action.before) == nil {
			return err
		}
	}
	return nil
}
