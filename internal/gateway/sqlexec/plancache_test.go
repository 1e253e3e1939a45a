package sqlexec

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"

	"rangefill/internal/sqlengine/sqlparse"
)

func TestCachedPlanHoldsNoLargeParameter(t *testing.T) {
	session := &Session{engineSession: &engineSession{}}
	for valueBytes, expected := range map[int]bool{maxCachedTextBytes / 2: true, maxCachedTextBytes/2 + 1: false} {
		_, isCacheable := session.makePlanKey(&sqlparse.Statement{IsCacheable: true}, Bindings{
			"v1": expression.NewLiteral(strings.Repeat("x", valueBytes), types.LongText), "v2": expression.NewLiteral(make([]byte, valueBytes), types.LongBlob),
		})
		assert.Equal(t, expected, isCacheable, "valueBytes=%d", valueBytes)
	}
}
