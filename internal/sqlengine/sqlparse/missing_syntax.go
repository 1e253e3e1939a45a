package sqlparse

// These functions accept or reject statements that MySQL has and the parser's grammar lacks.

import (
	"context"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// IsBlank reports whether text has only white space and complete comments.
func IsBlank(text string) bool {
	scanned, _ := scanToSemicolon(text, ast.ParserOptions{}, false)
	return !scanned.hasContent && scanned.text == text
}

// ineffectiveModifiers maps a statement's keyword to the modifiers that have no effect with InnoDB.
var ineffectiveModifiers = map[string]string{
	"INSERT": "LOW_PRIORITY|HIGH_PRIORITY|DELAYED", "REPLACE": "LOW_PRIORITY|DELAYED", "UPDATE": "LOW_PRIORITY", "DELETE": "LOW_PRIORITY|QUICK",
}

// findWrite returns the uppercase keyword of a write and the range of its ineffectiveModifiers, or "" for another statement.
func (source *source) findWrite() (keyword string, start, end int) {
	candidates := []int{0}
	if source.matchesAt(0, "WITH|EXPLAIN") {
		candidates = source.listOuterTokens(0)
	}
	for _, index := range candidates {
		if source.matchesAt(index, "SELECT") {
			break
		}
		if source.matchesAt(index, "INSERT|REPLACE|UPDATE|DELETE") {
			keyword, end = strings.ToUpper(source.getToken(index)), index+1
			// QUICK is not reserved, so it can also name a target.
			for source.matchesAt(end, ineffectiveModifiers[keyword]) && !source.matchesAt(end+1, ".|,") {
				end++
			}
			return keyword, index + 1, end
		}
	}
	return "", 0, 0
}

// removeOptionalKeywords removes the keywords that do not change the meaning of a statement.
func removeOptionalKeywords(source *source) {
	switch _, start, end := source.findWrite(); {
	case end > start:
		source.replaceTokens(start, end-start, " ")
	case source.matchesAt(0, "DROP", "VIEW") && source.matchesAt(len(source.tokens)-1, "RESTRICT|CASCADE"):
		source.replaceTokens(len(source.tokens)-1, 1, " ")
	case source.matchesAt(0, "REVOKE", "ALL", "PRIVILEGES", "ON"):
		source.replaceTokens(2, 1, " ")
	case source.matchesAt(0, "REVOKE", "IF", "EXISTS", "ALL", "PRIVILEGES", "ON"):
		source.replaceTokens(4, 1, " ")
	}
}

// removeOuterParentheses removes the parentheses around a whole query, and around one that only ORDER BY or LIMIT follows, if it has neither.
func removeOuterParentheses(source *source) {
	isOrdering := func(index int) bool { return source.matchesAt(index, "ORDER|LIMIT") }
	for first, end := 0, len(source.tokens); source.getToken(first) == "(" && first+1 < end; first++ {
		inner := source.listOuterTokens(first + 1)
		last := inner[len(inner)-1]
		if source.getToken(last) != ")" || last+1 < end && (!isOrdering(last+1) || slices.ContainsFunc(inner, isOrdering)) {
			return
		}
		source.replaceTokens(first, 1, " ")
		source.replaceTokens(last, 1, " ")
		end = last
	}
}

// parseAliasedDelete returns nil unless the statement is a valid DELETE FROM table [AS] alias.
func parseAliasedDelete(ctx context.Context, statement *Statement) ast.Statement {
	source, _ := scanFirstStatement(statement.Text, statement.ParserOptions)
	keyword, _, fromIndex := source.findWrite()
	if keyword != "DELETE" || !source.matchesAt(fromIndex, "FROM") {
		return nil
	}
	start := fromIndex + 2
	if source.getToken(start) == "." {
		start += 2
	}
	aliasIndex := start
	if source.matchesAt(start, "AS") {
		aliasIndex++
	}
	if aliasIndex >= len(source.tokens) || source.isString(aliasIndex) || !source.matchesAt(aliasIndex+1, "|WHERE|ORDER|LIMIT|PARTITION") {
		return nil
	}
	// This fails for a reserved word, a number or an operator.
	if _, err := ast.ParseWithOptions(ctx, "SELECT 1 FROM t AS "+source.getToken(aliasIndex), statement.ParserOptions); err != nil && !source.isUnreservedKeyword(aliasIndex) {
		return nil
	}
	source.replaceTokens(start, aliasIndex+1-start, " ")
	tree, _ := source.parseWithQuotedKeywords(ctx, statement.ParserOptions)
	deletion, _ := tree.(*ast.Delete)
	if explain, isExplain := tree.(*ast.Explain); isExplain {
		deletion, _ = explain.Statement.(*ast.Delete)
	}
	if deletion == nil {
		return nil
	}
	deletion.TableExprs[0].(*ast.AliasedTableExpr).As = ast.NewTableIdent(source.getName(aliasIndex))
	return tree
}

var errArrayCast = sqlerror.NewNotSupported("a multi-valued index, CAST(... ARRAY); store the elements as rows of another table")

// hasArrayCast reports whether a definition has CAST(... AS type ARRAY). The parser takes ARRAY for a character set.
func (source *source) hasArrayCast() bool {
	if !source.matchesAt(0, "CREATE|ALTER") {
		return false
	}
	for index := range source.tokens {
		if source.matchesAt(index, "CAST", "(") {
			operands := source.listOuterTokens(index + 2)
			if len(operands) > 1 && source.matchesAt(operands[len(operands)-2], "ARRAY", ")") {
				return true
			}
		}
	}
	return false
}

// hasAliasAfterSet reports whether an INSERT has AS after its SET clause, outside parentheses.
func (source *source) hasAliasAfterSet() bool {
	outerTokens := source.listOuterTokens(0)
	position := slices.IndexFunc(outerTokens, func(index int) bool { return source.matchesAt(index, "SET") })
	return position >= 0 && slices.ContainsFunc(outerTokens[position:], func(index int) bool { return source.matchesAt(index, "AS") })
}

// addLockAliasKeywords adds the optional AS before each alias in LOCK TABLES.
func addLockAliasKeywords(source *source) {
	for start := range source.splitList(2) {
		alias := start + 1
		if source.getToken(alias) == "." {
			alias += 2
		}
		if source.isName(alias) && !source.matchesAt(alias, "AS|READ|WRITE|LOW_PRIORITY") && source.matchesAt(alias+1, "READ|WRITE|LOW_PRIORITY") {
			source.replaceTokens(alias, 1, " AS "+source.getToken(alias))
		}
	}
}

// convertSyntaxError returns error 1235 or 1436 if the parser's error is caused by valid syntax, and otherwise 1064.
func convertSyntaxError(source *source, cause error) error {
	message := strings.TrimPrefix(cause.Error(), "Code: INVALID_ARGUMENT\n")
	switch keyword, _, end := source.findWrite(); {
	case strings.HasPrefix(message, "max nesting level reached"):
		return sqlerror.StatementTooDeep.New("The statement nests more than %d pairs of parentheses", maxParenthesisDepth)
	case keyword == "DELETE" && source.matchesAt(end, "IGNORE"):
		return sqlerror.NewNotSupported("DELETE IGNORE; omit IGNORE")
	case source.countMatches("JSON_VALUE") > 0 && source.countMatches("ON", "EMPTY|ERROR") > 0:
		return sqlerror.NewNotSupported("ON EMPTY and ON ERROR in JSON_VALUE; use COALESCE")
	case source.hasExtendedVariable():
		return sqlerror.NewNotSupported("$ or a character outside ASCII after @; rename the variable, or quote the host")
	case source.matchesAt(0, "CREATE|ALTER") && source.countMatches("PARTITION", "BY", "RANGE|LIST|HASH|LINEAR") > 0:
		return errUnsupportedPartitioning
	case source.countMatches("MEMBER", "OF", "(") > 0:
		return sqlerror.NewNotSupported("MEMBER OF; use JSON_CONTAINS")
	case keyword == "INSERT" && source.hasAliasAfterSet():
		return sqlerror.NewNotSupported("a row alias in INSERT ... SET; use INSERT ... VALUES")
	case source.matchesAt(0, "DO") && len(source.tokens) > 1:
		return sqlerror.NewNotSupported("DO; use SELECT")
	case strings.HasSuffix(message, "near ':='") && source.hasOperator("@"):
		return sqlerror.NewNotSupported(":= in an expression; use SET, SELECT ... INTO or a window function")
	case source.matchesAt(0, "DESC|DESCRIBE") && (len(source.tokens) == 3 || len(source.tokens) == 5 && source.getToken(2) == "."):
		return sqlerror.NewNotSupported("DESCRIBE with a column name; use SHOW COLUMNS ... LIKE")
	}
	return sqlerror.Syntax.New("%s", message)
}
