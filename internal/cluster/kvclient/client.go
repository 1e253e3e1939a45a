// Package kvclient routes requests to ranges. It holds the range cache, the only retry loop for data
// requests and the lock resolver, and runs on a concurrency.Runtime so that a simulation can drive it.
//
// Invariants:
//   - The range cache is a hint. Stores check the epoch, so a stale entry costs only a round trip.
//   - A rejection that brings a newer descriptor is retried at once. Only unavailability backs off.
//   - A request is retried until it succeeds, is rejected for good, or its context ends. Any attempt
//     may be applied, so every request must be idempotent.
//   - An operation on a span covers each key of the span exactly once, whatever splits and merges.
package kvclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Transport makes single attempts. A store's rejection is part of its response; an error that is
// not a *pb.Error means that the store was unreachable and that the request may have been applied.
type Transport interface {
	GetTimestamp(ctx context.Context) (uint64, error)
	LookupRanges(ctx context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error)
	// SendKV takes ownership of request and assigns its request_id. A lazy request gets an empty
	// response at once.
	SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error)
	// ScanBlocks returns nil at the end of the stream. Like every streaming method, it fails if the
	// store makes no progress for idleTimeout, not counting the time spent in the callback.
	ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest, idleTimeout time.Duration,
		onResponse func(*pb.ScanBlocksResponse) error) error
	// PutFile sends request.Data, the whole file, and does not retain it.
	PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error)
	ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, idleTimeout time.Duration,
		onResponse func(*pb.ReadFilesResponse) error) error
	DeleteRuns(ctx context.Context, storeID uint64, request *pb.DeleteRunsRequest) (*pb.BulkResponse, error)
	SampleRows(ctx context.Context, storeID uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error)
	ProbeLocks(ctx context.Context, storeID uint64, request *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error)
	DescribeLeaderships(ctx context.Context, storeID uint64, request *pb.DescribeLeadershipsRequest) (*pb.DescribeLeadershipsResponse, error)
	Ingest(ctx context.Context, storeID uint64, request *pb.IngestRequest) (*pb.BulkResponse, error)
	Seal(ctx context.Context, storeID uint64, request *pb.SealRequest) (*pb.BulkResponse, error)
	ChecksumRanges(ctx context.Context, storeID uint64, request *pb.ChecksumRangesRequest) (*pb.ChecksumRangesResponse, error)
}

// Client is safe for concurrent use. A process needs one.
type Client struct {
	// Gate has the current version in a client of New.
	Gate *clusterversion.Gate

	runtime    concurrency.Runtime
	transport  Transport
	cache      *rangeCache
	lookups    sharedLookups
	health     *storeHealth
	outcomes   outcomeCache
	lockOwners atomic.Pointer[LockOwners]
	// metadata is nil in a client of New.
	metadata       metakv.Store
	forced         forcedListCache
	ingestSequence atomic.Uint64
	stallUptime    atomic.Int64
	// storeReports maps a store id to its *storeReport.
	storeReports sync.Map
	// lookupFailureTime is the time of the last failed directory lookup.
	lookupFailureTime atomic.Pointer[time.Time]
}

// NewWithMeta returns a client with an empty range cache.
func NewWithMeta(runtime concurrency.Runtime, transport Transport, meta *metaclient.Client) *Client {
	client := New(runtime, transport)
	client.Gate, client.metadata = meta.Gate, meta.KV
	return client
}

// New is NewWithMeta for a transport whose stores have no staged locks.
func New(runtime concurrency.Runtime, transport Transport) *Client {
	return &Client{
		Gate:    clusterversion.NewGate(clusterversion.Current),
		runtime: runtime, transport: transport, cache: newRangeCache(), lookups: sharedLookups{keyspaces: map[uint32]*keyspaceLookups{}}, health: newStoreHealth(runtime, transport),
	}
}

// GetRuntime returns the client's runtime.
func (client *Client) GetRuntime() concurrency.Runtime { return client.runtime }

// GetTimestamp returns a timestamp greater than all that the oracle issued before the call.
func (client *Client) GetTimestamp(ctx context.Context) (uint64, error) {
	return client.transport.GetTimestamp(ctx)
}

// Counters accumulates the retries and the progress of the operations that run under a context from WithCounters.
type Counters struct {
	// StaleEpochCount counts the stale-epoch rejections that were retried at once.
	StaleEpochCount atomic.Uint64
	StaleTokenCount atomic.Uint64
	// BackoffCount counts sleeps, all of which follow unavailability or overload.
	BackoffCount atomic.Uint64
	// TransferredMessageCount counts the messages of files and scans that were sent or received.
	TransferredMessageCount atomic.Uint64
	// expiredIdleTimeout is the longest time.Duration after which a file transfer has timed out.
	expiredIdleTimeout atomic.Int64
}

type countersKey struct{}

// WithCounters returns a context under which the client adds to counters.
func WithCounters(ctx context.Context, counters *Counters) context.Context {
	return context.WithValue(ctx, countersKey{}, counters)
}

// CountTransfer records in the Counters of ctx that data has arrived from outside the cluster.
func CountTransfer(ctx context.Context) { getCounters(ctx).TransferredMessageCount.Add(1) }

func getCounters(ctx context.Context) *Counters {
	if counters, isPresent := ctx.Value(countersKey{}).(*Counters); isPresent {
		return counters
	}
	return new(Counters)
}

type stallHandlerKey struct{}

// WithStallHandler returns a context under which the client calls handleStall, on any goroutine, before
// it waits for a range that is unavailable.
func WithStallHandler(ctx context.Context, handleStall func()) context.Context {
	return context.WithValue(ctx, stallHandlerKey{}, handleStall)
}

var backoffCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_kvclient_backoff_total",
	Help: "Sleeps before a retry, by the error code of the preceding attempt.",
}, []string{"code"})

var failedAttemptCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_kvclient_failed_attempts_total",
	Help: "Failed requests to stores, by error code. ERROR_CODE_UNSPECIFIED is an unreachable store.",
}, []string{"code"})

// isRecent reports whether event lies less than interval before now. It is false after a backward
// clock jump, so that no timer outlives its interval.
func isRecent(now, event time.Time, interval time.Duration) bool {
	elapsed := now.Sub(event)
	return 0 <= elapsed && elapsed < interval
}
