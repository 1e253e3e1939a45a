package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/jobs/binlogrecord"
	"rangefill/internal/operator/admin"
	"rangefill/internal/platform/concurrency"
)

func newBinlogCommand() *cobra.Command {
	return newParentCommand("binlog", "Record a binlog, which makes every gateway a MySQL replication source",
		newBinlogEnableCommand(), newBinlogStatusCommand(), newBinlogDisableCommand())
}

func newBinlogController(client *admin.Client) *binlogrecord.Controller {
	return binlogrecord.NewController(concurrency.System, client.Meta.KV, client.Meta)
}

func newBinlogEnableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Start the binlog, or change its durations",
		Long: `Start the binlog. The command returns once every gateway is a replication source, and the log has every later commit.
If it waits, 'binlog status' says why.

If the binlog is already enabled, the command changes --retention and --max-lag, and keeps what it is not given.
If the binlog has failed, it starts a new one, whose consumers need a new dump.`,
		Example: `  rangefill binlog enable --dir /tmp/shop
  rangefill binlog enable --dir /tmp/shop --retention 72h --tables 'shop.*,billing.invoices'`,
	}
	var options binlogrecord.Options
	flags := command.Flags()
	flags.DurationVar(&options.Retention, "retention", 0, fmt.Sprintf("how long the log keeps a transaction (default %s)", binlogrecord.DefaultRetention))
	flags.DurationVar(&options.MaxLag, "max-lag", 0,
		fmt.Sprintf("how long the stores keep old row versions for a recording that has stalled; after that the binlog fails (default %s)", binlogrecord.DefaultMaxLag))
	flags.StringSliceVar(&options.TablePatterns, "tables", nil, "`DATABASE.TABLE[,...]` to record, where * matches any text (default: all tables)")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range []string{"retention", "max-lag"} {
			if duration, _ := flags.GetDuration(name); flags.Changed(name) && duration == 0 {
				return fmt.Errorf("--%s must be above 0", name)
			}
		}
		if flags.Changed("tables") && len(options.TablePatterns) == 0 {
			return errors.New("--tables is empty; give '*.*' or omit the flag to record all tables")
		}
		return options.Validate()
	}
	return addJSONFlag(makeClientCommand(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		ctx := command.Context()
		if workers, err := client.Jobs.ListWorkers(ctx); err == nil && len(workers) == 0 {
			command.PrintErrln("No worker is running. A new binlog starts once there is one.")
		}
		if _, err := newBinlogController(client).Enable(ctx, options); err != nil {
			return err
		}
		return printBinlogStatus(command, client, nil)
	}))
}

func newBinlogStatusCommand() *cobra.Command {
	return addJSONFlag(makeClientCommand(&cobra.Command{
		Use: "status", Short: "Show the binlog's state, lag and positions; exit with 1 if it has failed",
		Example: "  rangefill binlog status --dir /tmp/shop --json",
	}, printBinlogStatus))
}

func printBinlogStatus(command *cobra.Command, client *admin.Client, _ []string) error {
	status, err := client.GetBinlogStatus(command.Context())
	if err != nil {
		return err
	}
	client.AddBinlogSize(command.Context(), status)
	err = printReport(command, status, func(output io.Writer) {
		if printRow(output, "State", status.FormatSummary()); status.State == admin.BinlogDisabled {
			return
		}
		printRow(output, "Job", status.JobID)
		printRow(output, "Tables", cmp.Or(strings.Join(status.Tables, ", "), "all"))
		printRow(output, "Retention", time.Duration(status.RetentionSeconds)*time.Second)
		printRow(output, "Maximum lag", time.Duration(status.MaxLagSeconds)*time.Second)
		if printRow(output, "Source UUID", status.SourceUUID); status.File != "" {
			printRow(output, "Executed GTIDs", cmp.Or(status.ExecutedGTIDs, "none"))
			printRow(output, "Purged GTIDs", cmp.Or(status.PurgedGTIDs, "none"))
			printRow(output, "First file", status.FirstFile)
			printRow(output, "Position", fmt.Sprintf("%s:%d", status.File, status.Position))
		}
		if status.SizeBytes > 0 {
			printRow(output, "Size", humanize.Bytes(status.SizeBytes)+" per replica")
		}
	})
	if err == nil && status.State == admin.BinlogFailed {
		return errors.New("the binlog has failed")
	}
	return err
}

func newBinlogDisableCommand() *cobra.Command {
	return makeClientCommand(&cobra.Command{
		Use: "disable", Short: "Stop the binlog and delete it; its consumers then get an error",
		Example: "  rangefill binlog disable --dir /tmp/shop",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		wasEnabled, err := newBinlogController(client).Disable(command.Context())
		if err != nil {
			return err
		}
		if wasEnabled {
			fmt.Fprintln(command.OutOrStdout(), "The binlog is disabled and deleted.")
		} else {
			fmt.Fprintln(command.OutOrStdout(), "The binlog was not enabled.")
		}
		return nil
	})
}
