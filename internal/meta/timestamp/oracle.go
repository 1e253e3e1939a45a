// Package timestamp is the timestamp oracle.
//
// Invariants:
//   - Every granted timestamp is below the high-water mark in etcd, and a new oracle starts at that mark.
//   - Only the etcd leader grants. After a request has begun, a quorum confirms either that no
//     other leader has been elected or that no other oracle has started. No clock is involved.
//   - The physical part advances at 90% to 110% of real time, whatever the wall clock does.
package timestamp

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
)

const (
	writerKey        = "meta/timestamp-writer"
	highWaterMarkKey = "meta/timestamp-high-water-mark"
	// reservationDuration is the distance of the mark from the clock, and so the largest jump of
	// the physical part at a failover.
	reservationDuration = 2 * time.Second
	extensionInterval   = 500 * time.Millisecond
	// counterReserve is the part of a reservation that only the counter uses: 26 million timestamps.
	counterReserve = 100 * time.Millisecond
	// slewDivisor limits the correction towards the wall clock to a tenth of the elapsed time.
	slewDivisor = 10
)

var (
	grantedCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_timestamps_total", Help: "Timestamps granted.",
	})
	slowConfirmationCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_timestamp_slow_confirmations_total", Help: "Batches of timestamps that needed a linearizable etcd read.",
	})
	grantSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "rangefill_meta_timestamp_batch_seconds", Help: "Time to confirm and grant one batch of timestamps.",
		Buckets: prometheus.ExponentialBuckets(50e-6, 2, 16),
	})
)

// Config holds an oracle's dependencies.
type Config struct {
	// Runtime supplies the wall clock, which may jump.
	Runtime concurrency.Runtime
	Store   metakv.Store
	// ConfirmLeadership reports true only if this node has led from before Start until the call. It does not block.
	ConfirmLeadership func(finish func(isConfirmed bool))
	// ReadAsLeader is a linearizable read of Store that fails unless this node leads. It is slower,
	// and decides when ConfirmLeadership reports false.
	ReadAsLeader func(ctx context.Context, key string) ([]byte, error)
}

// Oracle grants timestamps until another oracle starts. It is safe for concurrent use.
type Oracle struct {
	config Config
	writer *metakv.ExclusiveWriter
	// inheritedMark is the high-water mark of the previous oracle, or 0.
	inheritedMark uint64

	mutex         sync.Mutex
	physicalTime  time.Time
	lastReadTime  time.Time // read only for its monotonic part
	nextTimestamp uint64
	highWaterMark uint64
}

// Start fences every earlier oracle and returns a new one. The caller then calls Run.
func Start(ctx context.Context, config Config) (*Oracle, error) {
	writer, err := metakv.AcquireExclusiveWriter(ctx, config.Runtime, config.Store, writerKey)
	if err != nil {
		return nil, fmt.Errorf("take over the timestamp oracle: %w", err)
	}
	entry, err := config.Store.Get(ctx, highWaterMarkKey)
	if err != nil {
		return nil, err
	}
	highWaterMark, err := metakv.DecodeNumber(entry)
	if err != nil {
		return nil, err
	}
	firstTimestamp := max(highWaterMark, keys.MakeTimestamp(config.Runtime.Now()))
	oracle := &Oracle{
		config: config, writer: writer, inheritedMark: highWaterMark, nextTimestamp: firstTimestamp,
		physicalTime: keys.GetWallTime(firstTimestamp), lastReadTime: concurrency.GetMonotonicTime(config.Runtime),
	}
	return oracle, oracle.extendHighWaterMark(ctx)
}

// Run keeps the high-water mark ahead. It returns when ctx ends or another oracle has started.
func (oracle *Oracle) Run(ctx context.Context) error {
	for {
		if err := concurrency.Sleep(ctx, oracle.config.Runtime, extensionInterval); err != nil {
			return err
		}
		if err := oracle.extendHighWaterMark(ctx); err != nil {
			return err
		}
	}
}

// readClock returns the first timestamp of the current physical time. The caller holds mutex.
func (oracle *Oracle) readClock() uint64 {
	now := concurrency.GetMonotonicTime(oracle.config.Runtime)
	elapsed := now.Sub(oracle.lastReadTime)
	expectedTime := oracle.physicalTime.Add(elapsed)
	correction := min(max(oracle.config.Runtime.Now().Sub(expectedTime), -elapsed/slewDivisor), elapsed/slewDivisor)
	oracle.physicalTime, oracle.lastReadTime = expectedTime.Add(correction), now
	return keys.MakeTimestamp(oracle.physicalTime)
}

func (oracle *Oracle) extendHighWaterMark(ctx context.Context) error {
	oracle.mutex.Lock()
	highWaterMark := keys.AddDuration(max(oracle.nextTimestamp, oracle.readClock()), reservationDuration)
	oracle.mutex.Unlock()
	if err := oracle.writer.Commit(ctx, metakv.Put(highWaterMarkKey, metakv.EncodeNumber(highWaterMark))); err != nil {
		return fmt.Errorf("extend the timestamp high-water mark: %w", err)
	}
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	oracle.highWaterMark = highWaterMark
	return nil
}

// GetPredecessorEndTime returns the time of the previous oracle's last write, or the zero value.
func (oracle *Oracle) GetPredecessorEndTime() time.Time {
	if oracle.inheritedMark == 0 {
		return time.Time{}
	}
	return keys.GetWallTime(oracle.inheritedMark).Add(-reservationDuration)
}

// GetHighWaterMark returns a bound on the timestamps granted so far.
func (oracle *Oracle) GetHighWaterMark() uint64 {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	return oracle.highWaterMark
}

// SkipPast makes later timestamps greater than those of a forgotten oracle, which ran for at most
// reservationDuration after it had highWaterMark. Grant fails until Run has extended the mark.
func (oracle *Oracle) SkipPast(highWaterMark uint64) {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	if next := keys.AddDuration(highWaterMark, reservationDuration); next > max(oracle.nextTimestamp, oracle.readClock()) {
		oracle.nextTimestamp, oracle.physicalTime = next, keys.GetWallTime(next)
	}
}

// Grant calls finish, on any goroutine, with the first of count consecutive timestamps. Neither of them blocks.
func (oracle *Oracle) Grant(ctx context.Context, count uint32, finish func(firstTimestamp uint64, err error)) {
	startUptime := oracle.config.Runtime.GetUptime()
	oracle.config.ConfirmLeadership(func(isConfirmed bool) {
		if isConfirmed {
			finish(oracle.allocateTimestamps(count, startUptime))
			return
		}
		slowConfirmationCount.Inc()
		oracle.config.Runtime.Go(func() {
			switch value, err := oracle.config.ReadAsLeader(ctx, writerKey); {
			case err != nil:
				finish(0, err)
			case !oracle.writer.IsOwner(value):
				finish(0, fmt.Errorf("grant timestamps: %w", metakv.ErrFenced))
			default:
				finish(oracle.allocateTimestamps(count, startUptime))
			}
		})
	})
}

// GrantTentatively is Grant for a client that uses the result only once it has confirmed the leadership itself.
func (oracle *Oracle) GrantTentatively(count uint32) (firstTimestamp uint64, err error) {
	return oracle.allocateTimestamps(count, oracle.config.Runtime.GetUptime())
}

func (oracle *Oracle) allocateTimestamps(count uint32, startUptime time.Duration) (uint64, error) {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	// While etcd's writes stall, the physical part stops just below the mark and the counter goes on.
	firstTimestamp := max(oracle.nextTimestamp, min(oracle.readClock(), keys.AddDuration(oracle.highWaterMark, -counterReserve)))
	if firstTimestamp+uint64(count) > oracle.highWaterMark {
		return 0, fmt.Errorf("grant %d timestamps from %d: the high-water mark is %d", count, firstTimestamp, oracle.highWaterMark)
	}
	oracle.nextTimestamp = firstTimestamp + uint64(count)
	grantedCount.Add(float64(count))
	grantSeconds.Observe((oracle.config.Runtime.GetUptime() - startUptime).Seconds())
	return firstTimestamp, nil
}
