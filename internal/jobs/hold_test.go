package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func TestBlockedVerificationReleasesItsSnapshot(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		table := cluster.buildIndexAndStop("by_value")
		cluster.startNamedWorker("blocked", blockedScanTransport{cluster}, 2, sizing.Options{})
		_, err := cluster.jobs.SubmitJob(t.Context(), table, &pb.Job{Kind: pb.JobKind_JOB_KIND_INDEX_VERIFY, Indexes: table.Indexes})
		require.NoError(t, err)
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(100 * time.Second)
			holds, _, err := cluster.metadata.List(t.Context(), metakv.ReaderHoldPrefix)
			require.NoError(t, err)
			require.Len(t, holds, expectedCount)
		}
	})
}
