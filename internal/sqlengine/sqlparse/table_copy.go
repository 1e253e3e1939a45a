package sqlparse

import (
	"slices"
)

// TableCopy has the parts of a CREATE TABLE ... SELECT without column definitions.
type TableCopy struct {
	OptionsText, QueryText string
}

// extractTableCopy removes the table options, which the parser lacks in this place. It returns nil for another CREATE TABLE.
func extractTableCopy(source *source) *TableCopy {
	start := 3
	if source.matchesAt(2, "IF", "NOT", "EXISTS") {
		start += 3
	}
	if source.getToken(start) == "." {
		start += 2
	}
	outerTokens := source.listOuterTokens(start)
	position := slices.IndexFunc(outerTokens, func(index int) bool { return source.matchesAt(index, "AS|SELECT|WITH|(") })
	if position < 0 {
		return nil
	}
	end := outerTokens[position]
	queryStart := end
	if source.matchesAt(end, "AS") {
		queryStart++
	} else if source.matchesAt(end, "(") && !source.matchesAt(end+1, "SELECT|WITH") {
		return nil
	}
	if inner := source.listOuterTokens(queryStart + 1); source.matchesAt(queryStart, "(") && slices.Contains(inner, len(source.tokens)-1) && source.matchesAt(len(source.tokens)-1, ")") {
		source.replaceTokens(queryStart, 1, " ")
		source.replaceTokens(len(source.tokens)-1, 1, " ")
	}
	if end > start {
		source.replaceTokens(start, end-start, " ")
	}
	return &TableCopy{source.joinTokens(start, end), source.joinTokens(queryStart, len(source.tokens))}
}
