package sqlparse

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// extractAccessMode reduces a valid list of options of START TRANSACTION, of which the parser takes only one, to WITH
// CONSISTENT SNAPSHOT or nothing. It returns the access mode in the list, or "".
func extractAccessMode(source *source) (accessMode string) {
	const firstIndex = 2
	snapshotOption := ""
	for index := firstIndex; ; index++ {
		switch {
		case source.matchesAt(index, "WITH", "CONSISTENT", "SNAPSHOT"):
			snapshotOption, index = "WITH CONSISTENT SNAPSHOT", index+3
		case source.matchesAt(index, "READ", "ONLY") && accessMode != ast.TxReadWrite:
			accessMode, index = ast.TxReadOnly, index+2
		case source.matchesAt(index, "READ", "WRITE") && accessMode != ast.TxReadOnly:
			accessMode, index = ast.TxReadWrite, index+2
		default:
			return ""
		}
		if index == len(source.tokens) {
			source.replaceTokens(firstIndex, index-firstIndex, snapshotOption)
			return accessMode
		} else if source.getToken(index) != "," {
			return ""
		}
	}
}
