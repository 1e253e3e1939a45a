package csvinput

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/rowcodec"
)

// drawSpelling returns a number or a time, which may have one wrong character.
func drawSpelling(random *rand.Rand) string {
	drawDigits := func(maxCount int) string {
		return fmt.Sprintf("%010d%010d", random.Int64N(1e10), random.Int64N(1e10))[:random.IntN(maxCount+1)]
	}
	sign := []string{"", "-"}[random.IntN(2)]
	date := fmt.Sprintf("%d-%02d-%02d", 1965+random.IntN(80), random.IntN(14), random.IntN(33))
	clock := fmt.Sprintf(" %02d:%02d:%02d", random.IntN(25), random.IntN(61), random.IntN(61))
	text := []byte([]string{
		sign + drawDigits(20), sign + fmt.Sprint(uint64(1)<<random.IntN(65)-1+random.Uint64N(3)), sign + drawDigits(4) + "." + drawDigits(4),
		sign + drawDigits(17) + "." + drawDigits(12), date, date + clock, date + clock + "." + drawDigits(10), "NULL",
	}[random.IntN(8)])
	if len(text) > 0 && random.IntN(4) == 0 {
		const characters = " -.:,/T+\\\xff"
		text[random.IntN(len(text))] = characters[random.IntN(len(characters))]
	}
	return string(text)
}

func TestFastPathEqualsGeneralConversion(t *testing.T) {
	for _, sqlType := range []string{
		"tinyint", "mediumint unsigned", "int", "bigint", "bigint unsigned", "double", "decimal(5,2)", "decimal(18,0)", "decimal(18,9)",
		"date", "datetime", "datetime(3)", "timestamp(6)", "varchar(12)", "text",
	} {
		for _, format := range []Format{{Delimiter: ","}, {Delimiter: ";"}, {Delimiter: "\t", NullText: new("1")}, {DecimalSeparator: "."}, {DecimalSeparator: ","}} {
			codec, err := rowcodec.NewTable(makeTable(t, "id int", "value "+sqlType+"?"))
			require.NoError(t, err)
			fileLayout := &layout{Format: format, columnIndexes: []int{1}, defaultFields: make([][]byte, 2)}
			fast, general := newRowConverter(codec, fileLayout), newRowConverter(codec, fileLayout)
			random, plainCount := rand.New(rand.NewPCG(1, 2)), 0
			for location := range uint64(3000) {
				text := drawSpelling(random)
				fast.location, general.location = location+1, location+1
				if fast.convertPlainField(1, text) {
					plainCount++
				}
				isValid := general.convertField(1, 1, text, false) == nil
				require.Equal(t, isValid, fast.convertRecord([]string{text}, nil) == nil, "%s %q", sqlType, text)
				if isValid {
					require.Equal(t, general.fields[1], fast.fields[1], "%s %q", sqlType, text)
				}
			}
			require.Equal(t, general.evidence, fast.evidence, sqlType)
			require.Greater(t, plainCount, 50, sqlType)
		}
	}
}
