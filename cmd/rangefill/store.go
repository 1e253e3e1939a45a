package main

import (
	"context"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
	"rangefill/internal/store"
)

func newStoreCommand() *cobra.Command {
	var options store.Options
	command := makeNodeCommand(&cobra.Command{
		Use:   "store",
		Short: "Run a store: replicas of ranges",
		Long:  "Run a store. A cluster needs at least three, because every range has three replicas.",
		Example: `  rangefill store --data-dir /var/lib/rangefill/store --certs-dir /etc/rangefill/certs \
    --listen 10.0.0.4:7410 --zone a --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400`,
	}, "127.0.0.1:7410", func(ctx context.Context, environment *node.Environment) error {
		return store.Run(ctx, environment, options)
	})
	addByteSizeFlag(command, &options.CacheBytes, "cache-bytes", "size of the block cache (default 256MiB, at most 1/8 of the available memory)")
	return command
}
