package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"rangefill/internal/jobs/restore"
	"rangefill/internal/operator/admin"
	"rangefill/internal/rpc/pb"
)

type restoreReport struct {
	Name       string `json:"name"`
	TableCount uint32 `json:"table_count"`
	RowCount   uint64 `json:"row_count"`
	// HasOtherAccounts means that the cluster has kept its accounts instead of those of the backup.
	HasOtherAccounts bool    `json:"has_other_accounts"`
	Seconds          float64 `json:"seconds"`
}

// parseTableFlag returns nil if the flag is not set.
func parseTableFlag(command *cobra.Command, flagName string) (*pb.TableName, error) {
	const maxNameLength = 64
	flag := command.Flags().Lookup(flagName)
	if !flag.Changed {
		return nil, nil
	}
	database, name, _ := strings.Cut(flag.Value.String(), ".")
	if database == "" || name == "" || strings.HasSuffix(name, " ") || escapeText(name) != name || len([]rune(name)) > maxNameLength {
		return nil, newUsageError("--%s=%q (expected DATABASE.TABLE, with a table name of 1 to %d characters)", flagName, flag.Value, maxNameLength)
	}
	return &pb.TableName{Database: database, Name: name}, nil
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from URL [--table DB.TABLE [--as DB.TABLE]]",
		Short: "Restore a backup into an empty cluster, or one table into any cluster",
		Long: `Restore a backup into a cluster without tables, or one table into any cluster.

A restore replaces nothing, and publishes nothing unless all its files are intact.
It is a job; see 'rangefill job'. An interrupt cancels it.`,
		Example: `  rangefill backup restore --dir /tmp/new --from file:///mnt/backups/shop
  rangefill backup restore --dir /tmp/shop --from s3://backups/shop --table shop.orders --as shop.old_orders`,
	}
	collection, name := addCollectionFlag(command, "from"), addBackupNameFlag(command)
	command.Flags().String("table", "", "the only `DB.TABLE` to restore")
	command.Flags().String("as", "", "another `DB.TABLE` under which to create it")
	return addJSONFlag(makeClientCommand(command, func(command *cobra.Command, client *admin.Client, _ []string) (err error) {
		details := &pb.RestoreDetails{Url: collection.URL, Name: *name}
		if details.SourceTable, err = parseTableFlag(command, "table"); err != nil {
			return err
		}
		if details.TargetTable, err = parseTableFlag(command, "as"); err != nil {
			return err
		}
		if details.TargetTable != nil && details.SourceTable == nil {
			return newUsageError("--as requires --table")
		}
		final, seconds, err := runBackupJob(command, client, restore.MakeJob(details))
		if err != nil {
			return err
		}
		details = final.GetRestore()
		suspectTables, err := client.ListRestoredSuspects(command.Context(), details)
		if err != nil {
			return fmt.Errorf("list the tables, whose restore has succeeded: %w", err)
		}
		defer printSuspectTables(command.ErrOrStderr(), suspectTables, true)
		report := restoreReport{
			Name: details.Name, TableCount: details.PublishedTableCount, RowCount: final.Counters.IngestedEntryCount, HasOtherAccounts: details.HasOtherAccounts, Seconds: seconds,
		}
		return printReport(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "Restored %s rows of %d tables from backup %s in %s.\n", formatCount(report.RowCount), report.TableCount, report.Name, formatSeconds(seconds))
			if details.SourceTable != nil {
				fmt.Fprintln(output, "--table restores no foreign keys. If the table had any, add them with ALTER TABLE.")
			}
			if report.HasOtherAccounts {
				fmt.Fprintln(output, "The accounts were not restored, because the cluster has its own.")
			}
		})
	}))
}

func newBackupRetainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retain --table DB.TABLE --for DURATION",
		Short: "Set how far back AS OF TIMESTAMP can read a table",
		Long: `Set how far back AS OF TIMESTAMP can read a table, also after its DROP or TRUNCATE.

The stores keep every row version of that period. 0 returns to the meta nodes' --gc-retention.
For a dropped table, the retention can only be lowered, which frees its space.`,
		Example: "  rangefill backup retain --dir /tmp/shop --table shop.orders --for 24h",
	}
	command.Flags().String("table", "", "`DB.TABLE` to retain")
	retention := command.Flags().Duration("for", 0, "the retention, at most 720h")
	requireFlags(command, "table", "for")
	return makeClientCommand(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		table, err := parseTableFlag(command, "table")
		if err != nil {
			return err
		}
		return client.Catalog.SetRetention(command.Context(), table.Database, table.Name, *retention)
	})
}
