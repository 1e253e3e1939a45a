package main

import (
	"context"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs"
)

func newWorkerCommand() *cobra.Command {
	var options jobs.Options
	command := makeNodeCommand(&cobra.Command{
		Use:   "worker",
		Short: "Run a worker: index builds and verification",
		Long:  "Run a worker. It keeps no durable state. One worker is also elected the owner, which plans builds.",
		Example: `  rangefill worker --certs-dir /etc/rangefill/certs \
    --listen 10.0.0.7:7420 --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400`,
	}, "127.0.0.1:0", func(ctx context.Context, environment *node.Environment) error {
		return jobs.Run(ctx, environment, options)
	})
	flags := command.Flags()
	addByteSizeFlag(command, &options.MemoryBytes, "memory-bytes", "memory budget (default 1GiB, at most 3/4 of the available memory)")
	flags.IntVar(&options.SlotCount, "slots", 0, "subtasks that run at once (default: from the cores and the memory budget)")
	flags.Uint64Var(&options.CheckpointRowLimit, "checkpoint-rows", 0, "most rows between two checkpoints (default: 4 million, and up to 16 million in a very large table)")
	flags.Uint64Var(&options.SubtaskRowCount, "subtask-rows", 0, "rows per subtask (default: from the table and the workers)")
	flags.IntVar(&options.MaxMergeWidth, "merge-width", 0, "most runs that one merge reads (default: from the table)")
	flags.IntVar(&options.RunCopyCount, "run-copies", 2, "2 = two copies of each sorted run; 1 = one unsynced copy, whose rows are scanned again if its store dies")
	flags.IntVar(&options.StripeCount, "run-stripes", 0, "files into which each sorted run is cut (default: half the square root of the number of stores)")
	flags.BoolVar(&options.AvoidsLocalScans, "no-local-scans", false, "divide scans by keys, not by the hosts of the replicas, even if workers run on the stores' hosts")
	flags.StringVar(&options.ForwardingMode, "forward-uploads", "auto", "send a file to one store, which forwards its other copies: always, never, or auto = if the stores' hosts outnumber the workers")
	return command
}
