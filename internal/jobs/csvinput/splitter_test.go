package csvinput

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// describeRecords omits blank records, of which the general reader skips some.
func describeRecords(readRecord recordReader) (descriptions []string) {
	for {
		record, isQuoted, line, err := readRecord()
		if err == io.EOF {
			return descriptions
		} else if err != nil {
			return append(descriptions, fmt.Sprint(line, err))
		} else if !isBlankRecord(record) {
			descriptions = append(descriptions, fmt.Sprintf("%d %q %v", line, record, isQuoted))
		}
	}
}

func TestLineSplitterEqualsGeneralReader(t *testing.T) {
	random, fastCount := rand.New(rand.NewPCG(1, 2)), 0
	fields := []string{"", "1", "abc", strings.Repeat("x", 70), `""`, `"a"`, `"a,b"`, "\"a\rb\"", "\x00\xac"}
	separators := []string{",", ",", ",", "\n", "\r\n"}
	rareTokens := []string{`"`, `""`, "\r", "\r\r", "\n", " ", "\"a\nb\"", "\"a\r\nb\""}
	fileLayout := &layout{Format: Format{Delimiter: ","}}
	for range 20_000 {
		var data []byte
		for position := range random.IntN(24) {
			tokens := [][]string{fields, separators}[position%2]
			if data = append(data, tokens[random.IntN(len(tokens))]...); random.IntN(12) == 0 {
				data = append(data, rareTokens[random.IntN(len(rareTokens))]...)
			}
		}
		splitter := fileLayout.newLineSplitter(data)
		require.Equal(t, describeRecords(fileLayout.newGeneralRecordReader(data)), describeRecords(splitter.readRecord), "%q", data)
		if splitter.general == nil {
			fastCount++
		}
	}
	require.Greater(t, fastCount, 10_000)
}
