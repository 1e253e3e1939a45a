package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
)

func newVersionCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  rangefill version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			report := map[string]string{"version": node.GetVersion(), "go_version": runtime.Version(), "platform": platform}
			return printReport(command, report, func(output io.Writer) {
				fmt.Fprintln(output, "rangefill", node.GetVersion(), runtime.Version(), platform)
			})
		},
	})
}
