package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/importer"
	"rangefill/internal/platform/concurrency"
)

type importReport struct {
	Table         string  `json:"table"`
	RowCount      int64   `json:"row_count"`
	Seconds       float64 `json:"seconds"`
	RowsPerSecond float64 `json:"rows_per_second"`
}

func newImportCommand() *cobra.Command {
	var tableName, nullText string
	options := importer.Options{Progress: new(importer.Progress)}
	command := &cobra.Command{
		Use:   "import --table DB.TABLE FILE...",
		Short: "Bulk-load CSV or TSV files into an empty table",
		Long: `Bulk-load CSV or TSV files, in any row order, into an empty table and its indexes.

A FILE is a path on this machine, or a file:// or s3:// URL that the workers read. A URL
may end with / or contain *. Files may be compressed with gzip or zstd.

The import is a job; see 'rangefill job'. An interrupt cancels it.
The table gets all rows or none. The delimiter and the header are detected; a value
that can be read in two ways is an error that names the flag which decides it.`,
		Example: `  rangefill import --dir /tmp/shop --table shop.customers customers.csv
  rangefill import --dir /tmp/shop --table shop.customers --date-order dmy --decimal-separator , export-*.csv
  rangefill import --join meta-1:7000 --certs-dir certs --table shop.orders 's3://exports/orders/*.csv.zst'`,
		Args: cobra.MinimumNArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if options.Delimiter == `\t` || options.Delimiter == "tab" {
				options.Delimiter = "\t"
			}
			if command.Flags().Changed("null") {
				options.NullText = &nullText
			}
			options.HasQuotes = command.Flags().Changed("no-quotes") && !options.HasNoQuotes
			return options.Validate()
		},
	}
	flags := command.Flags()
	flags.StringVar(&tableName, "table", "", "`DB.TABLE` to fill")
	flags.StringVar(&options.Delimiter, "delimiter", "", "field separator, or tab (default: detect comma, tab, semicolon or |)")
	flags.BoolVar(&options.HasNoHeader, "no-header", false, "the first line is a row, with the columns in table order")
	flags.BoolVar(&options.HasNoQuotes, "no-quotes", false, `treat " as an ordinary character`)
	flags.BoolVar(&options.IgnoresUnknownColumns, "ignore-unknown-columns", false, "skip the fields whose header is not a column of the table")
	flags.BoolVar(&options.KeepsZeroIDs, "keep-zero-ids", false, "store a 0 in an AUTO_INCREMENT column as 0 instead of failing")
	flags.StringVar(&nullText, "null", "", `text that stands for NULL, with its quotes if it has any (default: \N, and an ambiguous NULL is an error)`)
	flags.StringVar(&options.Encoding, "encoding", "", "character set of files without a byte order mark (default utf-8)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "", ". or , (default: detect)")
	flags.StringVar(&options.BlankRows, "blank-rows", "", "keep or skip the lines whose fields are all empty or spaces (default: skip unless one is a valid row)")
	flags.StringVar(&options.BitValues, "bit-values", "", "bytes (as MySQL exports a BIT column) or decimal (default: detect)")
	flags.StringVar(&options.Backslash, "backslash", "", `escape (decode \n, \t and \\, as database exports write them) or literal (default: literal unless ambiguous)`)
	flags.StringVar(&options.DateOrder, "date-order", "", "dmy or mdy, for dates such as 01/02/2027 (default: detect per value)")
	for _, name := range []string{"temp-dir", "memory-bytes"} {
		flags.String(name, "", "has no effect")
		flags.Lookup(name).Hidden = true
	}
	requireFlags(command, "table")
	return addJSONFlag(makeClientCommand(command, func(command *cobra.Command, client *admin.Client, paths []string) error {
		table, err := client.GetTable(command.Context(), tableName)
		if err != nil {
			return err
		}
		options.IsFileSystemShared = client.Local != nil
		startTime := time.Now()
		stopProgress := startImportProgress(command.Context(), command.ErrOrStderr(), client.Jobs, options.Progress)
		rowCount, err := importer.Import(command.Context(), client.Meta, table, paths, options)
		stopProgress()
		if err != nil {
			return err
		}
		seconds := time.Since(startTime).Seconds()
		report := importReport{Table: table.GetQualifiedName(), RowCount: rowCount, Seconds: seconds, RowsPerSecond: float64(rowCount) / seconds}
		return printReport(command, report, func(output io.Writer) {
			printRow(output, fmt.Sprintf("Imported %s rows into %s in %s (%s rows/s).",
				formatCount(rowCount), report.Table, formatSeconds(seconds), formatCount(int64(report.RowsPerSecond))))
		})
	}))
}

// startImportProgress shows progress until the returned function is called.
func startImportProgress(ctx context.Context, output io.Writer, jobs *queue.Client, progress *importer.Progress) (stop func()) {
	display, interval := newProgressDisplay(output), plainLineInterval
	if display.isTerminal {
		interval = watchInterval
	}
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer display.redrawLines(nil, nil)
		for concurrency.Sleep(ctx, concurrency.System, interval) == nil {
			job, err := jobs.GetStatus(ctx, progress.JobID.Load())
			if err != nil || job.IsFinished() {
				continue
			}
			if progress.IsUploading.Load() {
				job.WaitReason = "uploaded " + formatCount(progress.UploadedBytes.Load()) + " bytes"
			}
			display.showJob(job)
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}
