package sqlparse

import (
	"slices"
	"strconv"
)

// rewriteTableElements replaces the forms of the columns and keys of a CREATE TABLE or ALTER TABLE that the grammar lacks.
// It moves tokens, so the caller must scan the edited text before it adds other edits.
func rewriteTableElements(source *source) {
	if source.matchesAt(0, "ALTER") {
		// The columns of an ALTER TABLE are parsed as a CREATE TABLE.
		for start, end := range source.splitList(source.findFirstClause()) {
			moveIndexType(source, start, end)
		}
		return
	}
	first := 1 + slices.IndexFunc(source.tokens, func(current token) bool { return source.text[current.start] == '(' })
	if first == 0 || source.countMatches("SELECT") > 0 {
		return
	}
	for start, end := range source.splitList(first) {
		if source.isName(start) {
			rewriteBlobLength(source, start+1)
			separateChecks(source, start+2, end)
		} else {
			moveIndexType(source, start, end)
		}
	}
}

// findClosingParenthesis takes the index of an opening parenthesis. It returns the last token if that is unclosed.
func (source *source) findClosingParenthesis(index int) int {
	return slices.Max(append(source.listOuterTokens(index+1), index))
}

// moveIndexType moves the USING clause of the key in the tokens [start, end) behind its key parts.
func moveIndexType(source *source, start, end int) {
	for index := start + 1; index < end && source.getToken(index) != "("; index++ {
		if source.matchesAt(index, "USING", "BTREE|HASH", "(") {
			if last := source.findClosingParenthesis(index + 2); source.getToken(last) == ")" {
				source.replaceTokens(index, 2, " ")
				source.replaceTokens(last, 1, ") "+source.joinTokens(index, index+2)+" ")
			}
		}
	}
}

// rewriteBlobLength replaces a BLOB(n) at index with the smallest type that holds n bytes.
func rewriteBlobLength(source *source, index int) {
	byteCount, err := strconv.ParseUint(source.getToken(index+2), 10, 32)
	if err != nil || !source.matchesAt(index, "BLOB", "(") || source.getToken(index+3) != ")" {
		return
	}
	typeName := "LONGBLOB "
	switch {
	case byteCount < 1<<8:
		typeName = "TINYBLOB "
	case byteCount < 1<<16:
		typeName = "BLOB "
	case byteCount < 1<<24:
		typeName = "MEDIUMBLOB "
	}
	source.replaceTokens(index, 4, typeName)
}

// separateChecks moves each CHECK in the attributes [start, end) of a column to a clause that follows the column. The parser accepts only one.
func separateChecks(source *source, start, end int) {
	for index := start; index < end; index++ {
		keyword := index
		if source.matchesAt(index, "CONSTRAINT") {
			if keyword++; source.isName(keyword) {
				keyword++
			}
		}
		if !source.matchesAt(keyword, "CHECK", "(") {
			continue
		}
		last := source.findClosingParenthesis(keyword + 1)
		if next := source.skipKeyword(last+1, "NOT"); source.matchesAt(next, "ENFORCED") {
			last = next
		}
		if end == len(source.tokens) || last >= end {
			return
		}
		position := source.tokens[end].start
		source.replaceTokens(index, last+1-index, " ")
		source.edits, index = append(source.edits, edit{token{position, position}, ", " + source.joinTokens(index, last+1)}), last
	}
}
