package rowcodec

import (
	"encoding/binary"
	"slices"
	"sync"
	"unicode/utf8"

	"rangefill/internal/sqlengine/scalar"

	"github.com/dolthub/go-mysql-server/sql"
)

// A weight that is written in full takes 1, 2, 3 or 5 bytes. Its first byte gives the length.
const (
	twoByteTag   = 0x80
	threeByteTag = 0xe0
	fiveByteTag  = 0xff
)

// The flags of a byte.
const (
	// flagNotCanonical marks a byte that its symbol does not decode to.
	flagNotCanonical = 1 << 8
	// flagNotPrintable marks a byte without a one-byte symbol.
	flagNotPrintable = 1 << 9
)

// weightEncoder writes text as a string of symbols that is ordered like its collation weights.
// The i-th lowest weight of a printable ASCII character is the even byte 2i+2. Any other weight is
// the odd byte between those of its neighbours, followed by the weight in full.
type weightEncoder struct {
	getWeight        sql.CollationSorter
	printableWeights []uint32
	// characters maps a byte to its one-byte symbol, if it has one, and its flags.
	characters [256]uint16
	// canonicalCharacters maps a one-byte symbol to the last character that has it, so to lowercase.
	canonicalCharacters [256]byte
}

func newWeightEncoder(getWeight sql.CollationSorter) *weightEncoder {
	encoder := &weightEncoder{getWeight: getWeight}
	for character := ' '; character <= '~'; character++ {
		encoder.printableWeights = append(encoder.printableWeights, uint32(getWeight(character)))
	}
	slices.Sort(encoder.printableWeights)
	encoder.printableWeights = slices.Compact(encoder.printableWeights)
	for character := range encoder.characters {
		encoder.characters[character] = flagNotPrintable | flagNotCanonical
	}
	for character := '~'; character >= ' '; character-- {
		symbol := encoder.appendSymbol(nil, character)[0]
		if encoder.characters[character] = uint16(symbol); encoder.canonicalCharacters[symbol] == 0 {
			encoder.canonicalCharacters[symbol] = byte(character)
		} else {
			encoder.characters[character] |= flagNotCanonical
		}
	}
	return encoder
}

// weightEncoders maps a sql.CollationID to its *weightEncoder.
var weightEncoders sync.Map

func getWeightEncoder(collation sql.CollationID) *weightEncoder {
	encoder, isKnown := weightEncoders.Load(collation)
	if !isKnown {
		encoder, _ = weightEncoders.LoadOrStore(collation, newWeightEncoder(collation.Sorter()))
	}
	return encoder.(*weightEncoder)
}

// AppendWeights appends the bytes by which a key orders text under a collation that has a sorter.
func AppendWeights(destination []byte, collation sql.CollationID, text string) []byte {
	encoder := getWeightEncoder(collation)
	if appended, flags := encoder.appendPrintableText(destination, []byte(text)); flags&flagNotPrintable == 0 {
		return appended
	}
	return encoder.appendText(destination, []byte(scalar.NormalizeText(collation, text)))
}

// appendPrintableText is appendText for printable ASCII without a trailing space, which needs no
// normalization. It returns the union of the bytes' flags. With flagNotPrintable, it appends nothing.
func (encoder *weightEncoder) appendPrintableText(destination, text []byte) (_ []byte, flags uint16) {
	if hasTrailingSpace(text) {
		return destination, flagNotPrintable
	}
	start := len(destination)
	destination = slices.Grow(destination, len(text)+1)
	if flags = translateBytes(destination[start:start+len(text)], text, &encoder.characters); flags&flagNotPrintable != 0 {
		return destination, flags
	}
	return append(destination[:start+len(text)], terminator), flags
}

//go:noinline
func translateBytes(output, text []byte, characters *[256]uint16) (flags uint16) {
	output, index := output[:len(text)], 0
	for ; index+4 <= len(text); index += 4 {
		source, target := text[index:index+4:index+4], output[index:index+4:index+4]
		first, second, third, fourth := characters[source[0]], characters[source[1]], characters[source[2]], characters[source[3]]
		target[0], target[1], target[2], target[3] = byte(first), byte(second), byte(third), byte(fourth)
		flags |= first | second | third | fourth
	}
	for ; index < len(text); index++ {
		output[index], flags = byte(characters[text[index]]), flags|characters[text[index]]
	}
	return flags
}

func hasTrailingSpace(text []byte) bool { return len(text) > 0 && text[len(text)-1] == ' ' }

func (encoder *weightEncoder) appendText(destination, text []byte) []byte {
	for len(text) > 0 {
		if symbol := encoder.characters[text[0]]; symbol&flagNotPrintable == 0 {
			destination, text = append(destination, byte(symbol)), text[1:]
			continue
		}
		character, size := utf8.DecodeRune(text)
		destination, text = encoder.appendSymbol(destination, character), text[size:]
	}
	return append(destination, terminator)
}

// isDecodable reports whether decodeText recovers text. Trailing spaces may have no symbols.
func (encoder *weightEncoder) isDecodable(text []byte) bool {
	characters, flags, index := &encoder.characters, uint16(0), 0
	for ; index+4 <= len(text); index += 4 {
		group := text[index : index+4 : index+4]
		flags |= characters[group[0]] | characters[group[1]] | characters[group[2]] | characters[group[3]]
	}
	for _, character := range text[index:] {
		flags |= characters[character]
	}
	return flags&flagNotCanonical == 0 && !hasTrailingSpace(text)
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
