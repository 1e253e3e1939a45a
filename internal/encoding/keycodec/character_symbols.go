package keycodec

// The symbols of a character take two binary searches, so they are computed once for each page of characters that occurs.

import (
	"slices"
	"sync/atomic"
	"unicode/utf8"
)

const (
	pageLength = 256
	// Pages cover the Basic and the Supplementary Multilingual Plane, which has the emoji.
	pageCount               = 2 << 16 / pageLength
	maxCharacterSymbolBytes = 12
)

// characterSymbols is the encoding of one character.
type characterSymbols struct {
	symbols             [maxCharacterSymbolBytes]byte
	length, weightCount uint8
	// isKnown is false if the symbols are too long or, as below a space under PAD SPACE, depend on the neighbors.
	isKnown bool
	// isPadding marks a space under PAD SPACE, which has no symbol at the end of a text.
	isPadding bool
}

type symbolPages [pageCount]atomic.Pointer[[pageLength]characterSymbols]

func (encoder *weightEncoder) computePage(pageIndex rune) *[pageLength]characterSymbols {
	page, padWeight := new([pageLength]characterSymbols), encoder.collation.PadWeight
	for offset := range page {
		weights := encoder.collation.AppendWeights(nil, string(pageIndex*pageLength+rune(offset)))
		var symbols []byte
		for _, weight := range weights {
			symbols = encoder.appendSymbol(symbols, weight)
		}
		known := &page[offset]
		known.length, known.weightCount = uint8(copy(known.symbols[:], symbols)), uint8(len(weights))
		known.isPadding = len(weights) == 1 && weights[0] == padWeight
		known.isKnown = len(symbols) <= maxCharacterSymbolBytes && (known.isPadding || !slices.ContainsFunc(weights, func(weight uint32) bool { return weight <= padWeight }))
	}
	encoder.pages[pageIndex].Store(page)
	return page
}

// appendKnownText is appendText, unless it returns false. It requires the current encoding.
func (encoder *weightEncoder) appendKnownText(destination, text []byte, maxWeightCount int) (_ []byte, isKnown bool) {
	end := len(destination)
	for len(text) > 0 && maxWeightCount > 0 {
		character, size := rune(text[0]), 1
		if character >= utf8.RuneSelf {
			if character, size = utf8.DecodeRune(text); character >= pageCount*pageLength {
				return nil, false
			}
		}
		page := encoder.pages[character/pageLength].Load()
		if page == nil {
			page = encoder.computePage(character / pageLength)
		}
		known := &page[uint8(character)]
		if maxWeightCount -= int(known.weightCount); !known.isKnown || maxWeightCount < 0 {
			return nil, false
		}
		length := len(destination)
		destination = slices.Grow(destination, maxCharacterSymbolBytes)
		*(*[maxCharacterSymbolBytes]byte)(destination[length : length+maxCharacterSymbolBytes]) = known.symbols
		if destination, text = destination[:length+int(known.length)], text[size:]; !known.isPadding && known.length > 0 {
			end = len(destination)
		}
	}
	return append(destination[:end], encoder.terminator), true
}
