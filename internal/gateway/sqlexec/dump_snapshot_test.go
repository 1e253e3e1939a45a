package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
)

func TestDumpHasNoForeignKeyThatItsSnapshotLacks(t *testing.T) {
	t.Parallel()
	const changed, unlink = "error 1412", "ALTER TABLE child DROP FOREIGN KEY by_code"
	harness := newHarness(t)
	for _, testCase := range []struct {
		statements                    []string
		expectedChild, expectedParent string
	}{
		{[]string{"SET foreign_key_checks = 0", "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent (id)"}, changed, ""},
		{[]string{"DELETE FROM child", "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent (id)"}, changed, ""},
		{[]string{"ALTER TABLE parent RENAME COLUMN code TO number"}, changed, changed},
		{[]string{unlink, "ALTER TABLE parent RENAME COLUMN code TO number"}, "", changed},
		{[]string{"ALTER TABLE parent ADD note INT", "ALTER TABLE child ADD note INT"}, "", ""},
		{[]string{unlink}, "", ""},
	} {
		harness.resetData(t, setup.MydbData)
		dump, migration, application := harness.NewSession(), harness.NewSession(), harness.NewSession()
		require.Empty(t, harness.run(dump, "USE mydb")+harness.run(migration, "USE mydb"))
		require.Empty(t, harness.run(migration, "CREATE TABLE parent (id INT PRIMARY KEY, code INT UNIQUE)",
			"CREATE TABLE child (id INT PRIMARY KEY, code INT, CONSTRAINT by_code FOREIGN KEY (code) REFERENCES parent (code))", "INSERT INTO child VALUES (1, NULL)"))
		require.Empty(t, harness.run(dump, "START TRANSACTION WITH CONSISTENT SNAPSHOT"))
		require.Equal(t, "[]", harness.run(application, "CREATE TABLE mydb.other (id INT)", "BEGIN", "SELECT * FROM mydb.other"))
		require.Empty(t, harness.run(migration, testCase.statements...))
		require.Empty(t, harness.run(application, "SHOW CREATE TABLE mydb.child", "SHOW CREATE TABLE mydb.parent", "ROLLBACK"), testCase.statements)
		require.Equal(t, testCase.expectedChild, harness.run(dump, "SHOW CREATE TABLE child"), testCase.statements)
		require.Equal(t, testCase.expectedParent, harness.run(dump, "SHOW CREATE TABLE parent"), testCase.statements)
		require.Empty(t, harness.run(dump, "ROLLBACK", "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SHOW CREATE TABLE child", "SHOW CREATE TABLE parent", "ROLLBACK"))
	}
}

func TestDumpRestoresRowThatAddedColumnMakesTooLarge(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	const dumpQuery = "SELECT /*!40001 SQL_NO_CACHE */ `id`, `body`, `note`, `duplicate` FROM `t`"
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)", fmt.Sprintf("INSERT INTO t VALUES (1, REPEAT('x', %d))", keys.MaxValueBytes-2000),
		"ALTER TABLE t ADD note VARCHAR(4000) DEFAULT '"+strings.Repeat("y", 4000)+"', ADD duplicate LONGTEXT AS (body)", "ALTER TABLE t ALTER note DROP DEFAULT"))
	require.True(t, strings.HasPrefix(harness.run(ctx, dumpQuery), "[[1 xxx"))
	require.Equal(t, "error 1118", harness.run(ctx, "ALTER TABLE t ADD padding LONGTEXT DEFAULT (REPEAT('z', 1048000))"))

	const copyRow = "INSERT INTO restored SELECT id, body, note FROM t"
	require.Equal(t, "error 1118", harness.run(ctx, "CREATE TABLE restored (id INT PRIMARY KEY, body LONGTEXT, note TEXT)", copyRow))
	require.Empty(t, harness.run(ctx, "SET @OLD_TIME_ZONE = @@TIME_ZONE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'", copyRow, "SET SQL_MODE = DEFAULT"))
	require.Equal(t, "[[4001]]", harness.run(ctx, "UPDATE restored SET note = CONCAT(note, 'y')", "SELECT LENGTH(note) FROM restored"))
	require.Equal(t, "error 1118", harness.run(ctx, "UPDATE restored SET body = CONCAT(body, REPEAT('x', 1 << 20))"))
	require.Equal(t, "error 1118", harness.run(ctx, "ALTER TABLE restored ADD padding LONGTEXT DEFAULT (REPEAT('z', 1048000))", "SELECT /*!40001 SQL_NO_CACHE */ * FROM `restored`"))
}

func TestDumpWithoutTimeZoneRestoresGeneratedColumn(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	require.Equal(t, "error 3105", harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, twice INT AS (2 * id))", "INSERT INTO t VALUES (1, 2)"))
	require.Equal(t, "error 3105", harness.run(ctx, "SET @OLD_SQL_MODE = @@SQL_MODE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'", "INSERT INTO t VALUES (1, 2)"))
	require.Equal(t, "[[1 2]]", harness.run(ctx, "SET @OLD_UNIQUE_CHECKS = @@UNIQUE_CHECKS, @OLD_SQL_NOTES = @@SQL_NOTES", "INSERT INTO t VALUES (1, 2)", "SELECT * FROM t"))
}
