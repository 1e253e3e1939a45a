package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

func newBenchCommand() *cobra.Command {
	return makeBenchCommand(&cobra.Command{
		Use:   "bench --scenario calm|live|churn|chaos|production --rows N",
		Short: "Start a cluster, load a table, build an index, verify it and report",
		Long: `Start a temporary cluster, load shop.orders, time CREATE INDEX, verify the index and report.

  calm   the build alone
  live   plus open-loop reads and writes; the baseline is the same traffic with the index public
  churn  plus splits, merges, replica moves and leader transfers, which continue during the baseline
  chaos  plus a worker killed in the scan, the owner killed, a worker paused past its lease in the
         ingest, and a store killed. A killed node is restarted after 1 s. Below 10 million rows, the
         build is slowed to one second per phase so that the faults can hit it.

  production  live with the binlog and --schema production --state aged; "workload run --help" describes
         its traffic. A unique index on long text is built afterwards. A store is killed in its scan,
         and again in its baseline. The defaults become --rows 1000000 --ranges 0 --write-rate 500.`,
		Example: `  rangefill bench --scenario calm --rows 100000000
  rangefill bench --scenario chaos --rows 10000000 --json`,
	}, bench.Options{
		Scenario: bench.Calm, Dataset: workload.Dataset{RowCount: 10_000_000}, RangeCount: 1000,
		Cluster:   localcluster.Config{StoreCount: 6, WorkerCount: 4, GatewayCount: 2, LeaseTTL: node.DefaultLeaseTTL},
		WriteRate: 5000, ReadRate: 2000, ChurnRate: 50, BaselineDuration: 10 * time.Second,
	})
}

// makeBenchCommand completes command, with the values in options as the defaults of its flags.
func makeBenchCommand(command *cobra.Command, options bench.Options) *cobra.Command {
	flags := command.Flags()
	flags.StringVar((*string)(&options.Scenario), "scenario", string(options.Scenario), "calm, live, churn, chaos or production")
	addDatasetFlags(command, &options.Dataset, &options.RangeCount, &options.TableState)
	addMixFlags(command, &options.Mix)
	addHotRowFlag(command, &options.HotRowRate)
	addClusterSizeFlags(command, &options.Cluster)
	flags.StringVar(&options.Cluster.BinaryPath, "node-binary", "", "the rangefill binary that the nodes run, such as another release (default: this one)")
	flags.BoolVar(&options.IsTextBuildFaultless, "no-store-fault", false, "kill no store in the second build of the production scenario")
	flags.StringVar(&options.Cluster.Directory, "dir", "", "parent of the temporary cluster directory (default: $TMPDIR)")
	flags.Float64Var(&options.WriteRate, "write-rate", options.WriteRate, "writes per second")
	flags.Float64Var(&options.ReadRate, "read-rate", options.ReadRate, "reads per second")
	flags.Float64Var(&options.ChurnRate, "churn-rate", options.ChurnRate, "churn operations per second")
	flags.DurationVar(&options.BaselineDuration, "baseline-duration", options.BaselineDuration, "length of the latency baseline")
	flags.Uint64Var(&options.RowLimit, "row-limit", options.RowLimit, "index_build_max_rows_per_second; 0 = none")
	flags.StringArrayVar(&options.IndexDefinitions, "index", nil, "build this instead of idx_customer, such as 'UNIQUE (status, id)'; repeat it for several in one statement")
	flags.StringVar(&options.Alteration, "alter", "", "build the index first, and time an ALTER TABLE with these clauses, such as 'MODIFY status INT UNSIGNED NOT NULL'")
	flags.IntVar(&options.RewriteCount, "rewrites", 0, "update every row this often through SQL before the build")
	flags.BoolVar(&options.IsRedated, "redate", false, "set created_at to NOW(6) in a tenth of the rows before the build")
	flags.BoolVar(&options.IsCacheCold, "cold-cache", false, "restart the stores and evict their files from the page cache after the load")
	flags.BoolVar(&options.IsDataKept, "keep", false, "keep the stopped cluster's directory")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !slices.Contains(bench.Scenarios, options.Scenario) {
			return newUsageError("--scenario=%q must be one of %q", options.Scenario, bench.Scenarios)
		}
		if options.Scenario == bench.Production {
			if err := applyProductionDefaults(command, &options); err != nil {
				return err
			}
		}
		if options.WriteRate+options.ReadRate == 0 || options.ChurnRate == 0 {
			return newUsageError("--churn-rate, and --write-rate or --read-rate, must be positive; a lower --scenario omits them")
		}
		if options.TableState.IsAged() && (options.IsRedated || options.RewriteCount > 0) {
			return newUsageError("--redate and --rewrites require --state=loaded or --state=inserted")
		}
		if err := errors.Join(options.Dataset.Validate(), options.TableState.Validate()); err != nil {
			return usageError{err}
		}
		display := newProgressDisplay(command.ErrOrStderr())
		options.OnProgress = display.showJob
		options.OnEvent = func(event bench.Event) { display.printLine(fmt.Sprintf("%6.1fs  %s", event.Seconds, event.Message)) }
		report, err := bench.Run(command.Context(), options)
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(command, report, func(output io.Writer) { printBenchReport(output, report) }))
	}
	return addJSONFlag(command)
}

func applyProductionDefaults(command *cobra.Command, options *bench.Options) (err error) {
	defaults := map[string]string{"schema": string(workload.ProductionSchema), "state": string(workload.AgedState), "rows": "1000000", "ranges": "0", "write-rate": "500"}
	for name, value := range defaults {
		if !command.Flags().Changed(name) {
			err = errors.Join(err, command.Flags().Set(name, value))
		}
	}
	if options.Dataset.Schema != workload.ProductionSchema || options.Alteration != "" {
		return newUsageError("--scenario=production requires --schema=production, and excludes --alter")
	}
	return err
}

func printBenchReport(output io.Writer, report *bench.Report) {
	fmt.Fprintf(output, "\nScenario\t%s, seed %d, %d stores, %d workers, %d cores\n", report.Scenario, report.Seed, report.StoreCount, report.WorkerCount, report.CoreCount)
	fmt.Fprintf(output, "Table\t%s rows in %s ranges\n", formatCount(report.RowCount), formatCount(report.RangeCount))
	printBuildReport(output, report)
	if second := report.TextIndex; second != nil && second.BuildSeconds > 0 {
		fmt.Fprintf(output, "\nStatement\t%s\n", second.Statement)
		printBuildReport(output, second)
	}
}

func printBuildReport(output io.Writer, report *bench.Report) {
	fmt.Fprintf(output, "Build\t%.2f s, %s rows/s", report.BuildSeconds, formatCount(int64(report.RowsPerSecond)))
	if report.RowLimit > 0 {
		fmt.Fprintf(output, " (limited to %s rows/s per phase)", formatCount(report.RowLimit))
	}
	phases, cpu := report.PhaseSeconds, report.CPUSecondsByRole
	fmt.Fprintf(output, "\nPhases\tplan %.2f s, scan %.2f s, ingest %.2f s, finalize %.2f s\n", phases["plan"], phases["scan"], phases["ingest"], phases["finalize"])
	fmt.Fprintf(output, "CPU\t%.1f s, %.0f ns/row (workers %.1f s, stores %.1f s, gateways %.1f s, meta %.1f s)\n",
		report.BuildCPUSeconds, report.CPUNanosecondsPerRow, cpu[node.RoleWorker], cpu[node.RoleStore], cpu[node.RoleGateway], cpu[node.RoleMeta])
	if report.KeyBytesPerRow > 0 {
		fmt.Fprintf(output, "Keys\t%.1f bytes per row, %.1f CPU ns per byte\n", report.KeyBytesPerRow, report.CPUNanosecondsPerRow/report.KeyBytesPerRow)
	}
	if report.ServedRowCount > 0 {
		fmt.Fprintf(output, "Scan\tthe stores served %s rows\n", formatCount(report.ServedRowCount))
	}
	fmt.Fprintf(output, "Disk\t%.1f bytes read and %.1f written per row; %s stored before the build\n", report.ReadBytesPerRow, report.WrittenBytesPerRow, humanize.IBytes(report.StoredBytes))
	fmt.Fprintf(output, "Memory\tlargest process %s, all processes %s\n", humanize.IBytes(report.PeakRSSBytes), humanize.IBytes(report.PeakTotalRSSBytes))
	if build, baseline := report.BuildTraffic, report.BaselineTraffic; build != nil {
		const format = "%s\tp50 %.2f ms, p99 %.2f ms (with the index public: p50 %.2f ms, p99 %.2f ms; before CREATE INDEX: p99 %.2f ms)\n"
		fmt.Fprintf(output, format, "Reads", build.Reads.P50Milliseconds, build.Reads.P99Milliseconds, baseline.Reads.P50Milliseconds, baseline.Reads.P99Milliseconds,
			report.PrecedingTraffic.Reads.P99Milliseconds)
		fmt.Fprintf(output, format, "Writes", build.Writes.P50Milliseconds, build.Writes.P99Milliseconds, baseline.Writes.P50Milliseconds, baseline.Writes.P99Milliseconds,
			report.PrecedingTraffic.Writes.P99Milliseconds)
		for _, class := range workload.Classes {
			if during, isPresent := build.Classes[class]; isPresent {
				after := baseline.Classes[class]
				fmt.Fprintf(output, format, "  "+class, during.P50Milliseconds, during.P99Milliseconds, after.P50Milliseconds, after.P99Milliseconds,
					report.PrecedingTraffic.Classes[class].P99Milliseconds)
			}
		}
		if report.IsGuardHeld {
			fmt.Fprintln(output, "Guard\theld: each p99 is within 1.5x or 4 ms of its value with the index public")
		} else {
			fmt.Fprintln(output, "Guard\tmissed: a p99 exceeds its value with the index public by more than 1.5x and 4 ms")
		}
		cost := report.StatementCPUMicroseconds
		fmt.Fprintf(output, "Statement\tCPU with the index public: stores %.0f us, gateways %.0f us, meta %.0f us\n", cost[node.RoleStore], cost[node.RoleGateway], cost[node.RoleMeta])
		fmt.Fprintf(output, "Served\t%.2f%%, longest wait %.0f ms; the client's send delay had a p99 of %.2f ms\n",
			100*report.ServedShare, report.MaxStallMilliseconds, build.SendDelayP99Milliseconds)
	}
	if report.ChurnOperationCount > 0 {
		fmt.Fprintf(output, "Churn\t%s operations, %s stale-epoch rejections\n", formatCount(report.ChurnOperationCount), formatCount(report.StaleEpochRejectionCount))
	}
	if report.CrashCount > 0 {
		fmt.Fprintf(output, "Faults\t%d killed, %d paused, %d claims interrupted, %d stale-token rejections\n",
			report.CrashCount, report.PauseCount, report.InterruptedClaimCount, report.StaleTokenRejectionCount)
	}
	if report.IsVerified {
		fmt.Fprintln(output, "Verified\tyes: the index has exactly one entry for every row")
	} else {
		fmt.Fprintln(output, "Verified\tNO")
	}
}
