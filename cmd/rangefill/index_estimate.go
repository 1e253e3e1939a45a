package main

import (
	"errors"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/gateway/ddl"
	"rangefill/internal/jobs"
	"rangefill/internal/operator/admin"
	"rangefill/internal/rpc/pb"
)

func newIndexEstimateCommand() *cobra.Command {
	var isUnique bool
	command := makeClientCommand(&cobra.Command{
		Use:   "estimate DB.TABLE KEY_PART[,KEY_PART...]",
		Short: "Estimate the duration and the space of a build before starting it",
		Long: `Estimate the duration, the index size and the temporary space of a build from a sample of the table.
The key parts are those of CREATE INDEX, such as 'title(20), id DESC, (LOWER(email))'.
The exit status is 1 if the build would not fit.`,
		Example: "  rangefill index estimate --dir /tmp/shop shop.orders customer_id,created_at",
		Args:    cobra.MinimumNArgs(2),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		table, err := client.GetTable(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		index, err := ddl.ParseIndex(command.Context(), table.Table, strings.ReplaceAll(strings.Join(arguments[1:], "\n,"), ",\n,", ","))
		if err != nil {
			return err
		}
		index.IsUnique = isUnique
		estimate, err := jobs.EstimateBuild(command.Context(), client.Meta, table.Table, []*pb.Index{index})
		if err != nil {
			return err
		}
		err = printReport(command, estimate, func(output io.Writer) {
			printRow(output, "Rows", formatCount(estimate.RowCount))
			printRow(output, "Duration", formatSeconds(estimate.DurationSeconds)+" on an idle cluster")
			printRow(output, "Index size", humanize.IBytes(estimate.IndexBytes)+" per replica")
			printRow(output, "Temporary space", humanize.IBytes(estimate.TemporaryBytes))
			printRow(output, "Required in total", humanize.IBytes(estimate.RequiredBytes))
			printRow(output, "Available", humanize.IBytes(estimate.AvailableBytes))
			if estimate.OtherBuildBytes > 0 {
				printRow(output, "Required by other builds", humanize.IBytes(estimate.OtherBuildBytes))
			}
		})
		if err == nil && !estimate.HasEnoughSpace {
			return errors.New("the build would be refused for lack of space; add stores or free disk space")
		}
		return err
	})
	command.Flags().BoolVar(&isUnique, "unique", false, "include the validation of a UNIQUE index")
	return addJSONFlag(command)
}
