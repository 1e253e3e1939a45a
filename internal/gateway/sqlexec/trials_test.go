package sqlexec

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/gateway/statementstats"
)

func formatCandidate(candidate statementstats.Candidate) string {
	var parts []string
	for _, part := range candidate.Parts {
		parts = append(parts, strings.TrimSuffix(fmt.Sprintf("%s(%d)", part.Column, part.PrefixLength), "(0)")+map[bool]string{true: " DESC"}[part.IsDescending])
	}
	return strings.Join(parts, ",")
}

func TestTrialsFindTheIndexesThatThePlannerWouldRead(t *testing.T) {
	harness := newHarness(t)
	ctx := harness.NewSession()
	require.Empty(t, harness.run(ctx, "CREATE DATABASE d", "USE d",
		"CREATE TABLE customers (id INT PRIMARY KEY, email VARCHAR(40), name VARCHAR(40), UNIQUE (email))",
		"CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, status INT, created INT, day INT, code VARCHAR(9), note TEXT, document JSON, KEY (day))",
		"INSERT INTO customers VALUES "+makeList(500, "(%d, 'e%[1]d', 'n%[1]d')"),
		`INSERT INTO orders SELECT n, n % 500, n % 3, n * 7919 % 5000, n % 10, n % 500, CONCAT('note ', n), CONCAT(n)
			FROM (SELECT a.id * 10 + b.id n FROM customers a, customers b WHERE b.id < 10) numbers`))
	for statement, expected := range map[string]string{
		"SELECT * FROM orders WHERE customer_id = 7":                                   "customer_id",
		"SELECT * FROM orders WHERE customer_id IN (7, 8) AND note LIKE '%7%'":         "customer_id",
		"SELECT * FROM orders WHERE created > 10 AND customer_id = 7":                  "customer_id,created",
		"SELECT * FROM orders WHERE status = 1 ORDER BY created DESC, id DESC LIMIT 5": "status,created",
		"SELECT * FROM orders ORDER BY status DESC, created LIMIT 5":                   "status,created DESC",
		"SELECT * FROM orders WHERE customer_id = 7 ORDER BY id DESC LIMIT 2":          "customer_id",
		"SELECT MAX(created) FROM orders WHERE status = 1":                             "status,created",
		"SELECT COUNT(*) FROM orders WHERE created BETWEEN 5 AND 50":                   "created",
		"SELECT * FROM orders WHERE note = 'note 7'":                                   "note(63)",
		"SELECT * FROM orders WHERE day = 7 AND created < 50":                          "day,created",
		"UPDATE orders SET status = status WHERE code = '7'":                           "code",
		"DELETE FROM orders WHERE created IS NULL":                                     "created",

		"SELECT * FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.email = 'e7'":        "customer_id",
		"SELECT * FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE c.id < 3":         "customer_id",
		"SELECT (SELECT COUNT(*) FROM orders WHERE customer_id = c.id) FROM customers c WHERE id < 3": "customer_id",
		"SELECT * FROM orders WHERE customer_id IN (SELECT id FROM customers WHERE email = 'e7')":     "customer_id",
		"SELECT * FROM customers c JOIN orders o ON o.id = c.id WHERE c.name = 'n7'":                  "name",

		"SELECT * FROM orders":                                                                "",
		"SELECT * FROM orders WHERE day = 7":                                                  "",
		"SELECT * FROM orders WHERE status = 1":                                               "",
		"SELECT * FROM orders WHERE created < 750":                                            "",
		"SELECT * FROM orders WHERE status < 2 AND note LIKE '%4999'":                         "",
		"SELECT * FROM orders WHERE note LIKE '%4999' AND status < 2":                         "",
		"SELECT * FROM orders WHERE code = 7":                                                 "",
		"SELECT * FROM orders WHERE document = 7":                                             "",
		"SELECT * FROM orders WHERE customer_id = 7 OR created = 7":                           "",
		"SELECT * FROM orders FORCE INDEX (PRIMARY) WHERE customer_id = 7":                    "",
		"SELECT * FROM orders ORDER BY id LIMIT 3000, 5":                                      "",
		"SELECT status, COUNT(*) FROM orders GROUP BY status ORDER BY status LIMIT 1":         "",
		"SELECT * FROM customers c JOIN orders o ON o.customer_id = c.id":                     "",
		"SELECT * FROM customers c JOIN orders o ON o.code = c.id WHERE c.email = 'e7'":       "",
		"SELECT * FROM orders WHERE customer_id IN (SELECT id FROM customers WHERE id < 400)": "",
	} {
		harness.executor.Statistics = statementstats.NewRecorder()
		require.NotContains(t, harness.run(ctx, statement), "error", statement)
		var candidates []string
		for _, candidate := range harness.executor.Statistics.MakeReport().Variants[0].Candidates {
			candidates = append(candidates, formatCandidate(candidate))
		}
		assert.Equal(t, expected, strings.Join(slices.Sorted(slices.Values(candidates)), " | "), statement)
	}

	t.Run("warnings", func(t *testing.T) {
		var warningCounts []uint16
		for range 8 {
			ctx.ClearWarnings()
			harness.run(ctx, "SELECT id FROM customers WHERE id + 0 < 0 AND name = CONCAT('7x' + 0)")
			warningCounts = append(warningCounts, ctx.WarningCount())
		}
		require.Len(t, slices.Compact(warningCounts), 1, "executions with and without a trial")
	})
}
