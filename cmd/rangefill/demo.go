package main

import (
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

func newDemoCommand() *cobra.Command {
	return makeBenchCommand(&cobra.Command{
		Use:   "demo",
		Short: "Build an index under writes, churn and crashes, slowly enough to watch",
		Long: `Run the chaos benchmark at a size that fits two cores, with a row limit so that it can be watched.
Use 'rangefill bench' to measure speed.`,
		Example: "  rangefill demo",
	}, bench.Options{
		Scenario: bench.Chaos, Dataset: workload.Dataset{RowCount: 3_000_000}, RangeCount: 100,
		Cluster:   localcluster.Config{StoreCount: 4, WorkerCount: 3, GatewayCount: 1, LeaseTTL: 3 * time.Second},
		WriteRate: 200, ReadRate: 100, ChurnRate: 10, BaselineDuration: 3 * time.Second, RowLimit: 500_000,
	})
}
