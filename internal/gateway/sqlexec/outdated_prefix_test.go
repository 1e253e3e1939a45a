package sqlexec

import (
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// In a prefix of 2, the first key encoding has one value for 'ßa', 'ßb' and 'ss'.
func TestOutdatedPrefixKeyReportsOnlyTrueDuplicates(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	for _, keys := range []string{"PRIMARY KEY (id), UNIQUE (v(2))", "PRIMARY KEY (v(2)), KEY (id)"} {
		for encoding, expected := range map[pb.KeyEncoding]string{pb.CurrentKeyEncoding: "", pb.KeyEncoding_KEY_ENCODING_V1: "error 1235"} {
			require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT AUTO_INCREMENT, v VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, "+keys+")"))
			harness.setKeyEncoding(t, encoding)
			for _, statements := range [][]string{
				{"INSERT INTO t VALUES (1, 'ßa'), (2, 'ßb')"},
				{"INSERT INTO t VALUES (100, 'ßa'), (NULL, 'ßb')"},
				{"INSERT INTO t VALUES (1, 'ßa')", "INSERT INTO t VALUES (2, 'ss')"},
				{"INSERT INTO t VALUES (1, 'ßa'), (2, 'b')", "UPDATE t SET v = 'ßb' WHERE id = 2"},
			} {
				require.Empty(t, harness.run(ctx, "DELETE FROM t"))
				require.Equal(t, expected, harness.run(ctx, statements...), "%s, encoding=%s: %q", keys, encoding, statements)
			}
			require.Equal(t, "error 1062", harness.run(ctx, "INSERT INTO t VALUES (3, 'ßAx')"), "%s, encoding=%s", keys, encoding)
		}
	}
}
