package differential

import (
	"bytes"
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/platform/faults"
)

var (
	firstPair      = flag.Int("first-pair", 51, "the first ordered pair of TestOperationPairs")
	pairStep       = flag.Int("pair-step", 127, "every n-th ordered pair runs; 1 = all")
	killsPublisher = flag.Bool("pair-kills", false, "kill and restart the node that holds the first operation, instead of releasing it")
)

const (
	publicationPoint = "catalog.before_version"
	// overlapDuration is how long an operation may run before the test assumes that it waits for the other.
	overlapDuration = 300 * time.Millisecond
	pairTimeout     = 2 * time.Minute
)

var pairSetup = []string{
	"CREATE TABLE parent (id INT PRIMARY KEY, code INT, UNIQUE KEY by_code (code))",
	"CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, code INT, amount INT, KEY by_amount (amount), KEY by_parent (parent_id), KEY spare (parent_id, amount), FOREIGN KEY (parent_id) REFERENCES parent (id))",
	"INSERT INTO parent VALUES (1, 10)",
	"INSERT INTO child VALUES (2, 1, 10, 500)",
}

var pairOperations = []string{
	"LOCK TABLES child READ",
	"LOCK TABLES parent WRITE, child WRITE",
	"ALTER TABLE child MODIFY amount DECIMAL(9) FIRST",
	"ALTER TABLE child ADD note INT FIRST",
	"ALTER TABLE child ADD CONSTRAINT named FOREIGN KEY (code) REFERENCES parent (code)",
	"CREATE TABLE extra (code INT, CONSTRAINT named FOREIGN KEY (code) REFERENCES parent (code))",
	"DROP INDEX by_code ON parent",
	"ALTER TABLE child DROP INDEX by_amount, DROP INDEX by_parent",
	"DROP INDEX by_amount ON child",
	"DROP INDEX spare ON child",
	"CREATE UNIQUE INDEX by_code ON child (code, amount)",
	"RENAME TABLE child TO saved",
	"RENAME TABLE parent TO renamed",
	"ALTER TABLE parent RENAME COLUMN id TO parent_key",
	"DROP TABLE parent, child",
	"TRUNCATE child",
	"CREATE TABLE copied SELECT * FROM child",
}

// TestOperationPairs holds one schema operation before each of its publications, and runs another. Both must end, a locked
// definition must stay, the tables must restore with their constraints, and a MySQL replica must have the same ones.
func TestOperationPairs(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{BinaryPath: clustertest.BuildBinary(t, "faultinject"), MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2}
	if *killsPublisher {
		config.LeaseTTL = 2 * time.Second
	}
	cluster := clustertest.Start(t, config)
	trial := pairTrial{cluster: cluster, replica: replicatest.FollowEmptyCluster(t, cluster)}
	for gatewayIndex, address := range cluster.GetAddresses(node.RoleGateway) {
		pool, err := sqlclient.Open([]string{address}, cluster.CertsDirectory, func(config *mysql.Config) { trial.password = config.Passwd })
		require.NoError(t, err)
		t.Cleanup(func() { _ = pool.Close() })
		trial.pools[gatewayIndex] = pool
	}
	holdCount := 0
	for pair := *firstPair; pair < len(pairOperations)*len(pairOperations); pair += *pairStep {
		first, second := pairOperations[pair/len(pairOperations)], pairOperations[pair%len(pairOperations)]
		for _, publisher := range []localcluster.Node{cluster.GetNodes(node.RoleGateway)[0], cluster.GetNodes(node.RoleWorker)[0]} {
			for skipCount, isHeld := 0, true; isHeld; skipCount++ {
				isHeld = false
				t.Run(fmt.Sprintf("pair-%d/%s-%d", pair, publisher.Name, skipCount), func(t *testing.T) {
					trial.T, trial.database = t, fmt.Sprintf("pair%d_%s%d", pair, publisher.Role, skipCount)
					if isHeld = trial.runPair(first, second, publisher, skipCount); isHeld {
						holdCount++
					}
				})
			}
		}
	}
	t.Logf("hold_count=%d", holdCount)
	require.Positive(t, holdCount)
}

type pairTrial struct {
	*testing.T
	cluster            *localcluster.Cluster
	replica            *replicatest.Replica
	pools              [2]*sql.DB
	password, database string
}

func (trial pairTrial) sendControl(member localcluster.Node, method, path string, body, result any) {
	encoded, err := json.Marshal(body)
	require.NoError(trial, err)
	request, err := http.NewRequestWithContext(trial.Context(), method, "http://"+member.HTTPAddress+path, bytes.NewReader(encoded))
	require.NoError(trial, err)
	request.SetBasicAuth(node.RootUser, trial.password)
	response, err := http.DefaultClient.Do(request)
	require.NoError(trial, err)
	defer response.Body.Close()
	require.Equal(trial, http.StatusOK, response.StatusCode)
	if result != nil {
		require.NoError(trial, json.NewDecoder(response.Body).Decode(result))
	}
}

func (trial pairTrial) countHolds(member localcluster.Node) int {
	var statistics map[string]faults.PointStatistics
	trial.sendControl(member, http.MethodGet, faults.PointsPath, nil, &statistics)
	return statistics[publicationPoint].ActionCount
}

func (trial pairTrial) openSession(ctx context.Context, gatewayIndex int, statements ...string) *sql.Conn {
	session, err := trial.pools[gatewayIndex].Conn(ctx)
	require.NoError(trial, err)
	trial.Cleanup(func() { _ = session.Raw(func(any) error { return driver.ErrBadConn }) })
	for _, text := range statements {
		_, err := session.ExecContext(ctx, text)
		require.NoError(trial, err, text)
	}
	return session
}

// runPair reports false, and runs no second operation, if publisher has at most skipCount publications for first.
func (trial pairTrial) runPair(first, second string, publisher localcluster.Node, skipCount int) (isHeld bool) {
	ctx, cancel := context.WithTimeout(trial.Context(), pairTimeout)
	defer cancel()
	firstSession := trial.openSession(ctx, 0, append([]string{"CREATE DATABASE " + trial.database, "USE " + trial.database}, pairSetup...)...)
	secondSession, holdCount := trial.openSession(ctx, 1, "USE "+trial.database), trial.countHolds(publisher)
	trial.sendControl(publisher, http.MethodPut, faults.TriggersPath, []faults.Trigger{{Point: publicationPoint, Action: faults.ActionPause, SkipCount: skipCount, MaxCount: 1}}, nil)
	release := func() { trial.sendControl(publisher, http.MethodPut, faults.TriggersPath, []faults.Trigger{}, nil) }
	defer release()
	results, released := make(chan error, 2), make(chan struct{})
	go func() { results <- runOperation(ctx, firstSession, first, nil) }()
	for ; !isHeld && len(results) == 0; time.Sleep(5 * time.Millisecond) {
		isHeld = trial.countHolds(publisher) > holdCount
	}
	if isHeld {
		go func() { results <- runOperation(ctx, secondSession, second, released) }()
		for deadline := time.Now().Add(overlapDuration); len(results) == 0 && time.Now().Before(deadline); {
			time.Sleep(5 * time.Millisecond)
		}
	}
	isKilled := isHeld && *killsPublisher
	if isKilled {
		require.NoError(trial, errors.Join(trial.cluster.KillNode(publisher.Name), trial.cluster.StartNode(ctx, publisher.Name)))
	}
	release()
	close(released)
	if isKilled {
		trial.finishKilledPair(ctx, results, publisher)
		return true
	}
	require.NoError(trial, <-results, "first=%q second=%q", first, second)
	if isHeld {
		require.NoError(trial, <-results, "first=%q second=%q", first, second)
		trial.replica.RequireEqualDatabase(trial, trial.pools[1], trial.database)
		trial.restoreTables(ctx, fmt.Sprintf("first=%q second=%q", first, second))
	}
	trial.openSession(ctx, 1, "DROP DATABASE "+trial.database)
	return isHeld
}

// finishKilledPair compares the tables with the replica's once the cluster has finished or undone what the kill has interrupted.
func (trial pairTrial) finishKilledPair(ctx context.Context, results <-chan error, publisher localcluster.Node) {
	failures := slices.DeleteFunc([]error{<-results, <-results}, func(err error) bool { return err == nil })
	if publisher.Role == node.RoleGateway && len(failures) > 0 {
		require.True(trial, len(failures) == 1 && (errors.Is(failures[0], mysql.ErrInvalidConn) || errors.Is(failures[0], driver.ErrBadConn)), "%v", failures)
	} else {
		require.Empty(trial, failures)
	}
	require.Eventually(trial, func() bool {
		tables := fmt.Sprint(replicatest.QueryRows(trial, trial.pools[1], "SHOW TABLES FROM "+trial.database))
		jobs := replicatest.QueryRows(trial, trial.pools[1], "SELECT id FROM rangefill.jobs WHERE state IN ('queued', 'running', 'rolling_back') AND kind <> 'binlog'")
		trial.replica.WaitForSource(trial, trial.pools[1])
		return len(jobs) == 0 && !strings.Contains(tables, "_rangefill_copy") && tables == fmt.Sprint(replicatest.QueryRows(trial, trial.replica, "SHOW TABLES FROM "+trial.database))
	}, pairTimeout, 100*time.Millisecond)
	trial.replica.RequireEqualDatabase(trial, trial.pools[1], trial.database)
	trial.restoreTables(ctx, "after the kill")
	trial.openSession(ctx, 1, "DROP DATABASE "+trial.database)
}

// indexClausePattern matches what an index job may change under a lock.
var indexClausePattern = regexp.MustCompile(`\n +(UNIQUE )?KEY .*|,`)

func readDefinition(ctx context.Context, session *sql.Conn, table string) (definition string, err error) {
	err = session.QueryRowContext(ctx, "SHOW CREATE TABLE "+table).Scan(new(string), &definition)
	return definition, err
}

// runOperation returns nil after a specific SQL error too, but not after a timeout. TRUNCATE has that number beside a job.
// It keeps a lock for overlapDuration after released, if any, is closed.
func runOperation(ctx context.Context, session *sql.Conn, text string, released <-chan struct{}) error {
	const unknownError, lockWaitTimeout = 1105, 1205
	_, err := session.ExecContext(ctx, text)
	if number := sqlclient.GetErrorNumber(err); number != 0 && number != unknownError && (number != lockWaitTimeout || strings.HasPrefix(text, "TRUNCATE")) {
		return nil
	} else if err != nil || !strings.HasPrefix(text, "LOCK") {
		return err
	}
	before, err := readDefinition(ctx, session, "child")
	if err != nil {
		return err
	}
	if released != nil {
		<-released
	}
	time.Sleep(overlapDuration)
	if after, err := readDefinition(ctx, session, "child"); indexClausePattern.ReplaceAllString(after, "") != indexClausePattern.ReplaceAllString(before, "") {
		return fmt.Errorf("the locked definition %q has become %q: %w", before, after, err)
	}
	if strings.HasSuffix(text, "WRITE") {
		// A restore does this under its lock.
		if _, err := session.ExecContext(ctx, "ALTER TABLE child DISABLE KEYS"); err != nil {
			return err
		}
	}
	_, err = session.ExecContext(ctx, "UNLOCK TABLES")
	return err
}

// restoreTables copies the definitions and the rows into another database, with all constraints checked. No job may block a change.
func (trial pairTrial) restoreTables(ctx context.Context, description string) {
	session := trial.openSession(ctx, 1, "CREATE DATABASE restored_"+trial.database, "USE restored_"+trial.database)
	var names sql.NullString
	require.NoError(trial, session.QueryRowContext(ctx, "SELECT GROUP_CONCAT(table_name) FROM information_schema.tables WHERE table_schema = '"+trial.database+"'").Scan(&names))
	remaining := strings.FieldsFunc(names.String, func(character rune) bool { return character == ',' })
	// Parents precede their children.
	for _, name := range []string{"parent", "renamed", "child", "saved", "extra", "copied"} {
		position, source := slices.Index(remaining, name), trial.database+"."+name
		if position < 0 {
			continue
		}
		remaining = slices.Delete(remaining, position, position+1)
		definition, err := readDefinition(ctx, session, source)
		require.NoError(trial, err, description)
		for _, text := range []string{definition, "INSERT INTO " + name + " SELECT * FROM " + source, "ALTER TABLE " + source + " COMMENT 'changed'"} {
			_, err := session.ExecContext(ctx, text)
			require.NoError(trial, err, "%s: %s", description, text)
		}
		if strings.Contains(definition, "`amount`") {
			var wrongRowCount int
			require.NoError(trial, session.QueryRowContext(ctx, "SELECT COUNT(*) FROM "+name+" WHERE NOT (id, parent_id, code, amount) <=> (2, 1, 10, 500)").Scan(&wrongRowCount))
			require.Zero(trial, wrongRowCount, description)
		}
	}
	require.Empty(trial, remaining, description)
	trial.openSession(ctx, 1, "DROP DATABASE restored_"+trial.database)
}
