package sqlparse

import (
	"regexp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

var numberPattern = regexp.MustCompile(`^\d+([eE]\d+)?`)

// rewriteNumericWord returns word, which starts with a digit and follows preceding, so that the parser reads it as MySQL does.
func rewriteNumericWord(preceding, word string) string {
	if strings.Trim(word, "0123456789") == "" || strings.HasSuffix(preceding, "@") {
		return word
	}
	number := numberPattern.FindStringSubmatch(word)
	qualifier, followsDot := strings.CutSuffix(preceding, ".")
	switch qualifier = strings.TrimRight(qualifier, "0123456789"); {
	case followsDot && qualifier != "" && (strings.HasSuffix(qualifier, "`") || isWordCharacter(qualifier[len(qualifier)-1])):
		// The tokenizer alone reads t.1st as t and an invalid number.
		return "`" + word + "`"
	case !followsDot && (strings.HasPrefix(word, "0X") || word == "0x"):
		// MySQL reads these as identifiers, and the parser as hexadecimal literals.
		return " `" + word + "` "
	case number[1] != "" && number[0] != word:
		// MySQL reads 2e5x as a number with an alias, and the parser as an identifier.
		return number[0] + " " + word[len(number[0]):]
	}
	return word
}

// rewriteQuotedVariable handles @'name', which the parser reads as the variable @ with an alias. index is that of the string.
func rewriteQuotedVariable(source *source, index int) error {
	// In these statements, it is the host of an account.
	if source.matchesAt(0, "CREATE|ALTER|DROP|RENAME|GRANT|REVOKE") || source.matchesAt(0, "SHOW", "GRANTS|CREATE") || source.matchesAt(0, "SET", "PASSWORD|ROLE|DEFAULT") {
		return nil
	}
	name := source.getName(index)
	if name == "" || measureWord(name) < len(name) {
		return sqlerror.NewNotSupported("the variable @%.80s; use only letters, digits and underscores in its name", source.getToken(index))
	}
	source.replaceTokens(index, 1, name+" ")
	return nil
}

// separateUniqueKeys moves the UNIQUE of a column to a clause that follows the column. The parser drops
// it beside PRIMARY KEY, and does not keep its order among the other keys.
func separateUniqueKeys(source *source) {
	first := 1 + slices.IndexFunc(source.tokens, func(current token) bool { return source.text[current.start] == '(' })
	isUnique := false
	for _, index := range source.listOuterTokens(first) {
		switch text := source.getToken(index); {
		case source.matchesAt(index, "UNIQUE") && !source.matchesAt(first, "CREATE|UNIQUE|CONSTRAINT"):
			isUnique = true
			if source.replaceTokens(index, 1, " "); source.matchesAt(index+1, "KEY") {
				source.replaceTokens(index+1, 1, " ")
			}
		case text == "," || text == ")":
			if isUnique {
				source.replaceTokens(index, 1, ", UNIQUE ("+QuoteIdentifier(source.getName(first))+")"+text)
			}
			first, isUnique = index+1, false
		}
	}
}

// checkDroppedSyntax rejects a statement of which the parser has ignored a part.
func checkDroppedSyntax(tree ast.Statement, source *source) error {
	switch tree := tree.(type) {
	case *ast.Delete:
		return checkDeleteSyntax(source)
	case *ast.Insert:
		return checkInsertQualifiers(tree, source)
	case *ast.DDL, *ast.AlterTable:
		if source.countMatches("PARTITION", "BY") > 0 {
			return errUnsupportedPartitioning
		}
	}
	return nil
}

// checkDeleteSyntax rejects DELETE t USING t, which the parser reads as DELETE t FROM t.
func checkDeleteSyntax(source *source) error {
	for _, index := range source.listOuterTokens(0) {
		if source.matchesAt(index, "FROM") {
			break
		} else if source.matchesAt(index, "USING") {
			return sqlerror.Syntax.New("syntax error: USING in a DELETE without FROM")
		}
	}
	return nil
}

// checkInsertQualifiers rejects a column of another table in the column list or the SET clause. The parser drops the qualifier.
func checkInsertQualifiers(insert *ast.Insert, source *source) error {
	if len(insert.Columns) == 0 {
		return nil
	}
	outerTokens := source.listOuterTokens(0)
	outerTokens = outerTokens[max(slices.IndexFunc(outerTokens, func(index int) bool { return source.matchesAt(index, "INSERT|REPLACE") }), 0):]
	list := slices.IndexFunc(outerTokens, func(index int) bool { return source.matchesAt(index, "(|SET") })
	if list < 0 {
		return nil
	}
	for _, index := range source.listOuterTokens(outerTokens[list] + 1) {
		if source.getToken(index+1) != "." || index != outerTokens[list]+1 && source.getToken(index-1) != "," {
			continue
		}
		if source.getToken(index+3) == "." {
			index += 2
		}
		if !strings.EqualFold(source.getName(index), insert.Table.Name.String()) {
			return sqlerror.UnknownColumn.New("Unknown column '%s.%s' in 'field list'", source.getName(index), source.getName(index+2))
		}
	}
	return nil
}
