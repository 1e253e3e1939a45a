package rowcodec

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
)

func TestRowValidatorNamesOnlyValuesOfWiderType(t *testing.T) {
	for _, test := range []struct {
		widerType, sqlType string
		valid, invalid     []any
	}{
		{"bigint", "bigint not null", []any{0, -1}, []any{nil}},
		{"bigint", "mediumint", []any{nil, -1 << 23, 1<<23 - 1}, []any{1 << 23, -1<<23 - 1}},
		{"bigint unsigned", "tinyint unsigned", []any{255}, []any{256}},
		{"decimal(9,2)", "decimal(5,2)", []any{"999.99", "-999.99", "0"}, []any{"1000", "-1000"}},
		{"varchar(9)", "varchar(3)", []any{"", "a  ", "äöü", "😀\n"}, []any{"abcd", "äöüß", "abc "}},
		{"char(9)", "char(3)", []any{"äöü"}, []any{"äöüß"}},
		{"varchar(9)", "varchar(3) collate latin1_swedish_ci", []any{"äö€"}, []any{"😀"}},
		{"varchar(9)", "varchar(3) collate utf8mb3_general_ci", []any{"€€€"}, []any{"😀"}},
		{"varbinary(9)", "varbinary(2)", []any{"\xff\x00"}, []any{"\xff\x00\x01"}},
		{"binary(2)", "binary(2)", []any{"\xff", "a"}, nil},
		{"text", "tinytext", []any{string(make([]byte, 255))}, []any{string(make([]byte, 256))}},
		{"double", "double(8,2)", []any{19.99, 0.1, -123456.78}, []any{float64(float32(19.99)), 1e6}},
		{"float(8,2)", "float(8,2)", []any{19.99, 0.1, -123456.78, 999999.9, 999999.99, -999999.99}, nil},
		{"float", "float(8,2) unsigned", []any{1e6}, []any{1000000.1, -1e6}},
		{"double", "double unsigned", []any{1e300}, []any{-1.0}},
		{"year", "year", []any{2155}, nil},
		{"bit(9)", "bit(9)", []any{511}, nil},
		{"json", "json", []any{`{"a": 1.0}`}, nil},
		{"set('a','b')", "set('a','b')", []any{"a,b", ""}, nil},
	} {
		writer := makeTable(t, "bigint", test.widerType)
		validator, err := makeTable(t, "bigint", test.sqlType).NewRowValidator()
		require.NoError(t, err)
		for position, value := range append(test.valid, test.invalid...) {
			fields, err := writer.EncodeFields(t.Context(), []any{7, value})
			require.NoError(t, err)
			rows := &block.Rows{Fields: make([]block.Vector, len(fields))}
			rows.Keys.Append([]byte("key"))
			for columnIndex, field := range fields {
				rows.Fields[columnIndex].Append(field)
			}
			var violation error
			require.NoError(t, validator.ValidateRows(rows, func(_ string, cause error) { violation = cause }))
			assert.Equal(t, position >= len(test.valid), violation != nil, "type=%s value=%q violation=%v", test.sqlType, value, violation)
		}
	}
}
