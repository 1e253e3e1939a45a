// Package rafttransport carries replication traffic between stores: batches in frames, and
// snapshots over gRPC.
//
// Invariants:
//   - Send and Flush never wait for a peer, and the bytes queued for one store are bounded. Excess
//     batches are dropped.
//   - Each store has one connection, opened on first use, that carries the batches of all ranges.
package rafttransport

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
)

const (
	// maxFrameBytes ends a frame, which therefore exceeds it by at most one Raft message.
	maxFrameBytes        = 1 << 20
	messageOverheadBytes = 256
)

var frameCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_raft_sent_frames_total", Help: "Frames sent to other stores, each with the Raft messages of many ranges.",
})

// Transport implements replica.Transport and pb.RaftServer.
type Transport struct {
	pb.UnimplementedRaftServer
	meta *metaclient.Client
	// pool holds only this transport's connections, which end before meta's.
	pool    *rpc.Pool
	manager *replica.Manager

	mutex       sync.Mutex
	connections map[uint64]*rpc.FrameClient
	unflushed   rpc.FlushSet
}

// New returns a transport. Call SetManager before the manager runs.
func New(meta *metaclient.Client, credentials *rpc.Credentials) *Transport {
	return &Transport{meta: meta, pool: rpc.NewPool(credentials), connections: map[uint64]*rpc.FrameClient{}}
}

// SetManager names the receiver of incoming traffic and of disconnections.
func (transport *Transport) SetManager(manager *replica.Manager) {
	transport.manager = manager
}

// Close ends the connections.
func (transport *Transport) Close() {
	transport.pool.Close()
}

// Send implements replica.Transport.
func (transport *Transport) Send(batch *pb.RaftBatch) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	connection := transport.getConnection(batch.ToStoreId)
	splitBatch(batch, func(frame *pb.RaftBatch) {
		frameCounter.Inc()
		_ = connection.Queue(frame)
	})
	transport.unflushed.AddConnection(connection)
}

// Flush implements replica.Transport.
func (transport *Transport) Flush() {
	transport.unflushed.Flush()
}

// getConnection requires mutex.
func (transport *Transport) getConnection(storeID uint64) *rpc.FrameClient {
	connection := transport.connections[storeID]
	if connection == nil {
		connection = transport.pool.NewFrameClient(rpc.FrameClientConfig{
			Protocol:       rpc.RaftProtocol,
			ResolveAddress: func(ctx context.Context) (string, error) { return transport.meta.GetStoreAddress(ctx, storeID) },
			OnFailure:      func(_ error, wasConnected bool) { transport.manager.ReportDisconnection(storeID, !wasConnected) },
		})
		transport.connections[storeID] = connection
	}
	return connection
}

// splitBatch consumes batch and passes it to send as frames of bounded size.
func splitBatch(batch *pb.RaftBatch, send func(frame *pb.RaftBatch)) {
	for messageCount, frameBytes := 0, 0; messageCount < len(batch.Messages); messageCount++ {
		if frameBytes > maxFrameBytes {
			send(&pb.RaftBatch{
				FromStoreId: batch.FromStoreId, ToStoreId: batch.ToStoreId, SessionId: batch.SessionId, StartSequence: batch.StartSequence,
				Tick: batch.Tick, EchoedTick: batch.EchoedTick, IsDiskFull: batch.IsDiskFull, SyncMicroseconds: batch.SyncMicroseconds,
				AddresseeStartSequence: batch.AddresseeStartSequence, Messages: batch.Messages[:messageCount],
			})
			batch.Messages, messageCount, frameBytes = batch.Messages[messageCount:], 0, 0
		}
		message := batch.Messages[messageCount]
		frameBytes += messageOverheadBytes + len(message.Context)
		for _, entry := range message.Entries {
			frameBytes += len(entry.Data)
		}
	}
	send(batch)
}

// OpenSnapshotStream implements replica.Transport.
func (transport *Transport) OpenSnapshotStream(ctx context.Context, storeID uint64) (replica.SnapshotSender, error) {
	connection, err := transport.meta.GetStoreConnection(ctx, storeID, rpc.Bulk)
	if err != nil {
		return nil, err
	}
	return pb.NewRaftClient(connection).InstallSnapshot(ctx)
}

// ReceiveBatches is the rpc.FrameHandler of rpc.RaftProtocol.
func (transport *Transport) ReceiveBatches(_ context.Context, connection *rpc.FrameConn) {
	_ = connection.Receive(func(frame []byte) error {
		batch := new(pb.RaftBatch)
		err := batch.UnmarshalVT(frame)
		if err == nil {
			transport.manager.QueueBatch(batch)
		}
		return err
	}, transport.manager.ProcessEvents)
}

// InstallSnapshot implements pb.RaftServer.
func (transport *Transport) InstallSnapshot(stream grpc.BidiStreamingServer[pb.SnapshotChunk, pb.SnapshotResponse]) error {
	return transport.manager.ReceiveSnapshot(stream.Context(), stream)
}
