package gateway_test

import "github.com/stretchr/testify/require"

func init() {
	protocolTests["cancelled_replacement"] = testCancelledReplacementKeepsIndex
	protocolTests["repeated_replacement"] = testRepeatedReplacementJoinsJob
}

const (
	replaceStatement = "ALTER TABLE t DROP INDEX k, ADD INDEX k (code DESC)"
	readInIndexOrder = "SELECT id FROM t FORCE INDEX (k)"
)

// startHeldReplacement returns once the job waits for the open transaction of session a.
func (fixture *fixture) startHeldReplacement() (connectionID string, waitForResult func() int) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, code INT, KEY k (code))", "INSERT INTO t VALUES (1, 1), (2, 2)", "BEGIN", "INSERT INTO t VALUES (3, 3)")
	connectionID, waitForResult = fixture.startStatement(replaceStatement)
	fixture.waitUntilJobNames(fixture.query("SELECT CONNECTION_ID()"))
	require.Equal(fixture, "1 | 2", fixture.querySession("b", readInIndexOrder))
	return connectionID, waitForResult
}

func testCancelledReplacementKeepsIndex(fixture *fixture) {
	connectionID, waitForResult := fixture.startHeldReplacement()
	fixture.execute("KILL QUERY " + connectionID)
	require.Equal(fixture, 1317, waitForResult())
	fixture.execute("COMMIT")
	require.Equal(fixture, "1 | 2 | 3", fixture.query(readInIndexOrder))
	fixture.execute(replaceStatement)
	require.Equal(fixture, "3 | 2 | 1", fixture.querySession("b", readInIndexOrder))
}

func testRepeatedReplacementJoinsJob(fixture *fixture) {
	_, waitForFirst := fixture.startHeldReplacement()
	_, waitForRepeated := fixture.startStatement(replaceStatement)
	_, waitForDifferent := fixture.startStatement("ALTER TABLE t DROP INDEX k, ADD INDEX k (code, id)")
	require.Equal(fixture, 1061, waitForDifferent())
	fixture.execute("COMMIT")
	require.Equal(fixture, []int{0, 0}, []int{waitForFirst(), waitForRepeated()})
	require.Equal(fixture, "3 | 2 | 1", fixture.query(readInIndexOrder))
}
