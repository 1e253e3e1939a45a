package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/cluster/verify"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/operator/admin"
)

func newRangeCommand() *cobra.Command {
	return newParentCommand("range", "List, split, move, check and recover ranges",
		newRangeListCommand(), newRangeSplitCommand(), newRangeMoveCommand(), newRangeCheckCommand(), newRangeRecoverCommand())
}

// keyspaceFlags select the ranges of a table's rows or of an index.
type keyspaceFlags struct{ table, index string }

func (flags *keyspaceFlags) addTo(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&flags.table, "table", "", "select the rows of `DB.TABLE`")
	command.Flags().StringVar(&flags.index, "index", "", "select this index instead of the rows")
	return addJSONFlag(command)
}

func newRangeListCommand() *cobra.Command {
	var selection keyspaceFlags
	return selection.addTo(makeClientCommand(&cobra.Command{
		Use:   "list [--table DB.TABLE [--index INDEX]]",
		Short: "List ranges with their epochs, replicas and sizes",
		Example: `  rangefill range list --dir /tmp/shop
  rangefill range list --dir /tmp/shop --table shop.orders --index idx_customer --json`,
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		ranges, err := client.ListRanges(command.Context(), selection.table, selection.index)
		if err != nil {
			return err
		}
		return printReport(command, ranges, func(output io.Writer) {
			printRow(output, "ID", "TABLE", "INDEX", "EPOCH", "REPLICAS", "LEADER", "SIZE", "ROWS", "START KEY")
			for _, status := range ranges {
				printRow(output, status.ID, status.Table, status.Index, status.Epoch, strings.Join(status.Replicas, ","), status.Leader,
					humanize.IBytes(status.SizeBytes), formatCount(status.RowCount), fmt.Sprintf("%.48s", status.StartKey))
			}
		})
	}))
}

func newRangeSplitCommand() *cobra.Command {
	var selection keyspaceFlags
	var count int
	command := selection.addTo(makeClientCommand(&cobra.Command{
		Use:     "split --table DB.TABLE --count N",
		Short:   "Split a loaded table into N ranges and scatter them",
		Example: "  rangefill range split --dir /tmp/shop --table shop.orders --count 200",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if count < 1 || selection.table == "" {
			return newUsageError("--table must be set and --count must be at least 1")
		}
		keyspaces, err := client.FindKeyspaces(command.Context(), selection.table, selection.index)
		if err != nil {
			return err
		}
		rangeCount, err := rangeadmin.New(client.Meta).SplitKeyspace(command.Context(), keyspaces[0].ID, count)
		if err != nil {
			return err
		}
		return printReport(command, map[string]int{"range_count": rangeCount}, func(output io.Writer) {
			printRow(output, fmt.Sprintf("%s has %s ranges.", strings.TrimSpace(selection.table+" "+selection.index), formatCount(rangeCount)))
		})
	}))
	command.Flags().IntVar(&count, "count", 0, "number of ranges")
	return command
}

func newRangeMoveCommand() *cobra.Command {
	var storeNames []string
	command := makeClientCommand(&cobra.Command{
		Use:     "move ID --to STORE,STORE,STORE",
		Short:   "Move a range's replicas to the named stores",
		Example: "  rangefill range move --dir /tmp/shop 7 --to store-1,store-2,store-4",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		rangeID, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return newUsageError("range ID %q must be a number from `rangefill range list`", arguments[0])
		}
		if len(storeNames) != 3 || len(slices.Compact(slices.Sorted(slices.Values(storeNames)))) != 3 {
			return newUsageError("--to=%q must name three different stores", storeNames)
		}
		storeIDs, err := client.FindStoreIDs(command.Context(), storeNames)
		if err != nil {
			return err
		}
		if err := rangeadmin.New(client.Meta).MoveRange(command.Context(), rangeID, storeIDs); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Range %d is on %s.\n", rangeID, strings.Join(storeNames, ", "))
		return err
	})
	command.Flags().StringSliceVar(&storeNames, "to", nil, "names of the stores that hold the replicas afterwards")
	requireFlags(command, "to")
	return command
}

func newRangeCheckCommand() *cobra.Command {
	var selection keyspaceFlags
	return selection.addTo(makeClientCommand(&cobra.Command{
		Use:     "check [--table DB.TABLE [--index INDEX]]",
		Short:   "Compare the contents of every range's replicas",
		Long:    "Compare the replicas of every range at one snapshot. The exit status is 1 if two differ or one cannot be read.",
		Example: "  rangefill range check --dir /tmp/shop",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		var keyspaceIDs []uint32
		if selection != (keyspaceFlags{}) {
			keyspaces, err := client.FindKeyspaces(command.Context(), selection.table, selection.index)
			if err != nil {
				return err
			}
			for _, keyspace := range keyspaces {
				keyspaceIDs = append(keyspaceIDs, keyspace.ID)
			}
		}
		report, err := verify.CheckReplicas(command.Context(), client.Meta, keyspaceIDs...)
		if err != nil {
			return err
		}
		err = printReport(command, report, func(output io.Writer) {
			for _, checksums := range slices.Concat(report.MismatchedRanges, report.IncompleteRanges) {
				for _, replica := range checksums.Replicas {
					fmt.Fprintf(output, "range %d\tstore id %d\t%d rows\tchecksum %016x\t%s\n", checksums.RangeID, replica.StoreID, replica.RowCount, replica.Checksum, escapeText(replica.Error))
				}
			}
			fmt.Fprintf(output, "Compared %s replicas of %s ranges.\n", formatCount(report.ReplicaCount), formatCount(report.RangeCount))
		})
		if err == nil && len(report.MismatchedRanges)+len(report.IncompleteRanges) > 0 {
			return fmt.Errorf("%d ranges have replicas that differ, and %d have a replica that could not be read", len(report.MismatchedRanges), len(report.IncompleteRanges))
		}
		return err
	}))
}
