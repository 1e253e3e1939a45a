package kvclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// With its framing, a message fits a pooled buffer of 256 KiB, whose copies stay in the L2 cache.
	putFileMessageBytes = 252 << 10
	// From minDirectUploadBytes on, an upload connection saves more than its handshake costs.
	minDirectUploadBytes = 1 << 20
	// minSyncBytesPerSecond extends the wait for a store to sync a large file.
	minSyncBytesPerSecond = 16 << 20
)

// Connect returns a client for a real cluster. Its streams end when meta is closed.
func Connect(meta *metaclient.Client) *Client {
	return NewWithMeta(concurrency.System, NewNetworkTransport(meta), meta)
}

// NewNetworkTransport returns the Transport that Connect uses.
func NewNetworkTransport(meta *metaclient.Client) Transport {
	return &networkTransport{Client: meta}
}

// networkTransport sends KV requests in frames, and all others over gRPC.
type networkTransport struct {
	*metaclient.Client
	// streams maps a store id to its *kvStream.
	streams sync.Map
}

// convertTransportError keeps timeouts recognizable, and keeps other failures distinct from the
// rejections of a reachable store.
func convertTransportError(ctx context.Context, storeID uint64, err error) error {
	switch {
	case err == nil:
		return nil
	case status.Code(err) == codes.DeadlineExceeded || errors.Is(context.Cause(ctx), context.DeadlineExceeded):
		return fmt.Errorf("store_id=%d: %w", storeID, context.DeadlineExceeded)
	case errors.Is(context.Cause(ctx), errStoreSuspected):
		return fmt.Errorf("store_id=%d: %w", storeID, errStoreSuspected)
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		return fmt.Errorf("store_id=%d: %s", storeID, err.Error())
	}
}

func callBulk[Request, Response any](ctx context.Context, transport *networkTransport, storeID uint64, request *Request,
	method func(pb.BulkClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer transport.monitorBulkCall(storeID, cancel).stopWaiting()
	return callBulkUnmonitored(ctx, transport, storeID, request, method)
}

func callBulkUnmonitored[Request, Response any](ctx context.Context, transport *networkTransport, storeID uint64, request *Request,
	method func(pb.BulkClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
) (response *Response, err error) {
	connection, err := transport.GetStoreConnection(ctx, storeID, rpc.BulkControl)
	if err == nil {
		response, err = method(pb.NewBulkClient(connection), ctx, request)
	}
	return response, convertTransportError(ctx, storeID, err)
}

func (transport *networkTransport) DeleteRuns(ctx context.Context, storeID uint64, request *pb.DeleteRunsRequest) (*pb.BulkResponse, error) {
	return callBulk(ctx, transport, storeID, request, pb.BulkClient.DeleteRuns)
}

func (transport *networkTransport) SampleRows(ctx context.Context, storeID uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	return callBulk(ctx, transport, storeID, request, pb.BulkClient.SampleRows)
}

func (transport *networkTransport) ProbeLocks(ctx context.Context, storeID uint64, request *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	return callBulk(ctx, transport, storeID, request, pb.BulkClient.ProbeLocks)
}

func (transport *networkTransport) DescribeLeaderships(ctx context.Context, storeID uint64, request *pb.DescribeLeadershipsRequest) (*pb.DescribeLeadershipsResponse, error) {
	return callBulk(ctx, transport, storeID, request, pb.BulkClient.DescribeLeaderships)
}

func (transport *networkTransport) Ingest(ctx context.Context, storeID uint64, request *pb.IngestRequest) (*pb.BulkResponse, error) {
	return callBulk(ctx, transport, storeID, request, pb.BulkClient.Ingest)
}

func (transport *networkTransport) Seal(ctx context.Context, storeID uint64, request *pb.SealRequest) (*pb.BulkResponse, error) {
	return callBulk(ctx, transport, storeID, request, pb.BulkClient.Seal)
}

// ChecksumRanges waits for a suspected store, because no other one can answer.
func (transport *networkTransport) ChecksumRanges(ctx context.Context, storeID uint64, request *pb.ChecksumRangesRequest) (*pb.ChecksumRangesResponse, error) {
	return callBulkUnmonitored(ctx, transport, storeID, request, pb.BulkClient.ChecksumRanges)
}

// idleTimer ends a streaming call that makes no progress.
type idleTimer struct {
	timer concurrency.Timer
	call  *bulkCall
}

func (idle idleTimer) stopTimer() {
	idle.timer.Stop()
	idle.call.stopWaiting()
}

func (idle idleTimer) resetTimer(idleTimeout time.Duration) {
	idle.timer.Reset(idleTimeout)
	idle.call.startWaiting()
}

// withIdleTimer returns a context that ends when the timer fires, or earlier if the store is suspected.
func (transport *networkTransport) withIdleTimer(ctx context.Context, storeID uint64, idleTimeout time.Duration) (context.Context, idleTimer, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := idleTimer{transport.Runtime.AfterFunc(idleTimeout, func() { cancel(context.DeadlineExceeded) }), transport.monitorBulkCall(storeID, cancel)}
	return ctx, timer, func() {
		timer.stopTimer()
		cancel(nil)
	}
}

func receiveStream[Request, Sent, Response any](ctx context.Context, transport *networkTransport, storeID uint64, class rpc.TrafficClass, request *Request,
	method func(pb.BulkClient, context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Sent], error),
	idleTimeout time.Duration, getEmptyResponse func() *Response, onResponse func(*Response) error,
) error {
	ctx, timer, cancel := transport.withIdleTimer(ctx, storeID, idleTimeout)
	defer cancel()
	connection, err := transport.GetStoreConnection(ctx, storeID, class)
	if err != nil {
		return convertTransportError(ctx, storeID, err)
	}
	stream, err := method(pb.NewBulkClient(connection), ctx, request)
	if err != nil {
		return convertTransportError(ctx, storeID, err)
	}
	for {
		response := getEmptyResponse()
		err := stream.RecvMsg(response)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return convertTransportError(ctx, storeID, err)
		}
		timer.stopTimer()
		if err := onResponse(response); err != nil {
			return err
		}
		timer.resetTimer(idleTimeout)
	}
}

func (transport *networkTransport) ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest,
	idleTimeout time.Duration, onResponse func(*pb.ScanBlocksResponse) error,
) error {
	class := rpc.Bulk
	if request.IsQuery {
		class = rpc.BulkControl
	}
	return receiveStream(ctx, transport, storeID, class, request, pb.BulkClient.ScanBlocks, idleTimeout,
		func() *pooledScanResponse { return &pooledScanResponse{new(pb.ScanBlocksResponse)} },
		func(response *pooledScanResponse) error { return onResponse(response.ScanBlocksResponse) })
}

// fileResponsePool keeps messages whose data capacity the codec reuses.
var fileResponsePool = sync.Pool{New: func() any { return new(pb.ReadFilesResponse) }}

// ReadFiles passes responses that are valid only during the call of onResponse.
func (transport *networkTransport) ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest,
	idleTimeout time.Duration, onResponse func(*pb.ReadFilesResponse) error,
) error {
	transfer := transport.Pool.GetLinkLimit().StartFetch()
	defer transfer.Finish()
	// gRPC receives a stream's data before it is read, so only the request can wait.
	if err := transfer.WaitForCredit(ctx, 0); err != nil {
		return err
	}
	response := fileResponsePool.Get().(*pb.ReadFilesResponse)
	defer fileResponsePool.Put(response)
	return receiveStream(ctx, transport, storeID, rpc.Bulk, request, pb.BulkClient.ReadFiles, idleTimeout, func() *pb.ReadFilesResponse {
		*response = pb.ReadFilesResponse{Data: response.Data[:0]}
		return response
	}, onResponse)
}

// uploadStream is the part of pb.Bulk_PutFileClient that an upload uses.
type uploadStream interface {
	Send(*pb.PutFileRequest) error
	CloseAndRecv() (*pb.BulkResponse, error)
}

// directUpload implements uploadStream.
type directUpload struct{ connection *rpc.UploadConn }

func (upload directUpload) Send(request *pb.PutFileRequest) error {
	return upload.connection.Send(request)
}

func (upload directUpload) CloseAndRecv() (*pb.BulkResponse, error) {
	response := new(pb.BulkResponse)
	return response, upload.connection.CloseAndReceive(response)
}

func (transport *networkTransport) startUpload(ctx context.Context, storeID uint64, sizeBytes int) (uploadStream, error) {
	if sizeBytes >= minDirectUploadBytes {
		address, err := transport.GetStoreAddress(ctx, storeID)
		if err != nil {
			return nil, err
		}
		if connection, err := transport.Pool.StartUpload(ctx, address); err == nil {
			return directUpload{connection}, nil
		}
	}
	bulk, err := transport.GetBulkClient(ctx, storeID)
	if err != nil {
		return nil, err
	}
	return bulk.PutFile(ctx)
}

func (transport *networkTransport) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	ctx, timer, cancel := transport.withIdleTimer(ctx, storeID, idleTimeout)
	defer cancel()
	stream, err := transport.startUpload(ctx, storeID, len(request.Data))
	if err != nil {
		return nil, convertTransportError(ctx, storeID, err)
	}
	message := request.CopyHeader()
	for data := request.Data; ; message = new(pb.PutFileRequest) {
		length := min(len(data), putFileMessageBytes)
		message.Data, data = data[:length], data[length:]
		// If Send fails, CloseAndRecv returns the cause: a status, or the store's early rejection.
		if stream.Send(message) != nil || len(data) == 0 {
			break
		}
		// The first Send only buffers its message.
		if message.File == nil {
			getCounters(ctx).TransferredMessageCount.Add(1)
		}
		timer.resetTimer(idleTimeout)
	}
	timer.resetTimer(idleTimeout + time.Duration(len(request.Data)/minSyncBytesPerSecond)*time.Second)
	response, err := stream.CloseAndRecv()
	return response, convertTransportError(ctx, storeID, err)
}
