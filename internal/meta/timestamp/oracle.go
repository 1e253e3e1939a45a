// Package timestamp is the timestamp oracle.
//
// Invariants:
//   - Every granted timestamp is below the high-water mark in etcd, and a new oracle starts at that mark.
//   - Only the etcd leader grants. After a request has begun, a quorum confirms either that no
//     other leader has been elected or that no other oracle has started. No clock is involved.
//   - The physical part advances at 90% to 110% of real time, whatever the wall clock does.
//   - The clockhistory.History gives the physical part at each wall time, within maxAnchorError.
//   - Nothing is granted between a step of the wall clock and the write of its anchor.
package timestamp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
)

const (
	writerKey           = "meta/timestamp-writer"
	highWaterMarkKey    = clockhistory.HighWaterMarkKey
	reservationDuration = clockhistory.ReservationDuration
	extensionInterval   = 500 * time.Millisecond
	// counterReserve is the part of a reservation that only the counter uses: 26 million timestamps.
	counterReserve = 100 * time.Millisecond
	// maxAnchorError is less than a commit takes from its timestamp to its acknowledgement.
	maxAnchorError = 200 * time.Microsecond
)

var errUnstoredStep = errors.New("grant timestamps: the clock has stepped, and the write of its anchor is pending")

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
	// isWriteDue ends the wait of Run.
	isWriteDue concurrency.Signal

	mutex         sync.Mutex
	physicalTime  time.Time
	lastReadTime  time.Time // read only for its monotonic part
	nextTimestamp uint64
	highWaterMark uint64
	// history has at least one anchor, and hasNewAnchor until a write has started with all of them.
	history      clockhistory.History
	hasNewAnchor bool
	// stallTimestamp is the first timestamp that the mark has held back since the last anchor, or 0.
	stallTimestamp uint64
	// stepCount counts the anchors for steps of either clock, and storedStepCount those that etcd has.
	stepCount, storedStepCount uint64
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
	history, err := clockhistory.Read(ctx, config.Store)
	if err != nil {
		return nil, err
	}
	// The predecessor may have stalled after its last write.
	stallTimestamp := max(history.Bound, keys.AddDuration(highWaterMark, -reservationDuration))
	if history.IsOutdated {
		stallTimestamp, history.IsOutdated = history.GetUnrecordedTimestamp(), false
	}
	firstTimestamp := max(highWaterMark, keys.MakeTimestamp(config.Runtime.Now()))
	oracle := &Oracle{
		config: config, writer: writer, inheritedMark: highWaterMark, isWriteDue: config.Runtime.NewSignal(), nextTimestamp: firstTimestamp,
		physicalTime: clockhistory.GetPrecisePhysicalTime(firstTimestamp), lastReadTime: concurrency.GetMonotonicTime(config.Runtime), history: history,
		stallTimestamp: stallTimestamp,
	}
	oracle.addAnchor(config.Runtime.Now())
	return oracle, oracle.extendHighWaterMark(ctx)
}

// Run keeps the high-water mark ahead. It returns when ctx ends or another oracle has started.
func (oracle *Oracle) Run(ctx context.Context) error {
	for {
		waitContext, cancel := oracle.config.Runtime.WithTimeout(ctx, extensionInterval)
		_ = oracle.isWriteDue.Wait(waitContext)
		if cancel(); ctx.Err() != nil {
			return ctx.Err()
		}
		if err := oracle.extendHighWaterMark(ctx); err != nil {
			return err
		}
	}
}

// readClock returns the first timestamp of the current physical time. The caller holds mutex.
func (oracle *Oracle) readClock() uint64 {
	now, wallTime := concurrency.GetMonotonicTime(oracle.config.Runtime), oracle.config.Runtime.Now()
	elapsed := now.Sub(oracle.lastReadTime)
	expectedTime := oracle.physicalTime.Add(elapsed)
	correction := min(max(wallTime.Sub(expectedTime), -elapsed/clockhistory.SlewDivisor), elapsed/clockhistory.SlewDivisor)
	oracle.physicalTime, oracle.lastReadTime = expectedTime.Add(correction), now
	// A preemption between the two reads of the clocks is no step of the wall clock.
	if deviation := (oracle.physicalTime.Sub(wallTime) - oracle.getRecordedOffset(wallTime)).Abs(); deviation > maxAnchorError &&
		deviation > maxAnchorError+2*concurrency.GetElapsedTime(oracle.config.Runtime, now) {
		oracle.addAnchor(wallTime)
		oracle.stepCount++
		oracle.isWriteDue.Notify()
	}
	if oracle.getRecordedOffset(wallTime.Truncate(time.Millisecond)) != 0 {
		// A millisecond of the wall clock then starts within one of the physical time.
		return clockhistory.MakePreciseTimestamp(oracle.physicalTime)
	}
	return keys.MakeTimestamp(oracle.physicalTime)
}

// getRecordedOffset requires mutex.
func (oracle *Oracle) getRecordedOffset(wallTime time.Time) time.Duration {
	return oracle.history.Anchors[len(oracle.history.Anchors)-1].GetOffset(wallTime)
}

// addAnchor records physicalTime, which belongs to wallTime, and ends any stall. The caller holds mutex.
func (oracle *Oracle) addAnchor(wallTime time.Time) {
	oracle.history.AddAnchor(clockhistory.Anchor{WallNanoseconds: wallTime.UnixNano(), Offset: oracle.physicalTime.Sub(wallTime), StallTimestamp: oracle.stallTimestamp})
	oracle.hasNewAnchor, oracle.stallTimestamp = true, 0
}

// recordStall adds an anchor if the mark has held timestamps back. The caller holds mutex.
func (oracle *Oracle) recordStall() {
	if oracle.stallTimestamp != 0 {
		oracle.readClock()
	}
	if oracle.stallTimestamp != 0 {
		oracle.addAnchor(oracle.config.Runtime.Now())
	}
}

// getStallLimit returns the timestamp at which the physical part stops below a mark.
func getStallLimit(highWaterMark uint64) uint64 {
	return keys.AddDuration(highWaterMark, -counterReserve)
}

func (oracle *Oracle) extendHighWaterMark(ctx context.Context) error {
	oracle.mutex.Lock()
	currentTimestamp := max(oracle.nextTimestamp, oracle.readClock())
	highWaterMark := keys.AddDuration(currentTimestamp, reservationDuration)
	oracle.recordStall()
	oracle.history.Bound = max(currentTimestamp, getStallLimit(cmp.Or(oracle.highWaterMark, highWaterMark)))
	operations := []metakv.Operation{metakv.Put(highWaterMarkKey, metakv.EncodeNumber(highWaterMark)), oracle.history.PutBound()}
	if oracle.hasNewAnchor {
		operations, oracle.hasNewAnchor = append(operations, oracle.history.PutAnchors()), false
	}
	stepCount := oracle.stepCount
	oracle.mutex.Unlock()
	if err := oracle.writer.Commit(ctx, operations...); err != nil {
		return fmt.Errorf("extend the timestamp high-water mark: %w", err)
	}
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	oracle.recordStall()
	oracle.highWaterMark, oracle.storedStepCount = highWaterMark, stepCount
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
		oracle.nextTimestamp, oracle.physicalTime = next, clockhistory.GetPrecisePhysicalTime(next)
		oracle.readClock()
	}
}

// EncodeRecentAnchors covers the time until the last write of a high-water mark that was read before the call.
func (oracle *Oracle) EncodeRecentAnchors() []byte {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	return oracle.history.EncodeRecentAnchors()
}

// RestoreAnchors follows SkipPast, and takes the results of GetHighWaterMark and EncodeRecentAnchors of the forgotten oracle.
// Grant fails until Run has stored them.
func (oracle *Oracle) RestoreAnchors(highWaterMark uint64, encodedAnchors []byte) {
	if highWaterMark == 0 {
		return
	}
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	oracle.history.RestoreAnchors(encodedAnchors, keys.AddDuration(highWaterMark, -reservationDuration), keys.AddDuration(highWaterMark, reservationDuration))
	oracle.hasNewAnchor = true
	oracle.stepCount++
	oracle.isWriteDue.Notify()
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
	clockTimestamp, limit := oracle.readClock(), getStallLimit(oracle.highWaterMark)
	if clockTimestamp > limit && oracle.stallTimestamp == 0 {
		oracle.stallTimestamp = limit
	}
	if oracle.storedStepCount != oracle.stepCount {
		return 0, errUnstoredStep
	}
	firstTimestamp := max(oracle.nextTimestamp, min(clockTimestamp, limit))
	if firstTimestamp+uint64(count) > oracle.highWaterMark {
		return 0, fmt.Errorf("grant %d timestamps from %d: the high-water mark is %d", count, firstTimestamp, oracle.highWaterMark)
	}
	oracle.nextTimestamp = firstTimestamp + uint64(count)
	grantedCount.Add(float64(count))
	grantSeconds.Observe((oracle.config.Runtime.GetUptime() - startUptime).Seconds())
	return firstTimestamp, nil
}
