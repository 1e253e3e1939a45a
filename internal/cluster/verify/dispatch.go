package verify

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	taskRowCount      = 1 << 20
	maxTaskRangeCount = 1024
	tasksPerWorker    = 8
	// initialRequestTimeout takes a request from a worker that cannot reach the stores. It doubles after each round in which it expired.
	initialRequestTimeout = 15 * time.Second
)

// planSpans divides a keyspace into spans of about taskRowCount rows.
func planSpans(ctx context.Context, kv *kvclient.Client, keyspaceID uint32) ([]*pb.Span, error) {
	size, err := kv.EstimateSize(ctx, keys.MakeKeyspaceSpan(keyspaceID), 0)
	if err != nil {
		return nil, err
	}
	var spans []*pb.Span
	var rowCount uint64
	var rangeCount int
	for _, estimate := range size.Parts {
		if len(spans) == 0 || rowCount >= taskRowCount || rangeCount >= maxTaskRangeCount {
			spans, rowCount, rangeCount = append(spans, &pb.Span{StartKey: estimate.Span.StartKey}), 0, 0
		}
		spans[len(spans)-1].EndKey = estimate.Span.EndKey
		rowCount, rangeCount = rowCount+estimate.RowCount, rangeCount+1
	}
	return spans, nil
}

// executor runs one request, on a worker or in this process.
type executor func(ctx context.Context, request *pb.DigestSpanRequest) (*pb.DigestSpanResponse, error)

var errWorkerFailed = errors.New("worker failed")

func listWorkerExecutors(ctx context.Context, meta *metaclient.Client) ([]executor, error) {
	records, err := node.ListRecords(ctx, meta.KV)
	if err != nil {
		return nil, err
	}
	var executors []executor
	for _, record := range records {
		if record.Role != node.RoleWorker || !record.IsAlive {
			continue
		}
		connection, err := meta.Pool.Get(record.Address, rpc.Bulk)
		if err != nil {
			return nil, err
		}
		executors = append(executors, func(ctx context.Context, request *pb.DigestSpanRequest) (*pb.DigestSpanResponse, error) {
			response, err := pb.NewVerifierClient(connection).DigestSpan(ctx, request)
			if err != nil {
				slog.Debug("a worker failed to verify a span", "worker", record.Name, "error", err)
				return nil, errWorkerFailed
			}
			return response, response.Error.AsError()
		})
	}
	return executors, nil
}

// runRequests calls onResponse once per request, under a mutex. It spreads the requests over the
// live workers, repeats those of a failed worker on the others, and runs them itself if none is left.
func runRequests(ctx context.Context, meta *metaclient.Client, kv *kvclient.Client, requests []*pb.DigestSpanRequest,
	onResponse func(requestIndex int, response *pb.DigestSpanResponse),
) error {
	executors, err := listWorkerExecutors(ctx, meta)
	if err != nil {
		return err
	}
	return dispatchRequests(ctx, executors, kv, requests, onResponse)
}

func dispatchRequests(ctx context.Context, executors []executor, kv *kvclient.Client, requests []*pb.DigestSpanRequest,
	onResponse func(requestIndex int, response *pb.DigestSpanResponse),
) error {
	timeout := initialRequestTimeout
	pendingIndexes := make(chan int, len(requests))
	for index := range requests {
		pendingIndexes <- index
	}
	var mutex sync.Mutex
	for len(pendingIndexes) > 0 {
		slotCount := tasksPerWorker
		if len(executors) == 0 {
			slotCount = runtime.GOMAXPROCS(0)
			executors = []executor{func(ctx context.Context, request *pb.DigestSpanRequest) (*pb.DigestSpanResponse, error) {
				return digestSpan(ctx, kv, request)
			}}
		}
		hasFailed, hasTimedOut := make([]bool, len(executors)), make([]bool, len(executors))
		group, groupContext := errgroup.WithContext(ctx)
		for slot := range slotCount * len(executors) {
			group.Go(func() error {
				for {
					var index int
					select {
					case index = <-pendingIndexes:
					default:
						return nil
					}
					requestContext, cancel := context.WithTimeout(groupContext, timeout)
					response, err := executors[slot%len(executors)](requestContext, requests[index])
					cancel()
					mutex.Lock()
					if deadline, _ := requestContext.Deadline(); err != nil && !time.Now().Before(deadline) {
						hasTimedOut[slot%len(executors)], err = true, errWorkerFailed
					}
					if err == nil {
						onResponse(index, response)
					} else {
						hasFailed[slot%len(executors)] = true
						pendingIndexes <- index
					}
					mutex.Unlock()
					if errors.Is(err, errWorkerFailed) {
						return groupContext.Err()
					} else if err != nil {
						return err
					}
				}
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		haveAllFailed := !slices.Contains(hasFailed, false)
		if slices.Contains(hasTimedOut, true) {
			timeout *= 2
		}
		var liveExecutors []executor
		for index, execute := range executors {
			if !hasFailed[index] || haveAllFailed && hasTimedOut[index] {
				liveExecutors = append(liveExecutors, execute)
			}
		}
		executors = liveExecutors
	}
	return nil
}
