package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

func (cluster *fakeCluster) setUsableBytes(storeID uint64, zone string, usableBytes uint64) {
	const capacityBytes = 2 << 30
	cluster.updateStore(storeID, func(status *pb.StoreStatus) {
		status.Store.Zone = zone
		status.Statistics = &pb.StoreStatistics{CapacityBytes: capacityBytes, AvailableBytes: pb.ComputeReserveBytes(capacityBytes) + usableBytes}
	})
}

func TestSpaceCheckAccountsForZones(t *testing.T) {
	runWithCluster(t, 5000, func(t *testing.T, cluster *fakeCluster) {
		// Each letter is the zone of one store. Those in zone "a" have no usable space.
		for zones, expected := range map[string]bool{"abbcc": false, "abbbb": false, "abbcd": true, "bbbbb": true, "bbbbc": true} {
			for index, zone := range zones {
				usableBytes := uint64(1 << 30)
				if zone == 'a' {
					usableBytes = 0
				}
				cluster.setUsableBytes(uint64(index+1), string(zone), usableBytes)
			}
			assert.Equal(t, expected, cluster.estimateBuild(2).HasEnoughSpace, zones)
		}
	})
}

func TestSpaceCheckAccountsForOtherBuilds(t *testing.T) {
	for name, testCase := range map[string]struct {
		// progress is that of the first build when the second is submitted.
		progress       float64
		expectedStates []string
	}{
		"simultaneous":    {0, []string{"public", "rolled_back"}},
		"scanning":        {0.1, []string{"public", "rolled_back"}},
		"nearly finished": {0.85, []string{"public", "public"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 10_000, func(t *testing.T, cluster *fakeCluster) {
				requiredBytes := cluster.estimateBuild(2).RequiredBytes
				for storeID := uint64(1); storeID <= fakeStoreCount; storeID++ {
					cluster.setUsableBytes(storeID, "", requiredBytes*3/2/fakeStoreCount)
				}
				cluster.writeDelay = time.Second
				jobIDs := []uint64{cluster.submitBuild("first")}
				cluster.startWorker(1, sizing.Options{CheckpointRowLimit: 1000})
				cluster.waitForStatus(jobIDs[0], func(status *queue.JobStatus) bool { return status.Progress >= testCase.progress })
				var states []string
				for _, jobID := range append(jobIDs, cluster.submitBuild("second")) {
					states = append(states, cluster.waitForStatus(jobID, (*queue.JobStatus).IsFinished).State)
				}
				require.ElementsMatch(t, testCase.expectedStates, states)
			})
		})
	}
}
