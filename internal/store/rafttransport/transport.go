// Package rafttransport carries replication traffic between stores: batches in frames, and
// snapshots over gRPC.
//
// Invariants:
//   - Send and Flush never wait for a peer, and the bytes queued for one store are bounded. Excess
//     batches are dropped.
//   - Connections open on first use and carry the batches of all ranges. Both stores of a pair prefer the
//     one that the lower id has dialled, so that TCP's acknowledgements travel with the replies.
//   - A store that accepts no connections receives no batches, so that it cannot lead ranges that no client reaches.
package rafttransport

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/platform/poller"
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
	// Poller, if set before the first batch, reads the dialled connections.
	Poller *poller.Poller

	mutex       sync.Mutex
	connections map[uint64]*rpc.FrameClient
	// accepted holds the connections from stores with lower ids.
	accepted  map[uint64]acceptedConnection
	unflushed rpc.FlushSet
}

type acceptedConnection struct {
	*rpc.FrameConn
	// startSequence identifies the process of the store that has dialled.
	startSequence uint64
	portCheck     *portCheck
}

type batchWriter interface {
	rpc.Flusher
	Queue(message rpc.Message) error
}

// New returns a transport. Call SetManager before the manager runs.
func New(meta *metaclient.Client, credentials *rpc.Credentials) *Transport {
	return &Transport{meta: meta, pool: rpc.NewPool(credentials), connections: map[uint64]*rpc.FrameClient{}, accepted: map[uint64]acceptedConnection{}}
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
	connection := transport.getConnection(batch.ToStoreId, batch.AddresseeStartSequence)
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
func (transport *Transport) getConnection(storeID, minStartSequence uint64) batchWriter {
	if accepted, isFound := transport.accepted[storeID]; isFound && accepted.startSequence >= minStartSequence {
		isDue, isOverdue := accepted.portCheck.advanceTo(time.Now())
		if isDue {
			dialled := transport.getDialledConnection(storeID)
			_ = dialled.Queue(portCheckBatch)
			transport.unflushed.AddConnection(dialled)
		}
		if !isOverdue {
			return accepted.FrameConn
		}
	}
	return transport.getDialledConnection(storeID)
}

// getDialledConnection requires mutex.
func (transport *Transport) getDialledConnection(storeID uint64) *rpc.FrameClient {
	connection := transport.connections[storeID]
	if connection == nil {
		connection = transport.pool.NewFrameClient(rpc.FrameClientConfig{
			Protocol:       rpc.RaftProtocol,
			ResolveAddress: func(ctx context.Context) (string, error) { return transport.meta.GetStoreAddress(ctx, storeID) },
			OnFrame:        func(frame []byte) error { return transport.receiveReply(storeID, frame) },
			OnDrained:      transport.manager.ProcessEvents,
			Poller:         transport.Poller,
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
				Tick: batch.Tick, EchoedTick: batch.EchoedTick, IsDiskFull: batch.IsDiskFull, IsDiskExhausted: batch.IsDiskExhausted, SyncMicroseconds: batch.SyncMicroseconds,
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
	var storeID uint64
	_ = connection.Receive(func(frame []byte) error {
		batch := new(pb.RaftBatch)
		err := transport.queueBatch(frame, batch)
		if err == nil && batch.ToStoreId == 0 {
			_ = connection.Send(portCheckBatch)
		}
		if err == nil && storeID == 0 && batch.FromStoreId < batch.ToStoreId {
			storeID = batch.FromStoreId
			transport.addAccepted(storeID, acceptedConnection{connection, batch.StartSequence, new(portCheck)})
		}
		return err
	}, transport.manager.ProcessEvents)
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if transport.accepted[storeID].FrameConn == connection {
		delete(transport.accepted, storeID)
		transport.manager.ReportDisconnection(storeID, false)
	}
}

// queueBatch decodes frame into batch, whose messages then belong to the manager.
func (transport *Transport) queueBatch(frame []byte, batch *pb.RaftBatch) error {
	err := batch.UnmarshalVT(frame)
	if err == nil {
		transport.manager.QueueBatch(batch)
	}
	return err
}

func (transport *Transport) addAccepted(storeID uint64, connection acceptedConnection) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if connection.startSequence >= transport.accepted[storeID].startSequence {
		connection.MonitorPeer()
		transport.accepted[storeID] = connection
	}
}

// InstallSnapshot implements pb.RaftServer.
func (transport *Transport) InstallSnapshot(stream grpc.BidiStreamingServer[pb.SnapshotChunk, pb.SnapshotResponse]) error {
	return transport.manager.ReceiveSnapshot(stream.Context(), stream)
}
