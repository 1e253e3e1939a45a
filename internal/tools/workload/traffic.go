package workload

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// operationTimeout limits both the wait for a connection and the wait for a reply.
	operationTimeout = 15 * time.Second
	// DefaultWindow is the default of TrafficOptions.Window.
	DefaultWindow = 10 * time.Second
	// operationsPerConnection sizes the pools for a mean latency of 100 ms.
	operationsPerConnection = 10
	minConnectionCount      = 32
	maxConnectionCount      = 1024
)

var errBacklog = fmt.Errorf("no connection was free within %s of the scheduled time", operationTimeout)

// TrafficOptions configures RunTraffic.
type TrafficOptions struct {
	// HasNumberedParameters writes $1, $2, ... in place of ?, for PostgreSQL.
	HasNumberedParameters bool
	// Dataset describes the loaded rows. If nil, ids from 1 to the greatest are used and reads are unchecked.
	Dataset *Dataset
	// WriteRate and ReadRate are operations per second, summed over all shards.
	WriteRate, ReadRate float64
	// HotRowRate adds that many updates per second of one row, if the dataset has ProductionSchema.
	HotRowRate float64
	Mix        Mix
	// Duration 0 runs until ctx ends.
	Duration time.Duration
	Seed     uint64
	Shard    Shard
	// ConnectionCount is the size of the read pool, of the write pool and of the hot row's. 0 = sized from the rate.
	ConnectionCount int
	Window          time.Duration
	// OnStart is called once all connections are open.
	OnStart func()
	// OnSample and OnWindow are never called concurrently. A window is reported once all the
	// operations scheduled in it have ended.
	OnSample func(Sample)
	OnWindow func(Window)
}

// Window describes the operations scheduled in an interval, in seconds since the start.
type Window struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	Summary
}

// ConfigureDriver sets the MySQL driver options that RunTraffic requires.
func ConfigureDriver(config *mysql.Config) {
	config.ParseTime, config.ReadTimeout, config.CheckConnLiveness = true, operationTimeout, false
}

// RunTraffic sends Poisson arrivals until options.Duration has passed or ctx ends, and waits for the
// replies. Failed operations are counted; a wrong result stops the run with ErrWrongResult.
func RunTraffic(ctx context.Context, database *sql.DB, options TrafficOptions) (Summary, error) {
	dataset := Dataset{Keys: IntegerKeys, Seed: options.Seed}
	if options.Dataset != nil {
		dataset = *options.Dataset
	} else {
		query := fmt.Sprintf("SELECT COALESCE((SELECT id FROM %s WHERE id BETWEEN 1 AND %d ORDER BY id DESC LIMIT 1), 1)", QualifiedTableName, maxRowCount)
		if err := database.QueryRowContext(ctx, query).Scan(&dataset.RowCount); err != nil {
			return Summary{}, fmt.Errorf("find the greatest id of %s: %w", QualifiedTableName, err)
		}
	}
	shardCount, totalWriteRate := float64(options.Shard.getCount()), options.WriteRate
	options.WriteRate, options.ReadRate, options.HotRowRate = options.WriteRate/shardCount, options.ReadRate/shardCount, options.HotRowRate/shardCount
	options.Window = cmp.Or(options.Window, DefaultWindow)
	traffic := &traffic{options: options, target: newTarget(database, dataset, options.Dataset != nil)}
	traffic.planner = newPlanner(traffic.target.generator, options.Seed, options.Shard, options.Mix)
	if options.HasNumberedParameters {
		traffic.target.numberParameters()
	}
	if dataset.Schema != ProductionSchema {
		return traffic.runTraffic(ctx, traffic.makeStandardStreams())
	}
	initialTotal, err := traffic.target.readHotRow(ctx)
	if err != nil {
		return Summary{}, err
	}
	summary, err := traffic.runTraffic(ctx, traffic.makeProductionStreams(totalWriteRate))
	if err != nil {
		return summary, err
	}
	return summary, traffic.target.checkHotRow(context.WithoutCancel(ctx), initialTotal)
}

type traffic struct {
	options   TrafficOptions
	target    *target
	planner   *planner
	streams   []*stream
	startedAt time.Time

	mutex sync.Mutex
	total Statistics
	// openWindows are consecutive; the first has the index firstWindowIndex.
	openWindows      []*openWindow
	firstWindowIndex int
	// scheduledUntil is the offset from startedAt before which no further operation is scheduled.
	scheduledUntil time.Duration
}

// stream is a part of the traffic with connections of its own, so that stalled writes do not delay reads.
type stream struct {
	rate float64
	// connectionCount overrides TrafficOptions.ConnectionCount.
	connectionCount int
	statements      []string
	chooseOperation func(scheduledAt time.Time) operation
	pool            pool
}

type openWindow struct {
	statistics   Statistics
	pendingCount int
}

func (traffic *traffic) runTraffic(ctx context.Context, streams []*stream) (Summary, error) {
	traffic.streams = slices.DeleteFunc(streams, func(stream *stream) bool { return stream.rate == 0 })
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sessions []*session
	for _, stream := range traffic.streams {
		sessions = append(sessions, traffic.makeSessions(stream)...)
	}
	var connecting errgroup.Group
	connecting.SetLimit(8)
	for _, session := range sessions {
		defer session.closeConnection()
		connecting.Go(func() error { return session.openConnection(ctx) })
	}
	if err := connecting.Wait(); err != nil {
		return Summary{}, err
	}
	var serving sync.WaitGroup
	for _, session := range sessions {
		serving.Go(func() { traffic.servePool(context.WithoutCancel(ctx), session, cancel) })
	}
	traffic.startedAt = time.Now()
	if traffic.options.OnStart != nil {
		traffic.options.OnStart()
	}
	traffic.scheduleOperations(ctx)
	for _, stream := range traffic.streams {
		stream.pool.close()
	}
	serving.Wait()
	traffic.reportWindows(true)
	if err := context.Cause(ctx); errors.Is(err, ErrWrongResult) {
		return traffic.total.Summarize(), err
	}
	return traffic.total.Summarize(), nil
}

func (traffic *traffic) makeStandardStreams() []*stream {
	makeStream := func(isWrite bool, rate float64, statements []string) *stream {
		return &stream{rate: rate, statements: statements, chooseOperation: func(scheduledAt time.Time) operation {
			return traffic.planner.chooseOperation(isWrite, scheduledAt)
		}}
	}
	statements := traffic.target.statements[:]
	return []*stream{makeStream(true, traffic.options.WriteRate, statements[insertOrder:]), makeStream(false, traffic.options.ReadRate, statements[:insertOrder])}
}

// findStream maps a position below the sum of the rates to a stream.
func (traffic *traffic) findStream(position float64) (found *stream) {
	for _, found = range traffic.streams {
		if position -= found.rate; position < 0 {
			break
		}
	}
	return found
}

func (traffic *traffic) makeSessions(stream *stream) []*session {
	defaultCount := min(max(int(stream.rate/operationsPerConnection), minConnectionCount), maxConnectionCount)
	sessions := make([]*session, cmp.Or(stream.connectionCount, traffic.options.ConnectionCount, defaultCount))
	for index := range sessions {
		sessions[index] = &session{target: traffic.target, stream: stream, prepared: map[string]*sql.Stmt{}}
	}
	return sessions
}

func (traffic *traffic) scheduleOperations(ctx context.Context) {
	options := traffic.options
	planner, rate := traffic.planner, 0.0
	for _, stream := range traffic.streams {
		rate += stream.rate
	}
	duration := cmp.Or(options.Duration, math.MaxInt64/2)
	for offset := time.Duration(0); ; {
		offset += time.Duration(min(planner.random.ExpFloat64()/rate, duration.Seconds()) * float64(time.Second))
		scheduledAt := traffic.startedAt.Add(min(offset, duration))
		if !sleepUntil(ctx, scheduledAt) {
			return
		}
		traffic.mutex.Lock()
		traffic.scheduledUntil = min(offset, duration)
		if offset >= duration {
			traffic.mutex.Unlock()
			return
		}
		traffic.getWindow(scheduledAt).pendingCount++
		traffic.mutex.Unlock()
		stream := traffic.findStream(planner.random.Float64() * rate)
		operation := stream.chooseOperation(scheduledAt)
		if !stream.pool.submitOperation(operation) {
			traffic.recordOutcome(operation, 0, errBacklog)
		}
	}
}

// sleepUntil returns false if ctx ends first. It sleeps in the kernel, because the runtime's timers
// fire up to 1 ms late, which would count as latency.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		timeout := unix.NsecToTimeval(int64(min(remaining, 50*time.Millisecond)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interrupted sleep is repeated.
	}
	return false
}

func (traffic *traffic) servePool(ctx context.Context, session *session, stop context.CancelCauseFunc) {
	inbox := make(chan operation, 1)
	for {
		operation, ok := session.stream.pool.takeOperation(inbox)
		if !ok {
			return
		}
		err, sendDelay := errBacklog, time.Since(operation.scheduledAt)
		if sendDelay < operationTimeout {
			err = session.executeOperation(ctx, operation)
		}
		if errors.Is(err, ErrWrongResult) {
			stop(err)
		}
		traffic.recordOutcome(operation, sendDelay, err)
	}
}

// getWindow requires mutex.
func (traffic *traffic) getWindow(scheduledAt time.Time) *openWindow {
	index := int(scheduledAt.Sub(traffic.startedAt)/traffic.options.Window) - traffic.firstWindowIndex
	for len(traffic.openWindows) <= index {
		traffic.openWindows = append(traffic.openWindows, &openWindow{})
	}
	return traffic.openWindows[index]
}

func (traffic *traffic) recordOutcome(operation operation, sendDelay time.Duration, err error) {
	sample := Sample{ScheduledAt: operation.scheduledAt, Latency: time.Since(operation.scheduledAt), SendDelay: sendDelay, IsWrite: operation.kind.isWrite(), Class: operation.class, Err: err}
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	traffic.total.Add(sample)
	window := traffic.getWindow(operation.scheduledAt)
	window.statistics.Add(sample)
	window.pendingCount--
	if traffic.options.OnSample != nil {
		traffic.options.OnSample(sample)
	}
	traffic.reportWindows(false)
}

// reportWindows reports and drops the complete windows. It requires mutex while sessions run.
func (traffic *traffic) reportWindows(isFinished bool) {
	for len(traffic.openWindows) > 0 {
		window := traffic.openWindows[0]
		start := time.Duration(traffic.firstWindowIndex) * traffic.options.Window
		end := start + traffic.options.Window
		if !isFinished && (window.pendingCount > 0 || traffic.scheduledUntil < end) {
			return
		}
		if traffic.options.OnWindow != nil {
			traffic.options.OnWindow(Window{StartSeconds: start.Seconds(), EndSeconds: min(end, traffic.scheduledUntil).Seconds(), Summary: window.statistics.Summarize()})
		}
		traffic.openWindows = traffic.openWindows[1:]
		traffic.firstWindowIndex++
	}
}
