package sqlexec

import (
	"context"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// checkClientCharacterSet rejects input that MySQL would convert from character_set_client. The gateway
// takes all text for UTF-8, and would store other characters than the client meant.
func (session *Session) checkClientCharacterSet(statement *sqlparse.Statement, tree ast.Statement, bindings Bindings) error {
	switch tree.(type) {
	case *ast.Begin, *ast.Commit, *ast.Rollback, *ast.UnlockTables:
		// These have no names and no literals, so such bytes are in a comment.
		return nil
	}
	characterSet := session.settings.clientCharacterSet
	if characterSet == "binary" {
		return nil
	} else if strings.HasPrefix(characterSet, "utf8") {
		return session.checkConnectionCharacterSet(statement, bindings)
	}
	isASCII := func(text string) bool {
		return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
	}
	isValid := isASCII(statement.Text)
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

// checkConnectionCharacterSet rejects the characters of a literal that MySQL would replace by question marks.
func (session *Session) checkConnectionCharacterSet(statement *sqlparse.Statement, bindings Bindings) error {
	collation := session.settings.collation
	characterSet := collation.CharacterSet()
	if characterSet == sql.CharacterSet_utf8mb4 || characterSet == sql.CharacterSet_utf8mb3 && session.settings.clientCharacterSet != "utf8mb4" {
		return nil
	}
	isValid := scalar.IsEncodable(collation, statement.Text)
	for _, binding := range bindings {
		if literal, isLiteral := binding.(*expression.Literal); isLiteral && statement.IsTemplate {
			value, _ := literal.Value().(string)
			isValid = isValid && scalar.IsEncodable(collation, value)
		}
	}
	if !isValid {
		return sqlerror.NewNotSupported("characters outside character_set_connection=%s; use SET NAMES utf8mb4", characterSet.Name())
	}
	return nil
}

// loginCollations are binary and the supported collations of UTF-8, other than the default, that a handshake can name.
var loginCollations = []sql.CollationID{
	sql.Collation_utf8mb4_general_ci, sql.Collation_utf8mb4_unicode_ci, sql.Collation_utf8mb4_unicode_520_ci, sql.Collation_utf8mb4_bin,
	sql.Collation_utf8mb3_general_ci, sql.Collation_utf8mb3_unicode_ci, sql.Collation_utf8mb3_bin, sql.Collation_binary,
}

// SetLoginCollation applies the collation that the client has named in its handshake, as SET NAMES does.
// Literals keep the default collation unless it is one of loginCollations. No collationID is rejected, because
// it may be the low byte of another collation, which the client then selects with SET NAMES.
func (session *Session) SetLoginCollation(parent context.Context, collationID uint64) (err error) {
	if collationID >= uint64(sql.Collation_utf8mb4_0900_ai_ci) {
		return nil
	}
	defer session.loadSettings()
	ctx, collation := sql.NewContext(parent, sql.WithSession(session.engineSession)), sql.CollationID(collationID)
	if characterSet := collation.CharacterSet(); characterSet != sql.CharacterSet_Unspecified && characterSet != sql.CharacterSet_utf8mb4 {
		for _, name := range []string{"character_set_client", "character_set_results"} {
			err = errors.Join(err, session.engineSession.SetSessionVariable(ctx, name, characterSet.Name()))
		}
	}
	if slices.Contains(loginCollations, collation) {
		err = errors.Join(err, session.engineSession.SetSessionVariable(ctx, "collation_connection", collation.Name()))
	}
	return err
}
