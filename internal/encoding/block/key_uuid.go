package block

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"rangefill/internal/platform/simd"
)

// The key of a row holds a UUID of its primary key as 16 bytes, and the field holds it again as text. Such a
// column is stored as uvarint(the offset of those bytes in the keys).
const uuidBytes = 16

// digitPairs holds the two lowercase hexadecimal digits of each byte.
var digitPairs = func() (pairs [256]uint16) {
	for value := range pairs {
		pairs[value] = binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(value)}))
	}
	return pairs
}()

// formatUUIDs fills texts from the uuidBytes at each multiple of stride in data.
func formatUUIDs(texts, data []byte, stride int) {
	for position := 0; len(texts) >= simd.UUIDLength; texts, position = texts[simd.UUIDLength:], position+stride {
		text, id := (*[simd.UUIDLength]byte)(texts), (*[uuidBytes]byte)(data[position:])
		putDigits := func(to, from int) {
			binary.LittleEndian.PutUint32(text[to:], uint32(digitPairs[id[from]])|uint32(digitPairs[id[from+1]])<<16)
		}
		putDigits(0, 0)
		putDigits(4, 2)
		putDigits(9, 4)
		putDigits(14, 6)
		putDigits(19, 8)
		putDigits(24, 10)
		putDigits(28, 12)
		putDigits(32, 14)
		text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
	}
}

// encodeKeyUUIDs sets codec.payload and reports true if every value of field is the text of the same bytes of its key.
func (codec *columnCodec) encodeKeyUUIDs(field, keys *Vector) bool {
	texts, textWidth, areTextsUniform := field.GetUniform()
	data, keyWidth, areKeysUniform := keys.GetUniform()
	if !areTextsUniform || !areKeysUniform || textWidth != simd.UUIDLength || len(texts) == 0 {
		return false
	}
	codec.nonNull.Reset()
	formatted := codec.nonNull.ExtendUniform(field.Len(), textWidth)
	for offset := range keyWidth - uuidBytes + 1 {
		if formatUUIDs(formatted[:textWidth], data[offset:], keyWidth); !bytes.HasPrefix(texts, formatted[:textWidth]) {
			continue
		}
		formatUUIDs(formatted, data[offset:], keyWidth)
		codec.payload = binary.AppendUvarint(append(codec.payload[:0], encodingKeyUUID), uint64(offset))
		return bytes.Equal(formatted, texts)
	}
	return false
}

// appendKeyUUIDs decodes a column, of which input holds the offset.
func (layout *Layout) appendKeyUUIDs(vector, keys *Vector, input *cursor) error {
	if err := layout.DecodeColumn(keys, 0); err != nil {
		return err
	}
	data, width, isUniform := keys.GetUniform()
	if offset := input.readCount(width); !isUniform || len(data) == 0 || offset+uuidBytes > width {
		input.markFailed()
	} else {
		formatUUIDs(vector.ExtendUniform(keys.Len(), simd.UUIDLength), data[offset:], width)
	}
	return nil
}
