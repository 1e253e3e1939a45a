package rowcodec

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

func drawJSONElement(t *rapid.T, depth int) any {
	switch kind := rapid.IntRange(0, 3).Draw(t, "kind"); {
	case depth > 0 && kind < 2:
		object := map[string]any{}
		for _, key := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "a", "ab", "", `a"`, "}"}), 0, 4).Draw(t, "keys") {
			object[key] = drawJSONElement(t, depth-1)
		}
		return object
	case depth > 0 && kind == 2 && rapid.Bool().Draw(t, "is_array"):
		array := make([]any, rapid.IntRange(0, 3).Draw(t, "length"))
		for index := range array {
			array[index] = drawJSONElement(t, depth-1)
		}
		return array
	}
	return rapid.OneOf(
		rapid.Int64Range(-300, 300).AsAny(), rapid.StringMatching(`[-0-9]{0,4}`).AsAny(), rapid.StringMatching(`[a1é"\\\n ,\]}]{0,5}`).AsAny(),
		rapid.SampledFrom([]any{nil, true, 1.5, 2.0, apd.New(250, -2), int64(1) << 40, uint64(7), uint64(math.MaxUint64), int64(math.MinInt64), `"a"`}),
	).Draw(t, "scalar")
}

func TestVirtualColumnsOfABlockEqualThoseOfItsRows(t *testing.T) {
	for _, definition := range [][2]string{
		{"varchar(3)", "c1->>'$.a'"}, {"tinytext", "c1->>'$.a'"}, {"tinyint", "c1->>'$.a'"}, {"tinyint unsigned", "c1->'$.a'"}, {"mediumint", "json_value(c1, '$[0]' returning signed) * 40000"},
	} {
		descriptor := makeTable(t, "bigint", "json", definition[0]).Descriptor.CloneVT()
		descriptor.Columns[2].GenerationExpression, descriptor.Columns[2].IsVirtual = definition[1], true
		table, err := NewTable(descriptor)
		require.NoError(t, err)
		projection, kernelRowCount := table.NewProjection([]uint32{2}), 0
		rapid.Check(t, func(t *rapid.T) {
			document, err := table.Columns[1].AppendField(context.Background(), nil, types.JSONDocument{Val: drawJSONElement(t, 1)})
			require.NoError(t, err)
			var rows block.Rows
			rows.AppendRow(table.Keyspace.AppendKey(nil, [][]byte{AppendInteger(nil, 1)}, nil), [][]byte{document})
			fields := [][]byte{nil, document, nil}
			expectedErr := table.GenerateColumns(fields, nil)
			actual, err := projection.DecodeColumns(&rows)
			if require.Equal(t, expectedErr == nil, err == nil); err == nil {
				require.Equal(t, fields[2], actual.Fields[0].At(0))
			}
			if projection.tryKernels(&rows.Keys) {
				kernelRowCount++
			}
		})
		require.Positive(t, kernelRowCount, definition)
	}
}

func TestBlockEvaluationEqualsRowEvaluation(t *testing.T) {
	table := makeTable(t, "bigint", "bigint", "tinyint", "datetime(6)", "varchar(60)", "char(60) collate latin1_swedish_ci", "varbinary(60)", "bigint unsigned", "year", "time", "json")
	integers := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -1, 1 << 31, 1 << 32, 1 << 62})).AsAny()
	texts := rapid.OneOf(rapid.StringMatching(`[@-{]{0,50}`), rapid.StringMatching(`[\x00-\x7f]{0,50}`), rapid.StringMatching(`[aZÉé ]{0,5}`)).AsAny()
	documents := rapid.Custom(func(t *rapid.T) any { return types.JSONDocument{Val: drawJSONElement(t, 3)} })
	generators := []*rapid.Generator[any]{
		integers, integers, rapid.Int8().AsAny(), rapid.Map(rapid.Int64Range(-6e16, 2.5e17), func(value int64) any { return time.UnixMicro(value).UTC() }),
		texts, texts, texts, rapid.Uint64().AsAny(), rapid.Int16Range(1901, 2155).AsAny(), rapid.Just[any]("01:02:03"), documents,
	}
	for text, hasKernel := range map[string]bool{
		"c0 + c1": true, "c0 - c1": true, "c0 * c1": true, "c1 * 2 - c2": true, "date(c3)": true, "lower(c4)": true, "upper(lower(c5))": true,
		"lower(c6)": false, "lower(c1)": false, "c7 - 1": false, "c8 - c2": false, "c9 + 1": false, "date(c3) + 1": false, "c1 * 1.5": false, "right(c4, 2)": false,
		"year(c3)": true, "year(c3) * 100 + month(c3)": true, "left(c4, 2)": true, "left(upper(c5), c2)": true, "left(c4, c1)": true, "left(c6, 2)": false, "year(c4)": false,
		"c10->>'$.a'": true, "c10->>'$.b.a'": true, "c10->>'$[1]'": true, "c10->>'$.a[0].b'": true, "c10->>'$'": true, "c10->>'$.\"a\\\\\"\"'": true, "lower(c10->>'$.b')": true,
		"c10->>'$.*'": false, "c10->>'$[last]'": false, "json_unquote(json_extract(c10, '$.a', '$.b'))": false, "json_unquote(json_extract(c4, '$.a'))": false,
		"cast(c10->>'$.a' as unsigned)": true, "cast(c10->'$.a' as signed)": true, "cast(c10->'$[0]' as unsigned)": true, "cast(c1 as unsigned)": true, "cast(c4 as signed)": true,
		"cast(c10->>'$.a' as char(3))": true, "cast(c10->>'$.a' as char(3)) collate utf8mb4_bin": true, "cast(c5 as char(9))": true, "cast(c4 as char(9) character set latin1)": false,
		"json_value(c10, '$.a')": true, "json_value(c10, '$.a' returning unsigned)": true, "json_value(c10, '$.a' returning signed)": true, "json_value(c10, '$.a' returning char(3))": true,
		"json_value(c10, '$.a' returning double)": false,
	} {
		t.Run(text, func(t *testing.T) {
			encoder := makeEncoder(t, table, &pb.KeyPart{Expression: text}).WithMemoryLimit(t.Context())
			part := encoder.Parts[0]
			current, err := part.expression.acquireEvaluator()
			require.NoError(t, err)
			require.Equal(t, hasKernel, current.kernel != nil)
			rapid.Check(t, func(t *rapid.T) {
				var rows block.Rows
				var expected [][]byte
				hasFailed := false
				for range rapid.IntRange(1, 3).Draw(t, "rowCount") {
					fields := make([][]byte, len(table.Columns))
					for _, columnIndex := range encoder.GetColumnIndexes() {
						if rapid.IntRange(0, 9).Draw(t, "nullChance") != 5 {
							fields[columnIndex], err = table.Columns[columnIndex].AppendField(current.ctx, nil, generators[columnIndex].Draw(t, "value"))
							require.NoError(t, err)
						}
					}
					field, err := part.GetField(fields)
					expected, hasFailed = append(expected, field), hasFailed || err != nil
					appendProjectedRow(&rows, encoder, []byte{}, fields)
				}
				actual := part.expression.evaluateBlock(current, encoder.limits, projectedRows{&rows, encoder.columnIndexes}, part.Column)
				require.Equal(t, hasFailed, actual == nil)
				strictLimits := encoder.limits
				if strictLimits.rejectsWarnings = true; hasKernel && current.kernel(projectedRows{&rows, encoder.columnIndexes}) != nil {
					interpreter := &evaluator{ctx: current.ctx, root: current.root, row: current.row}
					require.NotNil(t, part.expression.evaluateBlock(interpreter, strictLimits, projectedRows{&rows, encoder.columnIndexes}, part.Column), "expected no warning")
				}
				for row := 0; row < rows.Len() && !hasFailed; row++ {
					require.Equal(t, expected[row], actual.At(row))
				}
			})
		})
	}
}

func TestEntriesDecodeAlikeByBlockAndByRow(t *testing.T) {
	table := makeTable(t, "bigint", "bigint", "int", "varchar(9)")
	for _, lastColumn := range []uint32{2, 3} {
		encoder := makeEncoder(t, table, &pb.KeyPart{ColumnIndex: 1, IsDescending: true}, &pb.KeyPart{ColumnIndex: lastColumn})
		columnIndexes := []int{0, 1, int(lastColumn)}
		rapid.Check(t, func(t *rapid.T) {
			actual, expected := block.Rows{Fields: make([]block.Vector, len(columnIndexes))}, block.Rows{}
			drawField := rapid.Custom(func(t *rapid.T) []byte {
				return [][]byte{nil, AppendInteger(nil, rapid.Int64Range(-9, 9).Draw(t, "value"))}[rapid.IntRange(0, 1).Draw(t, "has_value")]
			})
			for id := range rapid.Int64Range(1, 9).Draw(t, "row_count") {
				fields := [][]byte{AppendInteger(nil, id), drawField.Draw(t, "first"), drawField.Draw(t, "second"), []byte("Text")}
				entry, err := encoder.AppendEntry(nil, table.Keyspace.AppendKey(nil, fields[:1], nil), fields)
				require.NoError(t, err)
				actual.Keys.Append(entry)
				expected.AppendRow(entry, [][]byte{fields[0], fields[1], fields[lastColumn]})
			}
			require.NoError(t, encoder.DecodeEntries(&actual, columnIndexes))
			for row := range expected.Len() {
				require.Equal(t, expected.AppendTuple(nil, row), actual.AppendTuple(nil, row))
			}
		})
	}
}
