package csvinput

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestBlankRowThatTableCanStoreNeedsFlag(t *testing.T) {
	for name, testCase := range map[string]struct {
		columns                []string
		contents               string
		format                 Format
		keptRows, nonblankRows []string
	}{
		"quoted":           {[]string{"a text", "b text"}, "a,b\nx,y\n\"\",\" \"\nz,w\n", Format{}, []string{"1|x|y", "2|| ", "3|z|w"}, []string{"1|x|y", "2|z|w"}},
		"NULLs":            {[]string{"a int?", "b date?"}, "a,b\n,\n\n7,\n", Format{}, []string{"1|NULL|NULL", "2|7|NULL"}, []string{"1|7|NULL"}},
		"empty line":       {[]string{"a text"}, "a\r\n\r\nx\r\n", Format{}, []string{"1|", "2|x"}, []string{"1|x"}},
		"after line break": {[]string{"a text"}, "a\n\"p\nq\"\n\n\r\nx", Format{}, []string{"1|p\nq", "2|", "3|", "4|x"}, []string{"1|p\nq", "2|x"}},
		"ignored column":   {[]string{"a text"}, "a,other\n\n,\nx,y\n", Format{IgnoresUnknownColumns: true}, []string{"1|", "2|x"}, []string{"1|x"}},
		"escaped":          {[]string{"a text"}, "a\n\nx\n", Format{Backslash: backslashEscape}, []string{"1|", "2|x"}, []string{"1|x"}},
	} {
		t.Run(name, func(t *testing.T) {
			table, format := makeTable(t, append([]string{"id int"}, testCase.columns...)...), testCase.format
			table.Columns[0].IsAutoIncrement = true
			_, err := importRows(t, table, format, testCase.contents)
			require.ErrorContains(t, err, "--blank-rows")
			for value, expected := range map[string][]string{BlankRowsKeep: testCase.keptRows, blankRowsSkip: testCase.nonblankRows} {
				format.BlankRows = value
				rows, err := importRows(t, table, format, testCase.contents)
				require.NoError(t, err, value)
				require.Equal(t, expected, rows, value)
			}
		})
	}
	_, err := importRows(t, makeTable(t, "id int", "a text"), Format{BlankRows: BlankRowsKeep}, "id,a\n1,x\n,\n")
	require.ErrorContains(t, err, "line 3, column 1 (id)")
}

func TestMisreadableFilesAreRejected(t *testing.T) {
	encodeText := func(endianness unicode.Endianness, text string) string {
		encoded, err := unicode.UTF16(endianness, unicode.IgnoreBOM).NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for name, testCase := range map[string]struct {
		columns                 []string
		contents, expectedError string
		format                  Format
	}{
		"CR and a final LF":          {[]string{"id int", "name text"}, "id,name\r1,x\r2,y\r\n", "same end", Format{IgnoresUnknownColumns: true}},
		"CR and an LF in a value":    {[]string{"id int", "name text?"}, "id,other\r1,x\r2,y\n3\n", "same end", Format{IgnoresUnknownColumns: true}},
		"CR without a header":        {[]string{"name varchar(9)"}, "a\rb\rc\n", "same end", Format{HasNoHeader: true}},
		"UTF-16 without a mark":      {[]string{"a varchar(9)", "b text"}, encodeText(unicode.BigEndian, "a,b\nx,y\n"), "--encoding", Format{}},
		"UTF-16 and a binary column": {[]string{"a varchar(9)", "b blob"}, encodeText(unicode.BigEndian, "a,b\nx,y\n"), "--encoding", Format{}},
		"UTF-16 without a header":    {[]string{"a varchar(9)"}, encodeText(unicode.LittleEndian, "中\nx"), "--encoding", Format{HasNoHeader: true}},
		"boolean year":               {[]string{"id int", "built year"}, "id,built\n1,y\n", `cannot store "y"`, Format{}},
		"transcoded bytes":           {[]string{"id int", "b blob"}, "id,b\n1,\xe9\n", "changed its bytes", Format{Encoding: "windows-1252"}},
	} {
		_, err := importRows(t, makeTable(t, testCase.columns...), testCase.format, testCase.contents)
		require.ErrorContains(t, err, testCase.expectedError, name)
	}
	rows, err := importRows(t, makeTable(t, "id int", "a text"), Format{Encoding: "utf-8"}, "1,a\x00\n")
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

func TestFileWithoutHeaderIsAmbiguousBesideReorderedOne(t *testing.T) {
	const header, row = "id,payee,payer\n", "2,200,100\n"
	table := makeTable(t, "id int", "payer int", "payee int")
	for _, contents := range [][]string{{header + "1,200,100\n", row}, {header, row}, {row, header + "1,200,100\n"}} {
		_, err := importRows(t, table, Format{}, contents...)
		require.ErrorContains(t, err, "give each file a header", "contents=%q", contents)
	}
	rows, err := importRows(t, table, Format{}, "id,payer,payee,\n1,200,100,\n", row)
	require.NoError(t, err)
	require.Equal(t, []string{"1|200|100", "2|200|100"}, rows)
}

func TestLineFeedInFieldOfCarriageReturnFileIsNamed(t *testing.T) {
	_, err := importRows(t, makeTable(t, "id int", "note text"), Format{}, "id,note\r1,\"a\nb\"\r2,c\r")
	require.ErrorContains(t, err, errMixedLineEnds.Error())
}
