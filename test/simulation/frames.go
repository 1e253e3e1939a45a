package simulation

// Raft batches and KV requests travel as datagrams. Unlike the frames of a real connection, they are
// lost, duplicated and reordered one by one.

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
)

// raftTransport implements store.Transport and pb.RaftServer.
type raftTransport struct {
	pb.UnimplementedRaftServer
	*nodeProcess
	manager *replica.Manager
}

func (transport *raftTransport) SetManager(manager *replica.Manager) { transport.manager = manager }
func (*raftTransport) Flush()                                        {}
func (*raftTransport) Close()                                        {}

func (transport *raftTransport) Send(batch *pb.RaftBatch) {
	world, receiver := transport.world, transport.meta.FindStore(batch.ToStoreId)
	if receiver == nil {
		return
	}
	for _, sent := range batch.Messages {
		world.stepCount += 1 + uint64(len(sent.Entries))
	}
	data, own := encodeMessage(batch), world.listeners[transport.name]
	world.sendDatagram(transport.process, receiver.Address, func() {
		if server := world.listeners[receiver.Address]; server.isOpen() {
			server.handlers.Go(func() {
				server.store.services.Manager.QueueBatch(decodeMessage(data, &pb.RaftBatch{}))
				server.store.services.Manager.ProcessEvents()
			})
		} else if own.isOpen() && own.store.services.Manager == transport.manager && world.blockedLinks[link{receiver.Address, transport.name}] == 0 {
			own.handlers.Go(func() { transport.manager.ReportDisconnection(receiver.StoreId, true) })
		}
	})
}

func (transport *raftTransport) OpenSnapshotStream(ctx context.Context, storeID uint64) (replica.SnapshotSender, error) {
	connection, err := transport.meta.GetStoreConnection(ctx, storeID, rpc.Bulk)
	if err != nil {
		return nil, err
	}
	return pb.NewRaftClient(connection).InstallSnapshot(ctx)
}

func (transport *raftTransport) InstallSnapshot(stream grpc.BidiStreamingServer[pb.SnapshotChunk, pb.SnapshotResponse]) error {
	transport.world.statistics.SnapshotCount++
	return transport.manager.ReceiveSnapshot(stream.Context(), stream)
}

// kvTransport is the production kvclient.Transport without its frame connections.
type kvTransport struct {
	kvclient.Transport
	client      *nodeProcess
	connections map[*listener]*kvConnection
}

// kvConnection implements rpc.FrameStream for the store.
type kvConnection struct {
	client   *nodeProcess
	server   *listener
	requests *concurrency.Queue[[]byte]
	lastID   uint64
	calls    map[uint64]*concurrency.Queue[[]byte]
}

var errStoreUnreachable = errors.New("the store does not accept connections")

// SendKV implements kvclient.Transport.
func (transport *kvTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	client, world := transport.client, transport.client.world
	if world.beforeRequest != nil {
		world.beforeRequest(request)
	}
	if delayPrewrite := world.beforePrewrite[request.GetPrewrite().GetStartTimestamp()]; delayPrewrite != nil {
		delete(world.beforePrewrite, request.GetPrewrite().StartTimestamp)
		delayPrewrite()
	}
	if prewrite := request.GetPrewrite(); prewrite.GetIsStaged() && len(prewrite.SecondaryKeys) == 0 && world.drawFault(world.config.PausedStagingProbability) {
		world.callAfter(0, func() {
			world.healAfter(world.drawDuration(3*time.Second, 5*time.Second), "pause", client.name, client.pauseTasks())
		})
		_ = client.sleep(ctx, time.Millisecond)
	}
	if prewrite := request.GetPrewrite(); prewrite.GetIsStaged() && world.drawFault(world.config.ExpiredStagingProbability) {
		if prewrite.ExpiryTimestamp = prewrite.StartTimestamp; len(prewrite.SecondaryKeys) == 0 {
			_ = client.sleep(ctx, 180*time.Millisecond)
		}
	}
	if prewrite := request.GetPrewrite(); prewrite.GetCommitTimestamp() != 0 && world.config.FollowerScanProbability > 0 && world.drawFault(world.config.FollowerScanProbability) {
		defer client.scanBeforeCommit(ctx, prewrite, storeID)()
	}
	if world.isIsolatedRequest(request) {
		return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "injected")}, nil
	}
	if transport.isOrphanedRequest(request) {
		return nil, errors.Join(errStoreUnreachable, client.sleep(ctx, 300*time.Millisecond))
	}
	address, err := client.meta.GetStoreAddress(ctx, storeID)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil || !world.listeners[address].isOpen() {
		return nil, errors.Join(errStoreUnreachable, client.sleep(ctx, world.drawDelay()))
	}
	connection := transport.getConnection(world.listeners[address])
	if request.IsDeferred && world.drawFault(world.config.LostResolveProbability) {
		return nil, errors.Join(errStoreUnreachable, client.sleep(ctx, maxLongDelay))
	}
	if !request.IsLazy {
		connection.lastID++
		request.RequestId = connection.lastID
	} else if request.GetResolve() != nil && world.drawFault(world.config.LostResolveProbability) {
		return &pb.KVResponse{}, nil
	}
	if request.GetPrewrite().GetRedoneOutcome() != nil {
		world.checkFirstRedo(ctx, request.GetPrewrite())
		if transport.isRedoRefused(request.GetPrewrite().StartTimestamp) {
			return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "injected")}, nil
		}
		world.redoneEntries[makeRedoneEntry(request.GetPrewrite())] = true
		world.statistics.RedoCount++
	}
	data := encodeMessage(request)
	deliver := func() { connection.requests.TryPut(data) }
	if request.GetPrewrite() != nil && world.drawFault(world.config.LatePrewriteProbability) {
		world.sendDatagram(client.process, address, func() { world.callAfter(world.drawDuration(0, maxLongDelay), deliver) })
	} else {
		world.sendDatagram(client.process, address, deliver)
	}
	if request.IsLazy {
		return &pb.KVResponse{}, nil
	}
	responses := concurrency.NewQueue[[]byte](client, 1)
	connection.calls[request.RequestId] = responses
	defer delete(connection.calls, request.RequestId)
	encoded, err := responses.Take(ctx)
	if err != nil {
		return nil, err
	}
	response := decodeMessage(encoded, &pb.KVResponse{})
	response.IsStoreBusy = response.IsStoreBusy || !world.config.StagesCommits
	return response, nil
}

// isOrphanedRequest makes some parallel commits orphans until they are forced. The gateway of such a transaction cannot resolve it, some of its
// entries' prewrites are lost, and no client can check its entries. Other requests still reach the index.
func (transport *kvTransport) isOrphanedRequest(request *pb.KVRequest) bool {
	world, prewrite, check := transport.client.world, request.GetPrewrite(), request.GetCheckTransaction()
	switch {
	case !world.areFaultsActive:
		return false
	case len(prewrite.GetSecondaryKeys()) > 0:
		if (!world.config.HasOneOrphan || len(world.orphanGateways) == 0) && world.drawFault(world.config.OrphanProbability) {
			world.orphanGateways[prewrite.StartTimestamp] = transport
		}
		return false
	case prewrite.GetIsStaged():
		return world.orphanGateways[prewrite.StartTimestamp] != nil && world.drawChance(0.7)
	case check != nil && world.config.ReadsPast && keys.GetKeyspaceID(check.PrimaryKey) == world.table.KeyspaceId:
		// A reader that forces the commit would otherwise wait here until the faults end.
		return false
	case check != nil:
		return world.orphanGateways[check.StartTimestamp] != nil && check.CurrentTimestamp == 0
	case request.GetResolve().GetMinReadTimestamp() != 0:
		world.forceTimes[request.GetResolve().StartTimestamp] = world.now
		return false
	default:
		resolve := request.GetResolve()
		startTimestamp := max(resolve.GetStartTimestamp(), request.GetExtendLock().GetStartTimestamp())
		return world.orphanGateways[startTimestamp] == transport && world.forceTimes[startTimestamp] == 0 && !request.IsLazy
	}
}

// redoneEntry identifies an entry of a forced commit.
type redoneEntry struct {
	startTimestamp uint64
	key            string
}

func makeRedoneEntry(redo *pb.PrewriteRequest) redoneEntry {
	return redoneEntry{redo.StartTimestamp, string(redo.Mutations[0].Key)}
}

// checkFirstRedo requires that an orphan's entry is redone before the published safe point passes its commit. From then on, its range
// may reject the redo and so lose the entry. A range takes up that safe point too rarely for the comparison of the indexes to show it.
func (world *world) checkFirstRedo(ctx context.Context, redo *pb.PrewriteRequest) {
	if world.orphanGateways[redo.StartTimestamp] == nil || world.redoneEntries[makeRedoneEntry(redo)] {
		return
	}
	points, _, err := gc.ReadSafePoints(ctx, world.metadata)
	safePoint := max(points.FindSafePoint(keys.GetKeyspaceID(redo.PrimaryKey)), points.FindSafePoint(keys.GetKeyspaceID(redo.Mutations[0].Key)))
	if commitTimestamp := redo.RedoneOutcome.CommitTimestamp; err == nil && safePoint > commitTimestamp && !world.redoneEntries[makeRedoneEntry(redo)] {
		world.reportViolation("G1: safe_point=%d has passed commit_timestamp=%d before any redo of entry %x", safePoint, commitTimestamp, redo.Mutations[0].Key)
	}
}

// isRedoRefused fails the gateways' scans of an orphan's entries for a while, so that the garbage collector comes
// first or, in half of the cases, the orphan's own gateway.
func (transport *kvTransport) isRedoRefused(startTimestamp uint64) bool {
	world := transport.client.world
	return world.areFaultsActive && strings.HasPrefix(transport.client.name, "gateway") && world.now < world.forceTimes[startTimestamp]+10*time.Second &&
		(world.orphanGateways[startTimestamp] != transport || world.config.Seed%4 == 0)
}

func (transport *kvTransport) getConnection(server *listener) *kvConnection {
	if transport.connections[server] == nil {
		connection := &kvConnection{
			client: transport.client, server: server,
			requests: concurrency.NewQueue[[]byte](server.process, math.MaxInt), calls: map[uint64]*concurrency.Queue[[]byte]{},
		}
		transport.connections[server] = connection
		server.handlers.Go(func() { server.store.services.Data.ServeKV(server.context, connection) })
	}
	return transport.connections[server]
}

func (connection *kvConnection) Receive(onFrame func(body []byte) error, onDrained func()) error {
	connection.requests.ConsumeItems(connection.server.context, func(data []byte) {
		requireNoError(onFrame(data))
		onDrained()
	})
	return errConnectionReset
}

func (connection *kvConnection) Queue(response rpc.Message) error {
	world, requestID, data := connection.client.world, response.(*pb.KVResponse).RequestId, encodeMessage(response)
	if world.countResponse(response); response.(*pb.KVResponse).Leadership != nil {
		world.statistics.ConfirmedReadCount++
	}
	if status := response.(*pb.KVResponse).TransactionStatus; status.GetIsExpired() {
		world.statistics.ExpiredStagedCheckCount++
	} else if len(status.GetSecondaryKeys()) > 0 {
		world.statistics.StagedCheckCount++
	}
	world.sendDatagram(connection.server.process, connection.client.name, func() {
		if responses := connection.calls[requestID]; responses != nil {
			responses.TryPut(data)
		}
	})
	return nil
}

func (*kvConnection) Flush() {}

// MeasureSilence implements rpc.FrameStream for a connection without pings.
func (*kvConnection) MeasureSilence() time.Duration { return 0 }
