package csvinput

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type importCase struct {
	columns, contents, expectedError string
	format                           Format
	expected                         []string
}

func runImportCases(t *testing.T, cases map[string]importCase) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			rows, err := importRows(t, makeTable(t, strings.Split(testCase.columns, "; ")...), testCase.format, testCase.contents)
			if testCase.expectedError != "" {
				require.ErrorContains(t, err, testCase.expectedError, "rows=%q", rows)
				return
			}
			require.NoError(t, err)
			require.Equal(t, testCase.expected, rows)
		})
	}
}

func TestAmbiguousDelimiterIsRejected(t *testing.T) {
	const prices = "sku varchar(40); price decimal(10,3)"
	runImportCases(t, map[string]importCase{
		"decimal commas":           {columns: prices, contents: "A-100;19,99\nB-200;1250,50\n", expectedError: "--delimiter"},
		"ambiguous decimal commas": {columns: prices, contents: "A-100;1,234\n", expectedError: "--delimiter"},
		"invalid first row":        {columns: prices, contents: "A-100;x,5\nB-200;1,5\n", expectedError: "--delimiter"},
		"commas in text":           {columns: "name varchar(40); city text", contents: "Jones, Bob\tRome\n", format: Format{HasNoHeader: true}, expectedError: "--delimiter"},
		"declared":                 {columns: prices, contents: "A-100;19,99\n", format: Format{Delimiter: ";"}, expected: []string{"A-100|19.990"}},
		"one valid reading":        {columns: "id int; name text", contents: "1\tJones, Bob\n", expected: []string{"1|Jones, Bob"}},
		"one column":               {columns: "id int", contents: "1\n2\n", expected: []string{"1", "2"}},
	})
}

func TestValuesThatInsertRejectsAreRejected(t *testing.T) {
	runImportCases(t, map[string]importCase{
		"time out of range":   {columns: "id int; value time", contents: "1,900:00:00\n", expectedError: "line 1, column 2"},
		"time without digits": {columns: "id int; value time", contents: "1,::\n", expectedError: "line 1, column 2"},
		"latin1":              {columns: "id int; value varchar(9) character set latin1", contents: "1,Łódź\n", expectedError: "line 1, column 2"},
		"ascii":               {columns: "id int; value varchar(9) character set ascii", contents: "1,café\n", expectedError: "line 1, column 2"},
		"utf8mb3":             {columns: "id int; value text character set utf8mb3", contents: "1,\U0001F600\n", expectedError: "line 1, column 2"},
		"float out of range":  {columns: "id int; value float", contents: "1,1e39\n", expectedError: "line 1, column 2"},
		"timestamp too early": {columns: "id int; value timestamp", contents: "1,1970-01-01 00:00:00\n", expectedError: "line 1, column 2"},
		"rounded past 9999":   {columns: "id int; value datetime", contents: "1,9999-12-31 23:59:59.9\n", expectedError: "line 1, column 2"},
		"valid latin1":        {columns: "id int; value varchar(9) character set latin1", contents: "1,Köln\n", expected: []string{"1|Köln"}},
		"rounded datetime":    {columns: "id int; value datetime", contents: "1,1960-12-31 23:59:59.5\n", expected: []string{"1|1961-01-01 00:00:00"}},
		"smallest double":     {columns: "id int; value double", contents: "1,5e-324\n", expected: []string{"1|5e-324"}},
	})
}

func TestExportedValuesAreKept(t *testing.T) {
	const texts, sets = "id int; value text?", "id int; value set('cold','null')?"
	escaped := Format{Backslash: backslashEscape}
	runImportCases(t, map[string]importCase{
		"final CR":              {columns: texts, contents: "1\ta\r\n2\tb\n3\tc\n", format: escaped, expected: []string{"1|a\r", "2|b", "3|c"}},
		"escaped CRLF lines":    {columns: texts, contents: "1\ta\r\n2\tb\r\r\n", format: escaped, expected: []string{"1|a", "2|b\r"}},
		"mixed line ends":       {columns: texts, contents: "1\ta\r\n2\tb\r\n3\tc\n", format: escaped, expectedError: "line 3: the line ends with LF"},
		"quoted empty string":   {columns: texts, contents: "1,\n2,\"\"\n", format: Format{NullText: new("")}, expected: []string{"1|NULL", "2|"}},
		"quoted null text":      {columns: texts, contents: "1,nil\n\n2,\"a\r\nb\"\n\"3\",\"nil\"\n", format: Format{NullText: new("nil")}, expected: []string{"1|NULL", "2|a\r\nb", "3|nil"}},
		"after a line break":    {columns: texts + "; last text?", contents: "1,\"a\r\nb\",\"nil\"\n2,\"\n\",nil\n", format: Format{NullText: new("nil")}, expected: []string{"1|a\r\nb|nil", "2|\n|NULL"}},
		"enclosed null text":    {columns: texts, contents: "1,nil\n2,\"nil\"\n", format: Format{NullText: new("nil"), Backslash: backslashEscape}, expected: []string{"1|NULL", "2|nil"}},
		"only quoted null text": {columns: texts, contents: `"1","nil"`, format: Format{NullText: new("nil")}, expectedError: `--null '"nil"'`},
		"declared quoted null":  {columns: texts, contents: `"1","nil"`, format: Format{NullText: new(`"nil"`)}, expected: []string{"1|NULL"}},
		"quoted null number":    {columns: "id int; value int?", contents: `"1","nil"`, format: Format{NullText: new("nil")}, expected: []string{"1|NULL"}},
		"quote absorbs rows":    {columns: texts, contents: "id\tvalue\n1\t\"Urgent\n2\tplain\n3\tpipe 5\"\n", expectedError: "--no-quotes"},
		"declared quotes":       {columns: texts, contents: "1\t\"a\n2\tb\"\n", format: Format{HasQuotes: true}, expected: []string{"1|a\n2\tb"}},
		"quoted line break":     {columns: texts, contents: "id\tvalue\n1\t\"a\nb\"\n", expected: []string{"1|a\nb"}},
		"binary digits":         {columns: "id int; value bit(8)", contents: "1\t00000101\n", expectedError: "binary digits"},
		"exported bits":         {columns: "id int; value bit(1)?", contents: "1\t\\0\n2\t\x01\n3\t\\N\n4\t1\n", format: escaped, expected: []string{"1|\x00", "2|\x01", "3|NULL", "4|\x01"}},
		"exported bit spaces":   {columns: "id int; value bit(12)", contents: "1\t\\\t\xff\n2\t\x0b \n", format: escaped, expected: []string{"1|\t\xff", "2|\x0b "}},
		"ambiguous bits":        {columns: "id int; value bit(8)", contents: "1\t5\n", format: escaped, expectedError: "--bit-values"},
		"declared bit bytes":    {columns: "id int; value bit(8)", contents: "1,\x00\n2,5\n3, \n", format: Format{BitValues: BitValuesBytes}, expected: []string{"1|\x00", "2|5", "3| "}},
		"declared bit number":   {columns: "id int; value bit(8)", contents: "1\t5\n", format: Format{Backslash: backslashEscape, BitValues: bitValuesDecimal}, expected: []string{"1|\x05"}},
		"bytea":                 {columns: "id int; value blob", contents: `1,\x00ff`, expectedError: "--backslash literal"},
		"empty set":             {columns: sets, contents: "1\t\n2\t\\N\n3\tnull\n", format: escaped, expected: []string{"1|", "2|NULL", "3|null"}},
		"ambiguous empty set":   {columns: sets, contents: "1,\n", expectedError: "--null ''"},
		"declared empty NULL":   {columns: sets, contents: "1,\n", format: Format{NullText: new("")}, expected: []string{"1|NULL"}},
		"empty enum member":     {columns: "id int; value enum('',' a','a')", contents: "1,\n2, a\n", expected: []string{"1|", "2| a"}},
	})
}

func TestMalformedFilesLeaveNoArtifacts(t *testing.T) {
	const cities, amounts = "code varchar(10); city varchar(20)", "id int; amount int"
	runImportCases(t, map[string]importCase{
		"CR CR LF":              {columns: cities, contents: "code,city\r\r\nA,Rome\r\r\n", expected: []string{"A|Rome"}},
		"CR CR LF unquoted":     {columns: cities, contents: "code,city\r\r\nA,Rome\r\r\n", format: Format{HasNoQuotes: true}, expected: []string{"A|Rome"}},
		"header after a mark":   {columns: amounts, contents: "\ufeffid,amount\n1,2\n\ufeffid,amount\n3,4\n", expected: []string{"1|2", "3|4"}},
		"valid second header":   {columns: cities, contents: "\ufeffcode,city\nA,Rome\n\ufeffcode,city\nB,Oslo\n", expectedError: "line 3: the line repeats the header"},
		"reordered header":      {columns: cities, contents: "code,city\nA,Rome\nCity,Code\nOslo,B\n", expectedError: "line 3: the line repeats the header"},
		"row after a mark":      {columns: cities, contents: "code,city\nA,Rome\n\ufeffB,Oslo\n", expectedError: "line 3: the line starts with a byte order mark"},
		"truncated UTF-16":      {columns: "id int; city text", contents: "\xff\xfe1\x00,\x00a\x00\n\x002\x00,\x00b", expectedError: "line 2: the text is not valid"},
		"invalid Shift JIS":     {columns: "id int; city text", contents: "1,\x81\x20\n", format: Format{Encoding: "shift_jis"}, expectedError: "line 1: the text is not valid"},
		"invalid UTF-8":         {columns: "id int; city text", contents: "\ufeff1,\xe9\n", expectedError: "not UTF-8"},
		"rows above the header": {columns: amounts, contents: "1,10x\nid,amount\n3,30\n", expectedError: "line 1: the line may be a row"},
		"quote above header":    {columns: amounts, contents: "1,10\"\nid,amount\n3,30\n", expectedError: "line 1: the line may be a row"},
		"title above header":    {columns: amounts, contents: "Report,first quarter\nid,amount\n3,30\n", expected: []string{"3|30"}},
	})
}

func TestDefaultThatDoesNotFitIsRejected(t *testing.T) {
	table := makeTable(t, "id int", "value tinyint")
	table.Columns[1].DefaultExpression = "(100 + 100)"
	_, err := importRows(t, table, Format{}, "id\n1\n")
	require.ErrorContains(t, err, "Out of range")
}
