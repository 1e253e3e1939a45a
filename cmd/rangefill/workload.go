package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/operator/admin"
	"rangefill/internal/tools/workload"
)

// defaultReadShare is that of the live benchmark: 2,000 reads/s beside 5,000 writes/s.
const defaultReadShare = 2.0 / 7

func newWorkloadCommand() *cobra.Command {
	return newParentCommand("workload", "Load shop.orders and send traffic to it", newWorkloadInitCommand(), newWorkloadRunCommand())
}

// addDatasetFlags adds the flags that describe the table, with the current row and range counts as defaults.
func addDatasetFlags(command *cobra.Command, dataset *workload.Dataset, rangeCount *int, state *workload.TableState) {
	flags := command.Flags()
	flags.Uint64Var(&dataset.RowCount, "rows", dataset.RowCount, "number of rows")
	flags.IntVar(rangeCount, "ranges", *rangeCount, "number of ranges; 0 = from the table's size")
	flags.StringVar((*string)(&dataset.Schema), "schema", string(workload.BasicSchema), "basic (5 columns), freight (62 mixed columns, 3.3 KB per row; traffic reads whole rows) or production (freight with 5 indexes and 4 other tables)")
	flags.StringVar((*string)(state), "state", string(workload.LoadedState), "loaded (in bulk), inserted (through SQL), aged (inserted, then 4 rounds of updates and deletes, each followed by the --gc-retention) or loaded-aged (loaded, then those rounds)")
	flags.IntVar(&dataset.RowBytes, "row-bytes", 0, "bytes per row; above 36, incompressible padding is added")
	flags.IntVar(&dataset.PaddingColumnCount, "padding-columns", 1, "number of columns that share the padding; 55 gives 60 columns in all")
	flags.StringVar((*string)(&dataset.Keys), "keys", string(workload.IntegerKeys), "integer, text (customer_id is an email address) or uuid (id and customer_id are UUIDs)")
	flags.Float64Var(&dataset.HotCustomerShare, "hot-customer-share", 0, "share of the rows that one customer owns, such as 0.4")
	flags.Uint32Var(&dataset.KeyShardCount, "key-shards", 0, "number of hash shards of the primary key, as in PARTITION BY KEY; 0 = none")
	addSeedFlag(command, &dataset.Seed)
}

func addMixFlags(command *cobra.Command, mix *workload.Mix) {
	command.Flags().Float64Var(&mix.UniformShare, "uniform-share", 0, "share of the reads and updates that choose their row uniformly, not by the Zipf distribution")
	command.Flags().BoolVar(&mix.HasOnlyUpdates, "updates-only", false, "make every write raise a status")
	command.Flags().BoolVar(&mix.HasOnlyInserts, "inserts-only", false, "make every write insert a row")
	command.MarkFlagsMutuallyExclusive("updates-only", "inserts-only")
}

func addHotRowFlag(command *cobra.Command, rate *float64) {
	command.Flags().Float64Var(rate, "hot-row-rate", workload.DefaultHotRowRate, "with the production schema, additional updates per second of one row")
}

func newWorkloadInitCommand() *cobra.Command {
	var options workload.LoadOptions
	command := makeClientCommand(&cobra.Command{
		Use:   "init --rows N",
		Short: "Create and bulk-load shop.orders",
		Long: `Create shop.orders and bulk-load it. The ids are 1 to N, customer_id follows a Zipf distribution,
and created_at rises with jitter. The table must be absent or empty.`,
		Example: `  rangefill workload init --dir /tmp/shop --rows 10000000 --ranges 100
  rangefill workload init --dir /tmp/shop --rows 100000 --schema freight --state aged`,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if options.Shard.Count > 1 && !command.Flags().Changed("seed") {
				return errors.New("--shard requires --seed, with the same value for all shards")
			}
			return errors.Join(options.Dataset.Validate(), options.State.Validate())
		},
	}, func(command *cobra.Command, client *admin.Client, _ []string) (err error) {
		startedAt := time.Now()
		if options.State.IsWrittenBySQL() || options.Dataset.Schema == workload.ProductionSchema {
			if options.Database, err = client.OpenDatabase(command.Context()); err != nil {
				return err
			}
			defer options.Database.Close()
		}
		if err := workload.Load(command.Context(), client.Meta, options); err != nil {
			return err
		}
		dataset, seconds := options.Dataset, time.Since(startedAt).Seconds()
		report := map[string]any{"table": workload.QualifiedTableName, "row_count": dataset.RowCount, "seed": dataset.Seed, "load_seconds": seconds}
		return printReport(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "Loaded %s rows into %s in %.1f s (seed %d).\n", formatCount(dataset.RowCount), workload.QualifiedTableName, seconds, dataset.Seed)
		})
	})
	addDatasetFlags(command, &options.Dataset, &options.RangeCount, &options.State)
	command.Flags().Var(&options.Shard, "shard", "load one part, such as 2/8; run all parts at once, with the same other flags")
	return addJSONFlag(command)
}

func newWorkloadRunCommand() *cobra.Command {
	var options workload.TrafficOptions
	var rate, readShare float64
	var samplePath, classSamplePrefix string
	command := makeClientCommand(&cobra.Command{
		Use:   "run --rate N --duration D",
		Short: "Send open-loop reads and writes to shop.orders",
		Long: `Send reads and writes with skewed keys through SQL, at a fixed rate whatever the latency.

Latency is measured from each operation's scheduled time. Of the writes, 50% insert, 20% change
customer_id, 25% raise status and 5% delete. Reads go by primary key and are checked against the
loaded rows and the acknowledged writes. Failed operations are counted; a wrong result is exit status 1.

A table with --schema production gets other traffic, which is reported by class:
  order_read    half of the reads: a whole row by primary key
  index_read    the other half: 20 rows of an index range, or one row by a unique index
  new_order     half of the writes: a transaction of 5 to 9 statements on four tables
  order_change  the other half: a transaction of 5 statements on three tables
  purge         10 times per second, from shard 0: deletes the oldest canceled orders
  hot_row       --hot-row-rate autocommit updates of one row`,
		Example: "  rangefill workload run --dir /tmp/shop --rate 1000 --duration 30s",
		PreRunE: func(*cobra.Command, []string) error {
			if rate <= 0 || readShare > 1 || options.Window < time.Millisecond {
				return fmt.Errorf("expected --rate > 0, --read-share <= 1 and --window >= 1ms; got %g, %g and %s", rate, readShare, options.Window)
			}
			options.ReadRate, options.WriteRate = rate*readShare, rate*(1-readShare)
			return nil
		},
	}, func(command *cobra.Command, client *admin.Client, _ []string) (err error) {
		// The empty class stands for all operations.
		paths, outputs := map[workload.Class]string{}, map[workload.Class]*bufio.Writer{}
		if samplePath != "" {
			paths[""] = samplePath
		}
		for _, class := range workload.Classes {
			if classSamplePrefix != "" {
				paths[class] = classSamplePrefix + string(class)
			}
		}
		for class, path := range paths {
			file, createErr := os.Create(path)
			if createErr != nil {
				return createErr
			}
			outputs[class] = bufio.NewWriter(file)
			defer func() { err = errors.Join(err, outputs[class].Flush(), file.Close()) }()
		}
		options.OnSample = func(sample workload.Sample) {
			for class, output := range outputs {
				if class == "" || class == sample.Class {
					workload.WriteSample(output, sample)
				}
			}
		}
		return runWorkload(command, client, options)
	})
	flags := command.Flags()
	flags.Float64Var(&rate, "rate", 0, "operations per second, summed over all shards")
	flags.Float64Var(&readShare, "read-share", defaultReadShare, "share of the operations that are reads")
	flags.Lookup("read-share").DefValue = "2/7"
	flags.DurationVar(&options.Duration, "duration", 0, "how long to run (default: until interrupted)")
	flags.DurationVar(&options.Window, "window", workload.DefaultWindow, "length of each reported interval")
	flags.IntVar(&options.ConnectionCount, "connections", 0, "connections for reads, and as many for writes (default: from the rate)")
	flags.Var(&options.Shard, "shard", "send one part of the rate, such as 2/8")
	flags.StringVar(&samplePath, "sample-file", "", "file for one line per operation: scheduled Unix ms, latency in us, is a write, was served")
	flags.StringVar(&classSamplePrefix, "class-sample-prefix", "", "write such a file for each class of the production traffic, at this path followed by the class's name")
	addHotRowFlag(command, &options.HotRowRate)
	addMixFlags(command, &options.Mix)
	addSeedFlag(command, &options.Seed)
	return addJSONFlag(command)
}

func runWorkload(command *cobra.Command, client *admin.Client, options workload.TrafficOptions) error {
	table, err := client.GetTable(command.Context(), workload.QualifiedTableName)
	if err != nil {
		return fmt.Errorf("%w; `rangefill workload init` creates the table", err)
	}
	if dataset, isKnown := workload.ParseDataset(table.Comment); isKnown {
		options.Dataset = &dataset
	}
	database, err := client.OpenDatabase(command.Context(), workload.ConfigureDriver)
	if err != nil {
		return err
	}
	defer database.Close()
	report := struct {
		Seed    uint64            `json:"seed"`
		Total   workload.Summary  `json:"total"`
		Windows []workload.Window `json:"windows"`
	}{Seed: options.Seed}
	progress := command.OutOrStdout()
	if isJSONRequested(command) {
		progress = command.ErrOrStderr()
	}
	options.OnStart = func() {
		fmt.Fprintf(progress, "Seed %d. Latencies are in ms.\n%8s %9s %8s %8s %8s %9s %8s %8s %8s %8s\n",
			options.Seed, "UNTIL", "READS", "P50", "P99", "MAX", "WRITES", "P50", "P99", "MAX", "SERVED")
	}
	options.OnWindow = func(window workload.Window) {
		report.Windows = append(report.Windows, window)
		printTrafficSummary(progress, formatSeconds(window.EndSeconds), window.Summary)
	}
	report.Total, err = workload.RunTraffic(command.Context(), database, options)
	if report.Windows == nil {
		return cmp.Or(err, errors.New("no operation was scheduled; raise --rate or --duration"))
	}
	if err == nil && report.Total.ServedShare == 0 {
		err = fmt.Errorf("no operation was served: %s", report.Total.LastError)
	}
	return errors.Join(err, printReport(command, report, func(output io.Writer) {
		printTrafficSummary(output, "total", report.Total)
		for _, class := range workload.Classes {
			if latency, isPresent := report.Total.Classes[class]; isPresent {
				fmt.Fprintf(output, "%-12s %9d served, %d failed; p50 %.2f, p99 %.2f, max %.1f\n", class,
					latency.ServedCount, latency.FailedCount, latency.P50Milliseconds, latency.P99Milliseconds, latency.MaxMilliseconds)
			}
		}
	}))
}

func printTrafficSummary(output io.Writer, label string, summary workload.Summary) {
	fmt.Fprintf(output, "%8s", label)
	for _, latency := range []workload.LatencySummary{summary.Reads, summary.Writes} {
		fmt.Fprintf(output, " %9d %8.2f %8.2f %8.1f", latency.ServedCount, latency.P50Milliseconds, latency.P99Milliseconds, latency.MaxMilliseconds)
	}
	fmt.Fprintf(output, " %7.2f%%", 100*summary.ServedShare)
	if summary.LastError != "" {
		fmt.Fprintf(output, "  last error: %s", escapeText(summary.LastError))
	}
	fmt.Fprintln(output)
}
