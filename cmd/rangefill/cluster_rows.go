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

func newVerifyRowsCommand() *cobra.Command {
	return makeClientCommand(&cobra.Command{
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
		violationCount, err := rowverify.VerifyTable(command.Context(), client.Meta, table.TableId, func(violation string) {
			fmt.Fprintln(command.OutOrStdout(), escapeText(violation))
		})
		if err != nil {
			return err
		} else if violationCount > 0 {
			return fmt.Errorf("table %s has violation_count=%d", table.GetQualifiedName(), violationCount)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Verified: the rows of %s satisfy its definition.\n", escapeText(table.GetQualifiedName()))
		return err
	})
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

func printSuspectTables(output io.Writer, tables []admin.SuspectTable) {
	if len(tables) == 0 {
		return
	}
	fmt.Fprintln(output, "\nAltered tables that release 23a1ea9f may have damaged:")
	for _, table := range tables {
		description := "keys: " + cmp.Or(strings.Join(table.Keys, ", "), "none")
		if len(table.SetColumns) > 0 {
			description += "; SET columns: " + strings.Join(table.SetColumns, ", ")
		}
		fmt.Fprintf(output, "  %s has %s\n", escapeText(table.Table), escapeText(description))
	}
	fmt.Fprintln(output, "  Next step: compare the keys with those that you declared, and a SET that was a number with a backup")
}
