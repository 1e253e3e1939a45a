package differential

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/platform/concurrency"
)

var (
	changeSeedCount = flag.Uint64("change-seed-count", 8, "seeds of table changes, which all run at once")
	changeCount     = flag.Int("changes", 6, "ALTER TABLE statements for each seed")
	restartsNodes   = flag.Bool("restarts", false, "restart stores and workers during the table changes")
)

// TestTableChanges runs random ALTER TABLE statements between writes, while ranges split, merge, move and compact.
// A MySQL replica follows.
func TestTableChanges(t *testing.T) {
	t.Parallel()
	reference, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	defer reference.Close()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 2, GatewayCount: 2, Flags: map[node.Role][]string{node.RoleMeta: {"--gc-retention=1s"}}})
	gateway, replica := clustertest.OpenDatabase(t, cluster), replicatest.FollowEmptyCluster(t, cluster)
	faultContext, stopFaults := context.WithCancel(t.Context())
	var faults, trials sync.WaitGroup
	faults.Go(func() {
		_ = exec.CommandContext(faultContext, clustertest.BuildBinary(t), "churn", "--dir", cluster.Directory, "--rate", "5").Run()
	})
	if *restartsNodes {
		faults.Go(func() { restartNodes(faultContext, t, cluster) })
	}
	var counts changeCounts
	for seed := range *changeSeedCount {
		trials.Go(func() {
			t.Run(fmt.Sprint("seed-", *firstSeed+seed), func(t *testing.T) {
				current := &changeTrial{T: t, changeGenerator: changeGenerator{schema: newSchema(*firstSeed + seed)}, counts: &counts}
				current.runChanges(fmt.Sprint("changes", *firstSeed+seed), reference, gateway)
				replica.RequireEqualDatabase(t, gateway, fmt.Sprint("changes", *firstSeed+seed))
			})
		})
	}
	trials.Go(func() { t.Run("foreign_keys", func(t *testing.T) { checkForeignKeys(t, reference, gateway, replica) }) })
	t.Run("types", func(t *testing.T) { checkTypeChanges(t, reference) })
	trials.Wait()
	stopFaults()
	faults.Wait()
	replica.WaitForSource(t, gateway)
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "range", "check", "--dir", cluster.Directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Logf("changes: applied_count=%d equal_error_count=%d other_error_count=%d rejected_count=%d", counts.applied.Load(), counts.equalErrors.Load(), counts.otherErrors.Load(), counts.rejected.Load())
	require.GreaterOrEqual(t, counts.applied.Load(), 4*(counts.otherErrors.Load()+counts.rejected.Load()))
}

func restartNodes(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	names := []string{"store-1", "worker-1", "store-2", "worker-2", "store-3"}
	for count := 0; concurrency.Sleep(ctx, concurrency.System, 8*time.Second) == nil; count++ {
		name := names[count%len(names)]
		if err := errors.Join(cluster.KillNode(name), cluster.StartNode(t.Context(), name)); err != nil {
			t.Errorf("restart %s: %v", name, err)
		}
	}
}

// changeCounts counts ALTER TABLE statements by their outcome.
type changeCounts struct{ applied, equalErrors, otherErrors, rejected atomic.Int64 }

type changeTrial struct {
	*testing.T
	changeGenerator
	counts *changeCounts
	// sessions are one of MySQL and two of the cluster.
	sessions [3]*sql.Conn
	script   []string
}

// rowErrorNumbers are the errors that a row causes. If several rows or values fail, the order of evaluation selects one.
var rowErrorNumbers = []uint16{1048, 1062, 1138, 1264, 1265, 1292, 1364, 1366, 1406, 1690, 3819}

func (trial *changeTrial) openSessions(database string, reference, gateway *sql.DB) {
	for index, pool := range []*sql.DB{reference, gateway, gateway} {
		session, err := pool.Conn(trial.Context())
		require.NoError(trial, err)
		// The connection keeps its variables, so it must not return to the pool.
		trial.Cleanup(func() { _ = session.Raw(func(any) error { return driver.ErrBadConn }) })
		trial.sessions[index] = session
		for _, text := range []string{"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "CREATE DATABASE IF NOT EXISTS " + database, "USE " + database} {
			trial.queryRows(index, text)
		}
	}
	trial.Cleanup(func() {
		if trial.Failed() {
			trial.Log(strings.Join(trial.script, ";\n"))
		}
	})
}

func (trial *changeTrial) runChanges(database string, reference, gateway *sql.DB) {
	trial.openSessions(database, reference, gateway)
	trial.queryRows(0, "CREATE DATABASE copy_"+database)
	trial.runStatement("CREATE TABLE t (id int NOT NULL" + trial.pickOptional(85, " PRIMARY KEY") + ", c0 int, c1 varchar(500), c2 varchar(8) NOT NULL, KEY i1 (c0))")
	// These rows and their updates suffice for compactions.
	if rowCount := 0; trial.isDrawn(50) {
		trial.runStatement("INSERT INTO t VALUES " + (&generator{schema: trial.schema}).makeList(300, ", ", func() string {
			rowCount++
			return fmt.Sprintf("(%d, %d, %s, 'b')", 100+rowCount, rowCount%2, []string{"'a'", "REPEAT(MD5(" + fmt.Sprint(rowCount) + "), 12)"}[database[len(database)-1]%2])
		}))
	}
	for range *changeCount {
		trial.columns = nil
		for _, row := range trial.queryRows(0, "SHOW COLUMNS FROM t") {
			trial.columns = append(trial.columns, changeColumn{name: row[0], typeName: row[1], isGenerated: strings.HasSuffix(row[5], " GENERATED")})
		}
		for range 6 {
			trial.runStatement(trial.makeWrite())
		}
		trial.runStatement(trial.makeChange()).Add(1)
		trial.compareDefinitions("copy_" + database)
		trial.compareRows()
	}
}

// runStatement returns the counter of its outcome. MySQL does not get a statement that the cluster does not support.
func (trial *changeTrial) runStatement(text string) *atomic.Int64 {
	_, err := trial.sessions[1+trial.IntN(2)].ExecContext(trial.Context(), text)
	if isRejection(err) {
		trial.Logf("rejected: %s: %v", text, err)
		return &trial.counts.rejected
	}
	_, expectedErr := trial.sessions[0].ExecContext(trial.Context(), text)
	switch expected, actual := sqlclient.GetErrorNumber(expectedErr), sqlclient.GetErrorNumber(err); {
	case err == nil && expectedErr == nil:
		trial.script = append(trial.script, text)
		return &trial.counts.applied
	case expected == 0 || actual == 0:
	case expected == actual:
		return &trial.counts.equalErrors
	case slices.Contains(rowErrorNumbers, expected) && slices.Contains(rowErrorNumbers, actual), strings.Contains(text, clauseSeparator) && actual != 1105:
		trial.Logf("other error: %s: %v, expected %v", text, err, expectedErr)
		return &trial.counts.otherErrors
	}
	trial.Errorf("WRONG: %s: err=%v, expected %v", text, err, expectedErr)
	if err == nil || expectedErr == nil {
		trial.FailNow()
	}
	return &trial.counts.otherErrors
}

func (trial *changeTrial) queryRows(sessionIndex int, text string) (result [][]string) {
	rows, err := trial.sessions[sessionIndex].QueryContext(trial.Context(), text)
	require.NoError(trial, err, "session=%d: %s", sessionIndex, text)
	defer rows.Close()
	names, err := rows.Columns()
	require.NoError(trial, err)
	for rows.Next() {
		values, texts := make([]any, len(names)), make([]string, len(names))
		for index := range values {
			values[index] = new(sql.NullString)
		}
		require.NoError(trial, rows.Scan(values...))
		for index, value := range values {
			if texts[index] = "NULL"; value.(*sql.NullString).Valid {
				texts[index] = value.(*sql.NullString).String
			}
		}
		result = append(result, texts)
	}
	require.NoError(trial, rows.Err(), "session=%d: %s", sessionIndex, text)
	return result
}

// compareDefinitions has MySQL create and describe both results of SHOW CREATE TABLE, which differ in spelling.
func (trial *changeTrial) compareDefinitions(copyDatabase string) {
	var descriptions [2][][]string
	for index := range descriptions {
		trial.queryRows(0, "DROP TABLE IF EXISTS "+copyDatabase+".t")
		trial.queryRows(0, strings.Replace(trial.queryRows(index, "SHOW CREATE TABLE t")[0][1], "`t`", copyDatabase+".t", 1))
		for _, text := range []string{
			"SHOW FULL COLUMNS FROM %s.t",
			"SELECT index_name, seq_in_index, column_name, non_unique, collation, sub_part FROM information_schema.statistics WHERE table_schema = '%s' ORDER BY 1, 2",
			"SELECT constraint_name, check_clause, enforced FROM information_schema.check_constraints NATURAL JOIN information_schema.table_constraints WHERE constraint_schema = '%s' ORDER BY 1",
			"SELECT table_collation, table_comment FROM information_schema.tables WHERE table_schema = '%s'",
		} {
			descriptions[index] = append(descriptions[index], trial.queryRows(0, fmt.Sprintf(text, copyDatabase))...)
		}
	}
	require.Equal(trial, descriptions[0], descriptions[1])
}

// compareRows reads the table through each of its keys.
func (trial *changeTrial) compareRows() {
	expected := trial.queryRows(0, "SELECT * FROM t")
	require.ElementsMatch(trial, expected, trial.queryRows(1, "SELECT * FROM t"))
	for _, part := range trial.queryRows(0, "SHOW INDEX FROM t") {
		source := " FROM t FORCE INDEX (`" + part[2] + "`)"
		require.ElementsMatch(trial, expected, trial.queryRows(2, "SELECT *"+source), source)
		require.ElementsMatch(trial, trial.queryRows(0, "SELECT "+part[4]+" FROM t"), trial.queryRows(1, "SELECT "+part[4]+source), source)
	}
}
