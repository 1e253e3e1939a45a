package rowcodec

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

var isUpdating = flag.Bool("update", false, "write the golden files; a changed line means that stored data is misread")

func requireGoldenFile(t *testing.T, path string, actual fmt.Stringer) {
	if *isUpdating {
		require.NoError(t, os.WriteFile(path, []byte(actual.String()), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), actual.String())
}

var keyEncodings = []pb.KeyEncoding{pb.KeyEncoding_KEY_ENCODING_V1, pb.KeyEncoding_KEY_ENCODING_V2}

// goldenValues lists a type and then its values.
var goldenValues = [][]string{
	{"tinyint", "-128", "127"}, {"int", "0", "-1"}, {"bigint", "-9223372036854775808", "42"}, {"bigint unsigned", "18446744073709551615"},
	{"year", "2027"}, {"bit(16)", "ab"}, {"float", "-1.1"}, {"double", "0", "1e300", "-2.5"},
	{"decimal(18,4)", "-12.5"}, {"decimal(19,0)", "9999999999999999999"}, {"decimal(65,30)", "0", "-0.000000000000000000000000000001"},
	{"date", "1000-01-01"}, {"datetime(6)", "0000-00-00 00:00:00", "9999-12-31 23:59:59.999999"}, {"timestamp(3)", "2027-01-07 04:00:00.125"},
	{"time(6)", "-838:59:59", "00:00:00.000001"}, {"enum('z','a')", "a"}, {"set('z','a')", "z,a"},
	{"binary(4)", "a"}, {"varbinary(8)", "", "\x00\x01\x02\xff"}, {"blob", "abc"},
	{"json", `{"b": [1, 2.50, "ä\n"], "aa": null, "c": 18446744073709551615}`},
	{"char(8) collate utf8mb4_general_ci", "a b  "}, {"text collate utf8mb4_0900_bin", "a\x00😀"},
	{"varchar(20) collate utf8mb4_0900_ai_ci", "", "ann@example.com", "ANN", "Zoë ", "ß㎏각😀"},
	{"varchar(20) collate utf8mb4_unicode_ci", "ab \tß "}, {"varchar(20) collate latin1_swedish_ci", "Åsa"},
	{"char(36) collate utf8mb4_0900_ai_ci", "a1000000-0f00-4000-8000-00000000000a", "A1000000-0F00-4000-8000-00000000000A", "no uuid"},
}

func TestStoredBytesOfEveryType(t *testing.T) {
	var actual strings.Builder
	for _, values := range goldenValues {
		sqlType := values[0]
		for _, value := range values[1:] {
			table := makeTable(t, "int", sqlType, sqlType+" not null")
			fields, err := table.EncodeFields(sql.NewEmptyContext(), []any{7, value, value})
			require.NoError(t, err, "type=%s value=%q", sqlType, value)
			nullFields := [][]byte{fields[0], nil, fields[2]}
			tuple, err := table.MakeTuple(nullFields)
			require.NoError(t, err)
			fmt.Fprintf(&actual, "%s %+q\n\ttuple %x\n", sqlType, value, tuple)
			if sqlType == "json" {
				continue
			}
			parts := []*pb.KeyPart{{ColumnIndex: 1}, {ColumnIndex: 1, IsDescending: true}}
			if table.Columns[1].width == 0 {
				parts = append(parts, &pb.KeyPart{ColumnIndex: 1, PrefixLength: 2})
			}
			for _, encoding := range keyEncodings {
				table.Descriptor.PrimaryKey, table.Descriptor.PrimaryKeyEncoding = []*pb.KeyPart{{ColumnIndex: 2}, {}}, encoding
				encoder, err := NewIndexEncoder(table.Descriptor, &pb.Index{KeyspaceId: 2, Parts: parts, IsUnique: true, Encoding: encoding})
				require.NoError(t, err)
				rowKey, err := encoder.table.AppendRowKey(nil, fields)
				require.NoError(t, err)
				fmt.Fprintf(&actual, "\t%s row key %x\n", encoding, rowKey)
				for _, entryFields := range [][][]byte{fields, nullFields} {
					entry, err := encoder.AppendEntry(nil, rowKey, entryFields)
					require.NoError(t, err)
					fmt.Fprintf(&actual, "\t%s entry %x\n", encoding, entry)
				}
			}
		}
	}
	requireGoldenFile(t, "testdata/types.golden", &actual)
}

// The first releases accepted every collation that the SQL engine had weights for. The file lists them.
func TestStoredBytesOfEveryCollation(t *testing.T) {
	const path, denseCharacterCount, sparseStride = "testdata/collations.golden", 0x600, 257
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEmpty(t, expected)
	var text []rune
	for character := range rune(unicode.MaxRune + 1) {
		if character < denseCharacterCount || character%sparseStride == 0 {
			text = append(text, character)
		}
	}
	var actual strings.Builder
	for line := range strings.Lines(string(expected)) {
		name := strings.Fields(line)[0]
		actual.WriteString(name)
		for _, encoding := range keyEncodings {
			encoder, err := makeTable(t, "int", "varchar(20) collate "+name).NewIndexEncoder(&pb.Index{Encoding: encoding, Parts: []*pb.KeyPart{{ColumnIndex: 1}}})
			require.NoError(t, err)
			digest := sha256.Sum256(encoder.Parts[0].Append(nil, []byte(string(text)+" ")))
			fmt.Fprintf(&actual, " %x", digest[:8])
		}
		actual.WriteByte('\n')
	}
	requireGoldenFile(t, path, &actual)
}
