package differential

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// quotientSetup has quotients that are equal, and others that differ only beyond their scale.
var quotientSetup = []string{
	"CREATE TABLE r (id INT PRIMARY KEY, g INT, n INT, d INT, m DECIMAL(10,4))",
	"INSERT INTO r VALUES (1, 1, 1, 3, 0.3333), (2, 2, 33334, 100000, 0.5), (3, 3, 33331, 100000, 0.1429), (4, 4, 1, 7, 1), (5, 4, 1, NULL, NULL), " +
		"(6, 5, 3333, 10000, 0.6667), (7, 6, 1, 3, 0), (8, 6, 1, 3, 0), (9, 7, 2, 3, 0), (10, 8, 1, 2, 0), (11, 6, 0, 7, 0)",
	"ALTER TABLE r ADD INDEX (g), ADD INDEX (m), ADD INDEX ((n / d))",
}

// listQuotientComparisons returns comparisons with a subquery, without their left operands.
func listQuotientComparisons() (comparisons []string) {
	const anyRows, oneRow, limitedRow = "IN|NOT IN|<= ALL|> ANY", "IN|NOT IN|<= ALL|> ANY|=|>", "=|>"
	addSubquery := func(operators, format string, arguments ...any) {
		for operator := range strings.SplitSeq(operators, "|") {
			comparisons = append(comparisons, operator+" (SELECT "+fmt.Sprintf(format, arguments...)+")")
		}
	}
	for _, source := range [][2]string{{"n / d", "r"}, {"x", "c"}, {"m", "r"}} {
		value, table := source[0], source[1]
		addSubquery(oneRow, "%s FROM %s WHERE id = 1", value, table)
		addSubquery(anyRows, "%s FROM %s WHERE g IN (1, 7)", value, table)
		addSubquery(oneRow, "DISTINCT %s FROM %s WHERE g = 1", value, table)
		addSubquery(limitedRow, "%s FROM %s WHERE g IN (1, 7) ORDER BY 1 LIMIT 1", value, table)
		for _, function := range []string{"SUM", "AVG", "MAX"} {
			addSubquery(oneRow, "%s(%s) FROM %s WHERE g = 1", function, value, table)
			addSubquery(anyRows, "%s(%s) FROM %s WHERE g IN (1, 7) GROUP BY g", function, value, table)
			addSubquery(limitedRow, "%s(%s) FROM %s WHERE g IN (1, 7) GROUP BY g ORDER BY 1 LIMIT 1", function, value, table)
		}
	}
	addSubquery(oneRow, "AVG(n) FROM r WHERE g = 6")
	addSubquery(anyRows, "AVG(n) FROM r WHERE g IN (6, 7) GROUP BY g")
	addSubquery(oneRow, "MIN(y) FROM (SELECT AVG(n) y FROM r GROUP BY g) e")
	addSubquery(limitedRow, "AVG(n) FROM r GROUP BY g ORDER BY 1 LIMIT 1")
	addSubquery(oneRow, "n / d FROM r WHERE id = 1 UNION SELECT n / d FROM r WHERE id = 7")
	return comparisons
}

// checkQuotients compares each kind of quotient with each kind of subquery. Random values rarely tie.
func checkQuotients(t *testing.T, reference, gateway *sql.DB) {
	queries := []string{"id FROM r WHERE n / d @", "id, n / d @ FROM r", "id FROM r WHERE m @", "id FROM c WHERE x @"}
	for _, call := range []string{"SUM(n / d)", "AVG(n / d)", "MAX(n / d)", "AVG(n)", "SUM(n) / SUM(d)"} {
		queries = append(queries, "g FROM r GROUP BY g HAVING "+call+" @", call+" @ FROM r WHERE g = 1", "g, "+call+" y FROM r GROUP BY g HAVING y @",
			"g FROM (SELECT g, "+call+" y FROM r GROUP BY g) o WHERE y @")
	}
	trial := &trial{T: t, schema: newSchema(0), totals: newOutcomeCounts()}
	defer trial.closeSessions(t.Context())
	require.NoError(t, trial.openSessions(t.Context(), reference, gateway, quotientSetup))
	require.NoError(t, trial.runEverywhere(t.Context(), "SET autocommit = 0"))
	for _, comparison := range listQuotientComparisons() {
		for _, query := range queries {
			text := "WITH c AS (SELECT id, g, n / d x FROM r) SELECT " + strings.Replace(query, "@", comparison, 1)
			// The counts of mixed statements hold those that may be rejected.
			mayBeRejected := strings.Contains(comparison, "IN (SELECT") || strings.Contains(comparison, "UNION")
			require.NoError(t, trial.runStatement(t.Context(), statement{isMixed: mayBeRejected}, []execution{{text: text, opaqueText: text}}, false))
		}
	}
	counts := trial.totals.counts
	assert.Equal(t, map[outcome]int{equalAnswers: counts[false][equalAnswers]}, counts[false])
	assert.Zero(t, counts[true][otherReferencePlan]+counts[true][staleReferenceType])
	assert.Greater(t, counts[true][equalAnswers], (counts[true][rejected]+counts[true][addedError])/2)
}
