package sqlparse

import (
	"strings"
	"unicode/utf8"

	"rangefill/internal/sqlengine/sqlerror"
)

// MaxIdentifierLength is MySQL's limit, in characters.
const MaxIdentifierLength = 64

// CheckIdentifier rejects a name that no new object may have.
func CheckIdentifier(name string) error {
	if length := utf8.RuneCountInString(name); length == 0 || length > MaxIdentifierLength {
		return sqlerror.IdentifierTooLong.New("Identifier name '%.100s' has %d characters, expected 1 to %d", name, length, MaxIdentifierLength)
	}
	// An identifier has no escapes, and a command-line client rejects NUL and drops CR before LF.
	if !utf8.ValidString(name) || strings.ContainsAny(name, "\x00\r") {
		return sqlerror.NewNotSupported("the identifier %q, which has NUL, a carriage return or invalid UTF-8", name)
	}
	return nil
}
