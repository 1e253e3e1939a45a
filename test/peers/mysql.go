package main

import (
	"bufio"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

// compareRewrites gives MySQL no traffic, because its ALGORITHM=COPY blocks all writes.
func compareRewrites(ctx context.Context, dataset workload.Dataset) error {
	if dataset.Keys != workload.IntegerKeys || *runCount < 1 {
		return errors.New("-alter requires -keys integer and -runs >= 1")
	}
	var ownSeconds, peerSeconds []float64
	for range *runCount {
		peer, err := measureMySQLRewrite(ctx, dataset)
		if err != nil {
			return err
		}
		printRow("calm", "MySQL", peer)
		own, err := measureRangefill(ctx, "live")
		if err != nil {
			return err
		}
		printRow("live", "rangefill", own)
		ownSeconds, peerSeconds = append(ownSeconds, own.BuildSeconds), append(peerSeconds, peer.BuildSeconds)
	}
	fmt.Printf("\nrangefill rewrites at %.1fx the rate of MySQL by the medians\n", getMedian(peerSeconds)/getMedian(ownSeconds))
	return nil
}

// measureMySQLRewrite uses a new server without a binary log, whose buffer pool holds both copies of the table.
func measureMySQLRewrite(ctx context.Context, dataset workload.Dataset) (report bench.Report, err error) {
	const bufferBytesPerRow = 300
	directory, err := os.MkdirTemp("", "rangefill-mysql-")
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	socketPath, arguments := filepath.Join(directory, "socket"), []string{"--no-defaults", "--user=root", "--datadir=" + filepath.Join(directory, "data")}
	if _, err := runCommand(exec.CommandContext(ctx, *mysqlPath, append(arguments, "--initialize-insecure")...)); err != nil {
		return report, err
	}
	server := exec.CommandContext(ctx, *mysqlPath, append(arguments, "--socket="+socketPath, "--skip-networking", "--mysqlx=OFF", "--skip-log-bin", "--local-infile",
		fmt.Sprint("--innodb-buffer-pool-size=", max(bufferBytesPerRow*dataset.RowCount, 1<<30)), "--innodb-redo-log-capacity=1G", "--innodb-ddl-buffer-size=2G",
		fmt.Sprint("--innodb-ddl-threads=", runtime.NumCPU()), fmt.Sprint("--innodb-parallel-read-threads=", runtime.NumCPU()))...)
	if err := server.Start(); err != nil {
		return report, err
	}
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	database, err := sql.Open("mysql", "root@unix("+socketPath+")/")
	if err != nil {
		return report, err
	}
	defer database.Close()
	for deadline := time.Now().Add(time.Minute); database.PingContext(ctx) != nil && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(200 * time.Millisecond)
	}
	if err := loadMySQL(ctx, database, dataset); err != nil {
		return report, err
	}
	initialCPUSeconds, start := measureCPUSeconds(server.Process.Pid), time.Now()
	_, err = database.ExecContext(ctx, "ALTER TABLE "+workload.QualifiedTableName+" "+*alteration)
	return bench.Report{BuildSeconds: time.Since(start).Seconds(), BuildCPUSeconds: measureCPUSeconds(server.Process.Pid) - initialCPUSeconds}, err
}

func loadMySQL(ctx context.Context, database *sql.DB, dataset workload.Dataset) error {
	input, output := io.Pipe()
	defer input.Close()
	go func() {
		buffered := bufio.NewWriter(output)
		for row := range dataset.GenerateRows {
			if _, err := fmt.Fprintf(buffered, "%d\t%d\t%s\t%d\t%d\n", row[0], row[1], row[2].(time.Time).Format("2006-01-02 15:04:05.000000"), row[3], row[4]); err != nil {
				break
			}
		}
		output.CloseWithError(buffered.Flush())
	}()
	mysql.RegisterReaderHandler("orders", func() io.Reader { return input })
	for _, statement := range []string{
		"CREATE DATABASE shop",
		"CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, customer_id BIGINT NOT NULL, created_at DATETIME(6) NOT NULL, status INT NOT NULL, amount_cents BIGINT NOT NULL)",
		"LOAD DATA LOCAL INFILE 'Reader::orders' INTO TABLE shop.orders", workload.CreateIndexStatement,
	} {
		if _, err := database.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}
