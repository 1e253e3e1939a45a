package sqlparse

import (
	"context"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

const (
	// maxTreeDepth bounds the recursion of the parser, the planner and the evaluator. Go cannot
	// recover from a stack overflow.
	maxTreeDepth = 20_000
	// maxParenthesisDepth is the parser's own limit.
	maxParenthesisDepth = 199
	// maxCommonTableDepth bounds the summed depths of all common tables, each of which the planner can nest in another.
	maxCommonTableDepth = 5 * maxTreeDepth
	// maxTokenizerDepth bounds the tokenizer's own recursion. See estimateTokenizerDepth.
	maxTokenizerDepth = 100_000
	// tokenBytes estimates the syntax tree and the plan of one token.
	tokenBytes = 256
)

// errInvalidToken means that checkComplexity has not seen the whole statement. The parser reads some such tokens in another way.
var errInvalidToken = sqlerror.Syntax.New("syntax error: the statement has an invalid character, an invalid number or an unclosed quote")

// ScanTokens returns the type and the text of each token of the first statement in text, comments included.
// An invalid token has the type ast.LEX_ERROR, and is the last.
func ScanTokens(text string, options ast.ParserOptions) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		tokenizer := ast.NewStringTokenizer(text)
		if options.AnsiQuotes {
			tokenizer = ast.NewStringTokenizerForAnsiQuotes(text)
		}
		for {
			if token, value := tokenizer.Scan(); token == 0 || token == ';' || !yield(token, value) || token == ast.LEX_ERROR {
				return
			}
		}
	}
}

// CountParameters returns the number of ? markers.
func (statement *Statement) CountParameters() (count int, err error) {
	for token, name := range ScanTokens(statement.Text, statement.ParserOptions) {
		if token != ast.VALUE_ARG {
			continue
		}
		if count++; string(name) != ":v"+strconv.Itoa(count) {
			return 0, sqlerror.NewNotSupported("named parameters, and parameters in executable comments")
		}
	}
	if count > math.MaxUint16 {
		return 0, sqlerror.TooManyParameters.New("Prepared statement has %d parameters, expected at most %d", count, math.MaxUint16)
	}
	return count, nil
}

// checkComplexity rejects a statement that could overflow the stack, and charges its syntax tree to
// the memory account of ctx. It must see the same text as the parser.
func checkComplexity(ctx context.Context, text string, options ast.ParserOptions) error {
	if len(text) <= maxTreeDepth {
		return nil
	}
	if len(text) > maxTokenizerDepth && estimateTokenizerDepth(text) > maxTokenizerDepth {
		return sqlerror.StatementTooDeep.New("The statement has more than %d adjacent strings, consecutive NOT or executable comments", maxTokenizerDepth)
	}
	outermost, tokenCount, isValid := measureNesting(text, options)
	if !isValid {
		// This covers the tokens of scanFirstStatement.
		if err := sqlmemory.ChargeContext(ctx, int64(len(text))*tokenBytes/8); err != nil {
			return err
		}
		// The parser stops at the same token of text, and parseWithOtherSpellings then quotes the names.
		if outermost, tokenCount, isValid = measureNesting(formatWithQuotedNames(text, options), options); !isValid {
			return errInvalidToken
		}
	}
	if outermost.getDepth() > maxTreeDepth {
		return sqlerror.StatementTooDeep.New("The statement nests or chains more than %d operators, tables or queries; use IN lists or several statements", maxTreeDepth)
	}
	if outermost.commonTableDepth > maxCommonTableDepth {
		return sqlerror.StatementTooDeep.New("The common tables of the statement together nest or chain more than %d operators, tables or queries", maxCommonTableDepth)
	}
	return sqlmemory.ChargeContext(ctx, tokenCount*tokenBytes)
}

// MeasureDepth bounds the recursion that a query under the default parser options needs.
func MeasureDepth(text string) int {
	if len(text) > maxTokenizerDepth && estimateTokenizerDepth(text) > maxTokenizerDepth {
		return len(text)
	}
	outermost, _, isValid := measureNesting(text, ast.ParserOptions{})
	if !isValid {
		outermost, _, _ = measureNesting(formatWithQuotedNames(text, ast.ParserOptions{}), ast.ParserOptions{})
	}
	return outermost.getDepth() + outermost.commonTableDepth
}

// measureNesting stops at an invalid token, or once the depth exceeds maxTreeDepth.
func measureNesting(text string, options ast.ParserOptions) (outermost nestingLevel, tokenCount int64, isValid bool) {
	// A token is added once the next one is known, because a keyword before or after a dot is an identifier.
	levels, previousToken, pendingToken := nestingLevels{{}}, 0, ast.ID
	for token := range ScanTokens(text, options) {
		if tokenCount++; token == ast.COMMENT {
			continue
		} else if token == ast.LEX_ERROR {
			// No tree is deeper than its text is long.
			return nestingLevel{chainLength: len(text)}, tokenCount, false
		}
		if (previousToken == '.' || token == '.') && pendingToken > math.MaxUint8 {
			pendingToken = ast.ID
		}
		if levels = levels.addToken(previousToken, pendingToken); len(levels) > maxTreeDepth+1 {
			break
		}
		previousToken, pendingToken = pendingToken, token
	}
	for len(levels) > 1 {
		levels = levels.closeLevel()
	}
	return levels[0], tokenCount, true
}

// nestingLevel bounds the depth of the syntax tree inside one pair of parentheses or one CASE.
type nestingLevel struct {
	isCase, hasTableList, isCommonTable bool
	// commonTableDepth sums the depths of the common tables inside the level.
	commonTableDepth int
	// chainLength counts the set operations, joins and common table expressions, which nest across commas.
	chainLength int
	// operatorCount and childDepth describe the current list item, and itemDepth the deepest earlier one.
	operatorCount, childDepth, itemDepth int
}

func (level *nestingLevel) endItem() {
	level.itemDepth, level.operatorCount, level.childDepth = max(level.itemDepth, level.operatorCount+level.childDepth), 0, 0
}

func (level *nestingLevel) getDepth() int {
	return level.chainLength + max(level.itemDepth, level.operatorCount+level.childDepth)
}

type nestingLevels []nestingLevel

func (levels nestingLevels) closeLevel() nestingLevels {
	parent, child := &levels[len(levels)-2], &levels[len(levels)-1]
	parent.childDepth = max(parent.childDepth, 1+child.getDepth())
	if parent.commonTableDepth += child.commonTableDepth; child.isCommonTable {
		parent.commonTableDepth += 1 + child.getDepth()
	}
	return levels[:len(levels)-1]
}

var tablePrefixes = []int{'(', ',', ast.FROM, ast.UPDATE, ast.IGNORE, ast.USING, ast.JOIN, ast.STRAIGHT_JOIN}

func (levels nestingLevels) addToken(previousToken, token int) nestingLevels {
	switch level := &levels[len(levels)-1]; {
	case token == '(' || token == ast.CASE:
		// A parenthesized table list follows the same tokens as a table.
		isTableList := level.hasTableList && slices.Contains(tablePrefixes, previousToken)
		return append(levels, nestingLevel{isCase: token == ast.CASE, hasTableList: isTableList, isCommonTable: previousToken == ast.AS})
	case token == ')' && len(levels) > 1, token == ast.END && level.isCase:
		return levels.closeLevel()
	case token == ',' && level.hasTableList, token == ast.UNION, token == ast.INTERSECT, token == ast.EXCEPT:
		level.chainLength++
		level.endItem()
	case token == ',', token == ast.WHEN && level.isCase:
		level.endItem()
	case token == ast.FROM, token == ast.WITH, token == ast.UPDATE:
		level.hasTableList = true
	case token == ast.SELECT, (token == ast.ORDER || token == ast.GROUP) && previousToken != ast.FOR:
		level.hasTableList = false
	case token == ast.ID, token == '.', token == ast.STRING, token == ast.INTEGRAL, token == ast.FLOAT, token == ast.VALUE_ARG:
	default:
		level.operatorCount++
	}
	return levels
}

// estimateTokenizerDepth counts the constructs on which the tokenizer calls itself.
func estimateTokenizerDepth(text string) int {
	return strings.Count(text, "/*!") + strings.Count(text, "/*M!") + countAdjacentStrings(text) + countLookaheads(text)
}

// countLookaheads counts the words NOT and FOR that follow two such words, which prose seldom has.
func countLookaheads(text string) (count int) {
	runLength := 0
	for word := range strings.FieldsFuncSeq(text, func(character rune) bool { return character <= ' ' }) {
		if runLength++; len(word) != 3 || !strings.EqualFold(word, "not") && !strings.EqualFold(word, "for") {
			runLength = 0
		} else if runLength > 2 {
			count++
		}
	}
	return count
}

// countAdjacentStrings returns an upper bound on the strings that follow each other with only white
// space between. It treats every quote as a possible start, so it need not recognize comments.
func countAdjacentStrings(text string) (maxCount int) {
	// Each state holds the longest run of strings that reaches it, or 0. The arrays are indexed by quote.
	var inside, escaped, closed [2]int
	between := 0
	for _, character := range []byte(text) {
		ended := [2]int{max(between, closed[1]), max(between, closed[0])}
		if between = 0; character <= ' ' {
			between = max(ended[0], ended[1])
		}
		for index, quote := range [2]byte{'\'', '"'} {
			switch character {
			case quote:
				inside[index], escaped[index], closed[index] = max(ended[index]+1, escaped[index], closed[index]), 0, inside[index]
				maxCount = max(maxCount, inside[index])
			case '\\':
				inside[index], escaped[index], closed[index] = escaped[index], inside[index], 0
			default:
				inside[index], escaped[index], closed[index] = max(inside[index], escaped[index]), 0, 0
			}
		}
	}
	return maxCount
}
