package replica

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// fixedSpaceFS reports availableBytes, whatever is written.
type fixedSpaceFS struct {
	vfs.FS
	availableBytes, checkCount *atomic.Uint64
}

func (fileSystem fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	fileSystem.checkCount.Add(1)
	return vfs.DiskUsage{AvailBytes: fileSystem.availableBytes.Load()}, nil
}

func TestExhaustedFollowerAcceptsSnapshotForQuorum(t *testing.T) {
	t.Parallel()
	var availableBytes, checkCount atomic.Uint64
	availableBytes.Store(MinReserveBytes)
	cluster, key := startCluster(t, 3, func(config *Config) {
		config.MaxLogBytes, config.FS = 1, fixedSpaceFS{config.FS, &availableBytes, &checkCount}
	}), makeKey(0)
	cluster.createRanges(nil, 1, 2, 3)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.incrementCounter(key)
	cluster.requireConsistency()
	cluster.getProcess(3).manager.SetDiskFull(true)
	cluster.getProcess(3).manager.SetDiskExhausted(true)
	cluster.waitUntil("store 3 needs a snapshot", func() error {
		cluster.incrementCounter(key)
		var statistics pb.StoreStatistics
		if cluster.getProcess(1).manager.FillStatistics(&statistics); len(statistics.LaggingVoters) != 1 || statistics.LaggingVoters[0].StoreId != 3 {
			return errors.New("store_id=3 is not the only lagging voter")
		}
		return nil
	})
	var count uint64
	for range 100 {
		count = cluster.incrementCounter(key)
	}
	cluster.crashStore(1)
	cluster.waitUntil("snapshots that would use MinReserveBytes are refused and repeated", func() error {
		if checkCount.Load() < 3 {
			return errors.New("the free space was checked fewer than 3 times")
		}
		return nil
	})
	availableBytes.Store(2 * MinReserveBytes)
	cluster.requireCounter(key, count)
}

func TestSpanWithFewLargeValuesGetsRangeDeletion(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	require.NoError(t, db.Set(makePhysicalKey(physicalPrefixes[0], makeKey(1)), make([]byte, 2<<20), pebble.NoSync))
	batch := db.NewBatch()
	require.NoError(t, (&storage{db: db, stateMachine: counterMachine{}}).clearSpanInBatch(batch, &pb.Span{StartKey: makeKey(0), EndKey: makeKey(2)}))
	reader := batch.Reader()
	kind, _, _, _, err := reader.Next()
	require.NoError(t, err)
	require.Equal(t, pebble.InternalKeyKindRangeDelete, kind)
}
