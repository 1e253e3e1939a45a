package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/workload"
)

const (
	createOrdersStatement = "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, customer_id BIGINT NOT NULL, created_at DATETIME(6) NOT NULL, status INT NOT NULL, amount_cents BIGINT NOT NULL)"
	// bufferBytesPerRow lets MySQL's buffer pool hold two copies of the table and its index.
	bufferBytesPerRow = 300
)

// mysqlServer is a temporary server of the MySQL protocol on a loopback port: MySQL, or a local cluster.
type mysqlServer struct {
	name, directory, port, password string
	// pid is 0 for a cluster.
	pid      int
	database *sql.DB
	kill     func() error
}

func startServer(name string, launch func(*mysqlServer) error) (*mysqlServer, error) {
	directory, err := os.MkdirTemp("", "rangefill-peers-")
	if err != nil {
		return nil, err
	}
	server := &mysqlServer{name: name, directory: directory, kill: func() error { return nil }}
	if err := launch(server); err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", name, err), server.destroy())
	}
	return server, nil
}

func (server *mysqlServer) destroy() (err error) {
	if server.database != nil {
		err = server.database.Close()
	}
	return errors.Join(err, server.kill(), os.RemoveAll(server.directory))
}

// startCluster uses the defaults of `rangefill cluster start`.
func startCluster(ctx context.Context) (*mysqlServer, error) {
	return startServer("rangefill", func(server *mysqlServer) error {
		cluster, err := localcluster.Start(ctx, localcluster.Config{Directory: server.directory, BinaryPath: *binaryPath})
		if err != nil {
			return err
		}
		server.kill = cluster.KillAll
		if _, server.port, err = net.SplitHostPort(cluster.GetAddresses(node.RoleGateway)[0]); err == nil {
			server.database, err = cluster.OpenDatabase(func(config *mysql.Config) { server.password = config.Passwd })
		}
		return err
	})
}

// startMySQL starts a server without a binary log.
func startMySQL(ctx context.Context, bufferPoolBytes uint64) (*mysqlServer, error) {
	return startServer("MySQL", func(server *mysqlServer) error {
		arguments := []string{"--no-defaults", "--user=root", "--datadir=" + filepath.Join(server.directory, "data")}
		if _, err := runCommand(exec.CommandContext(ctx, *mysqlPath, append(arguments, "--initialize-insecure")...)); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		server.port, server.password = fmt.Sprint(listener.Addr().(*net.TCPAddr).Port), rand.Text()
		scriptPath := filepath.Join(server.directory, "init.sql")
		if err := errors.Join(listener.Close(), os.WriteFile(scriptPath, []byte("ALTER USER root@localhost IDENTIFIED BY '"+server.password+"';"), 0o600)); err != nil {
			return err
		}
		process := exec.CommandContext(ctx, *mysqlPath, append(arguments, "--socket="+filepath.Join(server.directory, "socket"), "--bind-address=127.0.0.1", "--port="+server.port,
			"--init-file="+scriptPath, "--mysqlx=OFF", "--skip-log-bin", "--local-infile", "--plugin-load-add=mysql_clone.so",
			fmt.Sprint("--innodb-buffer-pool-size=", max(bufferPoolBytes, 1<<30)), "--innodb-redo-log-capacity=1G", "--innodb-ddl-buffer-size=2G",
			fmt.Sprint("--innodb-ddl-threads=", runtime.NumCPU()), fmt.Sprint("--innodb-parallel-read-threads=", runtime.NumCPU()))...)
		if err := process.Start(); err != nil {
			return err
		}
		server.pid, server.kill = process.Process.Pid, func() error {
			_, _ = process.Process.Kill(), process.Wait()
			return nil
		}
		if server.database, err = sql.Open("mysql", "root:"+server.password+"@tcp(127.0.0.1:"+server.port+")/"); err != nil {
			return err
		}
		for deadline := time.Now().Add(time.Minute); server.database.PingContext(ctx) != nil && time.Now().Before(deadline) && ctx.Err() == nil; {
			time.Sleep(200 * time.Millisecond)
		}
		return server.database.PingContext(ctx)
	})
}

// runWithServers passes a new cluster and a new MySQL server to compare, in that order.
func runWithServers(ctx context.Context, bufferPoolBytes uint64, compare func([2]*mysqlServer) error) error {
	own, err := startCluster(ctx)
	if err != nil {
		return err
	}
	peer, err := startMySQL(ctx, bufferPoolBytes)
	if err == nil {
		err = errors.Join(compare([2]*mysqlServer{own, peer}), peer.destroy())
	}
	return errors.Join(err, own.destroy())
}

// writeOrders writes tab-separated rows.
func writeOrders(output io.Writer, dataset workload.Dataset) error {
	buffered := bufio.NewWriter(output)
	for row := range dataset.GenerateRows {
		if _, err := fmt.Fprintf(buffered, "%d\t%d\t%s\t%d\t%d\n", row[0], row[1], row[2].(time.Time).Format("2006-01-02 15:04:05.000000"), row[3], row[4]); err != nil {
			break
		}
	}
	return buffered.Flush()
}
