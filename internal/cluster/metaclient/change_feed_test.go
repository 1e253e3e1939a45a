package metaclient

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func makeChange(revision int64) metakv.Entry {
	return metakv.Entry{Key: strconv.FormatInt(revision, 10), Value: []byte("value"), CreateRevision: 1, ModRevision: revision, Lease: 7}
}

func TestSubscriberReceivesEveryChangeOnceOrFails(t *testing.T) {
	const startRevision, lastRevision = 10, 10 + 2*(maxRetainedBatchCount+1)
	feed := NewChangeFeed(concurrency.System, "")
	receiveChanges := func(afterRevision int64) error {
		return feed.SendBatches(t.Context(), afterRevision, metakv.WatchTimeout, func(batch *pb.ChangeBatch) error {
			changes, err := decodeBatch(batch, afterRevision)
			for _, change := range changes {
				afterRevision++
				require.Equal(t, makeChange(afterRevision), change)
			}
			if afterRevision == lastRevision {
				return errors.Join(err, context.Canceled)
			}
			return err
		})
	}
	require.ErrorIs(t, receiveChanges(startRevision), metakv.ErrCompacted, "the feed has not started")
	feed.resetBatches(startRevision)
	for revision := int64(startRevision); revision < lastRevision; revision += 2 {
		batch, err := encodeBatch([]metakv.Entry{makeChange(revision + 1), makeChange(revision + 2)})
		require.NoError(t, err)
		feed.addBatch(batch)
	}
	require.ErrorIs(t, receiveChanges(startRevision+1), metakv.ErrCompacted, "the first batch is evicted")
	require.ErrorIs(t, receiveChanges(startRevision+2), context.Canceled)
	require.ErrorIs(t, receiveChanges(startRevision+3), context.Canceled)
	require.ErrorIs(t, feed.SendBatches(t.Context(), lastRevision-1, metakv.WatchTimeout, func(*pb.ChangeBatch) error {
		feed.resetBatches(lastRevision + 1)
		return nil
	}), metakv.ErrCompacted, "the watch has restarted after a gap")
}
