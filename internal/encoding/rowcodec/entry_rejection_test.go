package rowcodec

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestIndexMayRejectRowIfEntryCanExceedLimit(t *testing.T) {
	for _, test := range []struct {
		primaryKeyType, columnType string
		prefixLength               uint32
		expected                   bool
	}{
		{"int", "decimal(65,30)", 0, false}, {"char(36)", "varchar(255)", 0, false}, {"int", "text", 255, false}, {"int", "varbinary(255)", 0, false},
		{"int", "text", 0, true}, {"int", "blob", 0, true}, {"int", "varchar(16000)", 0, true}, {"varchar(16000)", "int", 0, true},
	} {
		encoder := makeEncoder(t, makeTable(t, test.primaryKeyType, test.columnType), &pb.KeyPart{ColumnIndex: 1, PrefixLength: test.prefixLength})
		require.Equal(t, test.expected, encoder.MayRejectRow(), test)
	}
}

func TestNoCharacterExceedsItsEntryBound(t *testing.T) {
	for _, collation := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_0900_as_cs", "utf8mb4_unicode_520_ci", "utf8mb4_unicode_ci", "utf8mb4_general_ci", "utf8mb4_bin"} {
		part := makeEncoder(t, makeTable(t, "int", "varchar(8) collate "+collation), &pb.KeyPart{ColumnIndex: 1}).Parts[0]
		var encoding []byte
		for character := range rune(0x30000) {
			// Two bytes are the NULL marker and the terminator.
			if encoding = part.Append(encoding[:0], []byte(string(character))); len(encoding)-2+utf8.UTFMax > maxEntryBytesPerCharacter {
				t.Fatalf("collation=%s character=%U has length=%d", collation, character, len(encoding))
			}
		}
	}
}
