package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/operator/admin"
	"rangefill/internal/tools/churn"
	"rangefill/internal/tools/workload"
)

func newChurnCommand() *cobra.Command {
	var options churn.Options
	var duration time.Duration
	var shard workload.Shard
	command := makeClientCommand(&cobra.Command{
		Use:     "churn --rate OPS_PER_SECOND",
		Short:   "Split, merge and move ranges and transfer leaders at random",
		Long:    "Split, merge and move ranges and transfer leaders at random, on table and index ranges, until stopped.",
		Example: "  rangefill churn --dir /tmp/shop --rate 50 --duration 30s",
		PreRunE: func(*cobra.Command, []string) error {
			if options.Rate <= 0 {
				return fmt.Errorf("--rate=%g must be positive", options.Rate)
			}
			return nil
		},
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		ctx := command.Context()
		if duration > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, duration)
			defer cancel()
		}
		command.PrintErrf("Churning at %g operations/s (seed %d).\n", options.Rate, options.Seed)
		options.ShardIndex, options.ShardCount = shard.Index, shard.Count
		counts, err := churn.Run(ctx, client.Meta, options)
		if err != nil && ctx.Err() == nil {
			return err
		}
		return printReport(command, counts, func(output io.Writer) { fmt.Fprintln(output, counts) })
	})
	command.Flags().Float64Var(&options.Rate, "rate", 0, "operations per second")
	command.Flags().DurationVar(&duration, "duration", 0, "how long to run (default: until interrupted)")
	command.Flags().Var(&shard, "shard", "churn one part of the ranges, such as 2/8")
	addSeedFlag(command, &options.Seed)
	return addJSONFlag(command)
}
