package sqlparse

import (
	"slices"
	"strings"
)

// IsForwardable reports whether the statement is a write that has the same effect on another
// connection with the same account, database, system variables and results of the last query. It
// errs toward false.
func (statement *Statement) IsForwardable() bool { return statement.isForwardable }

var connectionStateTokens = []string{"@", "connection_id", "processlist", "get_lock", "release_lock", "release_all_locks"}

// usesConnectionState inspects tokens, because the parser's walker omits some children.
func (source *source) usesConnectionState() bool {
	return source.countMatches("USER", "(") > 0 || slices.ContainsFunc(source.tokens, func(current token) bool {
		name := strings.Trim(source.text[current.start:current.end], "`\"")
		return slices.ContainsFunc(connectionStateTokens, func(candidate string) bool { return strings.EqualFold(name, candidate) })
	})
}
