package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/operator/admin"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Enable the formats and features of this version",
		Long: `Enable the formats and features of this version, once every node runs it.

This cannot be undone: binaries of the previous release can then neither open a data directory nor connect.`,
		Example: "  rangefill cluster finalize-upgrade --dir /tmp/shop",
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for the nodes")
	return makeClientCommand(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		suspectTables, err := client.ListSuspectTables(ctx)
		if err != nil {
			return err
		}
		err = client.FinalizeUpgrade(ctx)
		// An attempt that has timed out may have raised the version, after which no call has the list.
		if err == nil || ctx.Err() != nil {
			printSuspectTables(command.ErrOrStderr(), suspectTables, true)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The cluster version is %d.\n", client.Meta.Gate.GetVersion())
		return nil
	})
}
