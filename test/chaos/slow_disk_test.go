package chaos

import (
	"context"
	"errors"
	"testing"
	"time"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

func (cluster *testCluster) waitForStatistics(name, description string, isExpected func(*pb.StoreStatistics) bool) {
	cluster.waitUntil(name+" "+description, func(ctx context.Context) error {
		response, err := cluster.client.Meta.ListStores(ctx)
		for _, status := range response.GetStores() {
			if status.Store.Name == name {
				return expectTrue(isExpected(status.Statistics), "statistics={%v}", status.Statistics)
			}
		}
		return errors.Join(err, errors.New("the store is not listed"))
	})
}

// A sync takes about 400 ms on a disk that is limited to 20 operations per second.
func TestStoreWithSlowDiskLeadsNoRange(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	cluster.startLoad()
	hasLeaders := func(statistics *pb.StoreStatistics) bool {
		return !statistics.GetIsDiskSlow() && statistics.GetLeaderCount() > 0
	}
	cluster.waitForStatistics("store-2", "leads a range", hasLeaders)
	heal, faultTime := cluster.controllers["store-2"].addFault(func(state *faults.State) { state.Disk.SyncDelay = 400 * time.Millisecond }), time.Now()
	cluster.waitForStatistics("store-2", "has handed over its leaders", func(statistics *pb.StoreStatistics) bool {
		return statistics.GetIsDiskSlow() && statistics.GetLeaderCount() == 0
	})
	t.Logf("no leader is left %s after the fault", time.Since(faultTime).Round(10*time.Millisecond))
	cluster.startBuild(customerIndex).waitForPublic()
	heal()
	cluster.waitForStatistics("store-2", "leads a range again", hasLeaders)
	cluster.checkCluster(1)
}
