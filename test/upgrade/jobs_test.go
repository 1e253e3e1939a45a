package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/reflect/protoreflect"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// The jobs of each version are continued by a worker of the other.
func TestJobsResumeAcrossVersions(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	previous := startVersion(t, "", clustertest.BuildPreviousRelease(t))
	current := startVersion(t, previous.Directory, clustertest.BuildBinary(t))
	previous.requireSuccess(t, fmt.Sprint("workload init --rows ", rowCount))
	ctx, meta := t.Context(), clustertest.ConnectMeta(t, current.Cluster)
	jobs := queue.NewClient(concurrency.System, meta.KV)
	waitForNewestJob := func(kind string, isSatisfied func(*queue.JobStatus) bool) (newest *queue.JobStatus) {
		require.Eventually(t, func() bool {
			statuses, _ := jobs.ListAllStatuses(ctx)
			if len(statuses) == 0 {
				return false
			}
			newest = statuses[len(statuses)-1]
			return newest.Kind == kind && isSatisfied(newest)
		}, progressTimeout, pollInterval)
		return newest
	}
	var statements errgroup.Group
	startStatement := func(statement string) {
		database := clustertest.OpenDatabase(t, current.Cluster)
		statements.Go(func() error {
			_, err := database.ExecContext(ctx, statement)
			return err
		})
	}
	for _, versions := range [][2]versionedCluster{{previous, current}, {current, previous}} {
		starter, successor := versions[0], versions[1]
		require.NoError(t, starter.RestartNode(ctx, "gateway-1"))
		require.NoError(t, jobs.SetRowLimit(ctx, 200))
		startStatement("CREATE UNIQUE INDEX resumed ON shop.orders (customer_id, id)")
		waitForNewestJob("index_build", func(job *queue.JobStatus) bool { return job.RowsScanned > 0 })
		require.NoError(t, successor.RestartNode(ctx, "worker-1"))
		require.NoError(t, jobs.SetRowLimit(ctx, 0))
		require.NoError(t, statements.Wait())
		build := waitForNewestJob("index_build", (*queue.JobStatus).IsFinished)
		require.Equal(t, []uint64{rowCount, rowCount, 0}, []uint64{build.RowsScanned, build.RowsIngested, build.RowsRescanned})
		previous.requireSuccess(t, "index verify shop.orders resumed")
		current.requireSuccess(t, "index verify shop.orders resumed")

		// A lease on the version with the public index stops the drop after its first step.
		require.NoError(t, starter.RestartNode(ctx, "worker-1"))
		transaction, err := clustertest.OpenDatabase(t, current.Cluster).BeginTx(ctx, nil)
		require.NoError(t, err)
		_, err = transaction.ExecContext(ctx, "UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id = 1")
		require.NoError(t, err)
		startStatement("DROP INDEX resumed ON shop.orders")
		waitForNewestJob("index_drop", func(job *queue.JobStatus) bool { return job.Phase == "finalize" && job.State == "running" })
		require.NoError(t, successor.RestartNode(ctx, "worker-1"))
		require.NoError(t, transaction.Rollback())
		require.NoError(t, statements.Wait())
		require.Equal(t, "succeeded", waitForNewestJob("index_drop", (*queue.JobStatus).IsFinished).State)
	}

	// The previous release has no field above these numbers.
	records, _, err := meta.KV.List(ctx, "job-history/")
	require.NoError(t, err)
	require.Len(t, records, 8)
	for _, record := range records {
		job := &pb.Job{}
		require.NoError(t, job.UnmarshalVT(record.Value))
		for maxNumber, message := range map[protoreflect.FieldNumber]protoreflect.Message{73: job.ProtoReflect(), 60: job.Plan.ProtoReflect()} {
			for field := range message.Range {
				require.LessOrEqual(t, field.Number(), maxNumber, field.FullName())
			}
		}
	}
}
