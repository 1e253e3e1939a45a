// Command plans measures how much one more index slows ordinary queries on skewed rows. Run it with
// `make bench-plans`.
//
// Each index is invisible, and each query runs alternately in a session that ignores it and in one
// with use_invisible_indexes. Their answers must be equal.
package main

import (
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"rangefill/internal/operator/localcluster"
)

var (
	binaryPath = flag.String("binary", "bin/rangefill", "rangefill binary")
	rowCount   = flag.Uint64("rows", 10_000_000, "number of orders; the queries assume at least 1 million")
	seed       = flag.Uint64("seed", rand.Uint64N(1_000_000_000), "seed of the rows")
	indexList  = flag.String("indexes", "status;created_at;amount_cents;customer_id;status, created_at;status, amount_cents;customer_id, status;"+
		"created_at DESC, status;amount_cents, customer_id;(DATE(created_at))", "the parts of each index, separated by semicolons")
)

//go:embed queries.sql
var queryList string

// A query is timed in pairs of runs, at least three, until it has taken measurementDuration.
const measurementDuration = 300 * time.Millisecond

// A query that takes longer than slowDuration runs only once in each session.
const slowDuration = time.Second

func main() {
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "rangefill-plans-")
	if err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{Directory: directory, BinaryPath: *binaryPath, GatewayCount: 1})
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	defer func() {
		cleanupError := cluster.KillAll()
		if cleanupError == nil {
			cleanupError = os.RemoveAll(directory)
		}
		err = errors.Join(err, cleanupError)
	}()
	load := exec.CommandContext(ctx, *binaryPath, "workload", "init", "--dir", directory, "--rows", fmt.Sprint(*rowCount), "--seed", fmt.Sprint(*seed), "--hot-customer-share", "0.2")
	if output, err := load.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", load, err, output)
	}
	pool, err := cluster.OpenDatabase()
	if err != nil {
		return err
	}
	defer pool.Close()
	without, err := openSession(ctx, pool, "USE shop", "CREATE INDEX by_customer ON orders (customer_id, created_at)",
		"UPDATE orders SET status = 9 WHERE id BETWEEN 900000 AND 900199",
		"CREATE TABLE customers (id BIGINT PRIMARY KEY, region INT NOT NULL, KEY by_region (region))",
		"INSERT INTO customers SELECT id, id % 1000 FROM orders WHERE id <= 50000",
		"CREATE TABLE statuses (id INT PRIMARY KEY, name VARCHAR(10) NOT NULL)",
		"INSERT INTO statuses VALUES (0, 'new'), (1, 'paid'), (2, 'packed'), (3, 'shipped'), (4, 'delivered'), (9, 'disputed')")
	if err != nil {
		return err
	}
	defer without.Close()
	with, err := openSession(ctx, pool, "USE shop", "SET optimizer_switch = 'use_invisible_indexes=on'")
	if err != nil {
		return err
	}
	defer with.Close()
	return compareIndexes(ctx, without, with)
}

func openSession(ctx context.Context, pool *sql.DB, statements ...string) (*sql.Conn, error) {
	session, err := pool.Conn(ctx)
	for index := 0; index < len(statements) && err == nil; index++ {
		_, err = session.ExecContext(ctx, statements[index])
	}
	return session, err
}

// query is a statement and what has been measured of it.
type query struct {
	text string
	// rows and baseline are the answer and the last median time without the index.
	rows                  []string
	baseline              time.Duration
	bestRatio, worstRatio float64
	worstIndex            string
}

func compareIndexes(ctx context.Context, without, with *sql.Conn) error {
	var queries []*query
	for text := range strings.Lines(queryList) {
		queries = append(queries, &query{text: strings.TrimSpace(text), bestRatio: 1})
	}
	for parts := range strings.SplitSeq(*indexList, ";") {
		log.Print("index on ", parts)
		if _, err := without.ExecContext(ctx, "CREATE INDEX added ON orders ("+parts+") INVISIBLE"); err != nil {
			return err
		}
		for _, current := range queries {
			ratio, err := current.measureRatio(ctx, without, with)
			if err != nil {
				return fmt.Errorf("%s: %w", current.text, err)
			}
			if current.bestRatio = min(current.bestRatio, ratio); ratio > current.worstRatio {
				current.worstRatio, current.worstIndex = ratio, parts
			}
		}
		if _, err := without.ExecContext(ctx, "DROP INDEX added ON orders"); err != nil {
			return err
		}
	}
	fmt.Printf("%d rows, seed %d\n\n| Query | ms | Best ratio | Worst ratio | With an index on |\n|---|---|---|---|---|\n", *rowCount, *seed)
	worstRatio := 0.0
	for index, current := range queries {
		fmt.Printf("| %d | %.1f | %.2g | %.2f | %s |\n", index+1, current.baseline.Seconds()*1000, current.bestRatio, current.worstRatio, current.worstIndex)
		worstRatio = max(worstRatio, current.worstRatio)
	}
	fmt.Printf("\nworst ratio: %.2f\n", worstRatio)
	return nil
}

// measureRatio returns the median time with the index divided by that without it.
func (query *query) measureRatio(ctx context.Context, without, with *sql.Conn) (float64, error) {
	var baselines, durations []time.Duration
	for start := time.Now(); time.Since(start) < measurementDuration || len(durations) < 3 && baselines[0] < slowDuration; {
		baseline, baselineError := query.measureRun(ctx, without)
		duration, err := query.measureRun(ctx, with)
		if err = errors.Join(baselineError, err); err != nil {
			return 0, err
		}
		baselines, durations = append(baselines, baseline), append(durations, duration)
	}
	slices.Sort(baselines)
	slices.Sort(durations)
	query.baseline = baselines[len(baselines)/2]
	return durations[len(durations)/2].Seconds() / query.baseline.Seconds(), nil
}

func (query *query) measureRun(ctx context.Context, session *sql.Conn) (time.Duration, error) {
	start := time.Now()
	rows, err := session.QueryContext(ctx, query.text)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	values, pointers := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range values {
		pointers[index] = &values[index]
	}
	lines := []string{}
	for err == nil && rows.Next() {
		err = rows.Scan(pointers...)
		lines = append(lines, fmt.Sprint(values))
	}
	duration := time.Since(start)
	if slices.Sort(lines); query.rows == nil {
		query.rows = lines
	}
	if err = errors.Join(err, rows.Err()); err == nil && !slices.Equal(lines, query.rows) {
		err = fmt.Errorf("the answer has changed: row_count=%d, expected %d", len(lines), len(query.rows))
	}
	return duration, err
}
