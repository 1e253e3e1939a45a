package sqlparse

import (
	"slices"
	"strings"
)

const hintKeywords = "USE|FORCE|IGNORE"

// rewriteIndexHints replaces the hints of a table, which start at the token first, with the one that the grammar allows.
// It omits a hint for ORDER BY or GROUP BY, which must not restrict the search for rows. It leaves invalid hints to the parser.
func rewriteIndexHints(source *source, first int) {
	reader := &tokenReader{source: source, index: first}
	defer func() { source.hintsEnd = reader.index }()
	// namesByKeyword has an empty list for USE INDEX ().
	namesByKeyword := map[string][]string{}
	for reader.err == nil && reader.acceptTokens(hintKeywords, "INDEX|KEY") {
		keyword := strings.ToUpper(source.getToken(reader.index - 2))
		isOmitted := reader.acceptTokens("FOR", "ORDER|GROUP", "BY")
		if !isOmitted {
			reader.acceptTokens("FOR", "JOIN")
		}
		var names []string
		if keyword != "USE" || !reader.acceptTokens("(", ")") {
			for separator := "("; reader.acceptTokens(separator); separator = "," {
				if reader.acceptTokens("PRIMARY") {
					names = append(names, "`PRIMARY`")
				} else {
					reader.requireSyntax(source.isName(reader.index))
					names, reader.index = append(names, source.getToken(reader.index)), reader.index+1
				}
			}
			reader.requireSyntax(names != nil && reader.acceptTokens(")"))
		}
		if !isOmitted {
			namesByKeyword[keyword] = append(namesByKeyword[keyword], names...)
		}
	}
	used, hasUse := namesByKeyword["USE"]
	forced, ignored := namesByKeyword["FORCE"], namesByKeyword["IGNORE"]
	if reader.err != nil || hasUse && forced != nil {
		return
	}
	normalizeName := func(name string) string { return strings.ToLower(strings.Trim(name, "`\"")) }
	isIgnored := map[string]bool{}
	for _, name := range ignored {
		isIgnored[normalizeName(name)] = true
	}
	replacement := " "
	switch names := slices.DeleteFunc(slices.Concat(used, forced), func(name string) bool { return isIgnored[normalizeName(name)] }); {
	case len(names) > 0 && forced != nil:
		replacement = "FORCE INDEX (" + strings.Join(names, ", ") + ")"
	case len(names) > 0:
		replacement = "USE INDEX (" + strings.Join(names, ", ") + ")"
	case hasUse || forced != nil:
		replacement = "USE INDEX (`PRIMARY`)"
	case ignored != nil:
		replacement = "IGNORE INDEX (" + strings.Join(ignored, ", ") + ")"
	}
	source.replaceTokens(first, reader.index-first, replacement)
}
