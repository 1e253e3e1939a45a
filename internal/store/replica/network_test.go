package replica

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftcommand"
)

type link struct{ fromStoreID, toStoreID uint64 }

// testNetwork loses, duplicates, delays and reorders batches.
type testNetwork struct {
	// faultPercent is the probability of each of loss, duplication and delay.
	faultPercent           atomic.Int32
	batchCount, entryCount atomic.Int64
	// latency is the one-way delay of every batch, in nanoseconds.
	latency      atomic.Int64
	blockedLinks sync.Map
	// isLinkBlockedAfterSplit makes a batch with a split entry the last one that its link delivers.
	isLinkBlockedAfterSplit atomic.Bool
	// blockedSnapshotRangeID is the range whose snapshots fail. 0 = none.
	blockedSnapshotRangeID atomic.Uint64
}

func (network *testNetwork) isBlocked(fromStoreID, toStoreID uint64) bool {
	_, isBlocked := network.blockedLinks.Load(link{fromStoreID, toStoreID})
	return isBlocked
}

func (network *testNetwork) drawFault() bool {
	return rand.Int32N(100) < network.faultPercent.Load()
}

// testTransport is the transport of one process.
type testTransport struct {
	cluster *testCluster
	process *testProcess
}

func (transport testTransport) Send(batch *pb.RaftBatch) {
	network := &transport.cluster.network
	network.batchCount.Add(1)
	for _, message := range batch.Messages {
		network.entryCount.Add(int64(len(message.Entries)))
	}
	if transport.process.isCrashed.Load() || network.isBlocked(batch.FromStoreId, batch.ToStoreId) || network.drawFault() {
		return
	}
	if network.isLinkBlockedAfterSplit.Load() && hasSplitEntry(batch) {
		network.blockedLinks.Store(link{batch.FromStoreId, batch.ToStoreId}, true)
	}
	batch = batch.CloneVT()
	arrivalTime := time.Now().Add(time.Duration(network.latency.Load()))
	deliverBatch := func() {
		time.Sleep(time.Until(arrivalTime))
		if target := transport.cluster.getProcess(batch.ToStoreId); target != nil {
			target.manager.QueueBatch(batch.CloneVT())
			target.manager.ProcessEvents()
		}
	}
	if network.drawFault() {
		time.AfterFunc(rand.N(5*testTickInterval), deliverBatch)
	}
	if !network.drawFault() {
		transport.process.getOutbox(batch.ToStoreId).putItems(deliverBatch)
	}
}

func hasSplitEntry(batch *pb.RaftBatch) bool {
	for _, message := range batch.Messages {
		for _, entry := range message.Entries {
			if _, command, err := raftcommand.Decode(raftpb.EntryType(entry.Type), entry.Data); err == nil && command.GetSplit() != nil {
				return true
			}
		}
	}
	return false
}

func (testTransport) Flush() {}

// getOutbox returns the queue of a goroutine that, like a connection's reader, delivers batches in order.
func (process *testProcess) getOutbox(storeID uint64) *mailbox[func()] {
	outbox := process.outboxes[storeID]
	if outbox == nil {
		outbox = newMailbox[func()](concurrency.System)
		process.outboxes[storeID] = outbox
		go func() {
			for outbox.isReady.Wait(process.manager.lifetime) == nil {
				for _, deliverBatch := range outbox.takeItems(nil, math.MaxInt) {
					deliverBatch()
				}
			}
		}()
	}
	return outbox
}

// testStream is one end of a snapshot stream.
type testStream[Outgoing interface{ CloneVT() Outgoing }, Incoming any] struct {
	outgoing chan<- Outgoing
	incoming <-chan Incoming
	done     <-chan struct{}
	isBroken func(message any) bool
}

func (stream testStream[Outgoing, Incoming]) Send(message Outgoing) error {
	if stream.isBroken(message) {
		return io.ErrClosedPipe
	}
	select {
	case stream.outgoing <- message.CloneVT():
		return nil
	case <-stream.done:
		return io.ErrClosedPipe
	}
}

func (stream testStream[Outgoing, Incoming]) Recv() (message Incoming, err error) {
	select {
	case message = <-stream.incoming:
		return message, nil
	case <-stream.done:
		return message, io.ErrUnexpectedEOF
	}
}

func (transport testTransport) OpenSnapshotStream(ctx context.Context, storeID uint64) (SnapshotSender, error) {
	network, source := &transport.cluster.network, transport.process
	target := transport.cluster.getProcess(storeID)
	if target == nil || !target.acquire() {
		return nil, errors.New("connection refused")
	}
	ctx, cancel := context.WithCancel(ctx)
	sourceID := source.manager.config.StoreID
	isBroken := func(message any) bool {
		if chunk, _ := message.(*pb.SnapshotChunk); chunk.GetHeader() != nil && chunk.Header.Record.State.Range.RangeId == network.blockedSnapshotRangeID.Load() {
			return true
		}
		return source.isCrashed.Load() || target.isCrashed.Load() || network.isBlocked(sourceID, storeID) || network.isBlocked(storeID, sourceID)
	}
	chunks, responses := make(chan *pb.SnapshotChunk), make(chan *pb.SnapshotResponse)
	go func() {
		defer target.users.RUnlock()
		defer cancel()
		_ = target.manager.ReceiveSnapshot(ctx, testStream[*pb.SnapshotResponse, *pb.SnapshotChunk]{responses, chunks, ctx.Done(), isBroken})
	}()
	return testStream[*pb.SnapshotChunk, *pb.SnapshotResponse]{chunks, responses, ctx.Done(), isBroken}, nil
}
