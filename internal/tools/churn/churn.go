// Package churn is the injected scheduler: random splits, merges, replica moves and leader transfers
// at a fixed rate, on tables and on indexes in every state.
//
// Invariants:
//   - An operation is counted only after the range's leader has confirmed it.
//   - The seed fixes the random choices; their effect also depends on the cluster's timing.
//   - Splits and merges keep each keyspace near the range count that it had when first seen.
package churn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/meta/rangeadmin"
)

const (
	// maxAttemptCount lets a failed operation be replaced, so that completions keep the rate.
	maxAttemptCount  = 4
	operationTimeout = time.Minute
	// stopTimeout lets running operations finish after the run has ended.
	stopTimeout = 2 * time.Second
	// The rate is kept while operations take at most maxRunningSeconds on average.
	maxRunningSeconds = 2
	minRunningLimit   = 16
)

// Kind is a type of operation.
type Kind string

// The kinds of operation, each a quarter of all.
const (
	Split          Kind = "split"
	Merge          Kind = "merge"
	Move           Kind = "move"
	TransferLeader Kind = "transfer_leader"
)

// Operation is one finished attempt.
type Operation struct {
	Kind    Kind
	IsIndex bool
	// Err is nil if the operation completed.
	Err error
}

// Options configures Run.
type Options struct {
	// Rate is the operations per second of this process.
	Rate float64
	Seed uint64
	// With ShardCount > 1, this process churns only part ShardIndex (from 0) of every keyspace.
	ShardIndex, ShardCount int
	// OnOperation may be nil. Its calls do not overlap.
	OnOperation func(Operation)
}

// Counts are the totals of a run. All but FailureCount count completed operations.
type Counts struct {
	OperationCount      uint64 `json:"operation_count"`
	IndexOperationCount uint64 `json:"index_operation_count"`
	SplitCount          uint64 `json:"split_count"`
	MergeCount          uint64 `json:"merge_count"`
	MoveCount           uint64 `json:"move_count"`
	LeaderTransferCount uint64 `json:"leader_transfer_count"`
	FailureCount        uint64 `json:"failure_count"`
	// LastFailure is the error of the last failed attempt.
	LastFailure string `json:"last_failure"`
}

// String returns a summary in one line.
func (counts Counts) String() string {
	return fmt.Sprintf("%d operations (%d on indexes): %d splits, %d merges, %d moves, %d leader transfers; %d failed attempts",
		counts.OperationCount, counts.IndexOperationCount, counts.SplitCount, counts.MergeCount, counts.MoveCount, counts.LeaderTransferCount, counts.FailureCount)
}

func (counts *Counts) addOperation(operation Operation) {
	if operation.Err != nil {
		counts.FailureCount++
		counts.LastFailure = fmt.Sprintf("%s: %v", operation.Kind, operation.Err)
		return
	}
	counts.OperationCount++
	if operation.IsIndex {
		counts.IndexOperationCount++
	}
	switch operation.Kind {
	case Split:
		counts.SplitCount++
	case Merge:
		counts.MergeCount++
	case Move:
		counts.MoveCount++
	case TransferLeader:
		counts.LeaderTransferCount++
	}
}

type generator struct {
	options  Options
	meta     *metaclient.Client
	admin    *rangeadmin.Admin
	topology *topology
	// busyRanges holds the ids of the ranges in a running operation.
	busyRanges sync.Map

	mutex  sync.Mutex
	counts Counts
}

// Run churns until ctx ends, and then returns its totals and nil. Half of the operations are on
// indexes, if there are any.
func Run(ctx context.Context, meta *metaclient.Client, options Options) (Counts, error) {
	options.ShardCount = max(options.ShardCount, 1)
	if !(options.Rate > 0) || options.ShardIndex < 0 || options.ShardIndex >= options.ShardCount {
		return Counts{}, fmt.Errorf("invalid churn options: rate=%g (expected > 0), shard_index=%d (expected 0 to %d)",
			options.Rate, options.ShardIndex, options.ShardCount-1)
	}
	generator := &generator{options: options, meta: meta, admin: rangeadmin.New(meta), topology: newTopology(meta, options)}
	operationContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var tasks sync.WaitGroup
	generator.topology.refreshState(ctx)
	tasks.Go(func() { generator.topology.refreshPeriodically(ctx) })

	seeds := rand.New(rand.NewPCG(options.Seed, uint64(options.ShardIndex)))
	// The burst makes up for short stalls of this process.
	limiter := rate.NewLimiter(rate.Limit(options.Rate), 1+int(min(options.Rate/10, 1000)))
	slots := semaphore.NewWeighted(max(minRunningLimit, int64(min(options.Rate*maxRunningSeconds, 1<<20))))
	for limiter.Wait(ctx) == nil && slots.Acquire(ctx, 1) == nil {
		random := rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
		tasks.Go(func() {
			defer slots.Release(1)
			isIndex := random.IntN(2) == 0
			for range maxAttemptCount {
				if ctx.Err() != nil || generator.attemptOperation(operationContext, random, isIndex) {
					return
				}
			}
		})
	}
	// The limiter returns early if its next permit lies after the deadline.
	<-ctx.Done()
	defer time.AfterFunc(stopTimeout, cancel).Stop()
	tasks.Wait()
	return generator.counts, nil
}

func (generator *generator) recordOperation(operation Operation) {
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	generator.counts.addOperation(operation)
	if generator.options.OnOperation != nil {
		generator.options.OnOperation(operation)
	}
}
