package jobs

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func (cluster *fakeCluster) estimateBuild(runCopyCount int) *sizing.Estimate {
	registration, err := Options{MemoryBytes: 104 << 20, SlotCount: 1, RunCopyCount: runCopyCount}.makeRegistration("worker")
	require.NoError(cluster.t, err)
	estimate, err := sizing.EstimateBuild(cluster.t.Context(), kvclient.New(concurrency.System, cluster), cluster.table,
		[]*pb.Index{{Parts: []*pb.KeyPart{{ColumnIndex: 1}}}}, sizing.Resources{Workers: []*pb.WorkerRegistration{registration}, Stores: cluster.stores})
	require.NoError(cluster.t, err)
	return estimate
}

func TestEstimateUsesTheRunCopyCountOfTheWorkers(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		copyBytes := cluster.estimateBuild(1).TemporaryBytes
		assert.Positive(t, copyBytes)
		assert.Equal(t, 2*copyBytes, cluster.estimateBuild(2).TemporaryBytes)
	})
}

func TestEstimateOfAKeyThatAscendsWithThePrimaryKey(t *testing.T) {
	runWithCluster(t, 700_000, func(t *testing.T, cluster *fakeCluster) {
		cluster.getValue = func(id int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(id/50)) }
		estimate := cluster.estimateBuild(2)
		cluster.startWorker(1, sizing.Options{})
		cluster.waitForPublic(cluster.submitBuild("by_value"))
		assert.InEpsilon(t, cluster.segmentBytes, estimate.IndexBytes, 0.1)
	})
}
