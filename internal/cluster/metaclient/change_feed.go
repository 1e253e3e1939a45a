package metaclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// batchIntervalPerSubscriber limits a feed to 4,000 messages per second. An interval below minBatchInterval is omitted.
	batchIntervalPerSubscriber = 250 * time.Microsecond
	minBatchInterval           = 4 * time.Millisecond
	maxRetainedBatchCount      = 256
	maxRetainedBatchBytes      = 16 << 20
)

var (
	getBatchCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10))
		return compressor
	})
	getBatchDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil)
		return decompressor
	})
)

// ChangeFeed serves one etcd watch to many subscribers, in batches that it encodes once. It is safe for concurrent use.
type ChangeFeed struct {
	runtime concurrency.Runtime
	prefix  string

	pendingCondition *concurrency.Condition
	pendingChanges   []metakv.Entry

	// batchCondition guards the fields below. batches holds every published change after startRevision, which is 0 while no watch runs.
	batchCondition  *concurrency.Condition
	batches         []*pb.ChangeBatch
	batchBytes      int
	startRevision   int64
	subscriberCount int
}

// NewChangeFeed returns a feed of the keys with prefix, which refuses subscribers until Run.
func NewChangeFeed(runtime concurrency.Runtime, prefix string) *ChangeFeed {
	return &ChangeFeed{runtime: runtime, prefix: prefix, pendingCondition: concurrency.NewCondition(runtime), batchCondition: concurrency.NewCondition(runtime)}
}

// Run publishes the changes of store, which must not be a Client.KV from Connect, until ctx ends.
func (feed *ChangeFeed) Run(ctx context.Context, store metakv.Store) {
	for backoff := (concurrency.Backoff{}); ctx.Err() == nil; _ = backoff.Wait(ctx, feed.runtime) {
		// No key has this prefix, so the call reads only the revision.
		_, revision, err := store.List(ctx, feed.prefix+"\x00")
		if err != nil {
			continue
		}
		feed.resetBatches(revision)
		group, watchContext := concurrency.NewGroup(ctx, feed.runtime, 0)
		group.Go(func() error { return store.Watch(watchContext, feed.prefix, revision, feed.addChanges) })
		group.Go(func() error { return feed.publishBatches(watchContext) })
		_ = group.Wait()
		feed.pendingChanges = nil
		feed.resetBatches(0)
	}
}

func (feed *ChangeFeed) resetBatches(startRevision int64) {
	feed.batchCondition.Lock()
	defer feed.batchCondition.Unlock()
	feed.batches, feed.batchBytes, feed.startRevision = nil, 0, startRevision
	feed.batchCondition.Broadcast()
}

func (feed *ChangeFeed) addChanges(changes []metakv.Entry) bool {
	feed.pendingCondition.Lock()
	defer feed.pendingCondition.Unlock()
	feed.pendingChanges = append(feed.pendingChanges, changes...)
	feed.pendingCondition.Broadcast()
	return true
}

func (feed *ChangeFeed) publishBatches(ctx context.Context) error {
	for {
		feed.pendingCondition.Lock()
		err := feed.pendingCondition.WaitUntil(ctx, func() bool { return len(feed.pendingChanges) > 0 })
		changes := feed.pendingChanges
		feed.pendingChanges = nil
		feed.pendingCondition.Unlock()
		if err != nil {
			return err
		}
		batch, err := encodeBatch(changes)
		if err != nil {
			return err
		}
		if interval := time.Duration(feed.addBatch(batch)) * batchIntervalPerSubscriber; interval >= minBatchInterval {
			_ = concurrency.Sleep(ctx, feed.runtime, interval)
		}
	}
}

func (feed *ChangeFeed) addBatch(batch *pb.ChangeBatch) (subscriberCount int) {
	feed.batchCondition.Lock()
	defer feed.batchCondition.Unlock()
	for len(feed.batches) >= maxRetainedBatchCount || feed.batchBytes > maxRetainedBatchBytes {
		feed.startRevision = feed.batches[0].Revision
		feed.batchBytes -= len(feed.batches[0].CompressedChanges)
		feed.batches = slices.Delete(feed.batches, 0, 1)
	}
	feed.batches = append(feed.batches, batch)
	feed.batchBytes += len(batch.CompressedChanges)
	feed.batchCondition.Broadcast()
	return feed.subscriberCount
}

// GetSubscriberCount returns the number of running calls of SendBatches.
func (feed *ChangeFeed) GetSubscriberCount() int {
	feed.batchCondition.Lock()
	defer feed.batchCondition.Unlock()
	return feed.subscriberCount
}

// SendBatches calls send with every batch that has a change after afterRevision, in order, until ctx ends. The first may
// also have earlier changes. It fails rather than skip a change. After keepaliveInterval without a batch, it sends an empty one.
func (feed *ChangeFeed) SendBatches(ctx context.Context, afterRevision int64, keepaliveInterval time.Duration, send func(*pb.ChangeBatch) error) error {
	feed.batchCondition.Lock()
	defer feed.batchCondition.Unlock()
	feed.subscriberCount++
	defer func() { feed.subscriberCount-- }()
	isRetained := func() bool { return feed.startRevision != 0 && afterRevision >= feed.startRevision }
	findNextBatch := func() int {
		return sort.Search(len(feed.batches), func(index int) bool { return feed.batches[index].Revision > afterRevision })
	}
	for {
		waitContext, cancel := feed.runtime.WithTimeout(ctx, keepaliveInterval)
		_ = feed.batchCondition.WaitUntil(waitContext, func() bool { return !isRetained() || findNextBatch() < len(feed.batches) })
		if cancel(); ctx.Err() != nil {
			return ctx.Err()
		}
		if !isRetained() {
			return fmt.Errorf("%w: after_revision=%d start_revision=%d", metakv.ErrCompacted, afterRevision, feed.startRevision)
		}
		batch := &pb.ChangeBatch{Revision: afterRevision}
		if index := findNextBatch(); index < len(feed.batches) {
			batch = feed.batches[index]
		}
		feed.batchCondition.Unlock()
		err := send(batch)
		feed.batchCondition.Lock()
		if afterRevision = batch.Revision; err != nil {
			return err
		}
	}
}

func encodeBatch(changes []metakv.Entry) (*pb.ChangeBatch, error) {
	list := &pb.KeyChanges{Changes: make([]*pb.KeyChange, len(changes))}
	for index, change := range changes {
		list.Changes[index] = &pb.KeyChange{
			Key: []byte(change.Key), Value: change.Value, CreateRevision: change.CreateRevision, ModRevision: change.ModRevision, Lease: int64(change.Lease),
		}
	}
	data, err := list.MarshalVT()
	return &pb.ChangeBatch{Revision: changes[len(changes)-1].ModRevision, CompressedChanges: getBatchCompressor().EncodeAll(data, nil)}, err
}

// decodeBatch returns the changes after afterRevision.
func decodeBatch(batch *pb.ChangeBatch, afterRevision int64) ([]metakv.Entry, error) {
	var list pb.KeyChanges
	data, err := getBatchDecompressor().DecodeAll(batch.CompressedChanges, nil)
	if err = cmp.Or(err, list.UnmarshalVT(data)); err != nil {
		return nil, fmt.Errorf("decode the changes up to revision=%d: %w", batch.Revision, err)
	}
	changes := make([]metakv.Entry, 0, len(list.Changes))
	for _, change := range list.Changes {
		if change.ModRevision > afterRevision {
			changes = append(changes, metakv.Entry{
				Key: string(change.Key), Value: change.Value, CreateRevision: change.CreateRevision, ModRevision: change.ModRevision, Lease: metakv.LeaseID(change.Lease),
			})
		}
	}
	return changes, nil
}
