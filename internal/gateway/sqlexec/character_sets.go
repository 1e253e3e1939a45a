package sqlexec

import (
	"strings"
	"unicode/utf8"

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
