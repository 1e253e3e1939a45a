package sqlparse

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

const hintKeywords = "USE|FORCE|IGNORE"

// omittedNamePrefix marks a name in a rewritten hint that must exist, but has no effect. No identifier contains it.
const omittedNamePrefix = "\x00"

// hintName is the name of an index in a hint, and a text that the grammar accepts for it.
type hintName struct{ name, text string }

var primaryHintName = hintName{"PRIMARY", "`PRIMARY`"}

// rewriteIndexHints replaces the hints of a table, which start at the token first, with the one that the grammar allows.
// It omits a hint for ORDER BY or GROUP BY, which must not restrict the search for rows. It leaves invalid hints to the parser.
func rewriteIndexHints(source *source, first int) {
	reader := &tokenReader{source: source, index: first}
	defer func() { source.hintsEnd = reader.index }()
	// namesByKeyword has an empty list for USE INDEX ().
	namesByKeyword := map[string][]hintName{}
	var omitted []hintName
	for reader.err == nil && reader.acceptTokens(hintKeywords, "INDEX|KEY") {
		keyword := strings.ToUpper(source.getToken(reader.index - 2))
		isOmitted := reader.acceptTokens("FOR", "ORDER|GROUP", "BY")
		if !isOmitted {
			reader.acceptTokens("FOR", "JOIN")
		}
		var names []hintName
		if keyword != "USE" || !reader.acceptTokens("(", ")") {
			for separator := "("; reader.acceptTokens(separator); separator = "," {
				if reader.acceptTokens("PRIMARY") {
					names = append(names, primaryHintName)
				} else {
					reader.requireSyntax(source.isName(reader.index))
					names, reader.index = append(names, hintName{source.getName(reader.index), source.getToken(reader.index)}), reader.index+1
				}
			}
			reader.requireSyntax(names != nil && reader.acceptTokens(")"))
		}
		if isOmitted {
			omitted = append(omitted, names...)
		} else {
			namesByKeyword[keyword] = append(namesByKeyword[keyword], names...)
		}
	}
	used, hasUse := namesByKeyword["USE"]
	forced, ignored := namesByKeyword["FORCE"], namesByKeyword["IGNORE"]
	if reader.err != nil || hasUse && forced != nil {
		return
	}
	keyword, names := "IGNORE", ignored
	if hasUse || forced != nil {
		isIgnored := map[string]bool{}
		for _, index := range ignored {
			isIgnored[strings.ToLower(index.name)] = true
		}
		keyword, omitted = "USE", append(omitted, ignored...)
		if names = slices.DeleteFunc(slices.Concat(used, forced), func(index hintName) bool { return isIgnored[strings.ToLower(index.name)] }); len(names) == 0 {
			names = []hintName{primaryHintName}
		} else if forced != nil {
			keyword = "FORCE"
		}
	}
	var texts []string
	for _, index := range names {
		texts = append(texts, index.text)
	}
	for _, index := range omitted {
		texts = append(texts, QuoteIdentifier(omittedNamePrefix+index.name))
	}
	replacement := " "
	if texts != nil {
		replacement = keyword + " INDEX (" + strings.Join(texts, ", ") + ")"
	}
	source.replaceTokens(first, reader.index-first, replacement)
}

// extractOmittedNames removes the names that have omittedNamePrefix from the hint of table, and returns them without it.
func extractOmittedNames(table *ast.AliasedTableExpr) (names []string) {
	if table.Hints == nil {
		return nil
	}
	table.Hints.Indexes = slices.DeleteFunc(table.Hints.Indexes, func(index ast.ColIdent) bool {
		name, isOmitted := strings.CutPrefix(index.String(), omittedNamePrefix)
		if isOmitted {
			names = append(names, name)
		}
		return isOmitted
	})
	if len(table.Hints.Indexes) == 0 {
		table.Hints = nil
	}
	return names
}

// clearOmittedNames is a visitor that removes OmittedIndexNames from the options of each table. A view does not store them.
func clearOmittedNames(node ast.SQLNode) (bool, error) {
	if table, isTable := node.(*ast.AliasedTableExpr); isTable && table.AsOf != nil {
		if encoded, isText := table.AsOf.Time.(*ast.SQLVal); isText {
			if options, _ := DecodeTableOptions(string(encoded.Val)); options.OmittedIndexNames != nil && !options.IsPast {
				table.AsOf = nil
				return true, annotateTable(table, options.LockingClause)
			}
		}
	}
	return true, nil
}
