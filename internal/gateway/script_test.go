package gateway_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// TestGateway runs the wire-level tests on one cluster, each in its own database.
func TestGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	tests := map[string]func(*fixture){}
	for name, test := range protocolTests {
		tests[name] = test
	}
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		tests[strings.TrimSuffix(filepath.Base(path), ".sql")] = func(fixture *fixture) { fixture.runScript(path) }
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, cluster, name))
		})
	}
}

// fixture is one test's database and its connections.
type fixture struct {
	*testing.T
	cluster  *localcluster.Cluster
	database string
	sessions map[string]*sql.Conn
}

func newFixture(t *testing.T, cluster *localcluster.Cluster, database string) *fixture {
	created := &fixture{T: t, cluster: cluster, sessions: map[string]*sql.Conn{}}
	_, err := created.openPool(0).ExecContext(t.Context(), "CREATE DATABASE "+database)
	require.NoError(t, err)
	created.database = database
	return created
}

// openPool connects to one of the gateways.
func (fixture *fixture) openPool(gatewayIndex int, adjustments ...func(*mysql.Config)) *sql.DB {
	addresses := fixture.cluster.GetAddresses(node.RoleGateway)
	selectDatabase := func(config *mysql.Config) {
		config.DBName, config.ParseTime, config.InterpolateParams = fixture.database, false, false
	}
	pool, err := sqlclient.Open([]string{addresses[gatewayIndex%len(addresses)]}, fixture.cluster.CertsDirectory,
		append([]func(*mysql.Config){selectDatabase}, adjustments...)...)
	require.NoError(fixture, err)
	fixture.Cleanup(func() { _ = pool.Close() })
	return pool
}

// getSession returns a named connection. "a" and "b" are root on different gateways; any other name
// is a user of that name, whose password is the name too, on the gateway of "a".
func (fixture *fixture) getSession(name string) *sql.Conn {
	if fixture.sessions[name] == nil {
		pool := fixture.openPool(strings.Count(name, "b"), func(config *mysql.Config) {
			if len(name) > 1 {
				config.User, config.Passwd, config.DBName = name, name, ""
			}
		})
		session, err := pool.Conn(fixture.Context())
		require.NoError(fixture, err)
		fixture.Cleanup(func() { _ = session.Close() })
		fixture.sessions[name] = session
	}
	return fixture.sessions[name]
}

func (fixture *fixture) execute(statements ...string) {
	fixture.Helper()
	for _, statement := range statements {
		_, err := fixture.getSession("a").ExecContext(fixture.Context(), statement)
		require.NoError(fixture, err, statement)
	}
}

func (fixture *fixture) query(statement string, arguments ...any) string {
	fixture.Helper()
	result, err := queryText(fixture.Context(), fixture.getSession("a"), statement, arguments...)
	require.NoError(fixture, err, statement)
	return result
}

type querier interface {
	QueryContext(ctx context.Context, statement string, arguments ...any) (*sql.Rows, error)
}

// queryText returns a result as "1,a | 2,NULL".
func queryText(ctx context.Context, session querier, statement string, arguments ...any) (string, error) {
	rows, err := session.QueryContext(ctx, statement, arguments...)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	values, pointers := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range values {
		pointers[index] = &values[index]
	}
	var lines []string
	for err == nil && rows.Next() {
		err = rows.Scan(pointers...)
		texts := make([]string, len(values))
		for index, value := range values {
			if texts[index] = value.String; !value.Valid {
				texts[index] = "NULL"
			}
		}
		lines = append(lines, strings.Join(texts, ","))
	}
	return strings.Join(lines, " | "), errors.Join(err, rows.Err())
}

func (fixture *fixture) startBlockedStatement(session *sql.Conn, statement string) (waitForResult func() (string, error)) {
	var result string
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = queryText(fixture.Context(), session, statement)
		finished <- err
	}()
	time.Sleep(200 * time.Millisecond)
	require.Empty(fixture, finished, "%s did not wait", statement)
	return func() (string, error) {
		err := <-finished
		return result, err
	}
}

var stepPattern = regexp.MustCompile(`^(?:(\w+)> )?(.*?)(?: +(=>|~>|!~>) ?(.*))?$`)

// runScript runs a file with one step per line:
//
//	[SESSION>] STATEMENT                  must succeed
//	[SESSION>] STATEMENT => 1,a | 2,b     must return these rows
//	[SESSION>] STATEMENT => error 1062    must fail with this number
//	[SESSION>] STATEMENT ~> PATTERN       the rows, or "error NUMBER MESSAGE", must match; !~> must not
//	[SESSION>] STATEMENT &                must not finish at once; that session's next WAIT stands for its result
func (fixture *fixture) runScript(path string) {
	script, err := os.ReadFile(path)
	require.NoError(fixture, err)
	waitForResults := map[string]func() (string, error){}
	for lineIndex, line := range strings.Split(string(script), "\n") {
		if line == "" || strings.HasPrefix(line, "--") {
			continue
		}
		step := stepPattern.FindStringSubmatch(line)
		sessionName, statement, operator, expected := step[1], step[2], step[3], step[4]
		if sessionName == "" {
			sessionName = "a"
		}
		if blocked, isBlocked := strings.CutSuffix(statement, " &"); isBlocked {
			waitForResults[sessionName] = fixture.startBlockedStatement(fixture.getSession(sessionName), blocked)
			continue
		}
		var actual string
		if statement == "WAIT" {
			actual, err = waitForResults[sessionName]()
		} else {
			actual, err = queryText(fixture.Context(), fixture.getSession(sessionName), statement)
		}
		if err != nil {
			actual = fmt.Sprint("error ", sqlclient.GetErrorNumber(err))
		}
		isExpected := err == nil
		switch operator {
		case "=>":
			isExpected = actual == expected
		case "~>":
			isExpected = regexp.MustCompile("(?s)" + expected).MatchString(fmt.Sprint(actual, " ", err))
		case "!~>":
			isExpected = isExpected && !regexp.MustCompile("(?s)"+expected).MatchString(actual)
		}
		if !isExpected {
			fixture.Errorf("%s:%d: %s\nactual: %s\nerror: %v", path, lineIndex+1, line, actual, err)
		}
	}
}
