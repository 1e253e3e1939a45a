// Package rafttransport carries replication traffic between stores over gRPC.
//
// Invariants:
//   - Send never blocks, and the bytes queued for one store are bounded. Excess batches are dropped.
//   - Each store has one stream, opened on first use, that carries the batches of all ranges.
package rafttransport

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
)

const (
	maxQueuedBytes = 128 << 20
	// maxFrameBytes ends a gRPC message, which therefore exceeds it by at most one Raft message.
	maxFrameBytes        = 1 << 20
	messageOverheadBytes = 256
	reconnectTimeout     = time.Second
)

var frameCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_raft_sent_frames_total", Help: "gRPC messages sent to other stores, each with the Raft messages of many ranges.",
})

// Dialer returns the connection to a store for a traffic class.
type Dialer func(ctx context.Context, storeID uint64, class rpc.TrafficClass) (*grpc.ClientConn, error)

// Transport implements replica.Transport and pb.RaftServer.
type Transport struct {
	pb.UnimplementedRaftServer
	lifetime context.Context //nolint:containedctx // Bounds the sender goroutines.
	cancel   context.CancelFunc
	dial     Dialer
	manager  *replica.Manager
	senders  sync.WaitGroup

	mutex  sync.Mutex
	queues map[uint64]*sendQueue
}

type sendQueue struct {
	isReady     chan struct{}
	batches     []*pb.RaftBatch
	queuedBytes int
	hasSender   bool
	// hasConnected means that the store has opened a stream to this one since the last attempt to reach it.
	hasConnected atomic.Bool
}

// New returns a transport. Call SetManager before the manager runs.
func New(dial Dialer) *Transport {
	transport := &Transport{dial: dial, queues: map[uint64]*sendQueue{}}
	transport.lifetime, transport.cancel = context.WithCancel(context.Background())
	return transport
}

// SetManager names the receiver of incoming traffic and of disconnections.
func (transport *Transport) SetManager(manager *replica.Manager) {
	transport.manager = manager
}

// Close ends the streams. The manager must have stopped.
func (transport *Transport) Close() {
	transport.cancel()
	transport.senders.Wait()
}

// Send implements replica.Transport.
func (transport *Transport) Send(batch *pb.RaftBatch) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	queue := transport.getQueue(batch.ToStoreId)
	if !queue.hasSender {
		queue.hasSender = true
		transport.senders.Go(func() { transport.runSender(batch.ToStoreId, queue) })
	}
	if queue.queuedBytes > maxQueuedBytes {
		return
	}
	queue.batches = append(queue.batches, batch)
	queue.queuedBytes += messageOverheadBytes
	for _, message := range batch.Messages {
		queue.queuedBytes += estimateSize(message)
	}
	select {
	case queue.isReady <- struct{}{}:
	default:
	}
}

// getQueue requires the mutex.
func (transport *Transport) getQueue(storeID uint64) *sendQueue {
	queue := transport.queues[storeID]
	if queue == nil {
		queue = &sendQueue{isReady: make(chan struct{}, 1)}
		transport.queues[storeID] = queue
	}
	return queue
}

func estimateSize(message *pb.RaftMessage) int {
	sizeBytes := messageOverheadBytes + len(message.Context)
	for _, entry := range message.Entries {
		sizeBytes += len(entry.Data)
	}
	return sizeBytes
}

func (transport *Transport) runSender(storeID uint64, queue *sendQueue) {
	var stream *deliveryStream
	for {
		select {
		case <-queue.isReady:
		case <-stream.getEndSignal():
			stream = nil
			queue.hasConnected.Store(false)
			transport.manager.ReportDisconnection(storeID, false)
			continue
		case <-transport.lifetime.Done():
			return
		}
		var err error
		if stream == nil {
			stream, err = transport.openStream(storeID, queue.hasConnected.Swap(false))
		}
		transport.mutex.Lock()
		batches := queue.batches
		queue.batches, queue.queuedBytes = nil, 0
		transport.mutex.Unlock()
		if err != nil {
			transport.manager.ReportDisconnection(storeID, true)
			continue
		}
		for _, frame := range packFrames(batches) {
			frameCounter.Inc()
			// A failure also ends the stream, which the next iteration sees.
			if stream.SendMsg(frame) != nil {
				break
			}
		}
	}
}

// packFrames combines batches, which it consumes, into gRPC messages of bounded size.
func packFrames(batches []*pb.RaftBatch) []*pb.RaftBatch {
	if len(batches) == 0 {
		return nil
	}
	last := batches[len(batches)-1]
	var messages []*pb.RaftMessage
	for _, batch := range batches[:len(batches)-1] {
		messages = append(messages, batch.Messages...)
		last.IsProbe = last.IsProbe || batch.IsProbe
		last.Requests = append(last.Requests, batch.Requests...)
		last.Responses = append(last.Responses, batch.Responses...)
	}
	if messages != nil {
		last.Messages = append(messages, last.Messages...)
	}
	var frames []*pb.RaftBatch
	for messageCount, frameBytes := 0, 0; messageCount < len(last.Messages); messageCount++ {
		if frameBytes > maxFrameBytes {
			frames = append(frames, &pb.RaftBatch{
				FromStoreId: last.FromStoreId, ToStoreId: last.ToStoreId, SessionId: last.SessionId,
				Tick: last.Tick, EchoedTick: last.EchoedTick, IsDiskFull: last.IsDiskFull, Messages: last.Messages[:messageCount],
			})
			last.Messages, messageCount, frameBytes = last.Messages[messageCount:], 0, 0
		}
		frameBytes += estimateSize(last.Messages[messageCount])
	}
	return append(frames, last)
}

type deliveryStream struct {
	grpc.ClientStream
	ended chan struct{}
}

// getEndSignal returns nil, which blocks for ever, for a nil stream.
func (stream *deliveryStream) getEndSignal() <-chan struct{} {
	if stream == nil {
		return nil
	}
	return stream.ended
}

func (transport *Transport) openStream(storeID uint64, isKnownUp bool) (*deliveryStream, error) {
	connection, err := transport.dial(transport.lifetime, storeID, rpc.Raft)
	if err != nil {
		return nil, err
	}
	if isKnownUp && connection.GetState() == connectivity.TransientFailure {
		// A restarted store needs its answers now, not after the connection's backoff.
		connection.ResetConnectBackoff()
		ctx, cancel := context.WithTimeout(transport.lifetime, reconnectTimeout)
		connection.WaitForStateChange(ctx, connectivity.TransientFailure)
		cancel()
	}
	client, err := pb.NewRaftClient(connection).Deliver(transport.lifetime)
	if err != nil {
		return nil, err
	}
	stream := &deliveryStream{ClientStream: client, ended: make(chan struct{})}
	transport.senders.Go(func() {
		defer close(stream.ended)
		_ = stream.RecvMsg(&pb.Empty{})
	})
	return stream, nil
}

// OpenSnapshotStream implements replica.Transport.
func (transport *Transport) OpenSnapshotStream(ctx context.Context, storeID uint64) (replica.SnapshotSender, error) {
	connection, err := transport.dial(ctx, storeID, rpc.Bulk)
	if err != nil {
		return nil, err
	}
	return pb.NewRaftClient(connection).InstallSnapshot(ctx)
}

// Deliver implements pb.RaftServer.
func (transport *Transport) Deliver(stream grpc.ClientStreamingServer[pb.RaftBatch, pb.Empty]) error {
	for isFirst := true; ; isFirst = false {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.SendAndClose(&pb.Empty{})
		}
		if err != nil {
			return err
		}
		if isFirst {
			transport.mutex.Lock()
			transport.getQueue(batch.FromStoreId).hasConnected.Store(true)
			transport.mutex.Unlock()
		}
		transport.manager.DeliverBatch(batch)
	}
}

// InstallSnapshot implements pb.RaftServer.
func (transport *Transport) InstallSnapshot(stream grpc.BidiStreamingServer[pb.SnapshotChunk, pb.SnapshotResponse]) error {
	return transport.manager.ReceiveSnapshot(stream.Context(), stream)
}
