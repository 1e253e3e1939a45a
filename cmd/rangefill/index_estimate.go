package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/admin"
	"rangefill/internal/backfill"
	"rangefill/internal/rpc/pb"
)

var keyPartPattern = regexp.MustCompile(`^\s*(.*?)\s*(?:\((\d{1,5})\))?\s*$`)

func newIndexEstimateCommand() *cobra.Command {
	index := &pb.Index{Name: "estimate"}
	command := makeClientCommand(&cobra.Command{
		Use:   "estimate DB.TABLE COLUMN[,COLUMN...]",
		Short: "Estimate the duration and the space of a build before starting it",
		Long: `Estimate the duration, the index size and the temporary space of a build from a sample of the table.
A column may have a prefix length, as in title(20). The exit status is 1 if the build would not fit.`,
		Example: "  rangefill index estimate --dir /tmp/shop shop.orders customer_id,created_at",
		Args:    cobra.MinimumNArgs(2),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		table, err := client.GetTable(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if index.Parts, err = parseKeyParts(table.Table, arguments[1:]); err != nil {
			return err
		}
		estimate, err := backfill.EstimateBuild(command.Context(), client.Meta, table.Table, []*pb.Index{index})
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
		})
		if err == nil && !estimate.HasEnoughSpace {
			return errors.New("the build would be refused for lack of space; add stores or free disk space")
		}
		return err
	})
	command.Flags().BoolVar(&index.IsUnique, "unique", false, "include the validation of a UNIQUE index")
	return addJSONFlag(command)
}

func parseKeyParts(table *pb.Table, arguments []string) ([]*pb.KeyPart, error) {
	var columnNames []string
	for _, column := range table.Columns {
		if !column.IsHidden {
			columnNames = append(columnNames, column.Name)
		}
	}
	var parts []*pb.KeyPart
	for _, text := range strings.FieldsFunc(strings.Join(arguments, ","), func(character rune) bool { return character == ',' || character == '\n' }) {
		match := keyPartPattern.FindStringSubmatch(text)
		columnIndex := slices.IndexFunc(table.Columns, func(column *pb.Column) bool { return strings.EqualFold(column.Name, match[1]) })
		if columnIndex < 0 {
			return nil, fmt.Errorf("table %s.%s has no column %q; its columns are %q", table.Database, table.Name, match[1], columnNames)
		}
		prefixLength, _ := strconv.Atoi(match[2]) // 0 if absent.
		parts = append(parts, &pb.KeyPart{ColumnIndex: uint32(columnIndex), PrefixLength: uint32(prefixLength)})
	}
	if len(parts) == 0 {
		return nil, newUsageError("expected at least one column")
	}
	return parts, nil
}
