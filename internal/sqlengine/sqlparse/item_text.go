package sqlparse

import (
	"regexp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// restoreFirstItemText adds the prefix that the parser omits from the InputExpression of the first select item. That
// text starts one character after the preceding token, and the tokenizer's lookahead makes a leading NOT such a token.
func restoreFirstItemText(query *ast.Select, text string) {
	const keyword = "NOT"
	if len(query.SelectExprs) == 0 {
		return
	}
	item, isExpression := query.SelectExprs[0].(*ast.AliasedExpr)
	if !isExpression || item.InputExpression == "" || item.StartParsePos == 0 || item.EndParsePos > len(text) {
		return
	}
	start := item.StartParsePos - 1
	isTruncated := strings.Contains("!~+-(", text[start:start+1])
	for end := start; end >= len(keyword) && strings.EqualFold(text[end-len(keyword):end], keyword); {
		start, isTruncated = end-len(keyword), true
		end = len(strings.TrimRight(text[:start], " \t\r\n"))
	}
	if isTruncated {
		item.InputExpression = strings.TrimSpace(text[start:item.EndParsePos])
	}
}

// temporalLiteralCallPattern matches the call that replaces a literal such as DATE '2024-01-31' for the parser.
var temporalLiteralCallPattern = regexp.MustCompile(" ?`(date|time|timestamp) literal`\\(([^)]*)\\)")

func restoreTemporalLiterals(text string) string {
	if !strings.Contains(text, " literal`(") {
		return text
	}
	return temporalLiteralCallPattern.ReplaceAllStringFunc(text, func(call string) string {
		groups := temporalLiteralCallPattern.FindStringSubmatch(call)
		return strings.ToUpper(groups[1]) + " " + groups[2]
	})
}

// correctItemTexts makes the InputExpression of each select item without an alias, which names its column, the text that
// the client wrote. It applies trimItemText and undoes parseWithOtherSpellings.
func (statement *Statement) correctItemTexts(query *ast.Select) {
	for _, element := range query.SelectExprs {
		item, isExpression := element.(*ast.AliasedExpr)
		if !isExpression || item.InputExpression == "" || !item.As.IsEmpty() {
			continue
		}
		if literal, isLiteral := RemoveParentheses(item.Expr).(*ast.SQLVal); isLiteral && literal.Type == ast.StrVal && item.EndParsePos <= len(statement.Text) {
			item.As = ast.NewColIdent(findFirstAdjacentString(statement.Text[max(item.StartParsePos-1, 0):item.EndParsePos], statement.ParserOptions))
		}
		item.InputExpression = trimItemText(item.InputExpression, statement.ParserOptions)
		if source := statement.spellingSource; source != nil {
			if start := strings.LastIndex(statement.Text[:min(item.EndParsePos, len(statement.Text))], item.InputExpression); start >= 0 {
				item.InputExpression = source.text[source.findOriginalOffset(start):source.findOriginalOffset(start+len(item.InputExpression))]
			}
		}
		item.InputExpression = restoreTemporalLiterals(item.InputExpression)
	}
}

// findFirstAdjacentString takes the text of a string literal. If that consists of several strings, it returns the first, after which MySQL names the column.
func findFirstAdjacentString(text string, options ast.ParserOptions) string {
	scanned, _ := scanFirstStatement(text, options)
	isString := func(index int) bool { return strings.IndexAny(scanned.getToken(index), `'"`) == 0 }
	for index := range scanned.tokens {
		if isString(index) && isString(index+1) {
			_, value := ast.NewStringTokenizer(text[scanned.tokens[index].start:scanned.tokens[index].end]).Scan()
			return string(value)
		}
	}
	return ""
}

// trimItemText removes what the parser leaves around an item: comments, carriage returns, and the preceding comma if white space is before that.
func trimItemText(text string, options ast.ParserOptions) string {
	if text[0] != ',' && !strings.ContainsAny(text, "\r/#-") {
		return text
	}
	scanned, _ := scanFirstStatement(text, options)
	tokens := scanned.tokens
	if scanned.getToken(0) == "," {
		tokens = tokens[1:]
	}
	if len(tokens) == 0 {
		return text
	}
	return scanned.text[tokens[0].start:tokens[len(tokens)-1].end]
}

// findOriginalOffset maps an offset in the result of applyEdits to one in source.text. An offset inside a replacement maps to the start of its edit.
func (source *source) findOriginalOffset(editedOffset int) int {
	offset, previousEnd := editedOffset, 0
	for _, current := range source.edits {
		if current.start < previousEnd {
			continue
		}
		if offset < current.start+len(current.replacement) {
			return min(offset, current.start)
		}
		offset, previousEnd = offset+current.end-current.start-len(current.replacement), current.end
	}
	return offset
}
