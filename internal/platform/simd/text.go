package simd

// TryTranslateASCII sets output[i] to table[text[i]]. It reports false if text is short, or a byte is not printable ASCII
// or becomes 0. It has no portable form.
func TryTranslateASCII(output, text []byte, table *[128]byte) bool {
	return hasAVX2 && len(text) >= ShortValueBytes && translateASCIIAVX2(output[:len(text)], text, table)
}

// UUIDLength is the length of a UUID as text.
const UUIDLength = 36

// uuidDigitOffsets holds the offsets of the digits of a UUID.
//
//nolint:unused // The assembly reads it.
var uuidDigitOffsets = [vectorBytes]byte{0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 14, 15, 16, 17, 19, 20, 21, 22, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35}

// TryParseUUIDs writes the 16 bytes of each UUID in texts, followed by marker, to output. digitValues maps a digit to
// 128 plus its value, and other characters to 0. It reports false if some text is no UUID. It has no portable form.
func TryParseUUIDs(output, texts []byte, digitValues *[128]byte, marker byte) bool {
	count := len(texts) / UUIDLength
	return hasAVX2 && count > 0 && parseUUIDsAVX2(output[:count*(16+1)], texts[:count*UUIDLength], digitValues, marker)
}

// FindBytes returns a set with bit i if window[i] is one of three bytes.
func FindBytes(window *[vectorBytes]byte, first, second, third byte) (offsetSet uint64) {
	if hasAVX2 {
		return findBytesAVX2(window, first, second, third)
	}
	for offset, value := range window {
		if value == first || value == second || value == third {
			offsetSet |= 1 << offset
		}
	}
	return offsetSet
}
