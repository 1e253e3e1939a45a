package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/advisor"
	"rangefill/internal/rpc"
)

func newIndexAdviseCommand() *cobra.Command {
	var unusedDuration time.Duration
	command := makeClientCommand(&cobra.Command{
		Use:   "advise",
		Short: "List the indexes that the observed statements need, and those that they do not",
		Long: `Print CREATE INDEX for the indexes that the planner would have used for the statements since the gateways started,
ranked by rows saved, and DROP INDEX for redundant and unused indexes that enforce no constraint. It changes nothing.`,
		Example: "  rangefill index advise --dir /tmp/shop",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if unusedDuration <= 0 {
			return newUsageError("--unused-for=%s, expected a positive duration", unusedDuration)
		}
		credentials, err := rpc.LoadCredentials(client.CertsDirectory)
		if err != nil {
			return err
		}
		report, err := statementstats.NewCollector(client.Meta.KV, credentials).CollectReport(command.Context())
		if err != nil {
			return err
		}
		advice, err := advisor.MakeAdvice(command.Context(), client, report, unusedDuration)
		if err != nil {
			return err
		}
		return printReport(command, advice, func(output io.Writer) { printAdvice(output, advice) })
	})
	command.Flags().DurationVar(&unusedDuration, "unused-for", advisor.DefaultUnusedDuration, "how long an index must have no read before the script drops it")
	return addJSONFlag(command)
}

// printAdvice prints an SQL script, in which a tentative drop is a comment.
func printAdvice(output io.Writer, advice *advisor.Advice) {
	printComment := func(format string, arguments ...any) { printRow(output, "-- "+fmt.Sprintf(format, arguments...)) }
	formatPeriod := func(start time.Time) string {
		return fmt.Sprintf("in the %s since %s", formatSeconds(time.Since(start).Seconds()), start.Format(time.RFC3339))
	}
	printComment("Observed %s statements %s.", formatCount(advice.ExecutionCount), formatPeriod(advice.ObservedSince))
	for _, warning := range advice.Warnings {
		printComment("Warning: %s", warning)
	}
	if len(advice.Proposals) == 0 {
		printComment("No missing index was found.")
	}
	for _, proposal := range advice.Proposals {
		printRow(output)
		printComment("Would have saved about %s examined rows, and cost %.1f entry writes per second.", formatCount(proposal.RowsSaved), proposal.EntryWritesPerSecond)
		if build := proposal.Build; build != nil {
			printComment("Builds in %s on an idle cluster, and takes %s per replica.", formatSeconds(build.DurationSeconds), humanize.IBytes(build.IndexBytes))
			if !build.HasEnoughSpace {
				printComment("Warning: the build would be refused for lack of space.")
			}
		}
		for _, shape := range proposal.Statements {
			printComment("%s x %s", formatCount(shape.ExecutionCount), shape.Text)
		}
		printRow(output, proposal.Statement+";")
	}
	for _, index := range advice.Redundant {
		printRow(output)
		printComment("Redundant: %s begins with the same parts.", index.ReplacedBy)
		printRow(output, index.Statement+";")
	}
	for _, index := range advice.Unused {
		printRow(output)
		printComment("Unused: no read %s.", formatPeriod(index.UnusedSince))
		if index.IsTentative {
			printComment("%s; if that period covers all of your statements", index.Statement)
		} else {
			printRow(output, index.Statement+";")
		}
	}
}
