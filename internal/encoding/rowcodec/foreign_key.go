package rowcodec

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// Lookup finds the rows of a table by the values of the leading columns of a key.
type Lookup struct {
	Table *Table
	// Index and Encoder are nil for the primary key.
	Index         *pb.Index
	Encoder       *IndexEncoder
	ColumnIndexes []int
	parts         []*KeyPart
	keyspace      *keycodec.Keyspace
}

// FindLookup returns nil unless the primary key or a public index begins with the whole columns. With isUnique,
// that key must be unique and have no other part.
func (table *Table) FindLookup(columnNames []string, isUnique bool) *Lookup {
	var columnIndexes []int
	for _, name := range columnNames {
		columnIndexes = append(columnIndexes, table.Descriptor.FindColumn(name))
	}
	isSuitable := func(parts []*KeyPart) bool {
		return (!isUnique || len(parts) == len(columnIndexes)) && slices.EqualFunc(parts[:min(len(parts), len(columnIndexes))], columnIndexes,
			func(part *KeyPart, columnIndex int) bool {
				return part.IsWholeColumn() && !part.IsOutdated() && int(part.Descriptor.ColumnIndex) == columnIndex
			})
	}
	if isSuitable(table.PrimaryKey) {
		return &Lookup{Table: table, ColumnIndexes: columnIndexes, parts: table.PrimaryKey, keyspace: table.Keyspace}
	}
	var found *Lookup
	for _, index := range table.Descriptor.Indexes {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC || isUnique && !index.IsUnique || found != nil && table.Descriptor.FindUnverifiedIndex(found.Index) == nil {
			continue
		}
		if encoder, err := table.NewIndexEncoder(index); err == nil && isSuitable(encoder.Parts) {
			found = &Lookup{Table: table, Index: index, Encoder: encoder, ColumnIndexes: columnIndexes, parts: encoder.Parts, keyspace: encoder.Keyspace}
		}
	}
	return found
}

// SelectValues returns the lookup's fields of a row. It returns nil if the row is nil or one of them is NULL.
func (lookup *Lookup) SelectValues(fields [][]byte) (values [][]byte) {
	for _, columnIndex := range lookup.ColumnIndexes {
		if fields == nil || fields[columnIndex] == nil {
			return nil
		}
		values = append(values, fields[columnIndex])
	}
	return values
}

// EncodeValues returns the prefix of the keys with values in the first shard. Equal values have equal prefixes.
func (lookup *Lookup) EncodeValues(values [][]byte) string {
	prefix := lookup.keyspace.AppendPrefix(make([]byte, 0, 32))
	for position, value := range values {
		prefix = lookup.parts[position].Append(prefix, value)
	}
	return string(prefix)
}

// EncodeRow returns EncodeValues of the values of a row. For a nil row or a NULL, that is the prefix of no values.
func (lookup *Lookup) EncodeRow(fields [][]byte) string {
	return lookup.EncodeValues(lookup.SelectValues(fields))
}

// ListSpans returns the spans of the keys with a result of EncodeValues.
func (lookup *Lookup) ListSpans(prefix string) []*pb.Span {
	return lookup.keyspace.AppendShardSpans(nil, &pb.Span{StartKey: []byte(prefix), EndKey: keys.MakeSpanEnd([]byte(prefix))})
}

// MakeRowKey requires a lookup of the whole primary key.
func (lookup *Lookup) MakeRowKey(values [][]byte) []byte {
	return lookup.keyspace.AppendKey(nil, values, nil)
}

// GetRowKey returns the row key for a key in a result of ListSpans.
func (lookup *Lookup) GetRowKey(key []byte) ([]byte, error) {
	if lookup.Index == nil {
		return slices.Clone(key), nil
	}
	return lookup.keyspace.AppendRowKey(nil, key)
}

// ForeignKey is a constraint between one version of its child table and one of its parent table. The fields of a
// referencing column have the encoding of the referenced one.
type ForeignKey struct {
	Descriptor    *pb.ForeignKey
	Child, Parent *Lookup
}

// NewForeignKey returns MySQL's error if the tables lack a column or a key of the constraint, or differ in a type.
func NewForeignKey(descriptor *pb.ForeignKey, child, parent *Table) (*ForeignKey, error) {
	key := &ForeignKey{Descriptor: descriptor, Child: child.FindLookup(descriptor.ColumnNames, false), Parent: parent.FindLookup(descriptor.ParentColumnNames, true)}
	if key.Child == nil {
		return nil, MakeMissingIndexError(child.Descriptor, descriptor)
	}
	for position, name := range descriptor.ParentColumnNames {
		columnIndex := parent.Descriptor.FindColumn(name)
		switch {
		case columnIndex < 0:
			return nil, sqlerror.MissingParentColumn.New("Failed to add the foreign key constraint. Missing column '%s' for constraint '%s' in the referenced table '%s'",
				name, descriptor.Name, descriptor.Parent.Name)
		case parent.Descriptor.Columns[columnIndex].IsVirtual:
			return nil, sqlerror.VirtualForeignKey.New("Foreign key '%s' uses virtual column '%s' which is not supported.", descriptor.Name, name)
		case !child.Columns[key.Child.ColumnIndexes[position]].canReference(parent.Columns[columnIndex]):
			return nil, sqlerror.IncompatibleForeignKey.New("Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible.",
				descriptor.ColumnNames[position], name, descriptor.Name)
		}
	}
	if key.Parent == nil {
		return nil, sqlerror.MissingParentKey.New("Failed to add the foreign key constraint. Missing unique key for constraint '%s' in the referenced table '%s'%s",
			descriptor.Name, descriptor.Parent.Name, describeOutdatedKeys(parent.Descriptor))
	}
	return key, nil
}

// MakeMissingIndexError is the error for a child table without an index on the columns of key.
func MakeMissingIndexError(child *pb.Table, key *pb.ForeignKey) error {
	return sqlerror.IndexNeededByForeignKey.New("Table '%s' needs an index on %s for the foreign key constraint '%s'%s",
		child.Name, formatNames(key.ColumnNames), key.Name, describeOutdatedKeys(child))
}

func describeOutdatedKeys(table *pb.Table) string {
	if table.PrimaryKeyEncoding == pb.CurrentKeyEncoding || table.KeyspaceId == 0 {
		return ""
	}
	return "; a key on text in an earlier format does not count until ALTER TABLE ... FORCE rebuilds it"
}

func (column *Column) canReference(parent *Column) bool {
	kind := column.Descriptor.Kind
	if kind != parent.Descriptor.Kind || kind == pb.ColumnKind_COLUMN_KIND_TEXT && column.Descriptor.Collation != parent.Descriptor.Collation {
		return false
	}
	return column.width == 0 || column.Type.Type() == parent.Type.Type() && column.width == parent.width && column.scale == parent.scale
}

// AdmitsField reports whether the column can hold a field of a column that it references.
func (column *Column) AdmitsField(ctx context.Context, field []byte) bool {
	if field == nil {
		return column.Descriptor.IsNullable
	}
	value, err := column.DecodeField(field)
	if err != nil {
		return false
	}
	stored, err := column.AppendField(ctx, nil, value)
	return err == nil && bytes.Equal(stored, field)
}

// MakeOrphanError is the error for a child row without a parent row.
func MakeOrphanError(child *pb.Table, key *pb.ForeignKey) error {
	return sqlerror.NoReferencedRow.New("Cannot add or update a child row: %s", describeViolation(child, key))
}

// MakeReferencedRowError is the error for the change of a parent row that has a child row.
func MakeReferencedRowError(child *pb.Table, key *pb.ForeignKey) error {
	return sqlerror.RowIsReferenced.New("Cannot delete or update a parent row: %s", describeViolation(child, key))
}

func describeViolation(child *pb.Table, key *pb.ForeignKey) string {
	return fmt.Sprintf("a foreign key constraint fails (%s.%s, %s)", sqlparse.QuoteIdentifier(child.Database), sqlparse.QuoteIdentifier(child.Name), FormatForeignKey(child, key))
}

// FormatForeignKey returns the clause of CREATE TABLE for a constraint of child.
func FormatForeignKey(child *pb.Table, key *pb.ForeignKey) string {
	parentName := sqlparse.QuoteIdentifier(key.Parent.Name)
	if key.Parent.Database != child.Database {
		parentName = sqlparse.QuoteIdentifier(key.Parent.Database) + "." + parentName
	}
	text := fmt.Sprintf("CONSTRAINT %s FOREIGN KEY %s REFERENCES %s %s", sqlparse.QuoteIdentifier(key.Name), formatNames(key.ColumnNames), parentName, formatNames(key.ParentColumnNames))
	if key.OnDelete != pb.ReferentialAction_REFERENTIAL_ACTION_NO_ACTION {
		text += " ON DELETE " + key.OnDelete.FormatKeywords()
	}
	if key.OnUpdate != pb.ReferentialAction_REFERENTIAL_ACTION_NO_ACTION {
		text += " ON UPDATE " + key.OnUpdate.FormatKeywords()
	}
	return text
}

func formatNames(names []string) string {
	quoted := make([]string, len(names))
	for position, name := range names {
		quoted[position] = sqlparse.QuoteIdentifier(name)
	}
	return "(" + strings.Join(quoted, ", ") + ")"
}

// NewCompletedTarget returns the codec of the target of a table's change, in which the new indexes count as public.
func NewCompletedTarget(table *pb.Table) (*Table, error) {
	target := table.Change.Target.CloneVT()
	target.Database, target.Name, target.UnverifiedIndexes = table.Database, table.Name, table.UnverifiedIndexes
	for _, index := range target.Indexes {
		index.State = pb.IndexState_INDEX_STATE_PUBLIC
	}
	return NewTable(target)
}

// FindSuccessor returns the column of Target that a column of Source becomes, or nil, and whether every row keeps its field.
func (conversion *Conversion) FindSuccessor(sourceName string) (_ *pb.Column, keepsFields bool) {
	for _, column := range conversion.columns {
		if column.source != nil && strings.EqualFold(column.source.Descriptor.Name, sourceName) {
			return column.target.Descriptor, column.keepsFields
		}
	}
	return nil, false
}
