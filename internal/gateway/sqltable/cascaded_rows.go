package sqltable

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// listChangedColumns returns nil if after is nil.
func listChangedColumns(before, after [][]byte) (columnIndexes []int) {
	for columnIndex, field := range after {
		if !keys.IsEqualField(before[columnIndex], field) {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	return columnIndexes
}

// Cascade is the action of a foreign key on one row of Table.
type Cascade struct {
	Table *pb.Table
	// ChangedColumns is nil for a deletion.
	ChangedColumns []int
	action         *rowOperation
}

// DecodeRows returns the row before and after the action, and the former values of the row that the statement itself has changed.
// Each is indexed by column. after is nil for a deletion.
func (cascade Cascade) DecodeRows() (before, after, cause sql.Row, err error) {
	action, root := cascade.action, cascade.action
	for root.cause != nil {
		root = root.cause
	}
	schema := action.editor.schema
	if before, err = schema.decodeRow(action.before, schema.columnIndexes); err == nil && action.after != nil {
		after, err = schema.decodeRow(action.after, schema.columnIndexes)
	}
	if err == nil {
		cause, err = root.editor.schema.decodeRow(root.before, root.editor.schema.columnIndexes)
	}
	return before, after, cause, err
}

// MayCascade reports false only if no write of the table changes a row through a foreign key.
func (table *Table) MayCascade() bool { return table.schema.mayBeReferenced }

// WatchCascades makes the running statement call watch before each Cascade, and fail with its error. A call may be as late as FinishCascades.
func (table *Table) WatchCascades(watch func(Cascade) error) {
	if table.MayCascade() && table.session.ChecksForeignKeys() {
		table.session.GetStatement().getEnforcer().watchCascade = watch
	}
}

// FinishCascades runs the cascades that the running statement has postponed.
func (table *Table) FinishCascades(ctx *sql.Context) error {
	if enforcer := table.session.GetStatement().enforcer; enforcer != nil {
		return enforcer.runPostponedChecks(ctx)
	}
	return nil
}

func (enforcer *enforcer) checkCascade(ctx *sql.Context, action *rowOperation) error {
	schema, isZoned := action.editor.schema, action.after != nil && scalar.GetTimeZone(ctx) != nil
	if err := enforcer.checkGeneratedValues(action); err != nil || !isZoned && enforcer.watchCascade == nil {
		return err
	}
	cascade := Cascade{Table: schema.Descriptor, ChangedColumns: listChangedColumns(action.before, action.after), action: action}
	if isZoned {
		if err := enforcer.checkZonedInputs(schema, cascade.ChangedColumns); err != nil {
			return err
		}
	}
	if enforcer.watchCascade == nil {
		return nil
	}
	return enforcer.watchCascade(cascade)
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
