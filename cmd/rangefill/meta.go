package main

import (
	"context"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
	"rangefill/internal/meta"
)

func newMetaCommand() *cobra.Command {
	var options meta.Options
	command := makeNodeCommand(&cobra.Command{
		Use:   "meta",
		Short: "Run a meta node: catalog, job queue, timestamps and placement",
		Long: `Run a meta node. A cluster has three. --join lists all of them, this one included, and
they must be started together the first time.`,
		Example: `  rangefill meta --data-dir /var/lib/rangefill/meta --certs-dir /etc/rangefill/certs \
    --listen 10.0.0.1:7400 --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400`,
	}, "127.0.0.1:7400", func(ctx context.Context, environment *node.Environment) error {
		return meta.Run(ctx, environment, options)
	})
	addByteSizeFlag(command, &options.RangeMaxBytes, "range-max-bytes", "size above which a range is split (default 96MiB)")
	command.Flags().DurationVar(&options.RangeMergeDelay, "range-merge-delay", 0, "time for which a small range must be unchanged before it is merged (default 30s)")
	command.Flags().DurationVar(&options.StoreLostTimeout, "store-lost-timeout", 0, "time after which a dead store's replicas are replaced (default 5m)")
	command.Flags().DurationVar(&options.GCRetention, "gc-retention", 0, "time for which old row versions are kept (default 1m)")
	addByteSizeFlag(command, &options.DatabaseMaxBytes, "database-max-bytes", "limit on the size of the meta database file (default 8GiB)")
	return command
}
