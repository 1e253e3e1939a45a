package rowcodec

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

func appendProjectedRow(rows *block.Rows, encoder *IndexEncoder, rowKey []byte, fields [][]byte) {
	if rows.Fields == nil {
		rows.Fields = make([]block.Vector, len(encoder.GetColumnIndexes()))
	}
	rows.Keys.Append(rowKey)
	for position, columnIndex := range encoder.GetColumnIndexes() {
		rows.Fields[position].Append(fields[columnIndex])
	}
}

func TestAppendEntriesEqualsAppendEntry(t *testing.T) {
	sqlTypes := rapid.SampledFrom([]string{"bigint", "int", "datetime(6)", "decimal(65,30)", "varchar(8)", "char(8) collate utf8mb4_general_ci",
		"varchar(50) collate utf8mb4_0900_ai_ci", "char(36) collate utf8mb4_general_ci"})
	rapid.Check(t, func(t *rapid.T) {
		columnTypes := rapid.SliceOfN(sqlTypes, 3, 3).Draw(t, "types")
		table := makeTable(t, columnTypes[0], columnTypes[1], columnTypes[2]+" not null")
		var parts []*pb.KeyPart
		for _, columnIndex := range rapid.SliceOfNDistinct(rapid.Uint32Range(0, 2), 1, 3, rapid.ID).Draw(t, "columns") {
			parts = append(parts, &pb.KeyPart{ColumnIndex: columnIndex, IsDescending: rapid.Bool().Draw(t, "isDescending")})
			if strings.Contains(columnTypes[columnIndex], "char") {
				parts[len(parts)-1].PrefixLength = rapid.SampledFrom([]uint32{0, 0, 3}).Draw(t, "prefixLength")
			}
		}
		encoding := rapid.SampledFrom([]pb.KeyEncoding{pb.KeyEncoding_KEY_ENCODING_V2, pb.KeyEncoding_KEY_ENCODING_V3}).Draw(t, "encoding")
		shardCounts := rapid.SampledFrom([]uint32{0, 7})
		table.Descriptor.ShardCount = shardCounts.Draw(t, "tableShardCount")
		encoder, err := NewIndexEncoder(table.Descriptor, &pb.Index{Parts: parts, Encoding: encoding, ShardCount: shardCounts.Draw(t, "indexShardCount")})
		require.NoError(t, err)
		var entries block.Vector
		var expected [][]byte
		for range 2 {
			var rows block.Rows
			for range rapid.IntRange(0, 4).Draw(t, "rowCount") {
				values := make([]any, 3)
				for index := range values {
					if index != 1 || rapid.IntRange(0, 5).Draw(t, "nullChance") > 0 {
						values[index] = valueByType[columnTypes[index]].Draw(t, "value")
					}
				}
				fields, rowKey, entry := encodeRow(t, encoder, values...)
				appendProjectedRow(&rows, encoder, rowKey, fields)
				expected = append(expected, entry)
			}
			require.NoError(t, encoder.AppendEntries(&entries, &rows))
		}
		require.Equal(t, len(expected), entries.Len())
		for index, entry := range expected {
			require.Equal(t, entry, entries.At(index))
		}
	})
}

func BenchmarkAppendEntries(b *testing.B) {
	const rowCount = 4096
	table := makeTable(b, "bigint", "bigint not null", "datetime(6) not null", "bigint", "varchar(64)", "varchar(64) collate utf8mb4_0900_ai_ci",
		"char(36) collate utf8mb4_0900_ai_ci", "varchar(64) collate utf8mb4_0900_ai_ci", "char(36) collate utf8mb4_0900_ai_ci")
	for name, parts := range map[string][]*pb.KeyPart{
		"fixed": {{ColumnIndex: 1}, {ColumnIndex: 2}}, "nulls": {{ColumnIndex: 3}, {ColumnIndex: 2}},
		"text": {{ColumnIndex: 4}}, "collated": {{ColumnIndex: 5}, {ColumnIndex: 2}}, "expression": {{Expression: "lower(c4)"}},
		"expression_arithmetic": {{Expression: "c1 * 2 + c0"}}, "expression_date": {{Expression: "date(c2)"}}, "expression_interpreted": {{Expression: "right(c4, 5)"}},
		"uuid": {{ColumnIndex: 6}, {ColumnIndex: 2}}, "capitalized": {{ColumnIndex: 7}, {ColumnIndex: 2}}, "uppercase_uuid": {{ColumnIndex: 8}, {ColumnIndex: 2}},
	} {
		b.Run(name, func(b *testing.B) {
			encoder := makeEncoder(b, table, parts...)
			var rows block.Rows
			for id := range rowCount {
				text := fmt.Sprintf("%x@example.com", rand.Uint64()>>rand.IntN(32))
				uuid := fmt.Sprintf("%08x-0000-4000-8000-%012x", rand.Uint32(), rand.Uint64()>>16)
				fields, rowKey, _ := encodeRow(b, encoder, id, id%100, time.Unix(int64(id), 0), []any{id, nil}[id%2], text, text, uuid, "X"+text, strings.ToUpper(uuid))
				appendProjectedRow(&rows, encoder, rowKey, fields)
			}
			var entries block.Vector
			b.ReportAllocs()
			for b.Loop() {
				entries.Reset()
				require.NoError(b, encoder.AppendEntries(&entries, &rows))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
		})
	}
}
