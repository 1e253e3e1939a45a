package rowcodec

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

func TestBlockEvaluationEqualsRowEvaluation(t *testing.T) {
	table := makeTable(t, "bigint", "bigint", "tinyint", "datetime(6)", "varchar(60)", "char(60) collate latin1_swedish_ci", "varbinary(60)", "bigint unsigned", "year", "time")
	integers := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -1, 1 << 31, 1 << 32, 1 << 62})).AsAny()
	texts := rapid.OneOf(rapid.StringMatching(`[@-{]{0,50}`), rapid.StringMatching(`[\x00-\x7f]{0,50}`), rapid.StringMatching(`[aZÉé ]{0,5}`)).AsAny()
	generators := []*rapid.Generator[any]{
		integers, integers, rapid.Int8().AsAny(), rapid.Map(rapid.Int64Range(-6e16, 2.5e17), func(value int64) any { return time.UnixMicro(value).UTC() }),
		texts, texts, texts, rapid.Uint64().AsAny(), rapid.Int16Range(1901, 2155).AsAny(), rapid.Just[any]("01:02:03"),
	}
	for text, hasKernel := range map[string]bool{
		"c0 + c1": true, "c0 - c1": true, "c0 * c1": true, "c1 * 2 - c2": true, "date(c3)": true, "lower(c4)": true, "upper(lower(c5))": true,
		"lower(c6)": false, "lower(c1)": false, "c7 - 1": false, "c8 - c2": false, "c9 + 1": false, "date(c3) + 1": false, "c1 * 1.5": false, "right(c4, 2)": false,
		"year(c3)": true, "year(c3) * 100 + month(c3)": true, "left(c4, 2)": true, "left(upper(c5), c2)": true, "left(c4, c1)": true, "left(c6, 2)": false, "year(c4)": false,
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
				for row := 0; row < rows.Len() && !hasFailed; row++ {
					require.Equal(t, expected[row], actual.At(row))
				}
			})
		})
	}
}
