package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/operator/admin"
)

type rowVerificationReport struct {
	Table          string   `json:"table"`
	ViolationCount int      `json:"violation_count"`
	Violations     []string `json:"violations"`
}

func newVerifyRowsCommand() *cobra.Command {
	return addJSONFlag(makeClientCommand(&cobra.Command{
		Use:   "verify-rows DB.TABLE",
		Short: "Name the rows that violate their table's types and constraints",
		Long: `Read a table while writes continue, and name each row that violates a type, NOT NULL or a CHECK, and the
first orphan of each foreign key. Exit with status 1 if there is any. 'rangefill cluster status' shows the result.

The workers do the same for every table after an accepted loss and after 'rangefill cluster finalize-upgrade'.`,
		Example: "  rangefill cluster verify-rows --dir /tmp/shop shop.orders",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		table, err := client.GetTable(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		report := rowVerificationReport{Table: table.GetQualifiedName(), Violations: []string{}}
		report.ViolationCount, err = rowverify.VerifyTable(command.Context(), client.Meta, table.TableId, func(violation string) {
			if isJSONRequested(command) {
				report.Violations = append(report.Violations, violation)
			} else {
				fmt.Fprintln(command.OutOrStdout(), escapeText(violation))
			}
		})
		if err != nil {
			return err
		}
		err = printReport(command, report, func(output io.Writer) {
			if report.ViolationCount == 0 {
				fmt.Fprintf(output, "Verified: the rows of %s satisfy its definition.\n", escapeText(report.Table))
			}
		})
		if err == nil && report.ViolationCount > 0 {
			return fmt.Errorf("table %s has violation_count=%d", report.Table, report.ViolationCount)
		}
		return err
	}))
}

func printUnverifiedTables(output io.Writer, tables []admin.UnverifiedTable) {
	var pendingNames []string
	for _, table := range tables {
		if table.IsPending {
			pendingNames = append(pendingNames, table.Table)
		}
		if table.ViolationCount == 0 {
			continue
		}
		fmt.Fprintf(output, "\nINVALID rows in %s: %s violations\n", escapeText(table.Table), formatCount(table.ViolationCount))
		for _, violation := range table.Violations {
			fmt.Fprintf(output, "  %s\n", escapeText(violation))
		}
		fmt.Fprintln(output, "  Next step: update or delete the rows, or relax the definition; `rangefill cluster verify-rows` lists all, and clears this")
	}
	if len(pendingNames) > 0 {
		fmt.Fprintf(output, "\nTables whose rows a worker has yet to check against their definitions: %s, such as %s\n", formatCount(len(pendingNames)), escapeText(pendingNames[0]))
	}
}

// printSuspectTables omits the tables that are not altered unless includesCopies.
func printSuspectTables(output io.Writer, tables []admin.SuspectTable, includesCopies bool) {
	var altered, others []string
	for _, table := range tables {
		description := "keys: " + cmp.Or(strings.Join(table.Keys, ", "), "none")
		if len(table.SetColumns) > 0 {
			description += "; SET columns: " + strings.Join(table.SetColumns, ", ")
		}
		if line := fmt.Sprintf("  %s has %s\n", escapeText(table.Table), escapeText(description)); table.IsAltered {
			altered = append(altered, line)
		} else if includesCopies {
			others = append(others, line)
		}
	}
	if len(others) > 0 {
		fmt.Fprint(output, "\nTables that may be damaged if they are restored or copied (CREATE TABLE ... LIKE) from one that release 23a1ea9f altered:\n", strings.Join(others, ""))
	}
	if len(altered) > 0 {
		fmt.Fprint(output, "\nAltered tables that release 23a1ea9f may have damaged:\n", strings.Join(altered, ""))
	}
	if len(altered)+len(others) > 0 {
		fmt.Fprintln(output, "  Next step: compare the keys with those that you declared, and a SET that was a number with a backup")
	}
}
