package main

import (
	"bufio"
	"cmp"
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	_ "github.com/lib/pq" // The driver "postgres".
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

const (
	// unprivilegedID is the user and group "nobody". PostgreSQL refuses to run as root.
	unprivilegedID = 65534
	// warmUpDuration matches the warm-up of `rangefill bench` and its wait before the baseline.
	warmUpDuration = 2 * time.Second
)

// postgreSQL is a temporary server that listens on a socket in its private directory.
type postgreSQL struct {
	binaryDirectory, directory string
	process                    *exec.Cmd
	database                   *sql.DB
}

func findPostgreSQL(ctx context.Context) (string, error) {
	if *postgresqlPath != "" {
		return filepath.Abs(*postgresqlPath)
	}
	if path, err := exec.LookPath("postgres"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		return filepath.Dir(path), err
	}
	prefix, err := filepath.Abs(filepath.Join(".tools", "postgresql"))
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(filepath.Join(prefix, "bin", "postgres")); err != nil {
		log.Print("installing PostgreSQL from conda-forge")
		if _, err := runCommand(exec.CommandContext(ctx, "micromamba", "create", "--yes", "--override-channels", "--channel", "conda-forge", "--prefix", prefix, "postgresql=18")); err != nil {
			return "", fmt.Errorf("put postgres or micromamba on PATH, or set -postgresql: %w", err)
		}
	}
	return filepath.Join(prefix, "bin"), nil
}

func newPostgreSQL(ctx context.Context) (server *postgreSQL, err error) {
	server = &postgreSQL{}
	if server.binaryDirectory, err = findPostgreSQL(ctx); err != nil {
		return nil, err
	}
	server.directory, err = os.MkdirTemp("", "rangefill-peers-")
	return server, err
}

func (server *postgreSQL) makeCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(server.binaryDirectory, program), arguments...)
	command.Dir = server.directory
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	}
	return command
}

// startAndLoad returns the server's version once the table is loaded and cached.
func (server *postgreSQL) startAndLoad(ctx context.Context, dataset workload.Dataset) (version string, err error) {
	if os.Geteuid() == 0 {
		if err := os.Chown(server.directory, unprivilegedID, unprivilegedID); err != nil {
			return "", err
		}
	}
	if _, err := runCommand(server.makeCommand(ctx, "initdb", "--encoding=UTF8", "--pgdata=data", "--username=peer", "--auth=trust", "--locale=C")); err != nil {
		return "", fmt.Errorf("as root, the user nobody must be able to read %s: %w", server.binaryDirectory, err)
	}
	if err := server.start(ctx); err != nil {
		return "", err
	}
	log.Printf("loading %d rows into PostgreSQL", dataset.RowCount)
	idType, customerType := "bigint", "bigint"
	if dataset.Keys != workload.IntegerKeys {
		customerType = "varchar(64)" + listCollations()[0]
	}
	if dataset.Keys == workload.UUIDKeys {
		// The index that is timed does not contain id, so its collation affects only the load.
		idType = `varchar(36) COLLATE "C"`
	}
	// FREEZE, which spares the build all visibility checks, requires one transaction.
	load := server.makeCommand(ctx, "psql", "--host", server.directory, "--username=peer", "--dbname=postgres", "--no-psqlrc", "--single-transaction", "--set=ON_ERROR_STOP=1",
		"--command", "CREATE SCHEMA shop",
		"--command", "CREATE COLLATION ai_ci (provider = icu, locale = 'und-u-ks-level1', deterministic = false)",
		"--command", fmt.Sprintf(`CREATE TABLE shop.orders (id %s NOT NULL, customer_id %s NOT NULL, created_at timestamp NOT NULL,
			status int NOT NULL, amount_cents bigint NOT NULL) WITH (parallel_workers = %d)`, idType, customerType, runtime.NumCPU()),
		"--command", "COPY shop.orders FROM STDIN (FORMAT binary, FREEZE)")
	reader, writer := io.Pipe()
	defer reader.Close()
	load.Stdin = reader
	go func() { writer.CloseWithError(writeBinaryCopy(writer, dataset)) }()
	if _, err := runCommand(load); err != nil {
		return "", err
	}
	err = server.executeStatements(ctx, "ALTER TABLE shop.orders ADD PRIMARY KEY (id)", "ANALYZE shop.orders", "CREATE EXTENSION pg_prewarm",
		"SELECT pg_prewarm('shop.orders'), pg_prewarm('shop.orders_pkey')", "CHECKPOINT")
	if err != nil {
		return "", err
	}
	return version, server.database.QueryRowContext(ctx, "SHOW server_version").Scan(&version)
}

func (server *postgreSQL) start(ctx context.Context) error {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	memory, err := fileSystem.Meminfo()
	if err != nil {
		return err
	}
	coreCount := runtime.NumCPU()
	arguments := []string{"-D", "data"}
	for name, value := range map[string]any{
		"listen_addresses": "", "unix_socket_directories": server.directory, "max_connections": 2100,
		"shared_buffers": fmt.Sprint(*memory.MemTotal/8, "kB"), "maintenance_work_mem": fmt.Sprint(*memory.MemTotal/16, "kB"),
		"max_worker_processes": coreCount + 8, "max_parallel_workers": coreCount, "max_parallel_maintenance_workers": coreCount - 1,
		"fsync": "on", "synchronous_commit": "on", "wal_compression": "lz4", "wal_buffers": "256MB",
		"max_wal_size": "12GB", "checkpoint_timeout": "30min", "autovacuum": "off", "log_min_messages": "fatal",
	} {
		arguments = append(arguments, "-c", fmt.Sprint(name, "=", value))
	}
	process := server.makeCommand(context.Background(), "postgres", arguments...)
	process.Stderr = os.Stderr
	if err := process.Start(); err != nil {
		return err
	}
	server.process = process
	if server.database, err = sql.Open("postgres", fmt.Sprintf("host='%s' user=peer dbname=postgres sslmode=disable", server.directory)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		_ = concurrency.Sleep(ctx, concurrency.System, 500*time.Millisecond)
		if err := server.database.PingContext(ctx); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (server *postgreSQL) destroy() error {
	var err error
	if server.process != nil {
		err = server.process.Process.Signal(syscall.SIGQUIT)
		_ = server.process.Wait() // An immediate shutdown may have any exit status.
	}
	return errors.Join(err, os.RemoveAll(server.directory))
}

func (server *postgreSQL) executeStatements(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := server.database.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// writeBinaryCopy writes the rows in the binary format of COPY.
func writeBinaryCopy(output io.Writer, dataset workload.Dataset) error {
	const statusColumn = 3
	epochMicroseconds := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	buffered := bufio.NewWriterSize(output, 1<<20)
	record := []byte("PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00")
	for row := range dataset.GenerateRows {
		record = binary.BigEndian.AppendUint16(record, uint16(len(row)))
		for column, value := range row {
			if instant, isTime := value.(time.Time); isTime {
				value = instant.UnixMicro() - epochMicroseconds
			}
			if text, isText := value.(string); isText {
				record = append(binary.BigEndian.AppendUint32(record, uint32(len(text))), text...)
			} else if column == statusColumn {
				record = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(record, 4), uint32(value.(int64)))
			} else {
				record = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(record, 8), uint64(value.(int64)))
			}
		}
		if _, err := buffered.Write(record); err != nil {
			return err
		}
		record = record[:0]
	}
	_, err := buffered.WriteString("\xff\xff")
	return errors.Join(err, buffered.Flush())
}

// measureCPUSeconds sums the server process, its live children and its exited children.
func measureCPUSeconds(serverPID int) float64 {
	const ticksPerSecond = 100
	processes, _ := procfs.AllProcs() // start has checked that /proc exists.
	var seconds float64
	for _, process := range processes {
		if statistics, err := process.Stat(); err == nil && (statistics.PID == serverPID || statistics.PPID == serverPID) {
			seconds += statistics.CPUTime() + float64(statistics.CUTime+statistics.CSTime)/ticksPerSecond
		}
	}
	return seconds
}

// measureBuild fills the fields of the report that printRow uses, and leaves the server idle.
func (server *postgreSQL) measureBuild(ctx context.Context, dataset workload.Dataset, collation string, isLive bool) (report bench.Report, err error) {
	option := ""
	var samples workload.SampleLog
	traffic, groupContext := errgroup.WithContext(ctx)
	trafficContext, stopTraffic := context.WithCancel(groupContext)
	defer stopTraffic()
	if isLive {
		option = "CONCURRENTLY"
		started := concurrency.System.NewEvent()
		traffic.Go(func() error {
			_, err := workload.RunTraffic(trafficContext, server.database, workload.TrafficOptions{
				HasNumberedParameters: true, Dataset: &dataset, WriteRate: *writeRate, ReadRate: *readRate, Seed: dataset.Seed,
				OnStart: started.Set, OnSample: samples.Add,
			})
			return err
		})
		if cmp.Or(started.Wait(groupContext), concurrency.Sleep(groupContext, concurrency.System, warmUpDuration)) != nil {
			return report, cmp.Or(traffic.Wait(), ctx.Err())
		}
	}
	initialCPUSeconds, start := measureCPUSeconds(server.process.Process.Pid), time.Now()
	if err := server.executeStatements(ctx, "CREATE INDEX "+option+" idx_customer ON shop.orders (customer_id"+collation+", created_at)"); err != nil {
		return report, err
	}
	end := time.Now()
	report.BuildSeconds, report.BuildCPUSeconds = end.Sub(start).Seconds(), measureCPUSeconds(server.process.Process.Pid)-initialCPUSeconds
	if isLive {
		_ = concurrency.Sleep(groupContext, concurrency.System, warmUpDuration+*baselineDuration)
		stopTraffic()
		if err := traffic.Wait(); err != nil {
			return report, err
		}
		report.BuildTraffic, report.BaselineTraffic = new(samples.Summarize(start, end)), new(samples.Summarize(end.Add(warmUpDuration), time.Now()))
	}
	return report, server.executeStatements(ctx, "DROP INDEX shop.idx_customer", "CHECKPOINT")
}
