package sqlexec

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestOutdatedKeysFindOtherSpellings(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	createTable := func(collation, keys string) {
		require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t", fmt.Sprintf("CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(20) COLLATE utf8mb4_%s, code INT, %s)", collation, keys)))
		harness.setKeyEncoding(t, pb.KeyEncoding_KEY_ENCODING_V1)
	}

	texts := []string{"", "    x", "Ann", "Ann Lee", "Anna", "A\u0301nna", "kg", "kg  x", "㎏   x", "kgabc", "㎏abcd"}
	for collation, direction := range map[string]string{"general_ci": "ASC", "0900_ai_ci": "DESC", "unicode_ci": "ASC"} {
		createTable(collation, "UNIQUE (v(4) "+direction+")")
		for _, first := range texts {
			for _, second := range texts {
				if harness.run(ctx, fmt.Sprintf("SELECT 1 FROM dual WHERE LEFT('%s', 4) = LEFT('%s', 4) COLLATE utf8mb4_%s", first, second, collation)) != "[[1]]" {
					require.NotEqual(t, first, second)
					continue
				}
				require.Empty(t, harness.run(ctx, "DELETE FROM t", "INSERT INTO t VALUES (1, '"+first+"', 0)"))
				assert.Equal(t, "error 1062", harness.run(ctx, "INSERT INTO t VALUES (2, '"+second+"', 0)"), "%s: %+q, %+q", collation, first, second)
			}
		}
		assert.Empty(t, harness.run(ctx, "DELETE FROM t", "INSERT INTO t VALUES (1, 'Anna', 0), (2, 'Ann', 0), (3, '', 0)"), collation)
	}

	createTable("0900_ai_ci", "UNIQUE (v), UNIQUE (code)")
	for rows, expected := range map[string]string{
		"(3, '㎏', 20)": "error 1235", "(3, 'cm', 30), (4, '㎝', 20)": "error 1235", "(3, '㎏', 30), (4, 'g', 10)": "error 1235", "(3, 'g', 20), (4, 'M', 40)": "",
	} {
		require.Empty(t, harness.run(ctx, "DELETE FROM t", "INSERT INTO t VALUES (1, 'kg', 10), (2, 'm', 20)"))
		assert.Equal(t, expected, harness.run(ctx, "INSERT INTO t VALUES "+rows+" ON DUPLICATE KEY UPDATE v = 'updated'"), rows)
	}

	createTable("unicode_ci", "KEY i (v)")
	require.Empty(t, harness.run(ctx, "INSERT INTO t VALUES (1, 'Ann ', 0)"))
	assert.Equal(t, "[[1]]", harness.run(ctx, "SELECT id FROM t FORCE INDEX (i) WHERE v LIKE 'Ann\u00a0%'"))
}
