// Package mysqltest starts the MySQL server against which tests compare answers.
package mysqltest

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
)

const startTimeout = 2 * time.Minute

// StartServer runs MySQL 8.4 in UTC until the test ends, and returns the configuration of a connection
// as root. The program is $RANGEFILL_MYSQLD, or else mysqld on the PATH; the test is skipped only if
// the variable is unset and the PATH has no MySQL 8.4.
func StartServer(t testing.TB) *mysql.Config {
	t.Helper()
	return startServer(t, "--skip-log-bin")
}

// StartWithBinlog is StartServer for a source or a replica, with GTIDs and all metadata.
func StartWithBinlog(t testing.TB) *mysql.Config {
	t.Helper()
	return startServer(t, "--gtid-mode=ON", "--enforce-gtid-consistency", "--binlog-row-metadata=FULL", "--sync-binlog=0", "--replica-net-timeout=4")
}

// FindProgram returns the path of a client program of that server.
func FindProgram(name string) string {
	server, _ := exec.LookPath(cmp.Or(os.Getenv("RANGEFILL_MYSQLD"), "mysqld"))
	return filepath.Join(filepath.Dir(server), name)
}

func startServer(t testing.TB, options ...string) *mysql.Config {
	t.Helper()
	configuredProgram := os.Getenv("RANGEFILL_MYSQLD")
	program := cmp.Or(configuredProgram, "mysqld")
	if version, err := exec.Command(program, "--version").Output(); err != nil || !strings.Contains(string(version), "Ver 8.4.") {
		if configuredProgram != "" {
			t.Fatalf("RANGEFILL_MYSQLD=%s: version=%q, err=%v, expected MySQL 8.4", program, version, err)
		}
		t.Skip("set RANGEFILL_MYSQLD to the mysqld of MySQL 8.4")
	}
	// The path of a socket has at most 107 bytes, which t.TempDir can exceed.
	directory, err := os.MkdirTemp("", "mysql")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	arguments := []string{"--no-defaults", "--user=root", "--datadir=" + filepath.Join(directory, "data"), "--innodb-redo-log-capacity=32M"}
	if output, err := exec.Command(program, append(arguments, "--initialize-insecure")...).CombinedOutput(); err != nil {
		t.Fatalf("initialize MySQL: %v\n%s", err, output)
	}
	config := mysql.NewConfig()
	config.User, config.Net, config.Addr = "root", "unix", filepath.Join(directory, "socket")
	logPath := filepath.Join(directory, "error.log")
	arguments = append(arguments, "--socket="+config.Addr, "--log-error="+logPath, "--skip-networking", "--mysqlx=0",
		"--performance-schema=0", "--innodb-flush-log-at-trx-commit=0", "--default-time-zone=+00:00",
		// Some builds of MySQL are compiled with other defaults.
		"--character-set-server=utf8mb4", "--collation-server=utf8mb4_0900_ai_ci")
	arguments = append(arguments, options...)
	ctx, stopServer := context.WithCancel(context.Background())
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		// Some random statements crash MySQL 8.4.2.
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if err := exec.CommandContext(ctx, program, arguments...).Run(); ctx.Err() == nil {
				log, _ := os.ReadFile(logPath)
				t.Logf("restarting MySQL: err=%v\n%s", err, log[max(bytes.LastIndex(log, []byte("Query (")), 0):])
			}
		}
	})
	t.Cleanup(func() {
		stopServer()
		supervisor.Wait()
	})
	database, err := sql.Open("mysql", config.FormatDSN())
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	for deadline := time.Now().Add(startTimeout); database.Ping() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(logPath)
			t.Fatalf("MySQL accepts no connection after %s:\n%s", startTimeout, log)
		}
	}
	return config
}
