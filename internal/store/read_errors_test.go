package store

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableTableCountsAsCorruption(t *testing.T) {
	var isUnreadable, isReported atomic.Bool
	options := makePebbleOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})), nil, slog.New(slog.DiscardHandler))
	// The default handler ends the process.
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) { isReported.Store(true) }
	db, err := pebble.Open("db", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	require.NoError(t, errors.Join(db.Set([]byte("key"), []byte("value"), pebble.Sync), db.Flush()))
	isUnreadable.Store(true)
	_, _, err = db.Get([]byte("key"))
	require.Error(t, err)
	require.True(t, isReported.Load())
}
