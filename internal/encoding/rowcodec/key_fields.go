package rowcodec

// Format 6 could add an unsigned primary key in place of the hidden row id without a rewrite. The older tuples of such a table
// lack the column, and their row keys hold its value.

import (
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

// findKeyOnlyColumn returns the index of a column that some tuples may lack although it is the primary key, or -1.
// The field of such a column follows that of a dropped one.
func findKeyOnlyColumn(table *pb.Table) int {
	if table.FieldCount == 0 || len(table.PrimaryKey) != 1 {
		return -1
	}
	columnIndex := int(table.PrimaryKey[0].ColumnIndex)
	keyColumn, earlierFieldCount := table.Columns[columnIndex], uint32(0)
	for _, column := range table.Columns {
		if column.FieldIndex < keyColumn.FieldIndex {
			earlierFieldCount++
		}
	}
	if keyColumn.Kind != pb.ColumnKind_COLUMN_KIND_UNSIGNED || keyColumn.MissingValue != nil || earlierFieldCount == keyColumn.FieldIndex {
		return -1
	}
	return columnIndex
}

// restoreKeyField returns the value of keyOnlyColumn in a row whose tuple has field there.
func (table *Table) restoreKeyField(rowKey, field []byte) ([]byte, error) {
	if field != nil {
		return field, nil
	}
	partFields, err := table.Keyspace.DecodeRowKey(rowKey)
	if err != nil {
		return nil, fmt.Errorf("read the primary key of table %s from row_key=%x: %w", table.Descriptor.Name, rowKey, err)
	}
	return slices.Clone(partFields[0]), nil
}

func (projection *Projection) hasKeyOnlyColumn() bool {
	return projection.table.keyOnlyColumn >= 0 && slices.Contains(projection.storedColumns, uint32(projection.table.keyOnlyColumn))
}

func (projection *Projection) restoreKeyFields(rowKeys *block.Vector) error {
	if !projection.hasKeyOnlyColumn() {
		return nil
	}
	table := projection.table
	stored := projection.vectors[table.keyOnlyColumn]
	restored := projection.resetBuffer(table.keyOnlyColumn)
	for row := range stored.Len() {
		field, err := table.restoreKeyField(rowKeys.At(row), stored.At(row))
		if err != nil {
			return err
		}
		restored.Append(field)
	}
	return nil
}
