package csvinput

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"rangefill/internal/rpc/pb"
)

func TestWarningInCheckIsRejected(t *testing.T) {
	for expression, contents := range map[string]string{
		"100 / value <= 10":                   "1,20\n2,0\n",
		"CAST(value AS UNSIGNED) > 0":         "1,12\n2,12x\n",
		"CAST(value AS DATE) >= '2020-01-01'": "1,2021-02-03\n2,2019-02-30\n",
	} {
		table := makeTable(t, "id int", "value varchar(10)")
		table.Checks = []*pb.Check{{Name: "is_valid", Expression: expression, IsEnforced: true}}
		_, err := importRows(t, table, Format{}, "id,value\n"+contents)
		assert.ErrorContains(t, err, "line 3: CHECK constraint is_valid", expression)
	}
}

func TestAmbiguousZeroYearIsRejected(t *testing.T) {
	const years = "id int; value year"
	runImportCases(t, map[string]importCase{
		"one digit":   {columns: years, contents: "id,value\n1,0\n", expectedError: "write 2000 or 0000"},
		"two digits":  {columns: years, contents: "id,value\n1,00\n", expectedError: "write 2000 or 0000"},
		"unambiguous": {columns: years, contents: "id,value\n1,2000\n2,27\n3,0000\n", expected: []string{"1|2000", "2|2027", "3|0000"}},
	})
}
