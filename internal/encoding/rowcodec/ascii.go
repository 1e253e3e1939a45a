package rowcodec

import "encoding/binary"

// These functions treat a uint64 as eight characters.
const (
	everyByte = 0x0101010101010101
	highBits  = 0x80 * everyByte
)

// markRange sets the high bit of each byte that is in [lowest, highest]. All bytes must be ASCII. The other bits are arbitrary.
func markRange(word uint64, lowest, highest byte) uint64 {
	return (word + uint64(0x80-lowest)*everyByte) &^ (word + uint64(0x7f-highest)*everyByte)
}

// isLowercaseASCII reports whether text has only printable ASCII characters other than A to Z.
func isLowercaseASCII(text []byte) bool {
	markValid := func(word uint64) uint64 { return markRange(word, ' ', '~') &^ markRange(word, 'A', 'Z') &^ word }
	valid, end := uint64(highBits), 8
	for ; end <= len(text) && valid == highBits; end += 8 {
		valid &= markValid(binary.LittleEndian.Uint64(text[end-8 : end : end]))
	}
	for index := end - 8; index < len(text) && valid == highBits; index++ {
		valid &= markValid(uint64(text[index]) * everyByte)
	}
	return valid == highBits
}

// markHexDigits sets the high bit of each byte that is a hexadecimal digit. A letter must be lowercase once ORed with caseBits.
func markHexDigits(word, caseBits uint64) uint64 {
	return (markRange(word, '0', '9') | markRange(word|caseBits, 'a', 'f')) &^ word
}

// parseHexDigits returns the value of eight digits, of which the first is in the high byte.
func parseHexDigits(word uint64) uint32 {
	word = word&(0x0f*everyByte) + 9*(word>>6&everyByte)
	word = (word | word>>4) & 0x00ff00ff00ff00ff
	word = (word | word>>8) & 0x0000ffff0000ffff
	return uint32(word | word>>16)
}
