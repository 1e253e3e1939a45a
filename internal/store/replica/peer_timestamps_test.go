package replica

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

func TestOnlyProvedRestartServesNewRangeBesideDeadStore(t *testing.T) {
	for name, isRestartProved := range map[string]bool{"proved": true, "unproved": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lastTimestamp atomic.Uint64
			isProved, key := false, makeKey(10)
			cluster := startCluster(t, 3, func(config *Config) {
				config.GetTimestamp = func(context.Context) (uint64, error) { return lastTimestamp.Add(1), nil }
				config.StartSequences = map[uint64]uint64{1: 1, 2: 1, 3: 1}
				config.IsHistoryComplete, config.IsStateComplete = config.StoreID != 3, isProved
			})
			process := cluster.getProcess(3)
			process.manager.UpdateStores([]*pb.StoreAddress{{StoreId: 1, IsAlive: true}, {StoreId: 2, IsAlive: true}})
			require.Eventually(t, func() bool {
				return process.countPairs(raftlog.PeerTimestampPrefix, raftlog.PeerTimestampPrefix+1) == 2
			}, testTimeout, testTickInterval)
			require.NoError(t, process.manager.Sync(t.Context()))
			cluster.crashStore(3)
			cluster.createRanges(nil, 1, 2)
			cluster.waitUntil("the range splits", func() error {
				if cluster.findRange(key).RangeId != 1 {
					return nil
				}
				return cluster.tryChange(key, cluster.makeSplit(key))
			})
			count := cluster.incrementCounter(key)
			cluster.crashStore(1)
			isProved = isRestartProved
			cluster.startStore(3)
			if isRestartProved {
				cluster.requireCounter(key, count)
			} else {
				cluster.requireNoQuorum(key)
			}
		})
	}
}
