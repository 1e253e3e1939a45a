package rowcodec

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
	"rangefill/internal/sqlengine/scalar"
)

var (
	textValues  = rapid.StringOfN(rapid.SampledFrom([]rune("\x00\x01\x02\t  \u00a0aAbzäÄß㎏각€😀\uffff")), 0, 6, -1).AsAny()
	timeValues  = rapid.Map(rapid.Int64Range(-30e15, 250e15), func(microseconds int64) any { return time.UnixMicro(microseconds).UTC() })
	valueByType = map[string]*rapid.Generator[any]{
		"tinyint": rapid.Int8().AsAny(), "int": rapid.Int32().AsAny(), "bigint": rapid.Int64().AsAny(),
		"smallint unsigned": rapid.Uint16().AsAny(), "bigint unsigned": rapid.Uint64().AsAny(), "bit(16)": rapid.Uint16().AsAny(),
		"float": rapid.Float32().AsAny(), "double": rapid.Float64().AsAny(),
		"decimal(18,4)":  rapid.StringMatching(`-?[0-9]{1,14}\.[0-9]{1,4}`).AsAny(),
		"decimal(19,0)":  rapid.StringMatching(`-?9?[0-9]{18}`).AsAny(),
		"decimal(65,30)": rapid.StringMatching(`-?9{0,34}[0-9]\.[0-9]{1,30}`).AsAny(),
		"date":           timeValues, "datetime(6)": timeValues,
		"time(6)":             rapid.StringMatching(`-?[1-7]?[0-9]{2}:[0-5][0-9]:[0-5][0-9]\.[0-9]{6}`).AsAny(),
		"year":                rapid.Int16Range(1901, 2155).AsAny(),
		`enum('z','a\\b','')`: rapid.SampledFrom([]any{"z", `a\b`, ""}), "set('z','a')": rapid.SampledFrom([]any{"", "z", "a", "z,a"}),
		"varchar(8)": textValues, "text collate utf8mb4_bin": textValues, "varchar(8) collate utf8mb4_0900_ai_ci": textValues,
		"char(8) collate utf8mb4_general_ci": textValues, "varchar(8) collate utf8mb4_0900_as_cs": textValues,
		"varchar(50) collate utf8mb4_0900_ai_ci": rapid.StringMatching(`[a-z@ ]{0,50}|[a-z.]{20,50}|[0-9A-Z]{9}|[a-zA-Z]{3}`).AsAny(),
		"char(36) collate utf8mb4_general_ci":    rapid.StringMatching(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{11}[/-:` + "`" + `-gA]|[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}`).AsAny(),
		"varbinary(8)":                           rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xfe, 0xff}), 0, 6).AsAny(),
	}
)

// makeTable returns a table with the columns c0, c1, ... of which c0 is the primary key.
func makeTable(t require.TestingT, sqlTypes ...string) *Table {
	descriptor := &pb.Table{Name: "t", KeyspaceId: 1, PrimaryKey: []*pb.KeyPart{{}}, PrimaryKeyEncoding: pb.CurrentKeyEncoding}
	for index, sqlType := range sqlTypes {
		baseType, isRequired := strings.CutSuffix(sqlType, " not null")
		column, err := MakeColumn(fmt.Sprint("c", index), baseType, index > 0 && !isRequired)
		require.NoError(t, err)
		descriptor.Columns = append(descriptor.Columns, column)
	}
	table, err := NewTable(descriptor)
	require.NoError(t, err)
	return table
}

func makeEncoder(t require.TestingT, table *Table, parts ...*pb.KeyPart) *IndexEncoder {
	encoder, err := table.NewIndexEncoder(&pb.Index{Name: "i", KeyspaceId: 2, Parts: parts, Encoding: pb.CurrentKeyEncoding})
	require.NoError(t, err)
	return encoder
}

func encodeRow(t require.TestingT, encoder *IndexEncoder, values ...any) (fields [][]byte, rowKey, entry []byte) {
	fields, err := encoder.table.EncodeFields(sql.NewEmptyContext(), values)
	require.NoError(t, err)
	rowKey, err = encoder.table.AppendRowKey(nil, fields)
	require.NoError(t, err)
	entry, err = encoder.AppendEntry(nil, rowKey, fields)
	require.NoError(t, err)
	return fields, rowKey, entry
}

func TestEntriesAreOrderedLikeValuesAndDecode(t *testing.T) {
	ctx := sql.NewEmptyContext()
	for sqlType, values := range valueByType {
		t.Run(sqlType, func(t *testing.T) {
			table := makeTable(t, sqlType, sqlType)
			column := table.Columns[1]
			rapid.Check(t, func(t *rapid.T) {
				isDescending := rapid.Bool().Draw(t, "isDescending")
				encoder := makeEncoder(t, table, &pb.KeyPart{ColumnIndex: 1, IsDescending: isDescending})
				var decoded [2]any
				var prefixes, entries [2][]byte
				for side := range decoded {
					value := rapid.OneOf(values, values, values, rapid.Just[any](nil)).Draw(t, "value")
					fields, rowKey, entry := encodeRow(t, encoder, values.Draw(t, "primary key"), value)

					decodedFields := make([][]byte, 2)
					require.NoError(t, encoder.DecodeEntry(decodedFields, entry))
					require.Equal(t, fields, decodedFields)
					decodedKey, err := encoder.AppendRowKey(nil, entry)
					require.NoError(t, err)
					require.Equal(t, rowKey, decodedKey)

					decoded[side], err = column.DecodeField(fields[1])
					require.NoError(t, err)
					converted, _, _ := column.Type.Convert(ctx, value)
					require.IsType(t, converted, decoded[side])
					require.Zero(t, compareValues(t, column, converted, decoded[side]))

					var hasNull bool
					entries[side] = entry
					prefixes[side], hasNull = encoder.GetUniquePrefix(entry)
					require.Equal(t, value == nil, hasNull)
				}
				expected := compareValues(t, column, decoded[0], decoded[1])
				if isDescending {
					expected = -expected
				}
				require.Equal(t, expected, bytes.Compare(prefixes[0], prefixes[1]))
				require.Equal(t, expected == 0 && decoded[0] != nil, encoder.AreDuplicates(entries[0], entries[1]))
				var batch block.Vector
				batch.Append(slices.Concat(prefixes[0], []byte{0}))
				batch.Append(slices.Concat(prefixes[1], []byte{0xff}))
				require.Equal(t, expected == 0 && decoded[0] != nil, encoder.FindDuplicate(&batch, 1, 2) == 1)
				require.Equal(t, decoded[0] != nil, encoder.AreDuplicates(append(prefixes[0], 0), append(prefixes[0], 0xff)))
				require.Equal(t, expected == 0, bytes.HasPrefix(prefixes[0], prefixes[1]), "encodings must be prefix-free")
			})
		})
	}
}

// compareValues orders NULL first, as ORDER BY does.
func compareValues(t require.TestingT, column *Column, left, right any) int {
	if left == nil || right == nil {
		isPresent := map[bool]int{true: 1}
		return cmp.Compare(isPresent[left != nil], isPresent[right != nil])
	}
	if id := scalar.GetTextCollation(column.Type); id != sql.Collation_binary {
		return collation.GetCollation(collation.ID(id)).CompareTexts(left.(string), right.(string))
	}
	order, err := column.Type.Compare(sql.NewEmptyContext(), left, right)
	require.NoError(t, err)
	return order
}

func TestNegativeZeroEqualsZero(t *testing.T) {
	require.Equal(t, AppendFloat(nil, 0), AppendFloat(nil, math.Copysign(0, -1)))
}

func TestPrefixAndExpressionParts(t *testing.T) {
	table := makeTable(t, "bigint", "varchar(20) collate utf8mb4_0900_ai_ci", "varchar(20)")
	encoder := makeEncoder(t, table, &pb.KeyPart{ColumnIndex: 1, PrefixLength: 2}, &pb.KeyPart{Expression: "lower(C2)"})
	require.Equal(t, []uint32{1, 2}, encoder.GetColumnIndexes())
	require.False(t, encoder.IsCovered(1) || encoder.IsCovered(2))

	_, _, first := encodeRow(t, encoder, 1, "Äbc", "Mail")
	_, _, second := encodeRow(t, encoder, 2, "aBz", "MAIL")
	firstPrefix, _ := encoder.GetUniquePrefix(first)
	secondPrefix, _ := encoder.GetUniquePrefix(second)
	require.Equal(t, firstPrefix, secondPrefix)
	require.Equal(t, "(Äb, mail) -> primary key (1)", encoder.FormatEntry(first))
	require.Equal(t, "Duplicate entry 'aB-mail' for key 't.i'", encoder.FormatDuplicate(second))
}

func TestInvalidKeyPartsAreRejected(t *testing.T) {
	table := makeTable(t, "bigint", "json", "datetime")
	for _, part := range []*pb.KeyPart{
		{ColumnIndex: 1}, {ColumnIndex: 3}, {ColumnIndex: 0, PrefixLength: 2}, {Expression: "1 + 1"}, {Expression: "missing + 1"},
		{Expression: "c0 + rand()"}, {Expression: "datediff(now(), c2)"}, {Expression: "unix_timestamp(c2)"}, {Expression: "c0 + @offset"},
		{Expression: "c0 + @@auto_increment_offset"}, {Expression: "c0 + (select 1)"}, {Expression: "sum(c0)"}, {Expression: "json_extract(c1, '$.a')"},
	} {
		_, err := table.NewIndexEncoder(&pb.Index{Parts: []*pb.KeyPart{part}, Encoding: pb.CurrentKeyEncoding})
		require.Error(t, err, "part %v", part)
	}
}

func TestOversizedValuesAreRejected(t *testing.T) {
	table := makeTable(t, "longtext", "longtext")
	large := bytes.Repeat([]byte("x"), keys.MaxValueBytes)
	_, err := table.AppendRowKey(nil, [][]byte{large[:keys.MaxKeyBytes], nil})
	require.ErrorAs(t, err, new(*SizeError))
	_, err = makeEncoder(t, table, &pb.KeyPart{ColumnIndex: 1}).AppendEntry(nil, []byte("\x00\x00\x00\x01a\x00"), [][]byte{{'a'}, large[:keys.MaxKeyBytes]})
	require.ErrorAs(t, err, new(*SizeError))
	_, err = table.MakeTuple([][]byte{{'a'}, large})
	require.ErrorAs(t, err, new(*SizeError))
}

func TestMalformedEntriesDoNotPanic(t *testing.T) {
	table := makeTable(t, "varchar(8) collate utf8mb4_general_ci", "varbinary(8)", "decimal(30,2)")
	encoder := makeEncoder(t, table, &pb.KeyPart{ColumnIndex: 1, IsDescending: true}, &pb.KeyPart{ColumnIndex: 2})
	rapid.Check(t, func(t *rapid.T) {
		entry := rapid.SliceOf(rapid.SampledFrom([]byte{0, 1, 2, 0x80, 0xfe, 0xff})).Draw(t, "entry")
		encoder.GetUniquePrefix(entry)
		require.NotEmpty(t, encoder.FormatEntry(entry))
		require.NotEmpty(t, table.FormatRowKey(entry)+" ")
	})
}

func TestTextInOneCaseIsStoredOnce(t *testing.T) {
	table := makeTable(t, "bigint", "varchar(40)", "varchar(40) collate utf8mb4_0900_ai_ci", "varchar(40) collate utf8mb4_general_ci")
	for _, text := range []string{"", "ann.lee+7@example.com", "1Z999AA1", "a b", "Ann", "ann ", "zoë", "a\tb"} {
		_, _, binaryEntry := encodeRow(t, makeEncoder(t, table, &pb.KeyPart{ColumnIndex: 1}), 1, text, text, text)
		for _, part := range []*pb.KeyPart{{ColumnIndex: 2}, {ColumnIndex: 3, IsDescending: true}} {
			encoder := makeEncoder(t, table, part)
			_, _, entry := encodeRow(t, encoder, 1, text, text, text)
			fields := make([][]byte, 4)
			require.NoError(t, encoder.DecodeEntry(fields, entry))
			require.Equal(t, []byte(text), fields[part.ColumnIndex])
			if text == "ann.lee+7@example.com" || text == "1Z999AA1" {
				require.Len(t, entry, len(binaryEntry)+1)
			}
		}
	}
}

func TestCaseBitsRestoreEveryText(t *testing.T) {
	textTypes := []string{
		"varchar(40) collate utf8mb4_0900_ai_ci", "varchar(40) collate utf8mb4_general_ci", "varchar(40) collate latin1_swedish_ci",
		"varchar(40) collate utf8mb4_bin", "varchar(36) collate utf8mb4_0900_ai_ci",
	}
	texts := rapid.OneOf(
		rapid.StringMatching(`[ -~]{0,36}`), rapid.StringMatching(`[aZ@\[é \t]{0,20}`), rapid.StringMatching(`[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}`),
	)
	for _, textType := range textTypes {
		table := makeTable(t, textType, textType)
		rapid.Check(t, func(t *rapid.T) {
			part := &pb.KeyPart{ColumnIndex: 1, IsDescending: rapid.Bool().Draw(t, "is_descending")}
			encoder, err := table.NewIndexEncoder(&pb.Index{Parts: []*pb.KeyPart{part}, Encoding: pb.KeyEncoding_KEY_ENCODING_V3})
			require.NoError(t, err)
			expected, _, entry := encodeRow(t, encoder, texts.Draw(t, "id"), texts.Draw(t, "text"))
			actual := make([][]byte, 2)
			require.NoError(t, encoder.DecodeEntry(actual, entry))
			require.Equal(t, expected, actual)
		})
	}
}

// Stored entries depend on these bytes.
func TestCaseBitsAreFrozen(t *testing.T) {
	table := makeTable(t, "bigint", "varchar(40) collate utf8mb4_0900_ai_ci")
	encoder, err := table.NewIndexEncoder(&pb.Index{Parts: []*pb.KeyPart{{ColumnIndex: 1}}, Encoding: pb.KeyEncoding_KEY_ENCODING_V3})
	require.NoError(t, err)
	for text, expectedSuffix := range map[string]string{"Annabel McLeod-smith": "\x04\x01\x01\x05", "Zoë": "\x06\x00Zoë", "ann": "\x00", "ANN": "\x01"} {
		_, rowKey, entry := encodeRow(t, encoder, 1, text)
		require.True(t, bytes.HasSuffix(entry, append(rowKey[keys.PrefixLength:], expectedSuffix...)), "text=%q entry=%x", text, entry)
	}
}
