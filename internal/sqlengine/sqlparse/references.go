package sqlparse

// removeIgnoredReferences removes from a CREATE TABLE what MySQL 8.4 parses and ignores: MATCH, and
// the REFERENCES clause of a column definition.
func removeIgnoredReferences(source *source) {
	first := 0
	for first < len(source.tokens) && source.getToken(first) != "(" {
		first++
	}
	for start, end := range source.splitList(first + 1) {
		for index := start; index < end; index++ {
			if !source.matchesAt(index, "REFERENCES") {
				continue
			}
			next := index + 2
			if source.getToken(next) == "." {
				next += 2
			}
			if source.getToken(next) == "(" {
				for next < end && source.getToken(next-1) != ")" {
					next++
				}
			}
			if source.matchesAt(next, "MATCH", "FULL|PARTIAL|SIMPLE") {
				source.replaceTokens(next, 2, " ")
				next += 2
			}
			for source.matchesAt(next, "ON", "DELETE|UPDATE", "RESTRICT|CASCADE|SET|NO") {
				next = source.skipKeyword(next+2, "SET|NO") + 1
			}
			if source.isName(start) && next <= end {
				source.replaceTokens(index, next-index, " ")
			}
		}
	}
}
