package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/node"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/meta"
	"rangefill/internal/operator/admin"
	"rangefill/internal/rpc/pb"
)

const (
	verificationAdvice        = "No query reads an index, and a unique one admits no new value, until a worker has verified it; `rangefill cluster status` lists those that wait or have failed, and the rows that violate their table's definition."
	partialTransactionWarning = "A transaction that made a lost write may remain in part, also in other tables."
)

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
		err := client.AcceptOldDisks(command.Context(), names, func() {
			command.PrintErrln("Giving up the writes since the copies were taken, unless another replica has them.", partialTransactionWarning)
		}, func(name string, tables *pb.AcceptOldDiskResponse) {
			if names := tables.RewrittenTables; len(names) > 0 {
				command.PrintErrf("The copy of %s precedes a rewrite of these tables, so its rows stay as orphaned data. Unless other stores serve them, drop and restore them: %s.\n",
					escapeText(name), escapeText(strings.Join(names, ", ")))
			}
			if names := tables.IncompleteTables; len(names) > 0 {
				command.PrintErrf("The copy of %s was taken while a job filled these tables, so they may lack rows and are renamed. Rename one back if each of its ranges has a current store that ran when the job ended. Otherwise restore it, or export the orphaned rows from before a rewrite: %s.\n",
					escapeText(name), escapeText(strings.Join(names, ", ")))
			}
			if names := tables.AlteredTables; len(names) > 0 {
				command.PrintErrf("The copy of %s precedes an ALTER TABLE of these tables, so its rows may not fit their types and constraints: %s.\n",
					escapeText(name), escapeText(strings.Join(names, ", ")))
			}
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "The old data is accepted. If any other node ran before the copies were restored, stop all nodes and start them again.", verificationAdvice)
		return err
	})
}

func newAcceptOldMetaCommand() *cobra.Command {
	var trustsOldAccounts bool
	command := makeClientCommand(&cobra.Command{
		Use:   "accept-old-meta [--trust-old-accounts]",
		Short: "Continue with an old copy of the meta nodes' data, which loses data",
		Long: `Admit the running stores that are refused because they have seen a later state of the meta nodes.

Tables and indexes created after the copy was taken are lost; 'rangefill cluster export-keyspace' prints
their rows, and 'rangefill cluster delete-orphaned-data' frees their space. The other tables keep all their rows. Accounts, grants and settings return to their
state in the copy, so every user but root is locked until ALTER USER ... ACCOUNT UNLOCK. Use this only
if the current directories are gone and 'rangefill cluster status' names this command.`,
		Example: "  rangefill cluster accept-old-meta --dir /tmp/shop",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		differences, err := client.CompareOldMeta(command.Context())
		if err != nil {
			return err
		}
		command.PrintErrln("Giving up the new tables, renames, account changes and settings since the copy was taken.")
		printCatalogDifferences(command.ErrOrStderr(), differences)
		abandonedJobs, err := client.PrepareOldMeta(command.Context(), differences)
		for _, job := range abandonedJobs {
			command.PrintErrf("Cancelled job %d (%s of %s) without deleting its data or files; check whether it had succeeded.\n",
				job.Id, queue.FormatJobKind(job.Kind), escapeText(job.TableName))
		}
		var lockedUsers []string
		if err == nil && !trustsOldAccounts {
			// The acceptance lets the gateways serve.
			lockedUsers, err = accounts.LockRestoredUsers(command.Context(), client.Meta.KV)
		}
		if err == nil {
			err = client.AcceptOldMeta(command.Context())
		}
		if err != nil {
			return err
		}
		if trustsOldAccounts {
			command.PrintErrln("Dropped accounts, revoked privileges and replaced passwords are valid again until you repeat those statements.")
		} else if len(lockedUsers) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "These users are locked: %s.\nRepeat every later DROP USER, DROP ROLE, REVOKE and password change, then run ALTER USER ... ACCOUNT UNLOCK for each.\n",
				escapeText(strings.Join(lockedUsers, ", ")))
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "The old data is accepted, and its unfinished jobs are cancelled.", verificationAdvice)
		return err
	})
	command.Flags().BoolVar(&trustsOldAccounts, "trust-old-accounts", false, "lock no user, although access that was revoked since the copy is valid again")
	return command
}

func printCatalogDifferences(output io.Writer, differences *pb.AcceptOldMetaResponse) {
	if keyspaceIDs := differences.UnlistedKeyspaceIds; len(keyspaceIDs) > 0 {
		fmt.Fprintf(output, "No table or index will have these keyspace ids, whose data the stores keep: %v. `rangefill cluster export-keyspace` prints it.\n", keyspaceIDs)
	}
	if names := differences.RedefinedTables; len(names) > 0 {
		fmt.Fprintf(output, "These tables get the later definitions that the stores keep: %s.\n", escapeText(strings.Join(names, ", ")))
	}
	if names := differences.RevertedTables; len(names) > 0 {
		fmt.Fprintf(output, "The stores have no definition for a later ALTER TABLE of these tables, which is undone. Save the values of added columns with "+
			"`rangefill cluster export-keyspace` before any write to them: %s.\n", escapeText(strings.Join(names, ", ")))
	}
	if names := differences.DroppedForeignKeys; len(names) > 0 {
		fmt.Fprintf(output, "Dropping the foreign keys whose parent tables the copy lacks: %s.\n", escapeText(strings.Join(names, ", ")))
	}
	if names := differences.OrphanedTables; len(names) > 0 {
		fmt.Fprintf(output, "The stores have no definition for the current rows of these tables, which stay as orphaned data. Drop and restore them: %s.\n",
			escapeText(strings.Join(names, ", ")))
	}
	if names := differences.TemporaryTables; len(names) > 0 {
		fmt.Fprintf(output, "These tables hold the rows of a CREATE TABLE ... SELECT that may have succeeded, so rename or drop them: %s.\n", escapeText(strings.Join(names, ", ")))
	}
	if names := differences.DroppedIndexes; len(names) > 0 {
		fmt.Fprintf(output, "Dropping the indexes that were replaced or dropped since: %s.\n", escapeText(strings.Join(names, ", ")))
	}
	if names := differences.RequiredIndexes; len(names) > 0 {
		fmt.Fprintf(output, "Replacing these dropped indexes of AUTO_INCREMENT columns, which block writes until their jobs have finished: %s.\n", escapeText(strings.Join(names, ", ")))
	}
	if names := differences.DroppedTables; len(names) > 0 {
		fmt.Fprintf(output, "These tables were dropped since and have no data, so drop them again: %s.\n", escapeText(strings.Join(names, ", ")))
	}
}

func newExportKeyspaceCommand() *cobra.Command {
	var tableName string
	var isAmbiguityAccepted bool
	command := makeClientCommand(&cobra.Command{
		Use:   "export-keyspace KEYSPACE_ID [--as DB.TABLE [--accept-ambiguous-values]]",
		Short: "Print the rows of a keyspace, also of one whose definition is lost",
		Long: `Print one snapshot of a keyspace, such as an orphaned one that 'rangefill cluster delete-orphaned-data' lists.

Without a flag, print the key and the stored fields of each row in hexadecimal. With --as, print INSERT statements
for that table. Create it first with the lost table's CREATE TABLE and every later ALTER TABLE, since a row stores no types.
Run TRUNCATE wherever that table was truncated or imported, since both renumber the fields.
It prints nothing and fails if the values depend on a dropped, added or moved column that the rows cannot confirm.`,
		Example: "  rangefill cluster export-keyspace --dir /tmp/shop 17 --as shop.orders > orders.sql",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		keyspaceID, err := strconv.ParseUint(arguments[0], 10, 31)
		if err != nil {
			return newUsageError("KEYSPACE_ID=%q is not a keyspace id", arguments[0])
		}
		var table catalog.Table
		if tableName != "" {
			if table, err = client.GetTable(command.Context(), tableName); err != nil {
				return err
			}
		}
		output := bufio.NewWriter(command.OutOrStdout())
		err = client.ExportKeyspace(command.Context(), uint32(keyspaceID), table.Table, isAmbiguityAccepted, output)
		if errors.Is(err, admin.ErrAmbiguousExport) {
			return fmt.Errorf("%w; correct the table, or pass --accept-ambiguous-values and check the rows before you delete the keyspace", err)
		}
		return errors.Join(err, output.Flush())
	})
	command.Flags().StringVar(&tableName, "as", "", "table whose columns decode the rows")
	command.Flags().BoolVar(&isAmbiguityAccepted, "accept-ambiguous-values", false, "export although added, dropped or moved columns may be misread")
	return command
}

func newDeleteOrphanedDataCommand() *cobra.Command {
	var isLossAccepted bool
	command := makeClientCommand(&cobra.Command{
		Use:   "delete-orphaned-data [--accept-data-loss]",
		Short: "Delete the data that the stores hold and the meta nodes do not know",
		Long: `Without a flag, list the keyspaces that belong to no table or index and were never dropped, and change nothing.

The stores keep such data after 'rangefill cluster accept-old-meta', and 'rangefill cluster export-keyspace' prints it.
With --accept-data-loss, they delete it.`,
		Example: "  rangefill cluster delete-orphaned-data --dir /tmp/shop --accept-data-loss",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		keyspaceIDs, err := client.Meta.DeleteOrphanedKeyspaces(command.Context(), isLossAccepted)
		if err != nil {
			return err
		}
		verb := "hold"
		if isLossAccepted {
			verb = "are deleting"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The stores %s %s orphaned keyspaces: %v\n", verb, formatCount(len(keyspaceIDs)), keyspaceIDs)
		return err
	})
	command.Flags().BoolVar(&isLossAccepted, "accept-data-loss", false, "delete the keyspaces for good")
	return command
}

func newConfirmDiskCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "confirm-disk --data-dir DIR",
		Short: "State that a stopped node's disk is no copy, so that it need not wait for an absent peer",
		Long: `After a power failure, a store or a meta node cannot tell its disk from a recent copy, and waits for all its peers.
If one stays absent, stop each waiting node, run this on its machine as its user, and start it again.
A majority then serves, and the absent node can still return.

The confirmation covers one start before the next reboot. A node that finds its disk to be old or damaged ignores it.
Do not use this if the disk may have been restored since the cluster was last healthy: acknowledged writes could be lost.`,
		Example: "  rangefill cluster confirm-disk --data-dir /tmp/shop/data/store-1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := node.ConfirmDisk(dataDirectory); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "The disk is confirmed. Start its node now.")
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data directory of the store or meta node")
	requireFlags(command, "data-dir")
	return command
}

func newRecoverMetaCommand() *cobra.Command {
	var dataDirectory string
	var isLossAccepted bool
	command := &cobra.Command{
		Use:   "recover-meta --data-dir DIR --accept-data-loss",
		Short: "Continue from one surviving meta node, which may lose data",
		Long: `Make a stopped meta node the only member. Run this on its machine, and then start it as before.
The other meta nodes, with empty or old disks, join it when they start.

Schema changes that the survivor had not received are lost. Stores that have seen them then wait for
'rangefill cluster accept-old-meta'. Use this only if the data of the other meta nodes is gone for good.`,
		Example: "  rangefill cluster recover-meta --data-dir /tmp/shop/data/meta-1 --accept-data-loss",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isLossAccepted {
				return newUsageError("schema changes that only the other meta nodes received would be lost; pass --accept-data-loss to continue")
			}
			if err := meta.RecoverFromSurvivor(dataDirectory); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "This node is now the only member. Start it, then the other meta nodes, and check `rangefill cluster status`.")
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data directory of the surviving meta node")
	command.Flags().BoolVar(&isLossAccepted, "accept-data-loss", false, "give up whatever only the other meta nodes hold")
	requireFlags(command, "data-dir")
	return command
}

func newRangeRecoverCommand() *cobra.Command {
	var options admin.RecoveryOptions
	command := makeClientCommand(&cobra.Command{
		Use:   "recover [--accept-loss-of STORE,...]",
		Short: "Continue ranges without a quorum from a surviving replica, which may lose data",
		Long: `Without a flag, list the ranges that have no quorum of live stores, and change nothing.

With --accept-loss-of, give up the named dead stores for good. Every range that has no quorum without
them continues from its most recent surviving replica, and is then replicated again. Writes that the
survivor lacks are lost, so a transaction may be left in part and an index may differ from its table.
It changes nothing if a named store is alive, or if no live store has all keys of a range.`,
		Example: `  rangefill range recover --dir /tmp/shop
  rangefill range recover --dir /tmp/shop --accept-loss-of store-1,store-2`,
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if len(options.LostStoreNames) == 0 {
			plan, err := client.PlanRangeRecovery(command.Context())
			if err != nil {
				return err
			}
			return printReport(command, plan, func(output io.Writer) { printRecoveryPlan(output, plan) })
		}
		rangeCount, err := client.RecoverRanges(command.Context(), options, func(plan admin.RecoveryPlan) {
			command.PrintErrf("Giving up %s for good.\n", escapeText(strings.Join(options.LostStoreNames, ", ")))
			printLosses(command.ErrOrStderr(), plan)
		})
		if err != nil {
			return err
		}
		return printReport(command, map[string]int{"recovered_range_count": rangeCount}, func(output io.Writer) {
			fmt.Fprintf(output, "Recovered %s ranges. %s\n", formatCount(rangeCount), verificationAdvice)
		})
	})
	command.Flags().StringSliceVar(&options.LostStoreNames, "accept-loss-of", nil, "names of the dead stores whose data is gone for good")
	command.Flags().BoolVar(&options.SkipsUnrecoverable, "skip-unrecoverable", false, "also give up the ranges whose keys no live store has; they stay unavailable until their table or index is dropped")
	return addJSONFlag(command)
}

func printLosses(output io.Writer, plan admin.RecoveryPlan) {
	if len(plan.RecoverableKeyspaces) > 0 {
		fmt.Fprintf(output, "A recovery loses the writes that the surviving replicas lack in: %s.\n%s\n",
			escapeText(strings.Join(plan.RecoverableKeyspaces, ", ")), partialTransactionWarning)
	}
	if len(plan.UnrecoverableKeyspaces) > 0 {
		fmt.Fprintf(output, "No live store has part of: %s.\n", escapeText(strings.Join(plan.UnrecoverableKeyspaces, ", ")))
	}
}

func printRecoveryPlan(output io.Writer, plan admin.RecoveryPlan) {
	fmt.Fprintf(output, "%s ranges have no quorum but a surviving replica, and %s have no replica on a live store.\n",
		formatCount(len(plan.RecoverableRangeIDs)), formatCount(len(plan.UnrecoverableRangeIDs)))
	printLosses(output, plan)
	if len(plan.DeadStores) > 0 {
		fmt.Fprintf(output, "Start the dead stores if you can. To give up those that are gone for good, with every write that only they hold:\n"+
			"  rangefill range recover --accept-loss-of %s\n", escapeText(strings.Join(plan.DeadStores, ",")))
	}
}
