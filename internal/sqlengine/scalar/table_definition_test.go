package scalar

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/sqlparse"
)

func TestAcceptedKeyExpressionsIgnoreTheCurrentDate(t *testing.T) {
	firstDay := time.Date(2024, time.January, 31, 0, 0, 0, 0, time.UTC)
	columns := sql.Schema{
		{Name: "t", Type: types.Time}, {Name: "d", Type: types.Datetime}, {Name: "absent", Type: types.Date},
		{Name: "n", Type: types.Int64}, {Name: "s", Type: makeStringType(defaultCollation)},
	}
	row := sql.Row{types.Timespan(time.Hour.Microseconds()), firstDay.Add(time.Hour), nil, int64(1), "2024-01-31 01:00:00"}
	templates := []string{
		"? = ?", "? < ?", "? <=> ?", "? IN (?, ?)", "? BETWEEN ? AND ?", "(?, 1) = (?, 1)", "CASE ? WHEN ? THEN ? END", "CASE WHEN ? THEN ? ELSE ? END", "NULLIF(?, ?)",
		"? + ?", "? + INTERVAL ? DAY", "? + INTERVAL ? MONTH", "TIMESTAMPDIFF(DAY, ?, ?)", "EXTRACT(DAY FROM ?)", "EXTRACT(DAY_HOUR FROM ?)", "CAST(? AS DATE)", "TIME_FORMAT(?, '%Y %d')",
	}
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		templates = append(templates, name+"(?)", name+"(?, ?)", name+"(?, ?, ?)")
	}
	ctx, err := NewDefaultContext()
	require.NoError(t, err)
	acceptedCount := 0
	for index := 0; index < len(templates); index++ {
		text := templates[index]
		if strings.Contains(text, "?") {
			for _, column := range columns {
				templates = append(templates, strings.Replace(text, "?", column.Name, 1))
			}
			continue
		}
		tree, err := sqlparse.ParseStoredExpression(text)
		if err == nil {
			text, err = FormatKeyExpression(ctx, tree, columns)
		}
		if err != nil {
			continue
		}
		bound, err := BindText(ctx, text, columns)
		require.NoError(t, err, text)
		evaluateAt := func(instant time.Time) string {
			ctx.SetQueryTime(instant)
			return fmt.Sprint(bound.Eval(ctx, row))
		}
		acceptedCount++
		assert.Equal(t, evaluateAt(firstDay), evaluateAt(firstDay.AddDate(1, 2, 3)), text)
	}
	require.Greater(t, acceptedCount, 1000)
}
