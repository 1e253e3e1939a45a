package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/jobs/backup"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/importer"
	"rangefill/internal/rpc/pb"
)

const snapshotTimeLayout = "2006-01-02 15:04:05.000 MST"

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup", Short: "Back up and restore a running cluster, and retain past snapshots"}
	command.AddCommand(newBackupCreateCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(), newBackupRetainCommand())
	return command
}

// addCollectionFlag adds the required flag with the URL of the backups.
func addCollectionFlag(command *cobra.Command, name string) *backupformat.Collection {
	collection := new(backupformat.Collection)
	command.Flags().StringVar(&collection.URL, name, "", "`URL` of the backups: file:///PATH or s3://BUCKET/PREFIX")
	requireFlags(command, name)
	command.Args = cobra.NoArgs
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		return collection.ValidateURL()
	}
	return collection
}

// runBackupJob shows the progress of a backup or a restore.
func runBackupJob(command *cobra.Command, client *admin.Client, job *pb.Job) (final *pb.Job, seconds float64, err error) {
	startTime, progress := time.Now(), new(importer.Progress)
	defer startImportProgress(command.Context(), command.ErrOrStderr(), client.Jobs, progress)()
	final, err = client.RunBackupJob(command.Context(), job, progress.JobID.Store)
	return final, time.Since(startTime).Seconds(), err
}

type backupReport struct {
	Name          string    `json:"name"`
	SnapshotTime  time.Time `json:"snapshot_time"`
	IsIncremental bool      `json:"is_incremental"`
	TableCount    uint32    `json:"table_count"`
	RowCount      uint64    `json:"row_count"`
	WrittenBytes  uint64    `json:"written_bytes"`
	Seconds       float64   `json:"seconds"`
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --to URL",
		Short: "Back up all tables and accounts at one snapshot",
		Long: `Back up all tables and accounts at one snapshot, while the cluster serves.

The workers write the files, so they must share a file:// directory or have S3 credentials.
The backup is a job; see 'rangefill job'. An interrupt cancels it.`,
		Example: `  rangefill backup create --dir /tmp/shop --to file:///mnt/backups/shop
  rangefill backup create --join meta-1:7000 --certs-dir certs --to s3://backups/shop --incremental`,
	}
	collection := addCollectionFlag(command, "to")
	isIncremental := command.Flags().Bool("incremental", false, "write only the key spans that differ from the newest backup at the URL")
	return addJSONFlag(makeClientCommand(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		final, seconds, err := runBackupJob(command, client, backup.MakeJob(collection.URL, *isIncremental))
		if err != nil {
			return err
		}
		details := final.GetBackup()
		report := backupReport{
			Name: details.Name, SnapshotTime: backupformat.GetSnapshotTime(details.Timestamp, details.SnapshotUnixMicroseconds), IsIncremental: details.IsIncremental,
			TableCount: details.TableCount, RowCount: final.Counters.ScannedRowCount, WrittenBytes: details.WrittenBytes, Seconds: seconds,
		}
		return printReport(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "Backup %s holds %s rows of %d tables as of %s. Wrote %s in %s.\n", report.Name,
				formatCount(report.RowCount), report.TableCount, report.SnapshotTime.Format(snapshotTimeLayout), humanize.Bytes(report.WrittenBytes), formatSeconds(seconds))
		})
	}))
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list --from URL", Short: "List the backups at a URL, oldest first; needs no cluster",
		Example: "  rangefill backup list --from file:///mnt/backups/shop",
	}
	collection := addCollectionFlag(command, "from")
	command.RunE = func(command *cobra.Command, _ []string) error {
		summaries, err := collection.ListBackups(command.Context())
		if err != nil {
			return err
		}
		return printReport(command, summaries, func(output io.Writer) {
			printRow(output, "NAME", "SNAPSHOT", "TABLES", "ROWS", "SIZE", "WRITTEN", "PREVIOUS")
			for _, summary := range summaries {
				if len(summary.Errors) > 0 {
					printRow(output, summary.Name, summary.Errors[0])
					continue
				}
				printRow(output, summary.Name, summary.SnapshotTime.Format(snapshotTimeLayout), len(summary.Tables),
					formatCount(summary.RowCount), humanize.Bytes(summary.SizeBytes), humanize.Bytes(summary.WrittenBytes), summary.PreviousName)
			}
		})
	}
	return addJSONFlag(command)
}

func addBackupNameFlag(command *cobra.Command) *string {
	return command.Flags().String("backup", "", "`NAME` from 'backup list' (default: the newest)")
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify --from URL", Short: "Check every file of a backup; needs no cluster",
		Example: "  rangefill backup verify --from s3://backups/shop",
	}
	collection, name := addCollectionFlag(command, "from"), addBackupNameFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		summary, err := collection.VerifyBackup(command.Context(), *name)
		if err != nil {
			return err
		}
		if len(summary.Errors) > 0 {
			err = fmt.Errorf("backup %s cannot be restored:\n  %s", summary.Name, strings.Join(summary.Errors, "\n  "))
		}
		return errors.Join(err, printReport(command, summary, func(output io.Writer) {
			if err == nil {
				fmt.Fprintf(output, "Backup %s is intact: %s rows of %d tables.\n", summary.Name, formatCount(summary.RowCount), len(summary.Tables))
			}
		}))
	}
	return addJSONFlag(command)
}
