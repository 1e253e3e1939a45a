package csvinput

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// makeTable takes "NAME TYPE" columns, where a trailing '?' allows NULL. The first is the primary key.
func makeTable(t testing.TB, definitions ...string) *pb.Table {
	table := &pb.Table{Name: "orders", KeyspaceId: 1, PrimaryKey: []*pb.KeyPart{{}}}
	for _, definition := range definitions {
		definition, isNullable := strings.CutSuffix(definition, "?")
		name, sqlType, _ := strings.Cut(definition, " ")
		column, err := rowcodec.MakeColumn(name, sqlType, isNullable)
		require.NoError(t, err)
		table.Columns = append(table.Columns, column)
	}
	return table
}

func makeOrdersTable(t testing.TB) *pb.Table {
	return makeTable(t, "id bigint", "customer_name varchar(20)", "created_at datetime", "amount decimal(10,2)?")
}

func TestFileVariantsGiveTheSameRows(t *testing.T) {
	const header, body = "id,customer_name,created_at,amount\n", "2,\"Zoë, \"\"Z\"\"\",2027-01-31 14:05:00,1234.50\n1,Al,2026-12-24 00:00:00,\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(header + body)
	require.NoError(t, err)
	for name, contents := range map[string][]string{
		"clean":            {header + body},
		"no header":        {body},
		"byte order mark":  {"\ufeff" + header + body},
		"UTF-16":           {utf16Text},
		"CRLF":             {strings.ReplaceAll(header+body, "\n", "\r\n")},
		"CR":               {strings.ReplaceAll(header+body, "\n", "\r")},
		"no final newline": {header + strings.TrimSuffix(body, "\n")},
		"title and blanks": {"Orders, \"Q1\" 2027\n\n,,,\n" + header + "\n" + body + ",,,\n \n"},
		"header spelling":  {" ID ,Customer Name,created-at,AMOUNT\n" + body},
		"repeated header":  {header + strings.Replace(body, "\n1,", "\n"+header+"1,", 1)},
		"trailing comma":   {strings.ReplaceAll(header+body, "\n", ",\n")},
		"padding":          {"id, customer_name, created_at, amount\n2, \"Zoë, \"\"Z\"\"\", 2027-01-31T14:05:00Z, 1234.5\n1, Al, 2026-12-24, NULL\n"},
		"German Excel":     {"sep=;\nid;customer_name;created_at;amount\n2;\"Zoë, \"\"Z\"\"\";31.01.2027 14:05;1.234,50\n1;Al;24.12.2026;\n"},
		"US tabs":          {"amount\tid\tcreated_at\tcustomer_name\n1,234.50\t2.0\t1/31/2027 2:05 PM\t\"Zoë, \"\"Z\"\"\"\n\\N\t+1\tDec 24, 2026\tAl\n"},
		"several files":    {header, "1|Al|2026/12/24|\n", strings.SplitAfter(body, "\n")[0]},
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := importRows(t, makeOrdersTable(t), Format{}, contents...)
			require.NoError(t, err)
			require.Equal(t, []string{"1|Al|2026-12-24 00:00:00|NULL", `2|Zoë, "Z"|2027-01-31 14:05:00|1234.50`}, rows)
		})
	}
}

func TestQuotedCRLFIsData(t *testing.T) {
	for content, expected := range map[string]string{
		"id,a,b\n\n1,\"p\r\nq\nr\",\"\r\n\"\n": "1|p\r\nq\nr|\r\n",
		"id,a,b\r\n1,\"p\r\nq\",s\r\n":         "1|p\r\nq|s",
	} {
		rows, err := importRows(t, makeTable(t, "id bigint", "a varchar(20)", "b varchar(20)"), Format{}, content)
		require.NoError(t, err)
		require.Equal(t, []string{expected}, rows)
	}
}

func TestNullDefaultOfNotNullColumnIsRejected(t *testing.T) {
	table := makeTable(t, "id bigint", "a int")
	table.Columns[1].DefaultExpression = "(NULLIF(1, 1))"
	_, err := importRows(t, table, Format{}, "id\n1\n")
	require.ErrorContains(t, err, "the column is NOT NULL")
}

func TestValuesAreConvertedOrRejected(t *testing.T) {
	for _, testCase := range []struct {
		sqlType, text, expected, expectedError string
		format                                 Format
	}{
		{sqlType: "int", text: "1,234,567", expected: "1234567"},
		{sqlType: "int", text: "1\u00a0234", expected: "1234"},
		{sqlType: "int", text: "1.000", expectedError: "--decimal-separator"},
		{sqlType: "int", text: "1.000", expected: "1000", format: Format{DecimalSeparator: ","}},
		{sqlType: "int", text: "1.5", expectedError: "not an integer"},
		{sqlType: "int", text: "12abc", expectedError: "not a number"},
		{sqlType: "int", text: "1_000", expectedError: "not a number"},
		{sqlType: "int", text: "2147483648", expectedError: "out of range"},
		{sqlType: "int unsigned", text: "-1", expectedError: "out of range"},
		{sqlType: "bigint", text: "1.23457E+11", expectedError: "scientific notation"},
		{sqlType: "boolean", text: "TRUE", expected: "1"},
		{sqlType: "year", text: "2027", expected: "2027"},
		{sqlType: "double", text: "1,5", expected: "1.5"},
		{sqlType: "double", text: "1.234", expected: "1.234"},
		{sqlType: "double", text: "1.234", expectedError: "--decimal-separator", format: Format{Delimiter: ";"}},
		{sqlType: "double", text: "1,234", expectedError: "--decimal-separator"},
		{sqlType: "double", text: "1,5", expectedError: "not a number", format: Format{DecimalSeparator: "."}},
		{sqlType: "double", text: "NaN", expectedError: "not a number"},
		{sqlType: "decimal(4,2)", text: "100", expectedError: "range"},
		{sqlType: "date", text: "01/02/2027", expectedError: "--date-order"},
		{sqlType: "date", text: "01/02/2027", expected: "2027-02-01", format: Format{DateOrder: "dmy"}},
		{sqlType: "date", text: "13/02/27", expectedError: "two-digit year"},
		{sqlType: "date", text: "2027-02-30", expectedError: "not a valid date"},
		{sqlType: "date", text: "2027-02-03 10:00", expectedError: "time of day"},
		{sqlType: "date", text: "3-FEB-1927", expected: "1927-02-03"},
		{sqlType: "datetime(6)", text: "2027-02-03 10:00:00.123456+02", expected: "2027-02-03 08:00:00.123456"},
		{sqlType: "varchar(3)", text: "äöü", expected: "äöü"},
		{sqlType: "varchar(3)", text: "abcd", expectedError: "too long"},
		{sqlType: "text", text: "", expected: ""},
		{sqlType: "text", text: "NULL", expectedError: "--null"},
		{sqlType: "text", text: "caf\xe9", expectedError: "--encoding"},
		{sqlType: "text", text: "caf\xe9", expected: "café", format: Format{Encoding: "windows-1252"}},
		{sqlType: "text", text: `5" disk`, expectedError: "--no-quotes"},
		{sqlType: "text", text: `5" disk`, expected: `5" disk`, format: Format{HasNoQuotes: true}},
		{sqlType: "enum('a','b')", text: "b", expected: "b"},
		{sqlType: "enum('a','b')", text: "c", expectedError: `"c"`},
		{sqlType: "json", text: "[1,", expectedError: "JSON"},
	} {
		t.Run(testCase.sqlType+" "+testCase.text, func(t *testing.T) {
			delimiter := testCase.format.Delimiter
			if delimiter == "" {
				delimiter = "\t"
			}
			rows, err := importRows(t, makeTable(t, "id int", "value "+testCase.sqlType+"?"), testCase.format,
				"id"+delimiter+"value\n1"+delimiter+testCase.text+"\n")
			if testCase.expectedError != "" {
				require.ErrorContains(t, err, "0.csv, line 2")
				require.ErrorContains(t, err, testCase.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, []string{"1|" + testCase.expected}, rows)
		})
	}
}

func TestStructuralErrorsNameTheirCause(t *testing.T) {
	const header, row = "id,customer_name,created_at,amount\n", "1,Al,2027-01-01,1\n"
	for contents, expectedError := range map[string]string{
		header + "1,\"A\nl\",2027-01-01,1\n2,Bo,soon,1\n": `line 4, column 3 (created_at): cannot store "soon"`,
		header + row + "2,Bo\n":                           "line 3: the line has 2 fields (expected 4)",
		header + "2,Bo,2027-01-01,1,5\n":                  `line 2, column 5: value "5" belongs to no column`,
		header + row + "2,Bo,2027-01-01,\"1\n" + row:      "line 3: extraneous or missing",
		header + row + "\n" + row:                         "line 4: duplicate primary key",
		header + ",Al,2027-01-01,1\n":                     "NOT NULL",
		row + header:                                      "line 1: the line is a valid row",
		"id,customer_name,created_at,price\n":             `line 1, column 4: the header names "price"`,
		"id,customer_name,amount\n":                       "lacks column created_at",
		"\n":                                              "the file is empty",
		"a b c\n":                                         "no header names the columns",
	} {
		_, err := importRows(t, makeOrdersTable(t), Format{}, contents)
		require.ErrorContains(t, err, expectedError, "contents=%q", contents)
	}
	_, err := importRows(t, makeTable(t, "code varchar(9)", "label text"), Format{}, "key,title\na,b\n")
	require.ErrorContains(t, err, "--no-header")
}

func TestUnknownColumnsAreIgnoredOnRequest(t *testing.T) {
	rows, err := importRows(t, makeTable(t, "id int"), Format{IgnoresUnknownColumns: true}, "remarks,id,owner\nnone,4,Al\n")
	require.NoError(t, err)
	require.Equal(t, []string{"4"}, rows)
}

func TestMissingColumnsGetDefaultsAndGeneratedValues(t *testing.T) {
	table := makeTable(t, "id int", "name text", "state varchar(9)", "note text?", "created_at datetime(6)")
	table.Columns[0].IsAutoIncrement, table.Columns[2].DefaultExpression, table.Columns[4].DefaultExpression = true, "'new'", "CURRENT_TIMESTAMP(6)"
	const rowCount = 3000
	var contents strings.Builder
	for row := range rowCount {
		fmt.Fprintf(&contents, "\"%d\n%s\"\n\n", row+1, strings.Repeat(`""`, 400))
	}
	rows, err := importRows(t, table, Format{BlankRows: blankRowsSkip}, "name\n"+contents.String())
	require.NoError(t, err)
	require.Len(t, rows, rowCount)
	for index, row := range rows {
		require.True(t, strings.HasPrefix(row, fmt.Sprintf("%d|%[1]d\n%s|new|NULL|2", index+1, strings.Repeat(`"`, 400))), "row=%q", row)
	}
	table.Columns[2].DefaultExpression = "(uuid())"
	_, err = importRows(t, table, Format{}, "name\nAl\n")
	require.ErrorContains(t, err, "neither a constant")
}

func TestCheckConstraintsAreEnforced(t *testing.T) {
	table := makeTable(t, "id int", "price decimal(6,2)?", "state varchar(9)")
	table.Checks = []*pb.Check{
		{Name: "is_positive", Expression: "(`price` > 0)", IsEnforced: true},
		{Name: "is_known", Expression: "(`state` IN ('new', 'paid'))", IsEnforced: true},
		{Name: "is_ignored", Expression: "(`id` > 5)"},
	}
	rows, err := importRows(t, table, Format{}, "id,price,state\n1,0.01,new\n2,,paid\n")
	require.NoError(t, err)
	require.Equal(t, []string{"1|0.01|new", "2|NULL|paid"}, rows)
	_, err = importRows(t, table, Format{}, "id,price,state\n1,1,new\n2,0,paid\n")
	require.ErrorContains(t, err, "line 3: the row violates CHECK constraint is_positive")
	_, err = importRows(t, table, Format{}, "id,price,state\n1,1,old\n")
	require.ErrorContains(t, err, "line 2: the row violates CHECK constraint is_known")
}

func TestZeroIDNeedsFlag(t *testing.T) {
	table := makeTable(t, "id int")
	table.Columns[0].IsAutoIncrement = true
	_, err := importRows(t, table, Format{}, "id\n-1\n0\n")
	require.ErrorContains(t, err, "--keep-zero-ids")
	require.ErrorContains(t, err, "line 3")
	rows, err := importRows(t, table, Format{KeepsZeroIDs: true}, "id\n-1\n0\n")
	require.NoError(t, err)
	require.Len(t, rows, 2)
}

func TestUniqueIndexAllowsOnlyRepeatedNulls(t *testing.T) {
	table := makeTable(t, "id bigint", "code bigint?")
	table.Indexes = []*pb.Index{{Name: "by_code", KeyspaceId: 2, IsUnique: true, Parts: []*pb.KeyPart{{ColumnIndex: 1}}}}
	const contents = "1,\n2,7\n3,\n4,8\n"
	rows, err := importRows(t, table, Format{}, contents)
	require.NoError(t, err)
	require.Len(t, rows, 4)
	_, err = importRows(t, table, Format{}, contents, "-2,7\n")
	require.EqualError(t, err, "1.csv, line 1: Duplicate entry '7' for key 'orders.by_code', also in 0.csv, line 2")
}

func TestInvalidEntryIsNamedBeforeLaterBadValue(t *testing.T) {
	table := makeTable(t, "id int", "a blob", "b blob")
	table.Indexes = []*pb.Index{{Name: "by_a", KeyspaceId: 2, Parts: []*pb.KeyPart{{ColumnIndex: 1}}}, {Name: "by_b", KeyspaceId: 3, Parts: []*pb.KeyPart{{ColumnIndex: 2}}}}
	_, err := importRows(t, table, Format{}, "1,p,q\n2,p,"+strings.Repeat("b", keys.MaxKeyBytes)+"\n3,p,q\nx,p,q\n")
	require.ErrorContains(t, err, "0.csv, line 2: entry of index by_b")
}
