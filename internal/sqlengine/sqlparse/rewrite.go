package sqlparse

import (
	"context"
	"strings"

	"rangefill/internal/sqlengine/sqlerror"
)

// The parser has no quantified comparisons, so ANY (SELECT ...) and ALL (SELECT ...) become calls of these functions.
const (
	AnyFunction = "any subquery"
	AllFunction = "all subquery"
)

// RollupFunction is called by a last key of GROUP BY, which stands for WITH ROLLUP.
const RollupFunction = "with rollup"

// acceptedOption stands in an ALTER TABLE for a clause that rewriteSource has handled.
const acceptedOption = " ALGORITHM=DEFAULT "

// rewriteSource replaces MySQL syntax that the parser lacks or drops. It returns the number of
// acceptedOption clauses that it has left in the text.
func rewriteSource(ctx context.Context, source *source, statement *Statement) (optionCount int, err error) {
	const routines = "TRIGGER|PROCEDURE|FUNCTION|EVENT"
	switch {
	case statement.ParserOptions.PipesAsConcat && source.hasOperator("^") && source.hasOperator("||"):
		// MySQL gives || a higher precedence than ^, and the parser a lower one.
		return 0, sqlerror.NewNotSupported("^ and || in one statement under PIPES_AS_CONCAT; use CONCAT")
	case source.matchesAt(0, "CHECK", "TABLE"):
		return 0, sqlerror.NewNotSupported("CHECK TABLE; run `rangefill index verify`")
	case source.matchesAt(0, "OPTIMIZE|REPAIR", "TABLE|TABLES|LOCAL|NO_WRITE_TO_BINLOG"), source.matchesAt(0, "CACHE|LOAD", "INDEX"):
		// The parser would report a syntax error, which has no implicit commit.
		return 0, sqlerror.NewNotSupported("OPTIMIZE TABLE, REPAIR TABLE and key caches")
	case source.matchesAt(0, "SET", "PASSWORD"):
		return 0, sqlerror.NewNotSupported("SET PASSWORD; use ALTER USER")
	case source.matchesAt(0, "CREATE|ALTER", routines), source.matchesAt(0, "CREATE|ALTER", "DEFINER") && source.countMatches(routines) > 0:
		return 0, sqlerror.NewNotSupported("triggers, stored routines and events")
	case source.matchesAt(0, "COMMIT|ROLLBACK"):
		statement.ChainsTransaction = source.countMatches("AND", "CHAIN") > 0
		statement.ReleasesConnection = source.countMatches("COMMIT|ROLLBACK|WORK|CHAIN", "RELEASE") > 0
		if statement.ChainsTransaction && statement.ReleasesConnection {
			return 0, sqlerror.Syntax.New("syntax error: RELEASE after AND CHAIN")
		}
	case source.matchesAt(0, "START", "TRANSACTION"):
		statement.accessMode = extractAccessMode(source)
	case source.matchesAt(0, "ALTER", "TABLE"):
		if optionCount, err = extractAlteration(ctx, source, statement); err != nil {
			return 0, err
		}
		fallthrough
	case source.matchesAt(0, "CREATE|DROP", "INDEX"), source.matchesAt(0, "CREATE", "UNIQUE|FULLTEXT|SPATIAL", "INDEX"):
		wrapKeyExpressions(source, 1)
		if err := rewriteQuerySyntax(source); err != nil {
			return 0, err
		}
		indexOptionCount, err := rewriteIndexOptions(source, statement)
		return optionCount + indexOptionCount, err
	case source.matchesAt(0, "ALTER", "USER") && source.matchesAt(len(source.tokens)-2, "ACCOUNT", "UNLOCK"):
		if source.countMatches("IDENTIFIED|WITH|,") > 0 {
			return 0, sqlerror.NewNotSupported("ACCOUNT UNLOCK with other clauses or several accounts; use separate statements")
		}
		statement.UnlocksAccount = true
		source.replaceTokens(len(source.tokens)-2, 2, "")
	case source.matchesAt(0, "CREATE", "TABLE"):
		if statement.TableCopy = extractTableCopy(source); statement.TableCopy != nil {
			break
		}
		statement.Partitioning = extractPartitioning(source)
		wrapKeyExpressions(source, 2)
		separateUniqueKeys(source)
		removeIgnoredReferences(source)
	case source.matchesAt(0, "LOCK", "TABLE|TABLES"):
		addLockAliasKeywords(source)
	case source.matchesAt(0, "SHOW", "SCHEMAS", "LIKE|WHERE"):
		source.replaceTokens(1, 1, "DATABASES")
	}
	removeOptionalKeywords(source)
	removeOuterParentheses(source)
	return 0, rewriteQuerySyntax(source)
}

// wrapKeyExpressions doubles the parentheses around the elements of the lists at listDepth. In a key
// part, the parser accepts a predicate such as n > 0 only inside a second pair.
func wrapKeyExpressions(source *source, listDepth int) {
	depth, isWrapping := 0, false
	for index := range source.tokens {
		switch source.getToken(index) {
		case "(":
			if depth++; depth == listDepth+1 && source.matchesAt(index-1, "(|,") {
				isWrapping = true
				source.replaceTokens(index, 1, "((")
			}
		case ")":
			if depth--; depth == listDepth && isWrapping {
				isWrapping = false
				source.replaceTokens(index, 1, "))")
			}
		}
	}
}

func rewriteIndexOptions(source *source, statement *Statement) (optionCount int, err error) {
	replacement := ""
	if source.matchesAt(0, "ALTER") {
		replacement = acceptedOption
	}
	for _, index := range source.listOuterTokens(0) {
		if replacement != "" && !source.isClauseStart(index) {
			continue
		}
		last := index + 1
		if source.getToken(last) == "=" {
			last++
		}
		switch isOption := source.matchesAt(index, "ALGORITHM|LOCK"); {
		case source.matchesAt(index, "ALGORITHM") && source.matchesAt(last, "INSTANT|INPLACE|COPY") && statement.Alteration.Definitions != nil:
			statement.Alteration.Algorithm = strings.ToUpper(source.getToken(last))
		case isOption && source.matchesAt(last, "INSTANT|COPY|NOCOPY|SHARED|EXCLUSIVE"):
			return 0, sqlerror.NewNotSupported("%s=%s; the change runs online", source.getToken(index), source.getToken(last))
		case isOption && source.matchesAt(last, "DEFAULT|INPLACE|NONE"):
		case source.matchesAt(index, "ALTER", "INDEX") && source.matchesAt(index+3, "VISIBLE|INVISIBLE"):
			last, statement.VisibilityChanges = index+3, append(statement.VisibilityChanges, VisibilityChange{source.getName(index + 2), source.matchesAt(index+3, "INVISIBLE")})
		default:
			continue
		}
		if source.replaceTokens(index, last+1-index, replacement); replacement != "" {
			optionCount++
		}
	}
	return optionCount, nil
}

func rewriteQuerySyntax(source *source) error {
	// needsSecondParenthesis and isInValues have an element for each open parenthesis, and one for the statement.
	needsSecondParenthesis, isInValues := []bool{false}, []bool{false}
	for index := range source.tokens {
		text, depth := source.getToken(index), len(isInValues)-1
		switch {
		case text == "(":
			isQuantified := source.matchesAt(index-2, "=|<|>", "ANY|SOME|ALL")
			if needsSecondParenthesis, isInValues = append(needsSecondParenthesis, isQuantified), append(isInValues, false); source.matchesAt(index-1, "ALL") && isQuantified {
				source.replaceTokens(index-1, 2, " `"+AllFunction+"`((")
			} else if isQuantified {
				source.replaceTokens(index-1, 2, " `"+AnyFunction+"`((")
			}
		case text == ")" && depth > 0:
			if needsSecondParenthesis[depth] {
				source.replaceTokens(index, 1, "))")
			}
			needsSecondParenthesis, isInValues = needsSecondParenthesis[:depth], isInValues[:depth]
		case source.isString(index) && source.getToken(index-1) == "@":
			if err := rewriteQuotedVariable(source, index); err != nil {
				return err
			}
		case source.isString(index):
			rewriteStringPrefix(source, index)
		case strings.HasPrefix(text, "0b") && len(text) > 2 && strings.Trim(text[2:], "01") == "":
			source.replaceTokens(index, 1, "b'"+text[2:]+"'")
		case text[0] < 'A':
		case source.matchesAt(index, "VALUES", "ROW"):
			isInValues[depth] = true
		case source.matchesAt(index, "ROW", "(") && !isInValues[depth]:
			source.replaceTokens(index, 1, " ")
		default:
			rewriteClause(source, index)
		}
	}
	return nil
}

// rewriteStringPrefix handles the tokens before a string that the parser would drop, or take for an expression with an alias.
func rewriteStringPrefix(source *source, index int) {
	switch previous := source.getToken(index - 1); {
	case len(source.getToken(index)) == len("''") && source.matchesAt(0, "SHOW") && source.matchesAt(index-1, "LIKE") &&
		index == len(source.tokens)-1 && source.countMatches("WHERE") == 0:
		// The parser drops an empty pattern. No name is NUL either.
		source.replaceTokens(index, 1, `'\0'`)
	case strings.EqualFold(previous, "n") && source.getToken(index)[0] == '\'' && source.tokens[index-1].end == source.tokens[index].start:
		source.replaceTokens(index-1, 1, " _utf8mb3")
	case source.matchesAt(index-1, "DATE|TIME|TIMESTAMP") && !source.matchesAt(index-2, ".|@"):
		source.replaceTokens(index-1, 2, " `"+strings.ToLower(previous)+" literal`("+source.getToken(index)+")")
	case source.isString(index - 1):
		source.edits = append(source.edits, edit{token{source.tokens[index-1].end, source.tokens[index].start}, " "})
	}
}

func rewriteClause(source *source, index int) {
	switch {
	case source.matchesAt(index, hintKeywords, "INDEX|KEY", "(|FOR") && index >= source.hintsEnd:
		rewriteIndexHints(source, index)
	case source.matchesAt(index, "YEAR", "(", "4", ")") && source.matchesAt(0, "CREATE"):
		source.replaceTokens(index+1, 3, " ")
	case source.matchesAt(index, "CONSTRAINT") && source.matchesAt(index+2, "UNIQUE") &&
		!source.matchesAt(index+3, "(|USING") && !source.matchesAt(index+3, "KEY|INDEX", "(|USING"):
		// The name of a key takes precedence over that of its constraint.
		source.replaceTokens(index, 2, " ")
	case source.matchesAt(index, "AS", "OF", "TIMESTAMP") && !source.isString(index+3) && !source.matchesAt(index+3, "("):
		// Before a string or a parenthesis, the keyword is part of the expression.
		source.replaceTokens(index+2, 1, " ")
	case source.matchesAt(index, "FOR", "SHARE"):
		source.rewriteForShare(index)
	case source.matchesAt(index-1, "IS", "UNKNOWN"), source.matchesAt(index-2, "IS", "NOT", "UNKNOWN"):
		source.replaceTokens(index, 1, "NULL")
	case source.matchesAt(index, "WITH", "ROLLUP") && !source.matchesAt(index+2, "AS|("):
		source.replaceTokens(index, 2, ", `"+RollupFunction+"`()")
	}
}
