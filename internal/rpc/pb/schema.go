package pb

import (
	"slices"
	"strings"
)

const (
	// CurrentKeyEncoding is the encoding of the parts of every new key. A new index may have KEY_ENCODING_V3, whose parts are the same.
	CurrentKeyEncoding = KeyEncoding_KEY_ENCODING_V2
	// MaxIndexCount is MySQL's limit on the indexes of a table.
	MaxIndexCount = 64
)

// HasSameKey reports whether two indexes have the same parts, uniqueness and shard count.
func (index *Index) HasSameKey(other *Index) bool {
	return index.IsUnique == other.IsUnique && index.ShardCount == other.ShardCount && slices.EqualFunc(index.Parts, other.Parts, (*KeyPart).EqualVT)
}

// IsPrefixOf reports whether parts begin with the whole columns of index, which is an implicit one.
func (index *Index) IsPrefixOf(parts []*KeyPart) bool {
	return slices.EqualFunc(parts[:min(len(parts), len(index.Parts))], index.Parts, func(part, expected *KeyPart) bool {
		return part.Expression == "" && part.PrefixLength == 0 && part.ColumnIndex == expected.ColumnIndex
	})
}

// HasSameKeyspace reports whether two descriptors are those of one index.
func (index *Index) HasSameKeyspace(other *Index) bool { return index.KeyspaceId == other.KeyspaceId }

// FindIndex returns the index with the name, in any state, or nil. Of an index and its replacement, it returns the public one.
func (table *Table) FindIndex(name string) (found *Index) {
	for _, index := range table.Indexes {
		if strings.EqualFold(index.Name, name) && (found == nil || index.State == IndexState_INDEX_STATE_PUBLIC) {
			found = index
		}
	}
	return found
}

// FindUnverifiedIndex returns the mark of an index whose entries may be wrong, or nil.
func (table *Table) FindUnverifiedIndex(index *Index) *UnverifiedIndex {
	for _, mark := range table.UnverifiedIndexes {
		if mark.KeyspaceId == index.KeyspaceId {
			return mark
		}
	}
	return nil
}

// FormatState returns "unverified" or "mismatched", or "" if mark is nil.
func (mark *UnverifiedIndex) FormatState() string {
	switch {
	case mark == nil:
		return ""
	case mark.IsMismatched:
		return "mismatched"
	default:
		return "unverified"
	}
}

// IsAutoIncrementIndexed reports whether the AUTO_INCREMENT column, if any, is the first part of
// the primary key or of a public index.
func (table *Table) IsAutoIncrementIndexed() bool {
	columnIndex := slices.IndexFunc(table.Columns, (*Column).GetIsAutoIncrement)
	isLedByColumn := func(parts []*KeyPart) bool {
		return parts[0].Expression == "" && int(parts[0].ColumnIndex) == columnIndex
	}
	return columnIndex < 0 || isLedByColumn(table.PrimaryKey) || slices.ContainsFunc(table.Indexes, func(index *Index) bool {
		return index.State == IndexState_INDEX_STATE_PUBLIC && isLedByColumn(index.Parts)
	})
}

// CountFields returns the number of fields in a tuple of the table. A stored one lacks those that were added after it.
func (table *Table) CountFields() int { return max(int(table.FieldCount), len(table.Columns)) }

// GetFieldIndex returns the position of a column in the tuples of the table.
func (table *Table) GetFieldIndex(columnIndex int) int {
	if table.FieldCount == 0 {
		return columnIndex
	}
	return int(table.Columns[columnIndex].FieldIndex)
}

// ResetFields removes the history of the columns, for a new keyspace of rows.
func (table *Table) ResetFields() {
	table.FieldCount, table.MayHaveUnknownFields = 0, false
	for _, column := range table.Columns {
		column.FieldIndex, column.MissingValue = 0, nil
	}
}

// IsGenerated reports whether the column is computed from others.
func (column *Column) IsGenerated() bool { return column.GenerationExpression != "" }

// IsRewriting reports whether the table has a change that fills a new keyspace of rows.
func (table *Table) IsRewriting() bool {
	return table.Change != nil && table.Change.Target.KeyspaceId != table.KeyspaceId
}

// ListNewIndexes returns the indexes that the change builds. change may be nil.
func (change *TableChange) ListNewIndexes() []*Index {
	return slices.DeleteFunc(slices.Clone(change.GetTarget().GetIndexes()), func(index *Index) bool { return index.State == IndexState_INDEX_STATE_PUBLIC })
}

// ListNewKeys returns the keys that the table's change fills, if it has one. In a rewrite, the first is the primary key.
func (table *Table) ListNewKeys() []*Index {
	if !table.IsRewriting() {
		return table.Change.ListNewIndexes()
	}
	target := table.Change.Target
	return append([]*Index{{Name: "PRIMARY", KeyspaceId: target.KeyspaceId, ShardCount: target.ShardCount}}, table.Change.ListNewIndexes()...)
}
