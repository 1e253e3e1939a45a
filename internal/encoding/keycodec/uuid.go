package keycodec

import (
	"cmp"
	"math"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/simd"
)

// A key part on a text column of uuidLength characters is encoded as the greatest UUID that is not above
// the value, in 16 bytes, and a marker. The weights follow only if the value is not that UUID. The
// order is that of the weights, and the entries of an index on UUIDs have one length.
const (
	uuidLength        = simd.UUIDLength
	uuidEncodingBytes = 16 + 1
	// uuidDashPositions has bit i set if character i is a dash.
	uuidDashPositions = 1<<8 | 1<<13 | 1<<18 | 1<<23
	hexDigits         = "0123456789abcdef"
	digitFlag         = 0x80
)

const (
	markerBelowAllUUIDs = iota
	markerUUID
	markerAboveUUID
)

// uuidEncoder converts between weights and the UUID encoding.
type uuidEncoder struct {
	// digitSymbols ascend.
	digitSymbols, dashSymbol []byte
	terminator               byte
	// digitValues maps each character with the symbol of a digit to digitFlag plus its value, and others to 0.
	digitValues [256]byte
}

// newUUIDEncoder returns nil if the collation does not order the hexadecimal digits by their values.
func newUUIDEncoder(weights *weightEncoder) *uuidEncoder {
	symbols := weights.appendText(nil, "-"+hexDigits, math.MaxInt)[:1+len(hexDigits)]
	for index := 2; index < len(symbols); index++ {
		if symbols[index-1] >= symbols[index] {
			return nil
		}
	}
	if weights.findFlags([]byte("-"+hexDigits))&flagNotCanonical != 0 {
		return nil
	}
	encoder := &uuidEncoder{dashSymbol: symbols[:1], digitSymbols: symbols[1:], terminator: weights.terminator}
	for character, symbol := range weights.symbols {
		if value := slices.Index(encoder.digitSymbols, symbol); value >= 0 {
			encoder.digitValues[character] = digitFlag + byte(value)
		}
	}
	return encoder
}

// parseUUIDs is the short path for concatenated texts of uuidLength bytes. It reports whether all are UUIDs, and output holds their encodings.
func (encoder *uuidEncoder) parseUUIDs(output, texts []byte) bool {
	if simd.TryParseUUIDs(output, texts, (*[128]byte)(encoder.digitValues[:]), markerUUID) {
		return true
	}
	commonBits := byte(digitFlag)
	for ; len(texts) >= uuidLength && len(output) >= uuidEncodingBytes; texts, output = texts[uuidLength:], output[uuidEncodingBytes:] {
		if texts[8] != '-' || texts[13] != '-' || texts[18] != '-' || texts[23] != '-' {
			return false
		}
		for index, offset := range &[...]int{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34} {
			high, low := encoder.digitValues[texts[offset]], encoder.digitValues[texts[offset+1]]
			output[index], commonBits = high<<4|low&15, commonBits&high&low
		}
		output[16] = markerUUID
	}
	return commonBits != 0
}

// appendUUID reports false, and appends nothing, unless parseUUIDs accepts text.
func (encoder *uuidEncoder) appendUUID(destination, text []byte) ([]byte, bool) {
	extended := slices.Grow(destination, uuidEncodingBytes)[:len(destination)+uuidEncodingBytes]
	if len(text) != uuidLength || !encoder.parseUUIDs(extended[len(destination):], text) {
		return destination, false
	}
	return extended, true
}

// convertWeights replaces the weights at the end of destination, from start on, with their encoding.
func (encoder *uuidEncoder) convertWeights(destination []byte, start int) []byte {
	weights, encoding := destination[start:], [uuidEncodingBytes]byte{}
	// order compares the weights with the UUID that is chosen so far.
	order, digitCount := 0, 0
	for position := range uuidLength {
		isDash, symbols := uint64(uuidDashPositions)>>position&1 != 0, encoder.digitSymbols
		if isDash {
			symbols = encoder.dashSymbol
		}
		digit := max(order, 0) * (len(symbols) - 1)
		if order == 0 {
			var isFound bool
			if digit, isFound = slices.BinarySearch(symbols, weights[position]); !isFound && digit == 0 {
				order = -1
			} else if !isFound {
				digit, order = digit-1, 1
			}
		}
		if !isDash {
			encoding[digitCount/2] = encoding[digitCount/2]<<4 | byte(digit)
			digitCount++
		}
	}
	if order == 0 {
		order = cmp.Compare(weights[uuidLength], encoder.terminator)
	}
	if order == 0 {
		return append(append(destination[:start], encoding[:16]...), markerUUID)
	}
	if order >= 0 || decrementBytes(encoding[:16]) {
		encoding[16] = markerAboveUUID
	}
	return slices.Insert(destination, start, encoding[:]...)
}

// decrementBytes subtracts 1 from a big-endian integer, unless it is 0.
func decrementBytes(integer []byte) bool {
	for index, value := range slices.Backward(integer) {
		if value != 0 {
			integer[index]--
			keys.InvertBytes(integer[index+1:])
			return true
		}
	}
	return false
}

// formatUUID returns the text of an encoding with markerUUID, whose bytes are XORed with mask.
func formatUUID(encoding []byte, mask byte) []byte {
	text := make([]byte, 0, uuidLength)
	for _, value := range encoding[:16] {
		if uint64(uuidDashPositions)>>len(text)&1 != 0 {
			text = append(text, '-')
		}
		text = append(text, hexDigits[(value^mask)>>4], hexDigits[(value^mask)&15])
	}
	return text
}
