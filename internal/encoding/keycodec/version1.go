package keycodec

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"unicode/utf8"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/sqlengine/collation"
)

// In KEY_ENCODING_V1, a text has one stored weight for each character of its normalized form. That
// differs from MySQL's order in three ways:
//
//   - A character with several weights, such as ㎏, follows all texts that start with its first weight.
//   - Under the older Unicode collations, a character without weights is stored like a space.
//   - Under PAD SPACE, the end of a text precedes every character.
//
// Otherwise, stored weights ascend with the first weight in MySQL. A search therefore descends the trie
// of all possible encodings, and keeps each branch that can hold a matching value.
const (
	// firstUnlistedCharacter starts the code points that have a weight of their own, or equal a lower one in every respect.
	firstUnlistedCharacter = 0x30000
	// maxSearchDepth limits the number and the length of the intervals for a long operand.
	maxSearchDepth = 256
	// maxDeviationLength is the number of symbols for which a search follows another spelling than the operand's.
	maxDeviationLength = 2
)

// version1Weights holds the stored weights of one collation.
type version1Weights struct {
	rules *collation.Collation
	// getClasses returns all classes, ordered by firstWeight and then by storedWeight.
	getClasses func() []characterClass
}

// characterClass stands for the characters of normalized text that agree in their stored weight and in MySQL's weights.
type characterClass struct {
	// firstWeight is 0 if the characters have no weight in MySQL.
	firstWeight, storedWeight uint32
	character                 rune
}

func newVersion1Weights(rules *collation.Collation) *version1Weights {
	stored := &version1Weights{rules: rules}
	stored.getClasses = sync.OnceValue(stored.listClasses)
	return stored
}

func (stored *version1Weights) getWeight(character rune) uint32 {
	return stored.rules.GetVersion1Weight(character)
}

func (stored *version1Weights) listClasses() (classes []characterClass) {
	rules := stored.rules
	for character := range rune(firstUnlistedCharacter) {
		// The suffix keeps a space from being trimmed.
		if text := string(character); utf8.ValidRune(character) && normalizeText(stored.rules, text+".") == text+"." {
			scanner := rules.NewScanner(text)
			classes = append(classes, characterClass{scanner.ReadWeight(), stored.getWeight(character), character})
		}
	}
	compareClasses := func(left, right characterClass) int {
		if order := cmp.Or(cmp.Compare(left.firstWeight, right.firstWeight), cmp.Compare(left.storedWeight, right.storedWeight)); order != 0 {
			return order
		}
		return rules.CompareTexts(string(left.character)+".", string(right.character)+".")
	}
	slices.SortFunc(classes, compareClasses)
	return slices.Clone(slices.CompactFunc(classes, func(left, right characterClass) bool { return compareClasses(left, right) == 0 }))
}

func (stored *version1Weights) findClasses(firstWeight uint32) []characterClass {
	classes := stored.getClasses()
	classes = classes[sort.Search(len(classes), func(index int) bool { return classes[index].firstWeight >= firstWeight }):]
	return classes[:sort.Search(len(classes), func(index int) bool { return classes[index].firstWeight > firstWeight })]
}

func (encoder *weightEncoder) appendVersion1Text(destination []byte, text string, maxWeightCount int) []byte {
	for _, character := range normalizeText(encoder.version1.rules, text) {
		if maxWeightCount--; maxWeightCount < 0 {
			break
		}
		destination = encoder.appendSymbol(destination, encoder.version1.getWeight(character))
	}
	return append(destination, terminator)
}

// HasExactOrder reports whether the part's encodings have the order and the equal values of MySQL.
// If not, only SearchIntervals and GetPrefixBounds find all matching values.
func (part *Part) HasExactOrder() bool { return part.weights == nil || part.weights.version1 == nil }

// HasExactEquality reports whether two values have one encoding exactly if MySQL considers them duplicates.
func (part *Part) HasExactEquality() bool {
	return part.HasExactOrder() || !part.weights.collation.HasExpansions() && part.format.PrefixLength == 0
}

// AppendExactValue appends bytes that are equal for two non-NULL fields exactly if MySQL considers them duplicates.
func (part *Part) AppendExactValue(destination, field []byte) []byte {
	if part.HasExactEquality() {
		return part.Append(destination, field)
	}
	return append(destination, part.completeEncoding(AppendWeights(nil, part.weights.collation.ID, string(part.TruncateField(field))))...)
}

// Bound is the orders that a value may have relative to an operand.
type Bound struct{ AllowsLess, AllowsEqual, AllowsGreater bool }

// Interval is the encodings of one key part in [Start, End). A nil End is unlimited.
type Interval struct {
	Start, End []byte
	// IsPoint is set if Start is a complete encoding and the interval holds no other.
	IsPoint bool
}

// SearchIntervals returns intervals that hold every non-NULL value whose comparison with field satisfies
// bound, for a part without an exact order. They are in no order, and may overlap.
func (part *Part) SearchIntervals(field []byte, bound Bound) []Interval {
	if !bound.AllowsLess && !bound.AllowsGreater && !part.weights.collation.HasExpansions() {
		encoding := part.Append(nil, field)
		return []Interval{{encoding, keys.MakePrefixEnd(encoding), true}}
	}
	return part.searchTrie(field, intervalSearch{bound: bound})
}

// SearchDuplicates is SearchIntervals for the values that are duplicates of field in a unique key. A stored prefix holds
// inner spaces and omits ignorable characters, so the encoding of an equal prefix can continue beyond that of field.
func (part *Part) SearchDuplicates(field []byte) []Interval {
	bound := Bound{AllowsEqual: true}
	if part.format.PrefixLength == 0 {
		return part.SearchIntervals(field, bound)
	}
	return part.searchTrie(part.TruncateField(field), intervalSearch{bound: bound, allowsSuffix: true})
}

func (part *Part) searchTrie(field []byte, search intervalSearch) (intervals []Interval) {
	search.weightEncoder, search.prefixLength = part.weights, part.getPrefixWeightCount()
	search.operand = []rune(normalizeText(search.version1.rules, string(field)))
	search.visitNode(trieNode{remainingWeights: search.collation.TrimPadding(search.collation.AppendWeights(nil, string(field)))})
	// The branch of the characters without weights is also that of the space, so it is visited out of order.
	for index := 0; index < len(search.innerNodes); index++ {
		for _, class := range search.version1.findClasses(0) {
			search.isOpen = false
			search.visitClass(search.innerNodes[index], class)
		}
	}
	for _, found := range search.intervals {
		start, end := part.completeInterval(found.first, found.last)
		intervals = append(intervals, Interval{start, end, found.isPoint})
	}
	return intervals
}

type intervalSearch struct {
	*weightEncoder
	bound        Bound
	operand      []rune
	prefixLength int
	intervals    []symbolInterval
	innerNodes   []trieNode
	// allowsSuffix includes the values that start with the operand.
	allowsSuffix bool
	// isOpen is set if no branch has been excluded since the last interval.
	isOpen bool
}

// symbolInterval is the branches from first to last, inclusive.
type symbolInterval struct {
	first, last []byte
	isPoint     bool
}

// trieNode is a sequence of characters whose weights in MySQL are the first ones of the operand.
type trieNode struct {
	symbols          []byte
	remainingWeights []uint32
	// depth counts the characters, and deviationLength those from the first that differs from the operand's.
	depth, deviationLength int
}

// addBranches is given the order of the branches' values relative to the operand.
func (search *intervalSearch) addBranches(branches symbolInterval, order int) {
	if order < 0 && search.bound.AllowsLess || order > 0 && search.bound.AllowsGreater || order == 0 && search.bound.AllowsEqual {
		search.includeBranches(branches)
	} else {
		search.isOpen = false
	}
}

func (search *intervalSearch) includeBranches(branches symbolInterval) {
	if last := len(search.intervals) - 1; search.isOpen {
		search.intervals[last].last, search.intervals[last].isPoint = branches.last, false
	} else {
		search.intervals = append(search.intervals, branches)
	}
	search.isOpen = search.bound.AllowsLess || search.bound.AllowsGreater
}

func (search *intervalSearch) extendSymbols(node trieNode, storedWeight uint32) []byte {
	return search.appendSymbol(slices.Clip(node.symbols), storedWeight)
}

// visitNode adds the branches of node in ascending order.
func (search *intervalSearch) visitNode(node trieNode) {
	ended := append(slices.Clip(node.symbols), terminator)
	nextWeight := search.getOperandWeight(node, 0)
	classes := search.version1.findClasses(nextWeight)
	switch {
	case node.depth == search.prefixLength:
		search.includeBranches(symbolInterval{ended, ended, true})
		return
	case search.allowsSuffix && len(node.remainingWeights) == 0,
		node.depth == maxSearchDepth || nextWeight != 0 && (node.deviationLength == maxDeviationLength || len(classes) == 0):
		search.includeBranches(symbolInterval{first: node.symbols, last: node.symbols})
		return
	}
	endOrder := 0
	for index := 0; index < len(node.remainingWeights) && endOrder == 0; index++ {
		endOrder = cmp.Compare(search.collation.PadWeight, node.remainingWeights[index])
	}
	search.addBranches(symbolInterval{ended, ended, true}, endOrder)
	higherWeight := uint32(0)
	if len(classes) > 0 && classes[0].storedWeight > 0 {
		search.addBranches(symbolInterval{first: search.extendSymbols(node, 0), last: search.extendSymbols(node, classes[0].storedWeight-1)}, -1)
	}
	for _, class := range classes {
		search.visitClass(node, class)
		higherWeight = class.storedWeight + 1
	}
	search.addBranches(symbolInterval{first: search.extendSymbols(node, higherWeight), last: search.extendSymbols(node, math.MaxUint32)}, 1)
	search.innerNodes = append(search.innerNodes, node)
}

func (search *intervalSearch) getOperandWeight(node trieNode, index int) uint32 {
	if index < len(node.remainingWeights) {
		return node.remainingWeights[index]
	}
	return search.collation.PadWeight
}

func (search *intervalSearch) visitClass(parent trieNode, class characterClass) {
	var buffer, operandBuffer [8]uint32
	symbols, weights := search.extendSymbols(parent, class.storedWeight), search.collation.AppendWeights(buffer[:0], string(class.character))
	for index, weight := range weights {
		if order := cmp.Compare(weight, search.getOperandWeight(parent, index)); order != 0 {
			search.addBranches(symbolInterval{first: symbols, last: symbols}, order)
			return
		}
	}
	child := trieNode{symbols, parent.remainingWeights[min(len(weights), len(parent.remainingWeights)):], parent.depth + 1, parent.deviationLength + 1}
	if parent.deviationLength == 0 && parent.depth < len(search.operand) {
		character := search.operand[parent.depth]
		if search.version1.getWeight(character) == class.storedWeight && slices.Equal(weights, search.collation.AppendWeights(operandBuffer[:0], string(character))) {
			child.deviationLength = 0
		}
	}
	search.visitNode(child)
}
