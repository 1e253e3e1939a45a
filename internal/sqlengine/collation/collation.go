// Package collation compares text as MySQL 8.4 does. A character has any number of weights, and the
// weights of a text are those of its characters. Texts are ordered like their weights, which
// PadWeight continues without end.
//
// Invariants:
//   - Weights are positive. They never change, because stored keys hold them.
//   - A Collation is immutable and safe for concurrent use.
package collation

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// Collation holds the weights of one collation.
type Collation struct {
	ID ID
	// PadWeight is the weight of a space under PAD SPACE, and 0 under NO PAD.
	PadWeight uint32
	table     *weightTable
	// getCharacterTable returns table, unless hasExpansions is set.
	getCharacterTable               func() *weightTable
	hasExpansions, isOrderedByBytes bool
	asciiWeights                    [utf8.RuneSelf]uint32
}

// collations maps a ID to its *Collation.
var collations sync.Map

// GetCollation returns the weights of id. They are MySQL's only if scalar.CheckCollation accepts id.
func GetCollation(id ID) *Collation {
	loaded, isLoaded := collations.Load(id)
	if !isLoaded {
		loaded, _ = collations.LoadOrStore(id, newCollation(id))
	}
	return loaded.(*Collation)
}

// IsDefined reports whether id has weights. GetCollation orders any other collation by code points.
func IsDefined(id ID) bool { return getDefinitions()[id].name != "" }

func newCollation(id ID) *Collation {
	collation := &Collation{ID: id, isOrderedByBytes: id == Binary || id == UTF8MB4CodePoints, hasExpansions: tableLoaders[id] != nil}
	defined := getDefinitions()[id]
	collation.getCharacterTable = sync.OnceValue(defined.loadCharacterTable)
	if collation.isOrderedByBytes || !IsDefined(id) {
		collation.getCharacterTable = func() *weightTable { return codePointTable }
	}
	if collation.hasExpansions {
		collation.table = tableLoaders[id]()
	} else {
		collation.table = collation.getCharacterTable()
	}
	for character := range collation.asciiWeights {
		_, collation.asciiWeights[character] = collation.findWeights(rune(character))
	}
	if defined.isPadSpace {
		collation.PadWeight = collation.asciiWeights[' ']
	}
	return collation
}

// GetVersion1Weight returns the one weight of character that keys of the first encoding hold.
func (collation *Collation) GetVersion1Weight(character rune) uint32 {
	_, weight := collation.getCharacterTable().findRun(character).getWeights(character)
	return weight - 1
}

// HasExpansions reports whether some characters have several weights or none.
func (collation *Collation) HasExpansions() bool { return collation.hasExpansions }

// findWeights returns the weights of character. last is 0 if it has none.
func (collation *Collation) findWeights(character rune) (leading []uint32, last uint32) {
	return collation.table.findRun(character).getWeights(character)
}

// Scanner yields the weights of a text.
type Scanner struct {
	collation *Collation
	text      string
	// leading and last are the unread weights of the previous character.
	leading []uint32
	last    uint32
}

// NewScanner returns a scanner at the start of text.
func (collation *Collation) NewScanner(text string) Scanner {
	return Scanner{collation: collation, text: text}
}

// ReadWeight returns the next weight, or 0 at the end of the text.
func (scanner *Scanner) ReadWeight() (weight uint32) {
	for scanner.last == 0 && scanner.text != "" {
		if first := scanner.text[0]; first < utf8.RuneSelf {
			scanner.last, scanner.text = scanner.collation.asciiWeights[first], scanner.text[1:]
			continue
		}
		character, size := utf8.DecodeRuneInString(scanner.text)
		scanner.leading, scanner.last = scanner.collation.findWeights(character)
		scanner.text = scanner.text[size:]
	}
	if len(scanner.leading) > 0 {
		weight, scanner.leading = scanner.leading[0], scanner.leading[1:]
	} else {
		weight, scanner.last = scanner.last, 0
	}
	return weight
}

// AppendWeights appends the weights of text.
func (collation *Collation) AppendWeights(weights []uint32, text string) []uint32 {
	scanner := collation.NewScanner(text)
	for weight := scanner.ReadWeight(); weight != 0; weight = scanner.ReadWeight() {
		weights = append(weights, weight)
	}
	return weights
}

// TrimPadding returns weights without the trailing ones that do not affect a comparison.
func (collation *Collation) TrimPadding(weights []uint32) []uint32 {
	for len(weights) > 0 && weights[len(weights)-1] == collation.PadWeight {
		weights = weights[:len(weights)-1]
	}
	return weights
}

// CompareTexts returns the value of STRCMP(left, right).
func (collation *Collation) CompareTexts(left, right string) int {
	order, _ := collation.CompareTextsContext(context.Background(), left, right)
	return order
}

// checkedWeightCount is the number of weights between two checks of a context.
const checkedWeightCount = 1 << 16

// CompareTextsContext is CompareTexts, but a long comparison ends with the error of ctx.
func (collation *Collation) CompareTextsContext(ctx context.Context, left, right string) (int, error) {
	if collation.isOrderedByBytes || left == right {
		return strings.Compare(left, right), nil
	}
	leftScanner, rightScanner := collation.NewScanner(left), collation.NewScanner(right)
	for weightCount := 1; ; weightCount++ {
		leftWeight, rightWeight := leftScanner.ReadWeight(), rightScanner.ReadWeight()
		order := cmp.Compare(cmp.Or(leftWeight, collation.PadWeight), cmp.Or(rightWeight, collation.PadWeight))
		if order != 0 || leftWeight == 0 && rightWeight == 0 {
			return order, nil
		}
		if weightCount%checkedWeightCount == 0 && ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
}

// MatchCharacters reports whether LIKE considers two characters equal.
func (collation *Collation) MatchCharacters(left, right rune) bool {
	switch {
	case left == right:
		return true
	case left < utf8.RuneSelf && right < utf8.RuneSelf:
		return collation.asciiWeights[left] == collation.asciiWeights[right]
	}
	leftRun, rightRun := collation.table.findRun(left), collation.table.findRun(right)
	leftLeading, leftLast := leftRun.getWeights(left)
	rightLeading, rightLast := rightRun.getWeights(right)
	return leftLast == rightLast && slices.Equal(leftLeading, rightLeading) && (leftRun.flags|rightRun.flags)&flagMatchesOnlyItself == 0
}
