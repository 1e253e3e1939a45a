// Command scans times queries on one or more servers alternately, and fails if their answers differ.
//
//	go run ./test/scans -queries test/scans/queries.sql 'root:PASSWORD@tcp(127.0.0.1:4000)/shop' 'root@unix(/tmp/mysql.sock)/shop'
package main

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	_ "github.com/go-sql-driver/mysql"
)

var (
	queryPath = flag.String("queries", "test/scans/queries.sql", "file with one query per line; the default suits `rangefill workload init`")
	runCount  = flag.Int("runs", 3, "runs of each query on each server")
)

func main() {
	flag.Parse()
	if log.SetFlags(0); flag.NArg() == 0 || *runCount < 1 {
		log.Fatal("expected at least one data source name, and -runs >= 1")
	}
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	text, err := os.ReadFile(*queryPath)
	servers := make([]*sql.DB, flag.NArg())
	for index := 0; index < len(servers) && err == nil; index++ {
		if servers[index], err = sql.Open("mysql", flag.Arg(index)); err == nil {
			err = servers[index].PingContext(ctx)
		}
	}
	if err != nil {
		return err
	}
	fmt.Println("query, rows, and for each server the median (range) in ms")
	for index, query := range strings.Split(strings.TrimSpace(string(text)), "\n") {
		report, queryErr := measureQuery(ctx, servers, query)
		if fmt.Printf("%2d %s\n", index+1, report); queryErr != nil {
			err = errors.Join(err, fmt.Errorf("query %d: %w", index+1, queryErr))
		}
	}
	return err
}

func measureQuery(ctx context.Context, servers []*sql.DB, query string) (report string, _ error) {
	var expected []string
	durations := make([][]float64, len(servers))
	for run := range *runCount * len(servers) {
		index, start := run%len(servers), time.Now()
		actual, err := readRows(ctx, servers[index], query)
		durations[index] = append(durations[index], time.Since(start).Seconds()*1000)
		if slices.Sort(actual); err != nil {
			return "", fmt.Errorf("server %d: %w", index+1, err)
		} else if run > 0 && !slices.Equal(actual, expected) {
			return "", fmt.Errorf("the answer of server %d differs: row_count=%d, expected %d", index+1, len(actual), len(expected))
		}
		expected = actual
	}
	report = fmt.Sprintf("%6d", len(expected))
	for _, sorted := range durations {
		slices.Sort(sorted)
		report += fmt.Sprintf("\t%.0f (%.0f-%.0f)", sorted[len(sorted)/2], sorted[0], sorted[len(sorted)-1])
	}
	return report, nil
}

func readRows(ctx context.Context, server *sql.DB, query string) (lines []string, _ error) {
	rows, err := server.QueryContext(ctx, query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	values, pointers := make([]sql.RawBytes, len(columns)), make([]any, len(columns))
	for index := range values {
		pointers[index] = &values[index]
	}
	for line := []byte{}; err == nil && rows.Next(); line = line[:0] {
		err = rows.Scan(pointers...)
		for _, value := range values {
			if value == nil {
				line = append(line, `\N`...)
			}
			line = append(append(line, value...), '\t')
		}
		lines = append(lines, string(line))
	}
	return lines, errors.Join(err, rows.Err())
}
