package rowcodec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// FuzzDecodeKey reads arbitrary bytes as an index entry, a row key and a row. Nothing may panic.
func FuzzDecodeKey(f *testing.F) {
	table := makeTable(f, "varbinary(8)", "varchar(8) collate utf8mb4_0900_ai_ci", "decimal(19,2)", "datetime(6)", "varbinary(8)", "enum('a','b')", "json")
	encoder := makeEncoder(f, table, &pb.KeyPart{ColumnIndex: 1}, &pb.KeyPart{ColumnIndex: 2, IsDescending: true},
		&pb.KeyPart{ColumnIndex: 3}, &pb.KeyPart{ColumnIndex: 4, IsDescending: true}, &pb.KeyPart{ColumnIndex: 5})
	fields, rowKey, entry := encodeRow(f, encoder, "\x00\x01", "aß😀", "-1.5", nil, "\x01", "b", `{"a": [1]}`)
	tuple, err := table.MakeTuple(fields)
	require.NoError(f, err)
	for _, seed := range [][]byte{rowKey, entry, tuple} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		table.FormatRowKey(data)
		encoder.FormatEntry(data)
		encoder.GetUniquePrefix(data)
		_, rowKeyErr := encoder.AppendRowKey(nil, data)
		if encoder.DecodeEntry(make([][]byte, len(table.Columns)), data) == nil {
			require.NoError(t, rowKeyErr)
		}
		if fields, err := table.SplitTuple(nil, nil, data); err == nil {
			for index, field := range fields {
				table.Columns[index].FormatField(field)
			}
		}
	})
}
