package gateway_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/sqlengine/sqlerror"
)

func init() {
	protocolTests["foreign_key_tools"] = testToolsKeepForeignKeys
	protocolTests["foreign_key_validation"] = testUnvalidatedForeignKeyChangesNoRow
	protocolTests["foreign_key_older_writer"] = testValidationFollowsOverlappingDeletion
}

func testValidationFollowsOverlappingDeletion(fixture *fixture) {
	fixture.execute("CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO p VALUES (1)")
	writer, connectionID := fixture.startWriter("INSERT INTO t VALUES (1)")
	_, waitForChange := fixture.startStatement("ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES p (id)")
	fixture.waitUntilJobNames(connectionID)
	fixture.execute("BEGIN", "DELETE FROM p")
	require.NoError(fixture, writer.Commit())
	fixture.execute("SELECT SLEEP(1)", "COMMIT")
	require.EqualValues(fixture, sqlerror.NoReferencedRow, waitForChange())
}

func testUnvalidatedForeignKeyChangesNoRow(fixture *fixture) {
	fixture.execute("CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, n INT, KEY (a, b))",
		"INSERT INTO p VALUES (1)", "INSERT INTO t VALUES (1, 1, 0, 0), (2, 99, 0, 0)")
	writer, connectionID := fixture.startWriter("INSERT INTO t (id) VALUES (3)")
	_, waitForChange := fixture.startStatement("ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE")
	fixture.waitUntilJobNames(connectionID)
	for statement, expected := range map[string]sqlerror.Code{
		"INSERT INTO t VALUES (4, 98, 0, 0)": sqlerror.NoReferencedRow,
		"UPDATE t SET n = 1 WHERE id = 2":    0,
		// The orphan's entry could pass the validation's scan.
		"UPDATE t SET b = 1 WHERE id = 2": sqlerror.NoReferencedRow,
	} {
		_, waitForResult := fixture.startStatement(statement)
		require.EqualValues(fixture, expected, waitForResult(), statement)
	}
	waitForDelete := fixture.startBlockedStatement(fixture.getSession("a"), "DELETE FROM p")
	waitForInsert := fixture.startBlockedStatement(fixture.getSession("b"), "INSERT IGNORE INTO t VALUES (5, 97, 0, 0)")
	require.NoError(fixture, writer.Commit())
	require.EqualValues(fixture, sqlerror.NoReferencedRow, waitForChange())
	_, deleteError := waitForDelete()
	_, insertError := waitForInsert()
	require.NoError(fixture, errors.Join(deleteError, insertError))
	require.Equal(fixture, "1 | 2 | 3 | 5", fixture.query("SELECT id FROM t ORDER BY id"))
}

func testToolsKeepForeignKeys(fixture *fixture) {
	importRows := func(table, rows string) (string, error) {
		path := filepath.Join(fixture.TempDir(), "rows.csv")
		require.NoError(fixture, os.WriteFile(path, []byte(rows), 0o600))
		output, err := exec.CommandContext(fixture.Context(), clustertest.BuildBinary(fixture),
			"import", "--dir", fixture.cluster.Directory, "--table", fixture.database+"."+table, path).CombinedOutput()
		return string(output), err
	}
	fixture.execute("CREATE TABLE parent (id INT PRIMARY KEY, code CHAR(2) UNIQUE)",
		"CREATE TABLE child (id INT PRIMARY KEY, up INT, code CHAR(2), FOREIGN KEY (code) REFERENCES parent (code) ON DELETE CASCADE, FOREIGN KEY (up) REFERENCES child (id) ON DELETE SET NULL)")
	for _, step := range []struct{ table, rows, expectedError string }{
		{"parent", "id,code\n1,a\n2,b\n", ""},
		{"child", "id,up,code\n1,2,a\n2,1,c\n", "child_ibfk_1.*the row 2 has no parent"},
		{"child", "id,up,code\n1,3,a\n2,1,b\n", "child_ibfk_2.*the row 1 has no parent"},
		{"child", "id,up,code\n1,2,A\n2,\\N,b\n", ""},
	} {
		output, err := importRows(step.table, step.rows)
		require.Equal(fixture, step.expectedError == "", err == nil, output)
		require.Regexp(fixture, step.expectedError, output)
	}
	expected := fixture.query("SHOW CREATE TABLE child")
	fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", "--single-transaction", "--databases", fixture.database))
	require.Equal(fixture, expected, fixture.query("SHOW CREATE TABLE child"))
	fixture.execute("DELETE FROM parent WHERE id = 2")
	require.Equal(fixture, "1,NULL,A", fixture.query("SELECT * FROM child"))
}
