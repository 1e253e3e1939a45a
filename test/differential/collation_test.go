package differential

import (
	"database/sql"
	"testing"

	engine "github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/scalar"
)

// checkNormalization checks that MySQL considers each character equal to its replacement.
func checkNormalization(t *testing.T, reference *sql.DB) {
	for _, name := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci"} {
		collation, err := engine.ParseCollation("", name, false)
		require.NoError(t, err)
		for character := range rune(0xffff) {
			text := string(character)
			if normalized := scalar.NormalizeText(collation, text); normalized != text && text != " " {
				var isEqual bool
				require.NoError(t, reference.QueryRowContext(t.Context(), "SELECT CONCAT(?, '|') = CONCAT(?, '|') COLLATE "+name, text, normalized).Scan(&isEqual))
				assert.True(t, isEqual, "%s: %+q is normalized to %+q, which MySQL considers different", name, text, normalized)
			}
		}
	}
}
