package sqlexec

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/sqlerror"
)

// checkClientCharacterSet rejects input that MySQL would convert from character_set_client. The gateway
// takes all text for UTF-8, and would store other characters than the client meant.
func (session *Session) checkClientCharacterSet(text string, bindings Bindings) error {
	characterSet := session.settings.clientCharacterSet
	if strings.HasPrefix(characterSet, "utf8") || characterSet == "binary" {
		return nil
	}
	isASCII := func(text string) bool {
		return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
	}
	isValid := isASCII(text)
	for _, binding := range bindings {
		if literal, isLiteral := binding.(*expression.Literal); isLiteral {
			value, _ := literal.Value().(string)
			isValid = isValid && isASCII(value)
		}
	}
	if !isValid {
		return sqlerror.NewNotSupported("bytes outside ASCII with character_set_client=%s; use SET NAMES utf8mb4", characterSet)
	}
	return nil
}

// loginCollations are the supported collations of UTF-8, other than the default, that a handshake can name.
var loginCollations = []sql.CollationID{
	sql.Collation_utf8mb4_general_ci, sql.Collation_utf8mb4_unicode_ci, sql.Collation_utf8mb4_unicode_520_ci, sql.Collation_utf8mb4_bin,
	sql.Collation_utf8mb3_general_ci, sql.Collation_utf8mb3_unicode_ci, sql.Collation_utf8mb3_bin,
}

// SetLoginCollation gives literals the collation that the client has named in its handshake.
func (session *Session) SetLoginCollation(ctx context.Context, collationID uint64) error {
	if !slices.Contains(loginCollations, sql.CollationID(collationID)) {
		return nil
	}
	defer session.loadSettings()
	return session.BaseSession.SetSessionVariable(sql.NewContext(ctx, sql.WithSession(session.BaseSession)), "collation_connection", sql.CollationID(collationID).Name())
}
