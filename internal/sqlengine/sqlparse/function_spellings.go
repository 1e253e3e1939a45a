package sqlparse

import (
	"context"
	"errors"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// parseWithOtherSpellings parses statement.Text. After a syntax error, it applies rewriteTableElements, rewriteFunctionSpellings,
// quoteExtendedNames and parseWithQuotedKeywords, and replaces statement.Text with their result.
func parseWithOtherSpellings(ctx context.Context, statement *Statement) (ast.Statement, error) {
	tree, err := ast.ParseWithOptions(ctx, statement.Text, statement.ParserOptions)
	if err == nil || errors.Is(err, ErrEmpty) {
		return tree, err
	}
	source, _ := scanFirstStatement(statement.Text, statement.ParserOptions)
	if source.matchesAt(0, "CREATE|ALTER", "TABLE") {
		rewriteTableElements(source)
		source, _ = scanFirstStatement(source.applyEdits(), statement.ParserOptions)
	}
	rewriteFunctionSpellings(source)
	source.quoteExtendedNames()
	tree, err = source.parseWithQuotedKeywords(ctx, statement.ParserOptions)
	statement.Text, statement.spellingSource = source.applyEdits(), source
	return tree, err
}

// rewriteFunctionSpellings replaces the forms of SUBSTRING, TRIM, CAST, GROUPING, JSON_VALUE, JSON_TABLE, EXISTS and EXPLAIN that the grammar lacks.
// It adds a nesting level only where the grammar requires parentheses around a condition: to a generation expression, and to EXISTS as an operand.
func rewriteFunctionSpellings(source *source) {
	const operators = "!|=|<|>|+|-|*|/|%|&|^|~"
	definesColumns := source.matchesAt(0, "CREATE|ALTER", "TABLE") && source.countMatches("SELECT") == 0
	// delimiters has, for each open parenthesis, the token indexes of itself and of its commas, FROM, FOR and RETURNING.
	var delimiters [][]int
	for index := range source.tokens {
		switch text, last := source.getToken(index), len(delimiters)-1; {
		case text == "(":
			delimiters = append(delimiters, []int{index})
		case text == ")" && last >= 0:
			rewriteSubstring(source, delimiters[last][0], delimiters[last][1:])
			rewriteReturning(source, delimiters[last][0], delimiters[last][1:], index)
			if start := delimiters[last][0] - 1; source.matchesAt(start, "EXISTS") && !source.matchesAt(start-2, "IF", "NOT") && (source.matchesAt(start-1, operators) || source.matchesAt(index+1, operators)) {
				source.replaceTokens(start, 1, "(EXISTS")
				source.replaceTokens(index, 1, "))")
			}
			if definesColumns && source.matchesAt(delimiters[last][0]-1, "AS") {
				source.replaceTokens(delimiters[last][0], 1, "((")
				source.replaceTokens(index, 1, "))")
			}
			delimiters = delimiters[:last]
		case last >= 0 && (text == "," || source.matchesAt(index, "FROM|FOR|RETURNING")):
			delimiters[last] = append(delimiters[last], index)
		case last >= 0 && source.matchesAt(delimiters[last][0]-1, "COLUMNS") && source.matchesAt(index, "PATH") && source.isString(index+1):
			rewriteColumnCollation(source, index)
		case source.matchesAt(index, "TRIM", "(", "LEADING|TRAILING|BOTH", "FROM"):
			source.replaceTokens(index+3, 1, "' ' FROM")
		case source.matchesAt(index, "GROUPING", "("), source.matchesAt(index-2, "FORMAT", "=", "JSON"):
			source.replaceTokens(index, 1, QuoteIdentifier(text))
		case source.matchesAt(index, "SIGNED|UNSIGNED", "INT", ")"):
			source.replaceTokens(index+1, 1, "INTEGER")
		}
	}
}

// rewriteSubstring replaces the separators of SUBSTRING(s FROM n [FOR m]) with commas.
func rewriteSubstring(source *source, parenthesisIndex int, separatorIndexes []int) {
	keywords := []string{"FROM", "FOR"}
	if !source.matchesAt(parenthesisIndex-1, "SUBSTRING|SUBSTR") || len(separatorIndexes) > len(keywords) {
		return
	}
	for position, index := range separatorIndexes {
		if !source.matchesAt(index, keywords[position]) {
			return
		}
	}
	for _, index := range separatorIndexes {
		source.replaceTokens(index, 1, ",")
	}
}

// ReturningFunction has the arguments of JSON_VALUE, and a cast of NULL to the type after RETURNING.
const ReturningFunction = "json_value returning"

// rewriteReturning replaces the RETURNING of a call of JSON_VALUE, unless ON EMPTY or ON ERROR follows.
func rewriteReturning(source *source, parenthesisIndex int, separatorIndexes []int, endIndex int) {
	if !source.matchesAt(parenthesisIndex-1, "JSON_VALUE") || len(separatorIndexes) != 2 || !source.matchesAt(separatorIndexes[1], "RETURNING") {
		return
	}
	switch start := separatorIndexes[1]; {
	case source.matchesAt(start+1, "CHAR", "(", "512", ")", ")"):
		// MySQL prints this default in every view and table.
		source.replaceTokens(start, endIndex-start, " ")
	case !source.matchesAt(endIndex-2, "ON"):
		source.replaceTokens(parenthesisIndex-1, 1, QuoteIdentifier(ReturningFunction))
		source.replaceTokens(start, 1, ", CAST(NULL AS")
		source.replaceTokens(endIndex, 1, "))")
	}
}

// rewriteColumnCollation moves the CHARACTER SET and the COLLATE of a column of JSON_TABLE into its path, before a NUL each.
func rewriteColumnCollation(source *source, pathIndex int) {
	var characterSet, collation string
	end := pathIndex
	if source.matchesAt(end-1, "EXISTS") {
		end--
	}
	start := end
	if source.matchesAt(start-2, "COLLATE") {
		collation, start = source.getName(start-1), start-2
	}
	if source.matchesAt(start-3, "CHARACTER", "SET") {
		characterSet, start = source.getName(start-1), start-3
	} else if source.matchesAt(start-2, "CHARSET") && !source.matchesAt(start-3, "(|,") {
		characterSet, start = source.getName(start-1), start-2
	}
	if names := characterSet + collation; start < end && measureWord(names) == len(names) {
		pathStart := source.tokens[pathIndex+1].start + 1
		source.replaceTokens(start, end-start, " ")
		source.edits = append(source.edits, edit{token{pathStart, pathStart}, characterSet + `\0` + collation + `\0`})
	}
}

// restoreColumnCollations is the inverse of rewriteColumnCollation in the tree.
func restoreColumnCollations(table *ast.JSONTableExpr) {
	for _, column := range table.Spec.Columns {
		if parts := strings.SplitN(column.Opts.Path, "\x00", 3); len(parts) == 3 && !strings.Contains(parts[0], "$") {
			column.Type.Charset, column.Type.Collate, column.Opts.Path = strings.ToLower(parts[0]), strings.ToLower(parts[1]), parts[2]
		}
	}
}
