package mysqlevent

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// The types of the optional metadata of a table map.
const (
	metadataSignedness           = 1
	metadataDefaultCharset       = 2
	metadataColumnNames          = 4
	metadataSetMembers           = 5
	metadataEnumMembers          = 6
	metadataPrimaryKey           = 8
	metadataPrefixedPrimaryKey   = 9
	metadataMemberDefaultCharset = 10
	metadataVisibility           = 12
)

// Table encodes the rows of one definition of a table. It is immutable.
type Table struct {
	codec *rowcodec.Table
	// id differs between the definitions of a table, because clients cache table maps by it.
	id uint64
	// columns omits the hidden row id, which is the last column.
	columns       []column
	uniqueIndexes []*rowcodec.IndexEncoder
	// tableMap is the body of the event. columnBitmap selects all columns.
	tableMap, columnBitmap []byte
}

// NewTable prepares the definition that a replica has where the rows appear in the log.
func NewTable(descriptor *pb.Table) (*Table, error) {
	codec, err := rowcodec.NewTable(descriptor)
	if err != nil {
		return nil, err
	}
	// The id 0xffffff marks a rows event without a table.
	table := &Table{codec: codec, id: descriptor.TableId<<16 | descriptor.Version%0xffff}
	for _, stored := range codec.Columns {
		if !stored.Descriptor.IsHidden {
			table.columns = append(table.columns, describeColumn(stored))
		}
	}
	for _, index := range descriptor.Indexes {
		if index.IsUnique && index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			// No row of a table with an invalid index can be changed.
			if encoder, err := codec.NewIndexEncoder(index); err == nil {
				table.uniqueIndexes = append(table.uniqueIndexes, encoder)
			}
		}
	}
	table.columnBitmap = bytes.Repeat([]byte{0xff}, (len(table.columns)+7)/8)
	table.tableMap = table.appendOptionalMetadata(table.makeTableMap())
	return table, nil
}

func (table *Table) hasRowID() bool { return len(table.columns) < len(table.codec.Columns) }

func (table *Table) describeRowError(key []byte, err error) error {
	return fmt.Errorf("encode row (%.200s) of %s.%s: %w", table.codec.FormatRowKey(key), table.codec.Descriptor.Database, table.codec.Descriptor.Name, err)
}

func (table *Table) makeTableMap() []byte {
	const flagExactBitLength = 1
	body := appendLittleEndian(appendLittleEndian(nil, table.id, 6), flagExactBitLength, 2)
	for _, name := range []string{table.codec.Descriptor.Database, table.codec.Descriptor.Name} {
		body = append(appendPackedText(body, name), 0)
	}
	var types, metadata []byte
	nullBitmap := make([]byte, len(table.columnBitmap))
	for columnIndex, described := range table.columns {
		types, metadata = append(types, described.typeCode), append(metadata, described.metadata...)
		nullBitmap[columnIndex/8] |= encodeBool(described.Descriptor.IsNullable) << (columnIndex % 8)
	}
	return append(appendPackedText(appendPackedText(body, types), metadata), nullBitmap...)
}

func (table *Table) appendOptionalMetadata(body []byte) []byte {
	var areUnsigned []bool
	var textCollations, memberCollations []sql.CollationID
	var names, setMembers, enumMembers []byte
	for _, described := range table.columns {
		names = appendPackedText(names, described.Descriptor.Name)
		switch members := described.Type.(type) {
		case sql.SetType:
			memberCollations, setMembers = append(memberCollations, members.Collation()), appendMembers(setMembers, members.Values(), members.Collation())
		case sql.EnumType:
			memberCollations, enumMembers = append(memberCollations, members.Collation()), appendMembers(enumMembers, members.Values(), members.Collation())
		}
		if described.isNumeric {
			areUnsigned = append(areUnsigned, described.isUnsigned)
		} else if described.collation != sql.Collation_Unspecified {
			textCollations = append(textCollations, described.collation)
		}
	}
	addField := func(fieldType byte, value []byte) {
		if len(value) > 0 {
			body = appendPackedText(append(body, fieldType), value)
		}
	}
	addField(metadataSignedness, packBits(areUnsigned))
	addField(encodeCollations(metadataDefaultCharset, textCollations))
	addField(metadataColumnNames, names)
	addField(encodeCollations(metadataMemberDefaultCharset, memberCollations))
	addField(metadataSetMembers, setMembers)
	addField(metadataEnumMembers, enumMembers)
	addField(table.encodePrimaryKey())
	addField(metadataVisibility, packBits(slices.Repeat([]bool{true}, len(table.columns))))
	return body
}

func appendMembers(destination []byte, members []string, collation sql.CollationID) []byte {
	destination = appendPackedInteger(destination, len(members))
	for _, member := range members {
		destination = appendPackedText(destination, scalar.EncodeText(collation, member))
	}
	return destination
}

// packBits starts with the highest bit of each byte.
func packBits(bits []bool) []byte {
	packed := make([]byte, (len(bits)+7)/8)
	for position, isSet := range bits {
		packed[position/8] |= encodeBool(isSet) << (7 - position%8)
	}
	return packed
}

// encodeCollations returns the most frequent collation with its exceptions, or all collations under the next type, as MySQL chooses.
func encodeCollations(defaultType byte, collations []sql.CollationID) (fieldType byte, value []byte) {
	counts, frequent := map[sql.CollationID]int{}, sql.Collation_Unspecified
	for _, collation := range collations {
		counts[collation]++
	}
	for _, collation := range slices.Sorted(maps.Keys(counts)) {
		if counts[collation] > counts[frequent] {
			frequent = collation
		}
	}
	if len(collations) < 1+2*(len(collations)-counts[frequent]) {
		for _, collation := range collations {
			value = appendPackedInteger(value, int(collation))
		}
		return defaultType + 1, value
	}
	value = appendPackedInteger(value, int(frequent))
	for position, collation := range collations {
		if collation != frequent {
			value = appendPackedInteger(appendPackedInteger(value, position), int(collation))
		}
	}
	return defaultType, value
}

func (table *Table) encodePrimaryKey() (fieldType byte, value []byte) {
	parts := table.findPrimaryKey()
	hasPrefix := slices.ContainsFunc(parts, func(part *pb.KeyPart) bool { return part.PrefixLength > 0 })
	for _, part := range parts {
		if value = appendPackedInteger(value, int(part.ColumnIndex)); hasPrefix {
			value = appendPackedInteger(value, int(part.PrefixLength))
		}
	}
	if hasPrefix {
		return metadataPrefixedPrimaryKey, value
	}
	return metadataPrimaryKey, value
}

// findPrimaryKey returns the declared key, or else the first unique index that MySQL would use in its place.
func (table *Table) findPrimaryKey() []*pb.KeyPart {
	descriptor := table.codec.Descriptor
	if !table.hasRowID() {
		return descriptor.PrimaryKey
	}
	for _, index := range table.uniqueIndexes {
		if !slices.ContainsFunc(index.Descriptor.Parts, func(part *pb.KeyPart) bool {
			keyColumn := descriptor.Columns[part.ColumnIndex]
			return part.Expression != "" || part.PrefixLength > 0 || keyColumn.IsNullable || keyColumn.IsVirtual
		}) {
			return index.Descriptor.Parts
		}
	}
	return nil
}
