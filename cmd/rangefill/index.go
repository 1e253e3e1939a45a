package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"rangefill/internal/jobs/indexverify"
	"rangefill/internal/operator/admin"
)

func newIndexCommand() *cobra.Command {
	return newParentCommand("index", "Find missing indexes, estimate a build, or verify an index", newIndexAdviseCommand(), newIndexEstimateCommand(), newIndexVerifyCommand())
}

func newIndexVerifyCommand() *cobra.Command {
	return addJSONFlag(makeClientCommand(&cobra.Command{
		Use:     "verify DB.TABLE INDEX",
		Short:   "Compare an index with its table at one snapshot",
		Long:    "Compare a public index with its table at one snapshot, while writes continue. This is a job, which outlives the command.\nOn a mismatch, name the keys and exit with status 1. No query reads the index from then on, until it passes.",
		Example: "  rangefill index verify --dir /tmp/shop shop.orders idx_customer",
		Args:    cobra.ExactArgs(2),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		table, err := client.GetTable(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		report, err := indexverify.CheckAndMarkIndex(command.Context(), client.Meta, table, arguments[1])
		if errors.Is(err, indexverify.ErrIndexNotFound) {
			return fmt.Errorf("%w; SHOW INDEX lists the public indexes, and `rangefill job list` the builds", err)
		}
		if err != nil {
			return err
		}
		err = printReport(command, report, func(output io.Writer) {
			for _, mismatch := range report.Mismatches {
				printRow(output, mismatch.Kind, mismatch.Entry, mismatch.Key)
			}
			if report.IsTruncated {
				fmt.Fprintln(output, "Further mismatches are not listed.")
			}
			for _, entry := range report.WarningEntries {
				printRow(output, "warning", entry)
			}
			if report.WarningCount > 0 {
				fmt.Fprintf(output, "An expression of the index truncates a value or warns for %s rows. Correct or delete them; strict mode does not write such rows.\n", formatCount(report.WarningCount))
			}
			if report.IsVerified {
				fmt.Fprint(output, "Verified: ")
			}
			printRow(output, fmt.Sprintf("%s has %s rows and %s has %s entries.", report.Table, formatCount(report.RowCount), report.Index, formatCount(report.EntryCount)))
		})
		if err == nil && !report.IsVerified {
			return fmt.Errorf("index %s does not match %s", report.Index, report.Table)
		}
		return err
	}))
}
