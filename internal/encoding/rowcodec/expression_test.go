package rowcodec

import (
	"slices"
	"testing"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
)

// A query reads an index of the first encoding only if its entries are those of the current one.
func TestFirstEncodingIsOutdatedUnlessValuesAgree(t *testing.T) {
	table := makeTable(t, "bigint", "varchar(20) COLLATE utf8mb4_0900_ai_ci", "datetime(6)", "date", "json", "decimal(5,2)")
	var fields [][]byte
	for index, value := range []any{int64(-7), "Éa ß", "2024-12-31 23:59:59.75", "2024-01-31", `{"a": 1.0}`, "0.25"} {
		field, err := table.Columns[index].AppendField(t.Context(), nil, value)
		require.NoError(t, err)
		fields = append(fields, field)
	}
	// An empty string means that both encodings have the same value.
	for text, expectedOldValue := range map[string]string{
		"lower(c1)": "", "upper(c1)": "", "concat(c1, 'x')": "", "reverse(c1)": "", "md5(c1)": "", "sha1(c1)": "", "length(c1)": "",
		"date(c2)": "", "year(c2)": "", "month(c3)": "", "abs(c0 * 2 - 1) + c0": "",
		"concat(c3, '')": "2024-01-31 00:00:00", "json_unquote(json_extract(c4, '$.a'))": "1", "sign(c5)": "0",
	} {
		var parts [2]*KeyPart
		var values [2][]byte
		for index, encoding := range []pb.KeyEncoding{pb.KeyEncoding_KEY_ENCODING_V1, pb.CurrentKeyEncoding} {
			var err error
			parts[index], err = newKeyPart(table, &pb.Index{Encoding: encoding}, &pb.KeyPart{Expression: text})
			require.NoError(t, err, text)
			values[index], err = parts[index].GetField(fields)
			require.NoError(t, err, text)
		}
		require.False(t, parts[1].IsOutdated(), text)
		require.Equal(t, expectedOldValue != "", parts[0].expression.reference == nil, text)
		require.Equal(t, expectedOldValue != "" || !parts[0].IsOrderedByBytes(), parts[0].IsOutdated(), text)
		if expectedOldValue == "" {
			require.Equal(t, values[1], values[0], text)
		} else {
			require.Equal(t, expectedOldValue, parts[0].Column.FormatField(values[0]), text)
		}
	}
}

func TestOutdatedCaseAffectsNoLetterThatEqualsASCIIText(t *testing.T) {
	for _, id := range []sql.CollationID{
		sql.Collation_utf8mb4_0900_ai_ci, sql.Collation_utf8mb4_0900_bin, sql.Collation_utf8mb4_bin,
		sql.Collation_utf8mb4_general_ci, sql.Collation_utf8mb4_unicode_ci, sql.Collation_utf8mb4_unicode_520_ci,
	} {
		rules, isASCIIWeight, differingCount := collation.GetCollation(collation.ID(id)), map[uint32]bool{}, 0
		for character := ' '; character <= '~'; character++ {
			isASCIIWeight[rules.AppendWeights(nil, string(character))[0]] = true
		}
		hasOtherWeight := func(weights []uint32) bool {
			return slices.ContainsFunc(weights, func(weight uint32) bool { return !isASCIIWeight[weight] })
		}
		for character := range rune(0x30000) {
			for _, targetCase := range []int{unicode.LowerCase, unicode.UpperCase} {
				stored := rules.AppendWeights(nil, string(unicode.To(targetCase, character)))
				if computed := rules.AppendWeights(nil, string(collation.MapCase(collation.ID(id), targetCase, character))); !slices.Equal(stored, computed) {
					differingCount++
					// An entry that matches only as stored is removed by the query's filter.
					require.True(t, hasOtherWeight(computed), "%s: %U", id, character)
				}
			}
		}
		require.Positive(t, differingCount, id)
	}
}

func TestStoredQualifierOfAnotherTableIsIgnored(t *testing.T) {
	for _, text := range []string{"lower(former.c1)", "cast(d.former.c1 as char(3))", "substr(former.c1, 2)", "trim(former.c1)",
		"case when former.c0 > 1.5 then former.c1 end", "former.c1 collate utf8mb4_bin", "former.c2->>'$.a'"} {
		encoder := makeEncoder(t, makeTable(t, "int", "varchar(9)", "json"), &pb.KeyPart{Expression: text})
		require.NotContains(t, encoder.Parts[0].Descriptor.Expression, "former")
	}
}
