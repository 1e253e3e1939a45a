package rowcodec

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

// A weight that is written in full takes 1, 2, 3 or 5 bytes. Its first byte gives the length.
const (
	twoByteTag   = 0x80
	threeByteTag = 0xe0
	fiveByteTag  = 0xff
)

// weightEncoder writes text as a string of symbols that is ordered like its collation weights.
// The i-th lowest weight of a printable ASCII character is the even byte 2i+2. Any other weight is
// the odd byte between those of its neighbours, followed by the weight in full.
type weightEncoder struct {
	getWeight        sql.CollationSorter
	printableWeights []uint32
	// shortSymbols maps a byte to its one-byte symbol, or to 0.
	shortSymbols [256]byte
	// canonicalCharacters maps a one-byte symbol to the last character that has it, so to lowercase.
	canonicalCharacters [256]byte
	isCanonical         [256]bool
}

func newWeightEncoder(getWeight sql.CollationSorter) *weightEncoder {
	encoder := &weightEncoder{getWeight: getWeight}
	for character := ' '; character <= '~'; character++ {
		encoder.printableWeights = append(encoder.printableWeights, uint32(getWeight(character)))
	}
	slices.Sort(encoder.printableWeights)
	encoder.printableWeights = slices.Compact(encoder.printableWeights)
	for character := ' '; character <= '~'; character++ {
		encoder.shortSymbols[character] = encoder.appendSymbol(nil, character)[0]
		encoder.canonicalCharacters[encoder.shortSymbols[character]] = byte(character)
	}
	for character := byte(' '); character <= '~'; character++ {
		encoder.isCanonical[character] = encoder.canonicalCharacters[encoder.shortSymbols[character]] == character
	}
	return encoder
}

func (encoder *weightEncoder) appendText(destination, text []byte) []byte {
	for len(text) > 0 {
		start, length := len(destination), 0
		destination = slices.Grow(destination, len(text)+1)
		for output := destination[start : start+len(text)]; length < len(text) && encoder.shortSymbols[text[length]] != 0; length++ {
			output[length] = encoder.shortSymbols[text[length]]
		}
		if destination, text = destination[:start+length], text[length:]; len(text) > 0 {
			character, size := utf8.DecodeRune(text)
			destination, text = encoder.appendSymbol(destination, character), text[size:]
		}
	}
	return append(destination, terminator)
}

// isDecodable reports whether decodeText recovers text. Trailing spaces may have no symbols.
func (encoder *weightEncoder) isDecodable(text []byte) bool {
	for _, character := range text {
		if !encoder.isCanonical[character] {
			return false
		}
	}
	return len(text) == 0 || text[len(text)-1] != ' '
}

// decodeText returns the text of one-byte symbols that are XORed with mask. The result is never nil.
func (encoder *weightEncoder) decodeText(symbols []byte, mask byte) []byte {
	text := make([]byte, len(symbols))
	for index, symbol := range symbols {
		text[index] = encoder.canonicalCharacters[symbol^mask]
	}
	return text
}

func (encoder *weightEncoder) appendSymbol(destination []byte, character rune) []byte {
	weight := uint32(encoder.getWeight(character))
	rank, isPrintable := slices.BinarySearch(encoder.printableWeights, weight)
	if isPrintable {
		return append(destination, byte(2*rank+2))
	}
	destination = append(destination, byte(2*rank+1))
	switch {
	case weight < twoByteTag:
		return append(destination, byte(weight))
	case weight < (threeByteTag-twoByteTag)<<8:
		return append(destination, twoByteTag+byte(weight>>8), byte(weight))
	case weight < (fiveByteTag-threeByteTag)<<16:
		return append(destination, threeByteTag+byte(weight>>16), byte(weight>>8), byte(weight))
	default:
		return binary.BigEndian.AppendUint32(append(destination, fiveByteTag), weight)
	}
}

// measureSymbol returns the length of the symbol at the start of data, whose bytes are XORed with mask.
func measureSymbol(data []byte, mask byte) int {
	switch {
	case (data[0]^mask)%2 == 0 || len(data) == 1:
		return 1
	case data[1]^mask < twoByteTag:
		return 2
	case data[1]^mask < threeByteTag:
		return 3
	case data[1]^mask < fiveByteTag:
		return 4
	default:
		return 6
	}
}
