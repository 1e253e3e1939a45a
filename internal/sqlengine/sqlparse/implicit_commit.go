package sqlparse

import ast "github.com/dolthub/vitess/go/vt/sqlparser"

// CommitsImplicitly reports whether MySQL commits the open transaction before it executes the first statement of text.
// It reads only keywords, so it also applies to a statement that Parse rejects as unsupported.
func CommitsImplicitly(text string, options ast.ParserOptions) bool {
	source, _ := scanFirstStatement(text, options)
	if source.matchesAt(0, "CREATE|DROP|RESET") {
		return !source.matchesAt(1, "TEMPORARY|PREPARE|PERSIST")
	}
	return source.matchesAt(0, "BEGIN|START|ALTER|RENAME|TRUNCATE|GRANT|REVOKE|ANALYZE|CHECK|OPTIMIZE|REPAIR|FLUSH|INSTALL|UNINSTALL") ||
		source.matchesAt(0, "LOCK", "TABLE|TABLES") || source.matchesAt(0, "SET", "PASSWORD|DEFAULT") || source.matchesAt(0, "CACHE|LOAD", "INDEX")
}
