// Package timestamp is the source of the cluster's timestamps.
//
// An Issuer on each meta node grants them, and a client combines the grants of a majority (metaclient.TimestampRounds).
// The Oracle on the meta leader is on no request's path. It keeps the clock, reserves timestamps in etcd and decides
// which processes are issuers. journal/leaderless-timestamps.md has the argument.
//
// Invariants:
//   - Every granted timestamp is below the high-water mark in etcd.
//   - A generation of issuers starts above all timestamps of the earlier ones, which are then sealed. No clock is involved.
//   - The physical part advances at 90% to 110% of real time, whatever a wall clock does. It jumps only
//     after a stall, and when a majority of the meta nodes restarts.
//   - The clockhistory.History gives the physical part at each wall time, within maxAnchorError and the skew of the meta nodes.
//   - An issuer grants nothing between a step of its wall clock and the write of any anchor for that.
package timestamp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	writerKey           = "meta/timestamp-writer"
	highWaterMarkKey    = clockhistory.HighWaterMarkKey
	reservationDuration = clockhistory.ReservationDuration
	extensionInterval   = 500 * time.Millisecond
	featurePollInterval = 100 * time.Millisecond
	// counterReserve is the part of a reservation that only the counter uses: 3 million timestamps.
	counterReserve = 100 * time.Millisecond
	// maxAnchorError is less than a commit takes from its timestamp to its acknowledgement.
	maxAnchorError = 200 * time.Microsecond
)

var errUnstoredStep = errors.New("grant timestamps: the clock has stepped, and the write of its anchor is pending")

var (
	grantedCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_timestamps_total", Help: "Timestamps that this node has granted.",
	})
	requestCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_meta_timestamp_requests_total", Help: "Requests for timestamps that this node has granted.",
	})
)

func recordGrant(count uint32) {
	grantedCount.Add(float64(count))
	requestCount.Inc()
}

// Config holds an oracle's dependencies.
type Config struct {
	// Runtime supplies the wall clock, which may jump.
	Runtime concurrency.Runtime
	Store   metakv.Store
	// ListVoterAddresses returns the meta nodes that should be issuers.
	ListVoterAddresses func() []string
	// SyncIssuer calls Issuer.SyncIssuer on the meta node at address.
	SyncIssuer func(ctx context.Context, address string, request *pb.SyncIssuerRequest) (*pb.SyncIssuerResponse, error)
	// RecoveryCount changes whenever the meta nodes continue from a sole survivor.
	RecoveryCount uint64
	// AreIssuersEnabled is false while some node knows only Oracle.Grant.
	AreIssuersEnabled func() bool
	// ReadAsLeader is a linearizable read of Store that fails unless this node leads.
	ReadAsLeader func(ctx context.Context, key string) ([]byte, error)
}

// Oracle works until another oracle starts. It is safe for concurrent use.
type Oracle struct {
	config Config
	// writeMutex guards writer and writeError.
	writeMutex concurrency.Mutex
	writer     *metakv.ExclusiveWriter
	writeError error
	// inheritedMark is the high-water mark of the previous oracle, or 0.
	inheritedMark uint64
	// isWriteDue ends the wait of Run.
	isWriteDue concurrency.Signal
	hasIssuers atomic.Bool

	// Only one generation at a time uses these: the record, each address's last known process, and the issuers' highest number.
	generations   *pb.TimestampGenerations
	processIDs    map[string]uint64
	highestNumber uint64

	mutex *concurrency.Condition
	// physicalTime belongs to the last read of the clocks, which returned wallTime and uptime.
	physicalTime, wallTime time.Time
	uptime                 time.Duration
	// No timestamp below minTimestamp may be granted. A majority of the issuers knows that of effectiveMinTimestamp.
	minTimestamp, effectiveMinTimestamp uint64
	// highWaterMark is in etcd. Some issuer may have assignedMark, and a majority has effectiveMark, unless that is 0.
	highWaterMark, assignedMark, effectiveMark uint64
	// history has at least one anchor, and hasNewAnchor until a write has started with all of them.
	history      clockhistory.History
	hasNewAnchor bool
	// anchorUptime is that of the last anchor.
	anchorUptime time.Duration
	// stepCount counts the anchors for steps of either clock, and storedStepCount those that etcd has.
	stepCount, storedStepCount uint64
}

// Start fences every earlier oracle and returns a new one. The caller then calls Run.
func Start(ctx context.Context, config Config) (*Oracle, error) {
	writer, err := metakv.AcquireExclusiveWriter(ctx, config.Runtime, config.Store, writerKey)
	if err != nil {
		return nil, fmt.Errorf("take over the timestamp oracle: %w", err)
	}
	oracle := &Oracle{
		config: config, writeMutex: concurrency.NewMutex(config.Runtime), writer: writer, isWriteDue: config.Runtime.NewSignal(),
		processIDs: map[string]uint64{}, mutex: concurrency.NewCondition(config.Runtime),
	}
	if oracle.inheritedMark, err = metakv.GetNumber(ctx, config.Store, highWaterMarkKey); err != nil {
		return nil, err
	}
	if oracle.history, err = clockhistory.Read(ctx, config.Store); err != nil {
		return nil, err
	}
	if err := oracle.readGenerations(ctx); err != nil {
		return nil, err
	}
	if oracle.physicalTime, err = oracle.inheritClock(ctx); err != nil {
		return nil, err
	}
	oracle.highWaterMark, oracle.assignedMark = oracle.inheritedMark, oracle.inheritedMark
	// The predecessor may have stalled after its last write.
	stallTimestamp := max(oracle.history.Bound, keys.AddDuration(oracle.inheritedMark, -reservationDuration))
	if oracle.history.IsOutdated {
		stallTimestamp, oracle.history.IsOutdated = oracle.history.GetUnrecordedTimestamp(), false
	}
	if oracle.physicalTime.IsZero() {
		oracle.wallTime, oracle.uptime = readClocks(config.Runtime)
		oracle.minTimestamp = max(oracle.inheritedMark, clockhistory.MakePreciseTimestamp(oracle.wallTime))
		oracle.physicalTime = clockhistory.GetPrecisePhysicalTime(oracle.minTimestamp)
	} else {
		// The issuers go on granting under the predecessor's mark, and recordStall notices if that stops them.
		oracle.effectiveMark, stallTimestamp = keys.AddDuration(stallTimestamp, counterReserve), 0
	}
	oracle.addAnchor(stallTimestamp)
	return oracle, oracle.extendHighWaterMark(ctx)
}

// Run keeps the high-water mark ahead, and the issuers granting. It returns when ctx ends or another oracle has started.
func (oracle *Oracle) Run(ctx context.Context) error {
	group, ctx := concurrency.NewGroup(ctx, oracle.config.Runtime, 0)
	group.Go(func() error { return oracle.runGenerations(ctx) })
	group.Go(func() error {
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
	})
	return group.Wait()
}

func (oracle *Oracle) commitOperations(ctx context.Context, operations ...metakv.Operation) error {
	oracle.writeMutex.Lock()
	defer oracle.writeMutex.Unlock()
	if oracle.writeError == nil {
		oracle.writeError = oracle.writer.Commit(ctx, operations...)
	}
	return oracle.writeError
}

// getStallLimit returns the timestamp at which the physical part stops below a mark.
func getStallLimit(highWaterMark uint64) uint64 {
	return keys.AddDuration(highWaterMark, -counterReserve)
}

func (oracle *Oracle) extendHighWaterMark(ctx context.Context) error {
	oracle.mutex.Lock()
	currentTimestamp := max(oracle.minTimestamp, oracle.recordStall())
	highWaterMark := max(oracle.highWaterMark, keys.AddDuration(currentTimestamp, reservationDuration))
	oracle.history.Bound = max(currentTimestamp, getStallLimit(cmp.Or(oracle.effectiveMark, highWaterMark)))
	operations := []metakv.Operation{metakv.Put(highWaterMarkKey, metakv.EncodeNumber(highWaterMark)), oracle.history.PutBound()}
	if oracle.hasNewAnchor {
		operations, oracle.hasNewAnchor = append(operations, oracle.history.PutAnchors()), false
	}
	stepCount := oracle.stepCount
	oracle.mutex.Unlock()
	if err := oracle.commitOperations(ctx, operations...); err != nil {
		return fmt.Errorf("extend the timestamp high-water mark: %w", err)
	}
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	oracle.highWaterMark, oracle.storedStepCount = highWaterMark, stepCount
	if !oracle.HasIssuers() {
		oracle.raiseEffectiveMark(highWaterMark)
	}
	oracle.mutex.Broadcast()
	return nil
}

// raiseEffectiveMark ignores a mark from before a skip. It requires mutex.
func (oracle *Oracle) raiseEffectiveMark(highWaterMark uint64) {
	if highWaterMark > max(oracle.effectiveMark, oracle.minTimestamp) {
		oracle.recordStall()
		oracle.effectiveMark = highWaterMark
	}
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

// EncodeRecentAnchors covers the time until the last write of a high-water mark that was read before the call.
func (oracle *Oracle) EncodeRecentAnchors() []byte {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	return oracle.history.EncodeRecentAnchors()
}

// SkipPast makes later timestamps greater than those of a forgotten oracle, which ran for at most reservationDuration after it had
// highWaterMark. It then adds that oracle's anchors: the result of EncodeRecentAnchors, with the mark of that time.
func (oracle *Oracle) SkipPast(ctx context.Context, highWaterMark, anchorsMark uint64, encodedAnchors []byte) error {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	minTimestamp := keys.AddDuration(highWaterMark, reservationDuration)
	oracle.skipTo(minTimestamp)
	if anchorsMark != 0 {
		oracle.history.RestoreAnchors(encodedAnchors, keys.AddDuration(anchorsMark, -reservationDuration), keys.AddDuration(anchorsMark, reservationDuration))
	}
	oracle.recordStep()
	stepCount := oracle.stepCount
	return oracle.mutex.WaitUntil(ctx, func() bool {
		return oracle.storedStepCount >= stepCount && (!oracle.HasIssuers() || oracle.effectiveMinTimestamp >= minTimestamp)
	})
}
