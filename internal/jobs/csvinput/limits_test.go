package csvinput

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordHasLimitedFieldCount(t *testing.T) {
	table, delimiters := makeTable(t, "id int", "note longtext"), strings.Repeat(",", maxFieldCount-2)
	for _, format := range []Format{{}, {HasNoQuotes: true}, {Backslash: backslashEscape}} {
		rows, err := importRows(t, table, format, "id,note\n1,a\n2,b"+delimiters+"\n3,c\n")
		require.NoError(t, err)
		require.Len(t, rows, 3)
		_, err = importRows(t, table, format, "id,note\n1,a\n2,b,"+delimiters+"\n3,c\n")
		require.ErrorContains(t, err, "0.csv, line 3: the record has more than 65536 fields")
		_, err = importRows(t, table, format, "id,note\nx,a\n2,b,"+delimiters+"\n")
		require.ErrorContains(t, err, "0.csv, line 2")
	}
	rows, err := importRows(t, table, Format{}, "id,note\n1,\""+delimiters+"\n"+delimiters+"\"\n")
	require.NoError(t, err)
	require.Len(t, rows, 1)
}
