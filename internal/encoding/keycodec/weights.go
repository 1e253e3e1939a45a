package keycodec

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
)

// Under PAD SPACE, the end of a text sorts like an endless run of spaces: above the spaces that precede
// a weight below that of a space, and below all other spaces.
const (
	lowSpaceSymbol   = 2
	paddedTerminator = 3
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
	// flagNotUppercase marks a byte that is not the uppercase form of what its symbol decodes to.
	flagNotUppercase = 1 << 10
)

// weightEncoder writes text as a string of symbols that is ordered like its collation weights.
// The weights of the printable ASCII characters, of which that of the space is the lowest, are
// consecutive even bytes from firstSymbol on. Any other weight is the odd byte above the symbol of the next
// lower one, or else 1, followed by the weight in full.
type weightEncoder struct {
	collation *collation.Collation
	// version1 is set if the weights are those of KEY_ENCODING_V1.
	version1                *version1Weights
	firstSymbol, terminator byte
	printableWeights        []uint32
	// characters maps a byte to its one-byte symbol, if it has one, and its flags.
	characters [256]uint16
	// canonicalCharacters maps a one-byte symbol to the last character that has it, so to lowercase.
	canonicalCharacters [256]byte
	// symbols holds the one-byte symbols of characters, or 0, and canonicalSymbols those without flagNotCanonical.
	symbols, canonicalSymbols [utf8.RuneSelf]byte
	// foldsOnlyCase means that the symbol of each printable character decodes to its lowercase form.
	foldsOnlyCase bool
	pages         symbolPages
}

func newWeightEncoder(id collation.ID, encoding pb.KeyEncoding) *weightEncoder {
	encoder := &weightEncoder{collation: collation.GetCollation(id), firstSymbol: 2, terminator: terminator, foldsOnlyCase: true}
	getWeight := func(character rune) uint32 { return encoder.collation.AppendWeights(nil, string(character))[0] }
	if encoding == pb.KeyEncoding_KEY_ENCODING_V1 {
		encoder.version1 = newVersion1Weights(encoder.collation)
		getWeight = encoder.version1.getWeight
	} else if encoder.collation.PadWeight != 0 {
		encoder.firstSymbol, encoder.terminator = paddedTerminator+1, paddedTerminator
	}
	for character := ' '; character <= '~'; character++ {
		encoder.printableWeights = append(encoder.printableWeights, getWeight(character))
	}
	slices.Sort(encoder.printableWeights)
	encoder.printableWeights = slices.Compact(encoder.printableWeights)
	for character := range encoder.characters {
		encoder.characters[character] = flagNotPrintable | flagNotCanonical | flagNotUppercase
	}
	for character := '~'; character >= ' '; character-- {
		symbol := encoder.appendSymbol(nil, getWeight(character))[0]
		encoder.symbols[character] = symbol
		if encoder.characters[character] = uint16(symbol); encoder.canonicalCharacters[symbol] == 0 {
			encoder.canonicalCharacters[symbol], encoder.canonicalSymbols[character] = byte(character), symbol
		} else {
			encoder.characters[character] |= flagNotCanonical
		}
		if unicode.ToUpper(rune(encoder.canonicalCharacters[symbol])) != character {
			encoder.characters[character] |= flagNotUppercase
		}
		encoder.foldsOnlyCase = encoder.foldsOnlyCase && unicode.ToLower(character) == rune(encoder.canonicalCharacters[symbol])
	}
	return encoder
}

type weightEncoderKey struct {
	collation collation.ID
	encoding  pb.KeyEncoding
}

// weightEncoders maps a weightEncoderKey to its *weightEncoder.
var weightEncoders sync.Map

func getWeightEncoder(id collation.ID, encoding pb.KeyEncoding) *weightEncoder {
	encoder, isKnown := weightEncoders.Load(weightEncoderKey{id, encoding})
	if !isKnown {
		encoder, _ = weightEncoders.LoadOrStore(weightEncoderKey{id, encoding}, newWeightEncoder(id, encoding))
	}
	return encoder.(*weightEncoder)
}

// AppendWeights appends bytes that are prefix-free, and ordered as the collation id orders text.
func AppendWeights(destination []byte, id collation.ID, text string) []byte {
	encoder := getWeightEncoder(id, pb.CurrentKeyEncoding)
	if appended, flags := encoder.appendPrintableText(destination, []byte(text)); flags&flagNotPrintable == 0 {
		return appended
	}
	return encoder.appendText(destination, text, math.MaxInt)
}

// appendPrintableText is appendText for printable ASCII without a trailing space.
// It returns the union of the bytes' flags. With flagNotPrintable, it appends nothing.
func (encoder *weightEncoder) appendPrintableText(destination, text []byte) (_ []byte, flags uint16) {
	if hasTrailingSpace(text) {
		return destination, flagNotPrintable
	}
	start := len(destination)
	destination = slices.Grow(destination, len(text)+1)
	if flags = translateBytes(destination[start:start+len(text)], text, &encoder.characters); flags&flagNotPrintable != 0 {
		return destination, flags
	}
	return append(destination[:start+len(text)], encoder.terminator), flags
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

// appendText appends the symbols of the first maxWeightCount weights of text, and the terminator.
func (encoder *weightEncoder) appendText(destination []byte, text string, maxWeightCount int) []byte {
	if encoder.version1 != nil {
		return encoder.appendVersion1Text(destination, text, maxWeightCount)
	}
	scanner, spaceCount, padWeight := encoder.collation.NewScanner(text), 0, encoder.collation.PadWeight
	for range maxWeightCount {
		weight := scanner.ReadWeight()
		if weight == 0 {
			break
		} else if weight == padWeight {
			spaceCount++
			continue
		}
		for ; spaceCount > 0 && weight < padWeight; spaceCount-- {
			destination = append(destination, lowSpaceSymbol)
		}
		for ; spaceCount > 0; spaceCount-- {
			destination = append(destination, byte(encoder.characters[' ']))
		}
		destination = encoder.appendSymbol(destination, weight)
	}
	return append(destination, encoder.terminator)
}

// findFlags returns the union of the flags of text. Trailing spaces may have no symbols.
func (encoder *weightEncoder) findFlags(text []byte) uint16 {
	if hasTrailingSpace(text) {
		return flagNotPrintable | flagNotCanonical | flagNotUppercase
	}
	characters, flags, index := &encoder.characters, uint16(0), 0
	for ; index+4 <= len(text); index += 4 {
		group := text[index : index+4 : index+4]
		flags |= characters[group[0]] | characters[group[1]] | characters[group[2]] | characters[group[3]]
	}
	for _, character := range text[index:] {
		flags |= characters[character]
	}
	return flags
}

// decodeText returns the text of one-byte symbols that are XORed with mask. The result is never nil.
func (encoder *weightEncoder) decodeText(symbols []byte, mask byte) []byte {
	text := make([]byte, len(symbols))
	for index, symbol := range symbols {
		text[index] = encoder.canonicalCharacters[symbol^mask]
	}
	return text
}

func (encoder *weightEncoder) appendSymbol(destination []byte, weight uint32) []byte {
	rank, isPrintable := slices.BinarySearch(encoder.printableWeights, weight)
	switch symbol := encoder.firstSymbol + byte(2*rank); {
	case isPrintable:
		return append(destination, symbol)
	case rank == 0:
		destination = append(destination, 1)
	default:
		destination = append(destination, symbol-1)
	}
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
