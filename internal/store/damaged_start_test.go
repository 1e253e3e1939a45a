package store

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/dataservice"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/replica"
)

// readingRanges has no replicas, and calls readDelta from the periodic sweep of segments.
type readingRanges struct {
	replica.Ranges
	readDelta func()
}

func (readingRanges) VisitStates(func(*pb.RangeState, bool)) {}

func (ranges readingRanges) ListReferencedFiles() (map[string]struct{}, error) {
	ranges.readDelta()
	return nil, context.Canceled
}

// A fatal read ends the test's process.
func TestStoreStartsAndRunsWithUnopenableTablesOfDelta(t *testing.T) {
	fileSystem, logger, delta := vfs.NewMem(), slog.New(slog.DiscardHandler), mvcc.GetDeltaSpan()
	options := makePebbleOptions(fileSystem, nil, logger)
	db, err := pebble.Open("db", options)
	require.NoError(t, err)
	deltaKey, value := []byte{delta.End[0] - 1, 1}, make([]byte, 100)
	_, _ = rand.Read(value)
	for _, key := range [][]byte{append(raftlog.GetDamagedFileKeyRange().Start, 'a'), delta.Start, deltaKey, {delta.End[0] - 1, 2}, {0xf0}} {
		require.NoError(t, db.Set(key, value, pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(delta.Start, delta.End))
	require.NoError(t, errors.Join(err, db.Close()))
	for _, table := range slices.Concat(levels...) {
		file, err := fileSystem.OpenReadWrite("db/"+table.BackingSSTNum.String()+".sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("properties"), int64(table.Size)-400)
		require.NoError(t, errors.Join(err, file.Close()))
	}

	damage, isReported := loadDatabaseDamage(fileSystem, "db", logger), make(chan struct{})
	damage.isFatal.Store(true)
	markReported := sync.OnceFunc(func() { close(isReported) })
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		damage.handleCorruption(info)
		markReported()
	}
	db, err = pebble.Open("db", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	// Only the collection of table statistics reads so far.
	<-isReported
	_, err = db.EstimateDiskUsage(delta.Start, deltaKey)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	service, err := dataservice.New(dataservice.Config{
		Runtime: concurrency.System, DB: db, FS: fileSystem, Directory: "files", Logger: logger,
	})
	require.NoError(t, err)
	var hasFailedRead atomic.Bool
	service.SetRanges(readingRanges{readDelta: func() {
		_, _, err := db.Get(deltaKey)
		hasFailedRead.Store(pebble.IsCorruptionError(err))
		cancel()
	}})
	require.NoError(t, errors.Join(service.Run(ctx), service.Close()))
	require.True(t, hasFailedRead.Load())
	require.True(t, damage.isFound.Load())
}
