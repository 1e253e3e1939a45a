// Command peers times the same index build in PostgreSQL and in rangefill, alternately, on the same
// rows and cores and under the same traffic. Run it with `make bench-peers`. -alter, -features and
// -warehouses compare with MySQL instead.
//
// The peers keep one copy and use no TLS; rangefill keeps three and uses TLS. Both use fsync.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lib/pq"

	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

var (
	binaryPath       = flag.String("binary", "bin/rangefill", "rangefill binary")
	postgresqlPath   = flag.String("postgresql", "", "directory with postgres, initdb and psql (default: from PATH, or installed into .tools by micromamba)")
	alteration       = flag.String("alter", "", "compare an ALTER TABLE with these clauses with MySQL instead, such as 'MODIFY status INT UNSIGNED NOT NULL'")
	timesFeatures    = flag.Bool("features", false, "compare every feature with MySQL instead")
	warehouseCount   = flag.Uint64("warehouses", 0, "compare TPC-C of this size with MySQL instead; requires go-tpc on the PATH")
	mysqlPath        = flag.String("mysqld", cmp.Or(os.Getenv("RANGEFILL_MYSQLD"), "mysqld"), "MySQL 8.4 server")
	rowCount         = flag.Uint64("rows", 100_000_000, "number of rows")
	keyKind          = flag.String("keys", string(workload.IntegerKeys), "integer, text or uuid, as in `rangefill bench`")
	collationList    = flag.String("collations", "ai_ci", "PostgreSQL's collations of text keys, each with its own builds: ai_ci, an ICU collation that ignores accents and case as rangefill's default does, or others such as C")
	runCount         = flag.Int("runs", 3, "builds per system and scenario")
	scenarioList     = flag.String("scenarios", "calm,live", "calm compares with CREATE INDEX, and live with CREATE INDEX CONCURRENTLY")
	writeRate        = flag.Float64("write-rate", 5000, "writes per second in live")
	readRate         = flag.Float64("read-rate", 2000, "reads per second in live")
	baselineDuration = flag.Duration("baseline-duration", 10*time.Second, "length of the latency baseline in live")
	seed             = flag.Uint64("seed", rand.Uint64N(1_000_000_000), "seed of the rows and the traffic")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compareSystems(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func compareSystems(ctx context.Context) error {
	dataset := workload.Dataset{RowCount: *rowCount, Seed: *seed, Keys: workload.KeyKind(*keyKind)}
	if err := dataset.Validate(); err != nil {
		return err
	}
	switch usesMySQL := *alteration != "" || *timesFeatures || *warehouseCount > 0; {
	case !usesMySQL:
		return compareBuilds(ctx, dataset)
	case dataset.Keys != workload.IntegerKeys || *runCount < 1:
		return errors.New("-alter, -features and -warehouses require -keys integer and -runs >= 1")
	case *timesFeatures:
		return runWithServers(ctx, bufferBytesPerRow*dataset.RowCount, func(servers [2]*mysqlServer) error { return compareFeatures(ctx, servers, dataset) })
	case *warehouseCount > 0:
		return runWithServers(ctx, bufferBytesPerWarehouse**warehouseCount, func(servers [2]*mysqlServer) error { return compareTPCC(ctx, servers) })
	default:
		return compareRewrites(ctx, dataset)
	}
}

func compareBuilds(ctx context.Context, dataset workload.Dataset) (err error) {
	scenarios := strings.Split(*scenarioList, ",")
	if *runCount < 1 || slices.ContainsFunc(scenarios, func(name string) bool { return name != "calm" && name != "live" }) {
		return fmt.Errorf("expected -runs >= 1 and -scenarios from calm and live; got %d and %q", *runCount, *scenarioList)
	}
	server, err := newPostgreSQL(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.destroy()) }()
	version, err := server.startAndLoad(ctx, dataset)
	if err != nil {
		return err
	}
	fmt.Printf("%d rows, seed %d, %d cores, PostgreSQL %s\n\n", dataset.RowCount, dataset.Seed, runtime.NumCPU(), version)
	fmt.Println("| Scenario | System | Seconds | Rows/s | CPU ns/row | Read p99 ms (baseline) | Write p99 ms (baseline) | Served |\n|---|---|---|---|---|---|---|---|")
	var conclusions []string
	for _, scenario := range scenarios {
		var ownSeconds []float64
		peerSeconds := map[string][]float64{}
		for range *runCount {
			for _, collation := range listCollations() {
				peer, err := server.measureBuild(ctx, dataset, collation, scenario == "live")
				if err != nil {
					return err
				}
				printRow(scenario, "PostgreSQL"+collation, peer)
				peerSeconds[collation] = append(peerSeconds[collation], peer.BuildSeconds)
			}
			own, err := measureRangefill(ctx, scenario)
			if err != nil {
				return err
			}
			printRow(scenario, "rangefill", own)
			ownSeconds = append(ownSeconds, own.BuildSeconds)
		}
		for _, collation := range listCollations() {
			conclusions = append(conclusions, fmt.Sprintf("%s: rangefill builds at %.1fx the rate of PostgreSQL%s by the medians, and at %.1fx with its slowest run against PostgreSQL's fastest",
				scenario, getMedian(peerSeconds[collation])/getMedian(ownSeconds), collation, slices.Min(peerSeconds[collation])/slices.Max(ownSeconds)))
		}
	}
	fmt.Printf("\n%s\n", strings.Join(conclusions, "\n"))
	return nil
}

// listCollations returns the COLLATE clauses of customer_id, each after a space. The first is that of the column.
func listCollations() (clauses []string) {
	if workload.KeyKind(*keyKind) == workload.IntegerKeys {
		return []string{""}
	}
	for name := range strings.SplitSeq(*collationList, ",") {
		clauses = append(clauses, " COLLATE "+pq.QuoteIdentifier(name))
	}
	return clauses
}

func measureRangefill(ctx context.Context, scenario string) (report bench.Report, err error) {
	command := exec.CommandContext(ctx, *binaryPath, "bench", "--json", "--scenario", scenario, "--keys", *keyKind, "--rows", fmt.Sprint(*rowCount), "--seed", fmt.Sprint(*seed),
		"--write-rate", fmt.Sprint(*writeRate), "--read-rate", fmt.Sprint(*readRate), "--baseline-duration", baselineDuration.String(), "--alter", *alteration)
	// On SIGINT the benchmark removes its cluster.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := runCommand(command)
	if err != nil {
		return report, err
	}
	return report, json.Unmarshal(output, &report)
}

// runCommand returns the standard output, or an error that includes the standard error.
func runCommand(command *exec.Cmd) ([]byte, error) {
	output, err := command.Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("%s: %w\n%s", command, err, exitError.Stderr)
	}
	return output, err
}

func printRow(scenario, system string, report bench.Report) {
	rows, latencies := float64(*rowCount), "| |"
	if build, baseline := report.BuildTraffic, report.BaselineTraffic; build != nil {
		latencies = fmt.Sprintf("%.2f (%.2f) | %.2f (%.2f) | %.2f%%", build.Reads.P99Milliseconds, baseline.Reads.P99Milliseconds,
			build.Writes.P99Milliseconds, baseline.Writes.P99Milliseconds, 100*build.ServedShare)
	}
	fmt.Printf("| %s | %s | %.2f | %.0f | %.0f | %s |\n", scenario, system, report.BuildSeconds, rows/report.BuildSeconds, report.BuildCPUSeconds*1e9/rows, latencies)
}

func getMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
