package csvinput

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesThatDependOnOtherValues(t *testing.T) {
	escaped, literal := Format{Backslash: backslashEscape}, Format{Backslash: backslashLiteral}
	for name, testCase := range map[string]struct {
		sqlType, contents, expectedError string
		format                           Format
		expected                         []string
	}{
		"comma before":           {sqlType: "decimal(12,3)", contents: "1\t1.234,50\n2\t1.250\n", expectedError: `line 2, column 2 (value): "1.250" is ambiguous: "1.234,50"`},
		"comma after":            {sqlType: "double", contents: "1,1.250\n2,\"0,5\"\n", expectedError: `line 1, column 2 (value): "1.250" is ambiguous`},
		"grouped integer":        {sqlType: "double", contents: "1.000.000|1.250\n", expectedError: "--decimal-separator"},
		"declared comma":         {sqlType: "decimal(12,2)", contents: "1\t1.234,50\n2\t1.250\n", format: Format{DecimalSeparator: ","}, expected: []string{"1|1234.50", "2|1250.00"}},
		"too many decimals":      {sqlType: "decimal(12,2)", contents: "1\t750\n2\t1.250\n", expectedError: "fewer than three decimals"},
		"proven point":           {sqlType: "decimal(12,2)", contents: "1\t0.125\n2\t1.250\n", expected: []string{"1|0.13", "2|1.25"}},
		"three decimals":         {sqlType: "decimal(12,3)", contents: "1\t1.250\n", expected: []string{"1|1.250"}},
		"batch output":           {sqlType: "text", contents: "1\tplain\n2\tl1\\nl2\n", expectedError: "line 2, column 2 (value)"},
		"doubled in CSV":         {sqlType: "text", contents: `1,C:\\docks`, expectedError: "--backslash"},
		"JSON with tabs":         {sqlType: "json", contents: "1\t[\"a\\\\nb\"]\n", format: Format{HasNoQuotes: true}, expectedError: "--backslash"},
		"path in CSV":            {sqlType: "text", contents: `1,C:\new`, expected: []string{`1|C:\new`}},
		"proven literal":         {sqlType: "text", contents: "1\tC:\\new\n2\tC:\\docks\n", expected: []string{`1|C:\new`, `2|C:\docks`}},
		"declared literal":       {sqlType: "text", contents: "1\tC:\\new\n", format: literal, expected: []string{`1|C:\new`}},
		"declared escapes":       {sqlType: "text", contents: "1\tC:\\\\docks\n2\t\"l1\\nl2\"\n3\t\\N\n4\t\\\\N\n", format: escaped, expected: []string{`1|C:\docks`, "2|\"l1\nl2\"", "3|NULL", `4|\N`}},
		"escaped delimiters":     {sqlType: "text", contents: "1\ta\\\tb\\\nc\\\\\r\n2\t", format: escaped, expected: []string{"1|a\tb\nc\\", "2|"}},
		"enclosed":               {sqlType: "text", contents: `1,"a,\"b\""` + "\n", format: escaped, expected: []string{`1|a,"b"`}},
		"unclosed":               {sqlType: "text", contents: "1,a\\\nb\n2,\"c\n", format: escaped, expectedError: "line 3: a quoted field lacks"},
		"unknown backslash mode": {sqlType: "text", contents: "1,a\n", format: Format{Backslash: "yes"}, expectedError: "expected escape or literal"},
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := importRows(t, makeTable(t, "id int", "value "+testCase.sqlType+"?"), testCase.format, testCase.contents)
			if testCase.expectedError != "" {
				require.ErrorContains(t, err, testCase.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, testCase.expected, rows)
		})
	}
}

func TestDecimalCommaInAnotherFileIsEvidence(t *testing.T) {
	_, err := importRows(t, makeTable(t, "id int", "value double"), Format{}, "1\t1.250\n", "2\t0,5\n")
	require.ErrorContains(t, err, "1.csv, line 1 implies a decimal comma")
}

func TestEscapedLineBreaksDoNotEndChunks(t *testing.T) {
	const rowCount = 3000
	var contents strings.Builder
	for id := range rowCount {
		fmt.Fprintf(&contents, "%d\t%s\\\\\n", id, strings.Repeat("x\\\n", 400))
	}
	rows, err := importRows(t, makeTable(t, "id int", "value text"), Format{Backslash: backslashEscape}, contents.String())
	require.NoError(t, err)
	require.Len(t, rows, rowCount)
	for id, row := range rows {
		require.Equal(t, fmt.Sprintf("%d|%s\\", id, strings.Repeat("x\n", 400)), row)
	}
}
