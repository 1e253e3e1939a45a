package scalar

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// KILL, timeouts and the gateway's memory watchdog only cancel a statement's context. This file bounds
// the time and the memory that an expression takes between two checks of that context.

const (
	// minCheckedValueBytes is the size of a value after which the context is checked.
	minCheckedValueBytes = 16 << 10
	// An operand of more than maxSmallOperandNodeCount nodes may be repeated up to maxRepeatedNodeCount nodes in total.
	maxSmallOperandNodeCount = 64
	maxRepeatedNodeCount     = 1 << 16
	// A step is one instruction of a regular expression on one byte.
	minCancellableStepCount = 1 << 24
	maxRegexpStepCount      = 1 << 28
	maxRegexpProgramLength  = 1 << 18
	// maxMatchListBytes bounds the offsets that one search returns.
	maxMatchListBytes = 128 << 20
)

// checkAfterValue sets the context's error, or that of exhausted memory, if value may be large.
func (state *evaluation) checkAfterValue(value any) {
	if byteCount := getValueBytes(value); byteCount >= minCheckedValueBytes {
		state.setError(state.ctx.Err())
		state.setError(sqlmemory.RecordValue(state.ctx, int64(byteCount)))
	}
}

func getValueBytes(value any) int {
	switch value := value.(type) {
	case string:
		return len(value)
	case []byte:
		return len(value)
	case types.JSONDocument:
		return minCheckedValueBytes
	}
	return 0
}

// checkRepetition precedes an expansion that refers to an operand referenceCount times. Nested
// expansions make every traversal of the tree exponential.
func checkRepetition(repeated sql.Expression, referenceCount int) error {
	maxNodeCount := max(maxRepeatedNodeCount/max(referenceCount, 1), maxSmallOperandNodeCount)
	if subtractNodeCount(maxNodeCount, repeated) < 0 {
		return sqlerror.StatementTooDeep.New(
			"An operand of BETWEEN, CASE, NULLIF or a row comparison expands to more than %d operations; select it in a derived table", maxNodeCount)
	}
	return nil
}

// subtractNodeCount stops at a negative result.
func subtractNodeCount(remainingCount int, root sql.Expression) int {
	remainingCount--
	children := root.Children()
	if quantified, isQuantified := root.(interface{ ListLeftOperands() []sql.Expression }); isQuantified {
		children = quantified.ListLeftOperands()
	}
	for _, child := range children {
		if remainingCount >= 0 {
			remainingCount = subtractNodeCount(remainingCount, child)
		}
	}
	return remainingCount
}

// jsonSize measures a document. Its elements may be shared, so it can be exponentially larger than its memory.
type jsonSize struct {
	// indentBytes is the indentation of an element per level.
	indentBytes int
	// byteCount is a lower bound on the length of the text. The measurement stops above MaxStringBytes.
	byteCount, depth int
}

func (size *jsonSize) addElement(element any, depth int) {
	if size.byteCount > MaxStringBytes {
		return
	}
	size.byteCount, size.depth = size.byteCount+len("0,")+(depth-1)*size.indentBytes, max(size.depth, depth)
	switch element := element.(type) {
	case string:
		size.byteCount += len(element)
	case []any:
		for _, child := range element {
			size.addElement(child, depth+1)
		}
	case map[string]any:
		for key, member := range element {
			size.byteCount += len(key) + len(`"": `)
			size.addElement(member, depth+1)
		}
	}
}

func measureJSON(element any, indentBytes int) jsonSize {
	size := jsonSize{indentBytes: indentBytes}
	size.addElement(element, 1)
	return size
}

// estimateParsedBytes returns the memory of the elements of a JSON text.
func estimateParsedBytes[Text string | []byte](text Text) int64 {
	elementCount, isInString := int64(0), false
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			isInString = !isInString
		case '{':
			// A map has room for at least 8 members.
			elementCount += selectValue[int64](isInString, 0, 4)
		case ',', ':', '[':
			elementCount += selectValue[int64](isInString, 0, 1)
		}
	}
	return int64(len(text)) + elementCount*sqlmemory.EntryBytes
}

// measuredRegexp is a regular expression with the number of its instructions.
type measuredRegexp struct {
	*regexp.Regexp
	programLength int
	// hasEmptyMatch is set if the pattern matches an empty part of some text.
	hasEmptyMatch bool
	// repeatsEmptyChoice and endsWithLineStart are the results of those functions.
	repeatsEmptyChoice, endsWithLineStart bool
	// ambiguousGroups is the result of listAmbiguousGroups.
	ambiguousGroups []int
}

func compileRegexp(source string) (compiled measuredRegexp, err error) {
	tree, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return compiled, err
	}
	if compiled.programLength = estimateProgramLength(tree); compiled.programLength > maxRegexpProgramLength {
		return compiled, &syntax.Error{Code: syntax.ErrLarge}
	}
	compiled.Regexp, err = regexp.Compile(source)
	compiled.hasEmptyMatch, compiled.repeatsEmptyChoice = hasEmptyMatch(tree), repeatsEmptyChoice(tree, false)
	compiled.ambiguousGroups, compiled.endsWithLineStart = listAmbiguousGroups(tree, false), endsWithLineStart(tree)
	return compiled, err
}

func estimateProgramLength(tree *syntax.Regexp) int {
	length := selectValue(tree.Op == syntax.OpLiteral, len(tree.Rune), 1)
	for _, child := range tree.Sub {
		length += estimateProgramLength(child)
	}
	return length * selectValue(tree.Op == syntax.OpRepeat, max(tree.Min, tree.Max, 1), 1)
}

// cancellableText ends early if the statement is cancelled.
type cancellableText struct {
	reader *strings.Reader
	in     *invocation
}

func (text cancellableText) ReadRune() (character rune, byteCount int, err error) {
	if text.in.isCancelled() {
		return 0, 0, io.EOF
	}
	return text.reader.ReadRune()
}

func (search regexpSearch) hasMatch(in *invocation) bool {
	if len(search.text)*search.pattern.programLength < minCancellableStepCount {
		return search.pattern.MatchString(search.text)
	}
	return search.pattern.MatchReader(cancellableText{strings.NewReader(search.text), in})
}

// findMatches returns up to maxCount matches. It limits the worst case of the search.
func (search regexpSearch) findMatches(in *invocation, maxCount int) [][]int {
	// Each thread of the matcher copies the offsets of all groups.
	matchBytes := 48 + 16*search.pattern.NumSubexp()
	stateBytes, maxListLength := search.pattern.programLength*matchBytes, maxMatchListBytes/matchBytes
	stepCount := max(len(search.text), 1) * search.pattern.programLength * (1 + matchBytes/256)
	if stepCount <= maxRegexpStepCount && stateBytes <= maxMatchListBytes {
		// Each match may scan the rest of the text, so only the first countLimit are found without checks of the context.
		var matches [][]int
		countLimit := max(min(minCancellableStepCount/stepCount, maxListLength), 1)
		if stepCount <= minCancellableStepCount {
			matches = search.pattern.FindAllStringSubmatchIndex(search.text, min(maxCount, countLimit))
		} else if first := search.pattern.FindReaderSubmatchIndex(cancellableText{strings.NewReader(search.text), in}); first != nil {
			matches = append(matches, first)
		}
		if len(matches) == countLimit && countLimit < maxCount {
			matches = search.appendLaterMatches(in, matches, min(maxCount, maxListLength+1))
		}
		if len(matches) <= maxListLength {
			return matches
		}
	}
	in.setError(codeRegexpTimeout.New("Timeout exceeded in regular expression match: %s with the pattern %.64q on %d bytes; search a SUBSTRING",
		strings.ToUpper(in.name), in.getText(1), len(search.text)))
	return nil
}

// compileShifted returns anchor and pattern, as its first group, for a search that starts one character early. ^ and \b examine that character.
func (pattern measuredRegexp) compileShifted(anchor string) (*regexp.Regexp, error) {
	tree, err := syntax.Parse(pattern.String(), syntax.Perl)
	if err != nil {
		return nil, err
	}
	return regexp.Compile(anchor + "(?s:.)(" + tree.String() + ")")
}

// appendLaterMatches continues a result of FindAllStringSubmatchIndex with a search that is slower, but cancellable.
func (search regexpSearch) appendLaterMatches(in *invocation, matches [][]int, maxCount int) [][]int {
	shifted, err := search.pattern.compileShifted("")
	in.setError(err)
	previous := matches[len(matches)-1]
	for len(matches) < maxCount && in.err == nil {
		start := previous[1]
		if previous[0] < start {
			_, byteCount := utf8.DecodeLastRuneInString(search.text[:start])
			start -= byteCount
		}
		match := shifted.FindReaderSubmatchIndex(cancellableText{strings.NewReader(search.text[start:]), in})
		if match == nil {
			break
		}
		match = match[2:]
		for index, offset := range match {
			match[index] += selectValue(offset < 0, 0, start)
		}
		// An empty match directly after another match does not count.
		if match[1] > previous[1] {
			matches = append(matches, match)
		}
		previous = match
	}
	return matches
}

// EstimateDecodedBytes returns the memory of the result of DecodeJSON, or 0 for a small field.
func EstimateDecodedBytes(field []byte) int64 {
	if len(field) < minCheckedValueBytes {
		return 0
	}
	return estimateParsedBytes(field)
}
