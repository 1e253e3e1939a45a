package jobs

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// leaderlessCluster never answers the read that starts an election.
type leaderlessCluster struct {
	*fakeCluster
	readCount atomic.Int64
}

func (cluster *leaderlessCluster) ChecksumRanges(ctx context.Context, _ uint64, _ *pb.ChecksumRangesRequest) (*pb.ChecksumRangesResponse, error) {
	table, err := catalog.New(concurrency.System, cluster.metadata, cluster).GetTable(ctx, cluster.table.Database, cluster.table.Name)
	assert.NoError(cluster.t, err)
	assert.Empty(cluster.t, table.Indexes, "statements maintain the index before its elections")
	cluster.readCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestBuildUnderTrafficStartsElectionsButDoesNotDependOnThem(t *testing.T) {
	runWithCluster(t, 20_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.stores[0].Statistics = &pb.StoreStatistics{ForegroundP99Microseconds: 1000}
		leaderless := &leaderlessCluster{fakeCluster: cluster}
		cluster.startNamedWorker("worker", leaderless, 4, sizing.Options{SubtaskRowCount: 1000})
		cluster.waitForPublic(cluster.submitBuild("by_value"))
		require.EqualValues(t, 1, leaderless.readCount.Load())
	})
}
