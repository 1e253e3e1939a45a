package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/tools/workload"
)

// feature is one timed step. A script is a list of SQL statements and rangefill commands, separated by "; ".
type feature struct {
	name string
	// scripts are those of rangefill and of MySQL. If they are equal, so must their answers be.
	scripts         [2]string
	repetitionCount uint64
}

func makeCommonFeature(name string, repetitionCount uint64, script string) feature {
	return feature{name, [2]string{script, script}, repetitionCount}
}

// makeDistinctFeature takes an empty peerScript if MySQL has no equivalent.
func makeDistinctFeature(name, ownScript, peerScript string) feature {
	return feature{name, [2]string{ownScript, peerScript}, 1}
}

const checksumQuery = "SELECT COUNT(*), SUM(customer_id), SUM(status), SUM(amount_cents) FROM shop.orders"

// features run in order. $ID is another existing row in each repetition, and $INDEX counts the repetitions.
var features = []feature{
	makeCommonFeature("CREATE DATABASE and two tables", 1, "CREATE DATABASE shop; "+createOrdersStatement+"; CREATE TABLE shop.customers (id BIGINT PRIMARY KEY, region INT NOT NULL)"),
	makeDistinctFeature("Import", "rangefill import --table shop.orders $FILE", "LOAD DATA LOCAL INFILE '$FILE' INTO TABLE shop.orders"),
	makeCommonFeature("INSERT ... SELECT", 1, "INSERT INTO shop.customers SELECT customer_id, customer_id % 50 FROM shop.orders GROUP BY customer_id"),
	makeCommonFeature("COUNT(*)", 1, "SELECT COUNT(*) FROM shop.orders"),
	makeCommonFeature("Filter", 1, "SELECT id, status FROM shop.orders WHERE amount_cents = 1234 ORDER BY id"),
	makeCommonFeature("GROUP BY", 1, "SELECT status, COUNT(*), SUM(amount_cents) FROM shop.orders GROUP BY status ORDER BY status"),
	makeCommonFeature("Top 10", 1, "SELECT id FROM shop.orders ORDER BY amount_cents DESC, id LIMIT 10"),
	makeCommonFeature("DOUBLE aggregates", 1, "SELECT ROUND(AVG(amount_cents * 1e-2)), ROUND(STDDEV(amount_cents)) FROM shop.orders"),
	makeCommonFeature("Join", 1, "SELECT region, SUM(amount_cents) FROM shop.orders JOIN shop.customers ON customers.id = customer_id GROUP BY region ORDER BY region"),
	makeCommonFeature("CREATE VIEW", 1, "CREATE VIEW shop.paid AS SELECT id, status, amount_cents FROM shop.orders WHERE status > 0"),
	makeCommonFeature("View: GROUP BY", 1, "SELECT status, SUM(amount_cents) FROM shop.paid GROUP BY status ORDER BY status"),
	makeCommonFeature("View: point read", 500, "SELECT amount_cents FROM shop.paid WHERE id = $ID"),
	makeDistinctFeature("index advise", "rangefill index advise", ""),
	makeCommonFeature("CREATE INDEX", 1, workload.CreateIndexStatement),
	makeDistinctFeature("index verify", "rangefill index verify shop.orders idx_customer", "CHECK TABLE shop.orders"),
	makeCommonFeature("Point read", 500, "SELECT customer_id, status, amount_cents FROM shop.orders WHERE id = $ID"),
	makeCommonFeature("20 rows by an index", 500, "SELECT id, amount_cents FROM shop.orders WHERE customer_id >= $INDEX ORDER BY customer_id, created_at, id LIMIT 20"),
	makeCommonFeature("INSERT", 500, "INSERT INTO shop.orders VALUES (-1 - $INDEX, 1, '2030-01-01', 0, 100)"),
	makeCommonFeature("UPDATE", 500, "UPDATE shop.orders SET created_at = '2030-01-02' WHERE id = $ID"),
	makeCommonFeature("Locking transaction", 500, "BEGIN; SELECT status FROM shop.orders WHERE id = $ID FOR UPDATE; UPDATE shop.orders SET status = status + 1 WHERE id = $ID; COMMIT"),
	makeCommonFeature("DELETE", 500, "DELETE FROM shop.orders WHERE id = -1 - $INDEX"),
	makeCommonFeature("UPDATE of 10,000 rows", 1, "UPDATE shop.orders SET status = status + 1 WHERE id <= 10000"),
	makeDistinctFeature("AS OF", checksumQuery+" AS OF TIMESTAMP NOW(3) - INTERVAL 100000 MICROSECOND", ""),
	makeCommonFeature("Instant ALTER TABLE", 1, "ALTER TABLE shop.orders ADD COLUMN coupon INT, ALGORITHM=INSTANT"),
	makeCommonFeature("Rewrite", 1, "ALTER TABLE shop.orders MODIFY status INT UNSIGNED NOT NULL"),
	makeCommonFeature("ADD FOREIGN KEY", 1, "ALTER TABLE shop.orders ADD CONSTRAINT customer FOREIGN KEY (customer_id) REFERENCES shop.customers (id)"),
	makeCommonFeature("DROP FOREIGN KEY", 1, "ALTER TABLE shop.orders DROP FOREIGN KEY customer"),
	makeDistinctFeature("Backup", "rangefill backup create --to file://$BACKUP", "CLONE LOCAL DATA DIRECTORY '$BACKUP'"),
	makeDistinctFeature("DROP DATABASE and restore", "DROP DATABASE shop; rangefill backup restore --from file://$BACKUP", ""),
	makeCommonFeature("DROP INDEX", 1, "DROP INDEX idx_customer ON shop.orders"),
	makeCommonFeature("Checksum", 1, checksumQuery),
	makeCommonFeature("DROP DATABASE", 1, "DROP DATABASE shop"),
}

func compareFeatures(ctx context.Context, servers [2]*mysqlServer, dataset workload.Dataset) error {
	file, err := os.Create(filepath.Join(servers[1].directory, "orders.tsv"))
	if err != nil {
		return err
	}
	if err := errors.Join(writeOrders(file, dataset), file.Sync(), file.Close()); err != nil {
		return err
	}
	mysql.RegisterLocalFile(file.Name())
	milliseconds := make([][2][]float64, len(features))
	for run := range *runCount {
		for featureIndex, step := range features {
			var answers [2][]sql.NullString
			for index, server := range servers {
				if step.scripts[index] == "" {
					continue
				}
				variables := map[string]string{"FILE": file.Name(), "BACKUP": filepath.Join(server.directory, fmt.Sprint("backup-", run))}
				start := time.Now()
				if answers[index], err = repeatScript(ctx, server, step.scripts[index], step.repetitionCount, variables); err != nil {
					return fmt.Errorf("%s on %s: %w", step.name, server.name, err)
				}
				milliseconds[featureIndex][index] = append(milliseconds[featureIndex][index], time.Since(start).Seconds()*1000/float64(step.repetitionCount))
			}
			if step.scripts[0] == step.scripts[1] && !slices.Equal(answers[0], answers[1]) {
				return fmt.Errorf("%s with seed %d: answer=%v, expected %v", step.name, dataset.Seed, answers[0], answers[1])
			}
		}
	}
	fmt.Printf("%d rows, seed %d, median (range) in ms\n\n| Feature | rangefill | MySQL |\n|---|---|---|\n", dataset.RowCount, dataset.Seed)
	for index, step := range features {
		fmt.Printf("| %s | %s | %s |\n", step.name, formatSamples(milliseconds[index][0]), formatSamples(milliseconds[index][1]))
	}
	return nil
}

// repeatScript returns the values of all result sets. The pool has one connection, so a transaction can span statements.
func repeatScript(ctx context.Context, server *mysqlServer, script string, repetitionCount uint64, variables map[string]string) (values []sql.NullString, err error) {
	const scatterPrime = 2_654_435_761
	server.database.SetMaxOpenConns(1)
	for index := range repetitionCount {
		variables["INDEX"], variables["ID"] = fmt.Sprint(index), fmt.Sprint(index*scatterPrime%*rowCount+1)
		for statement := range strings.SplitSeq(os.Expand(script, func(name string) string { return variables[name] }), "; ") {
			if arguments, isCommand := strings.CutPrefix(statement, "rangefill "); isCommand {
				_, err = runCommand(exec.CommandContext(ctx, *binaryPath, append(strings.Fields(arguments), "--dir", server.directory)...))
			} else {
				values, err = appendResult(ctx, values, server.database, statement)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}

func appendResult(ctx context.Context, values []sql.NullString, database *sql.DB, statement string) ([]sql.NullString, error) {
	rows, err := database.QueryContext(ctx, statement)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	row, pointers := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range row {
		pointers[index] = &row[index]
	}
	for err == nil && rows.Next() {
		err = rows.Scan(pointers...)
		values = append(values, row...)
	}
	return values, errors.Join(err, rows.Err())
}

func formatSamples(samples []float64) string {
	if len(samples) == 0 {
		return ""
	}
	format := "%.0f (%.0f-%.0f)"
	if getMedian(samples) < 10 {
		format = "%.2f (%.2f-%.2f)"
	}
	return fmt.Sprintf(format, getMedian(samples), slices.Min(samples), slices.Max(samples))
}
