package rowcodec

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/keys"
)

const (
	// maxEntryBytesPerCharacter covers the 18 weights of U+FDFA, and the original text.
	maxEntryBytesPerCharacter = 80
	// maxPartOverheadBytes covers the NULL marker, the terminator, the UUID encoding and the length of the original.
	maxPartOverheadBytes = 32
)

// MayRejectRow reports whether the index can fail the write of a row that the table accepts without it.
func (encoder *IndexEncoder) MayRejectRow() bool {
	maxEntryBytes := int64(len(encoder.AppendPrefix(nil)))
	for _, part := range encoder.entryParts {
		if part.IsExpression() || part.Column.Descriptor.IsVirtual {
			return true
		}
		if maxEntryBytes += maxPartOverheadBytes; part.Column.width != 0 {
			maxEntryBytes += int64(part.Column.width)
		} else if stringType, isString := part.Column.Type.(sql.StringType); isString {
			maxEntryBytes += maxEntryBytesPerCharacter * cmp.Or(int64(part.Descriptor.PrefixLength), stringType.MaxCharacterLength(), stringType.MaxByteLength())
		} else {
			return true
		}
	}
	return encoder.Descriptor.IsUnique || maxEntryBytes > keys.MaxKeyBytes
}
