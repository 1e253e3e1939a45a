package gateway_test

import (
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
)

// testPatchedRows sends the same statements to a table of wide rows, whose updates are patches, and to
// one of narrow rows, which are written whole.
func testPatchedRows(fixture *fixture) {
	paddings := map[string]string{"wide": "REPEAT('p', 2000)", "narrow": "'p'"}
	for table := range paddings {
		fixture.execute("CREATE TABLE " + table + " (id INT PRIMARY KEY, a INT, b VARCHAR(90), padding TEXT, c INT, KEY (a))")
	}
	statements := []string{
		"INSERT INTO $table VALUES ($id, $number, 'new', $padding, NULL)",
		"INSERT INTO $table VALUES ($id, 0, '', $padding, 0), ($id, 0, '', $padding, 1) ON DUPLICATE KEY UPDATE a = a + VALUES(c), c = $number",
		"REPLACE INTO $table VALUES ($id, 1, 'first', $padding, 1), ($id, 1, 'replaced', $padding, $number)",
		"UPDATE $table SET a = $number WHERE id = $id",
		"UPDATE $table SET b = IF(b = '', NULL, '') WHERE id >= $id",
		"UPDATE $table SET b = REPEAT('b', 30 * $number), c = a WHERE a <= $number",
		"UPDATE $table SET id = id + 1 WHERE id BETWEEN $id AND 5 ORDER BY id DESC",
		"DELETE FROM $table WHERE id IN ($id, 6)",
		"SELECT a FROM $table WHERE id = $id FOR UPDATE",
		"BEGIN", "SAVEPOINT s", "ROLLBACK TO s", "COMMIT",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 400 {
		statement, id, number := statements[random.IntN(len(statements))], strconv.Itoa(random.IntN(5)), strconv.Itoa(random.IntN(4))
		results := map[string][]string{}
		for table, padding := range paddings {
			replacer := strings.NewReplacer("$table", table, "$id", id, "$number", number, "$padding", padding)
			for _, text := range []string{statement, "SELECT id, a, b, b IS NULL, padding = $padding, c FROM $table ORDER BY id"} {
				results[table] = append(results[table], describeResult(fixture.Context(), fixture.getSession(table[:1]), replacer.Replace(text)))
			}
		}
		require.Equal(fixture, results["narrow"], results["wide"], statement)
		require.NotContains(fixture, results["wide"][1], "error")
		require.NotEqual(fixture, "error 1235", results["wide"][0], statement)
	}
}
