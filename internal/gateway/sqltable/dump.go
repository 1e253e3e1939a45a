package sqltable

// A dump fails rather than yield a file that does not restore.

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// checkForeignKeysAt fails if the table has gained a foreign key since timestamp, which the rows and the other definitions of that
// snapshot may violate. It also fails if, with only indexes, it lacks what a foreign key of that snapshot references.
func (table *Table) checkForeignKeysAt(ctx *sql.Context, tables *catalog.Catalog, timestamp uint64, indexes []*pb.Index) error {
	current := table.schema.Descriptor
	mayLackParentKey := max(current.SwitchTimestamp, current.IndexDropTimestamp) > timestamp
	if current.ActivationTimestamp <= timestamp || len(current.ForeignKeys) == 0 && !mayLackParentKey {
		return nil
	}
	past, err := tables.GetTableAt(ctx, current.Database, current.Name, timestamp)
	if errors.As(err, new(clusterversion.DisabledFeatureError)) {
		// Such a cluster has no foreign key.
		return nil
	} else if err != nil {
		return convertHistoryError(current, err)
	}
	for _, key := range current.ForeignKeys {
		if !slices.ContainsFunc(past.ForeignKeys, key.EqualVT) {
			return makeChangedDefinitionError(current, "has gained foreign key "+key.Name)
		}
	}
	if !mayLackParentKey {
		return nil
	}
	printed := current.CloneVT()
	printed.Indexes = indexes
	for _, childName := range past.ChildTables {
		child, err := tables.GetTableAt(ctx, childName.Database, childName.Name, timestamp)
		if errors.Is(err, catalog.ErrTableNotFound) {
			continue
		} else if err != nil {
			return convertHistoryError(current, err)
		}
		if err := checkParentDefinition(child, printed); err != nil {
			return err
		}
	}
	return nil
}

func checkParentDefinition(child, parent *pb.Table) error {
	childCodec, childErr := rowcodec.NewTable(child)
	parentCodec, parentErr := rowcodec.NewTable(parent)
	if err := errors.Join(childErr, parentErr); err != nil {
		return err
	}
	for _, key := range child.ForeignKeys {
		if !catalog.IsSameName(key.Parent.Database, parent.Database) || !catalog.IsSameName(key.Parent.Name, parent.Name) {
			continue
		}
		if _, err := rowcodec.NewForeignKey(key, childCodec, parentCodec); err != nil {
			return makeChangedDefinitionError(parent, "has changed a key that a foreign key references")
		}
	}
	return nil
}

func convertHistoryError(table *pb.Table, err error) error {
	if errors.Is(err, catalog.ErrTableNotFound) || errors.As(err, new(catalog.SnapshotTooOldError)) {
		return makeChangedDefinitionError(table, "has changed")
	}
	return err
}

func makeChangedDefinitionError(table *pb.Table, change string) error {
	return sqlerror.DefinitionChanged.New("Table definition has changed, please retry transaction: table %s %s since the snapshot", table.Name, change)
}

// acceptsLargeTuple takes a tuple that exceeds keys.MaxValueBytes. A restore may write it, and such a row stays writable.
func (editor *editor) acceptsLargeTuple(ctx *sql.Context, change *rowChange, tuple []byte) bool {
	wasLarge := func(candidate *rowChange) bool {
		if getRowSize(candidate.before) < keys.MaxValueBytes/2 {
			return false
		}
		_, err := editor.schema.Codec.MakeTuple(candidate.before)
		return err != nil
	}
	// A row with a new primary key has its old values in another change.
	return len(tuple) <= keys.MaxRestoredValueBytes && (change.before == nil && scalar.IsRestoringDump(ctx) || slices.ContainsFunc(editor.changes, wasLarge))
}

// CheckDumpedRow fails for a row of a table that exceeds even the size limit of a restore together with the values of added columns.
// Those take no space here, but would in the restored table. Only a row that a restore or a rewrite has already enlarged can.
func (statement *Statement) CheckDumpedRow(ctx *sql.Context, columns sql.Schema, row sql.Row) error {
	if !mayExceedSizeLimit(row) {
		return nil
	}
	leased := statement.transaction.findTable(columns[0].DatabaseSource, columns[0].Source)
	if leased == nil || !slices.ContainsFunc(leased.schema.Descriptor.Columns, func(column *pb.Column) bool { return column.MissingValue != nil }) {
		return nil
	}
	codec, tuple := leased.schema.Codec, []byte(nil)
	for _, column := range codec.Columns {
		var field []byte
		var err error
		if position := columns.IndexOf(column.Descriptor.Name, codec.Descriptor.Name); column.Descriptor.IsHidden {
			field = rowcodec.AppendUnsigned(nil, 0)
		} else if position >= 0 && row[position] != nil && !column.Descriptor.IsVirtual {
			field, err = column.AppendField(ctx, []byte{}, row[position])
		}
		if err != nil {
			// The query is no dump of the table: an alias has the name of a column.
			return nil
		}
		tuple = keys.AppendField(tuple, field)
	}
	if len(tuple) > keys.MaxRestoredValueBytes {
		return sqlerror.RowTooLarge.New("A row of table %s has %d bytes with the values of its added columns (limit %d), so its dump would not restore; shorten it, or use rangefill backup",
			codec.Descriptor.Name, len(tuple), keys.MaxRestoredValueBytes)
	}
	return nil
}

// mayExceedSizeLimit is false if each value is far below its share of the limit.
func mayExceedSizeLimit(row sql.Row) bool {
	return slices.ContainsFunc(row, func(value any) bool {
		switch value := value.(type) {
		case string:
			return 2*len(value) > keys.MaxValueBytes/len(row)
		case []byte:
			return 2*len(value) > keys.MaxValueBytes/len(row)
		case sql.JSONWrapper:
			return true
		default:
			return false
		}
	})
}
