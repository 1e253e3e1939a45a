package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"rangefill/internal/admin"
)

const verificationAdvice = "Run `rangefill index verify` for every index, and rebuild those that fail."

func newAcceptOldDiskCommand() *cobra.Command {
	return makeClientCommand(&cobra.Command{
		Use:   "accept-old-disk NAME...",
		Short: "Let stores serve from old copies of their data directories, which loses data",
		Long: `Let running stores that are refused for an old data directory serve what that directory holds.

Writes made after the copies were taken are lost, unless another replica has them. Use this only if
the current directories are gone and 'rangefill cluster status' names this command.`,
		Example: "  rangefill cluster accept-old-disk --dir /tmp/shop store-1 store-2 store-3",
		Args:    cobra.MinimumNArgs(1),
	}, func(command *cobra.Command, client *admin.Client, names []string) error {
		for _, name := range names {
			if err := client.Meta.AcceptOldDisk(command.Context(), name); err != nil {
				return err
			}
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "The old data is accepted.", verificationAdvice)
		return err
	})
}

func newAcceptOldMetaCommand() *cobra.Command {
	return makeClientCommand(&cobra.Command{
		Use:   "accept-old-meta",
		Short: "Continue with an old copy of the meta nodes' data, which loses data",
		Long: `Admit the running stores that are refused because they have seen a later state of the meta nodes.

Tables and indexes created after the copy was taken are deleted. Accounts, grants and settings return
to their state in the copy. The other tables keep all their rows. Use this only if the current
directories are gone and 'rangefill cluster status' names this command.`,
		Example: "  rangefill cluster accept-old-meta --dir /tmp/shop",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if err := client.Meta.AcceptOldMeta(command.Context()); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "The old data is accepted. Restart every gateway and worker that ran before the meta nodes were restored.", verificationAdvice)
		return err
	})
}
