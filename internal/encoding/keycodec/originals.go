package keycodec

// An entry ends with one field for each text part, which restores the text from its weights. It is NULL if they decode to
// the text, and empty if the text is their decoding in uppercase. Any other field is the text or, with KeyFormat.PacksCase,
// one of the tags below and its content. See journal/index-kinds.md.

import (
	"bytes"
	"encoding/binary"

	"rangefill/internal/encoding/keys"
)

const (
	// literalTag is followed by the text.
	literalTag = iota
	// caseBitsTag is followed by one bit for each character, which is set for an uppercase letter, up to the last such byte.
	caseBitsTag
)

// appendOriginal appends the field of a text part to an entry.
func (keyspace *Keyspace) appendOriginal(destination []byte, part *Part, text []byte) []byte {
	text = part.TruncateField(text)
	flags := part.weights.findFlags(text)
	switch {
	case flags&flagNotCanonical == 0:
		return keys.AppendField(destination, nil)
	case flags&flagNotUppercase == 0 && part.weights.version1 == nil:
		return keys.AppendField(destination, text[:0])
	case !keyspace.PacksCase:
		return keys.AppendField(destination, text)
	}
	var buffer [128]byte
	if flags&flagNotPrintable == 0 && part.weights.foldsOnlyCase {
		return keys.AppendField(destination, appendCaseBits(append(buffer[:0], caseBitsTag), text))
	}
	return keys.AppendField(destination, append(append(buffer[:0], literalTag), text...))
}

// appendCaseBits requires ASCII text with an uppercase letter.
func appendCaseBits(destination, text []byte) []byte {
	const lowBits, gatheringFactor = 0x0101010101010101, 0x0102040810204080
	for ; len(text) > 0; text = text[min(len(text), wordBytes):] {
		var word uint64
		if len(text) >= wordBytes {
			word = binary.LittleEndian.Uint64(text)
		} else {
			var padded [wordBytes]byte
			copy(padded[:], text)
			word = binary.LittleEndian.Uint64(padded[:])
		}
		// Each sum has its high bit set from that character on.
		isUppercase := (word + (0x80-'A')*lowBits) &^ (word + (0x80-'Z'-1)*lowBits) >> 7 & lowBits
		destination = append(destination, byte(isUppercase*gatheringFactor>>56))
	}
	return bytes.TrimRight(destination, "\x00")
}

// restoreOriginal returns the text of a part from its decoding, which it may change, and the field of appendOriginal.
func (keyspace *Keyspace) restoreOriginal(decoded, original []byte) ([]byte, error) {
	switch {
	case original == nil:
		return decoded, nil
	case len(original) == 0:
		return bytes.ToUpper(decoded), nil
	case !keyspace.PacksCase:
		return original, nil
	case original[0] == literalTag:
		return original[1:], nil
	case original[0] != caseBitsTag || 8*(len(original)-2) >= len(decoded):
		return nil, errTruncatedKey
	}
	for index, bits := 0, original[1:]; index < min(len(decoded), 8*len(bits)); index++ {
		decoded[index] -= bits[index/8] >> (index % 8) & 1 * ('a' - 'A')
	}
	return decoded, nil
}
