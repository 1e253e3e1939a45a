package replica

import (
	"context"
	"log/slog"
	"slices"

	"rangefill/internal/rpc/pb"
)

const (
	// probeIntervalTicks separates the probes of a store that owes a reply.
	probeIntervalTicks = 3
	// peerTimeoutTicks is the time without a round trip after which a store counts as dead.
	peerTimeoutTicks = 15
	// maxPendingBatchCount bounds the memory of received batches while the event loop is blocked.
	maxPendingBatchCount = 1 << 14
)

// peer is this store's view of another. Its liveness is tested only while something is expected
// from it, so an idle cluster sends nothing, and a store never connects to all the others.
type peer struct {
	storeID           uint64
	sessionID         uint64
	previousSessionID uint64
	// sessionTick is the tick at which sessionID was first seen.
	sessionTick  uint64
	receivedTick uint64
	// expectedEchoTick is the tick of the oldest message that the peer has not echoed. 0 = none.
	expectedEchoTick uint64
	isDead           bool
	// isLossAccepted means that an operator has given up the store's disk. No timer sets it.
	isLossAccepted bool
	isDiskFull     bool
	batch          *pb.RaftBatch
	// isBatchUrgent is false while batch holds only deferrable messages.
	isBatchUrgent bool
}

// peerCall is a request that waits for its response.
type peerCall struct {
	storeID uint64
	done    <-chan struct{}
	finish  func(*pb.PeerResponse)
}

func (manager *Manager) getPeer(storeID uint64) *peer {
	found := manager.peers[storeID]
	if found == nil {
		found = &peer{storeID: storeID}
		manager.peers[storeID] = found
	}
	return found
}

func (manager *Manager) isStoreAlive(storeID uint64) bool {
	found := manager.peers[storeID]
	return found == nil || !found.isDead
}

func (manager *Manager) isLossAccepted(storeID uint64) bool {
	found := manager.peers[storeID]
	return found != nil && found.isLossAccepted
}

// expectReply starts the failure detector for a store unless it is running.
func (manager *Manager) expectReply(target *peer) {
	if target.expectedEchoTick == 0 {
		target.expectedEchoTick = manager.tick
	}
}

// getOutgoingBatch returns the batch that is sent to a store at the end of the iteration.
func (manager *Manager) getOutgoingBatch(target *peer) *pb.RaftBatch {
	target.isBatchUrgent = true
	return manager.getDeferredBatch(target)
}

// getDeferredBatch returns the batch that is sent to a store next, at the latest when the deferral timer fires.
func (manager *Manager) getDeferredBatch(target *peer) *pb.RaftBatch {
	if target.batch == nil {
		target.batch = &pb.RaftBatch{FromStoreId: manager.config.StoreID, ToStoreId: target.storeID, SessionId: manager.sessionID}
		manager.peersWithBatch = append(manager.peersWithBatch, target)
	}
	return target.batch
}

func (manager *Manager) flushPeers() {
	manager.peersWithBatch = slices.DeleteFunc(manager.peersWithBatch, func(target *peer) bool {
		if !target.isBatchUrgent && !manager.isDeferralOver {
			return false
		}
		if !manager.isDiskStalled.Load() && !target.isLossAccepted {
			target.batch.Tick, target.batch.EchoedTick = manager.tick, target.receivedTick
			target.batch.IsDiskFull = manager.isDiskFull.Load()
			manager.config.Transport.Send(target.batch)
		}
		target.batch, target.isBatchUrgent = nil, false
		return true
	})
}

func (manager *Manager) tickPeers() {
	for _, target := range manager.peers {
		if target.expectedEchoTick == 0 || target.isLossAccepted {
			continue
		}
		waitedTicks := manager.tick - target.expectedEchoTick
		if waitedTicks > peerTimeoutTicks {
			manager.markPeerDead(target)
		}
		if waitedTicks%probeIntervalTicks == 0 {
			manager.getOutgoingBatch(target).IsProbe = true
		}
	}
	for requestID, call := range manager.calls {
		if isClosed(call.done) {
			delete(manager.calls, requestID)
		}
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func (manager *Manager) markPeerDead(target *peer) {
	manager.expectReply(target)
	if target.isDead {
		return
	}
	target.isDead = true
	peerFailureCounter.Inc()
	manager.config.Logger.Info("store is unreachable", slog.Uint64("peer_store_id", target.storeID))
	manager.handlePeerFailure(target)
}

// handlePeerFailure reacts to the death or the restart of a store.
func (manager *Manager) handlePeerFailure(target *peer) {
	for requestID, call := range manager.calls {
		if call.storeID == target.storeID {
			call.finish(&pb.PeerResponse{Error: makePeerDeadError(target.storeID)})
			delete(manager.calls, requestID)
		}
	}
	for _, replica := range manager.replicas {
		if replica.leaderID == 0 || replica.findStoreID(replica.leaderID) != target.storeID {
			continue
		}
		if replica.isAwake {
			replica.forgetLeader()
		} else {
			replica.leaderID = 0
			replica.wakeUpLater()
		}
	}
}

func (manager *Manager) markPeerAlive(target *peer) {
	if target.isDead {
		manager.config.Logger.Info("store is reachable again", slog.Uint64("peer_store_id", target.storeID))
	}
	target.isDead = false
	for _, replica := range manager.replicas {
		if replica.isLeader.Load() && replica.getDescriptor().FindReplica(target.storeID) != nil {
			replica.wakeUpLater()
		}
	}
}

func makePeerDeadError(storeID uint64) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "store_id=%d is unreachable", storeID)
}

// ReportDisconnection tells the manager that the stream to a store has broken or, if isRefused,
// that a new one could not be opened. That detects a crashed process without a timeout.
func (manager *Manager) ReportDisconnection(storeID uint64, isRefused bool) {
	manager.events.postEvents(func() {
		target := manager.getPeer(storeID)
		if isRefused {
			manager.markPeerDead(target)
		} else if !target.isDead {
			manager.expectReply(target)
			manager.getOutgoingBatch(target).IsProbe = true
		}
	})
}

// UpdateStores passes on meta's store list. A store that meta considers dead is only probed.
func (manager *Manager) UpdateStores(stores []*pb.StoreAddress) {
	manager.events.postEvents(func() {
		for _, store := range stores {
			if store.StoreId == manager.config.StoreID {
				continue
			}
			if store.IsLossAccepted {
				target := manager.getPeer(store.StoreId)
				target.isLossAccepted = true
				manager.markPeerDead(target)
			} else if target := manager.peers[store.StoreId]; target != nil && !store.IsAlive {
				manager.expectReply(target)
			}
		}
	})
}

// QueueBatch accepts a batch from another store and keeps it. The caller then calls ProcessEvents.
func (manager *Manager) QueueBatch(batch *pb.RaftBatch) {
	if batch.ToStoreId != manager.config.StoreID || manager.isDiskStalled.Load() ||
		manager.pendingBatchCount.Load() >= maxPendingBatchCount {
		return
	}
	manager.pendingBatchCount.Add(1)
	manager.events.addEvents(func() {
		manager.pendingBatchCount.Add(-1)
		manager.handleBatch(batch)
	})
}

func (manager *Manager) handleBatch(batch *pb.RaftBatch) {
	sender := manager.getPeer(batch.FromStoreId)
	if sender.isLossAccepted {
		return
	}
	sender.receivedTick = batch.Tick
	// Session ids have no order, so a delayed batch can displace the running session. Unlike an
	// ended session, that one can echo a later tick.
	if batch.SessionId == sender.previousSessionID && (batch.EchoedTick <= sender.sessionTick || batch.EchoedTick > manager.tick) {
		manager.expectReply(sender)
		return
	}
	if batch.SessionId != sender.sessionID {
		sender.previousSessionID, sender.sessionID = sender.sessionID, batch.SessionId
		sender.sessionTick, sender.expectedEchoTick = manager.tick, 0
		if sender.previousSessionID != 0 {
			manager.handlePeerFailure(sender)
		}
		if sender.previousSessionID != 0 || sender.isDead {
			manager.markPeerAlive(sender)
		}
	}
	sender.isDiskFull = batch.IsDiskFull
	// A dead peer must echo a recent tick: under a one-way partition it repeats an old one.
	if batch.EchoedTick >= sender.expectedEchoTick && batch.EchoedTick <= manager.tick &&
		(!sender.isDead || batch.EchoedTick+peerTimeoutTicks >= manager.tick) {
		sender.expectedEchoTick = 0
		if sender.isDead {
			manager.markPeerAlive(sender)
		}
	}
	if batch.IsProbe {
		manager.getOutgoingBatch(sender)
	}
	for _, message := range batch.Messages {
		manager.handleMessage(receivedMessage{message, sender, batch.SessionId})
	}
	for _, request := range batch.Requests {
		manager.tasks.Go(func() { manager.handlePeerRequest(sender, request) })
	}
	for _, response := range batch.Responses {
		if call := manager.calls[response.RequestId]; call != nil {
			delete(manager.calls, response.RequestId)
			call.finish(response)
		}
	}
}

// callPeer makes one attempt to run a request on a store, which may be this one. A request or a
// response that is lost shows as ERROR_CODE_OUTCOME_UNKNOWN after timeoutTicks.
func (manager *Manager) callPeer(ctx context.Context, storeID uint64, request *pb.PeerRequest, timeoutTicks int) *pb.PeerResponse {
	ctx, cancel := manager.withTickTimeout(ctx, timeoutTicks)
	defer cancel()
	if storeID == manager.config.StoreID {
		return manager.executePeerRequest(ctx, request)
	}
	response, err := callLoop(ctx, manager, func(finish func(*pb.PeerResponse)) {
		target := manager.getPeer(storeID)
		if target.isDead {
			finish(&pb.PeerResponse{Error: makePeerDeadError(storeID)})
			return
		}
		requestID := manager.allocateID()
		manager.calls[requestID] = &peerCall{storeID: storeID, done: ctx.Done(), finish: finish}
		manager.expectReply(target)
		batch := manager.getOutgoingBatch(target)
		batch.Requests = append(batch.Requests, &pb.PeerRequest{RequestId: requestID, RangeId: request.RangeId, Request: request.Request})
	})
	if err != nil {
		return &pb.PeerResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "call to store_id=%d: %v", storeID, err)}
	}
	return response
}

func (manager *Manager) handlePeerRequest(sender *peer, request *pb.PeerRequest) {
	ctx, cancel := manager.withTickTimeout(manager.lifetime, requestTimeoutTicks)
	defer cancel()
	response := manager.executePeerRequest(ctx, request)
	response.RequestId = request.RequestId
	manager.events.postEvents(func() {
		batch := manager.getOutgoingBatch(sender)
		batch.Responses = append(batch.Responses, response)
	})
}

func (manager *Manager) executePeerRequest(ctx context.Context, request *pb.PeerRequest) *pb.PeerResponse {
	switch call := request.Request.(type) {
	case *pb.PeerRequest_Propose:
		result := manager.proposeCommand(ctx, request.RangeId, call.Propose)
		return &pb.PeerResponse{Error: result.rejection, Index: result.index}
	case *pb.PeerRequest_WaitForIndex:
		return &pb.PeerResponse{Error: manager.waitUntilSynced(ctx, request.RangeId, call.WaitForIndex)}
	case *pb.PeerRequest_ChangeReplicas:
		routes, rejection := manager.changeReplicas(ctx, call.ChangeReplicas)
		return &pb.PeerResponse{Error: rejection, Routes: routes}
	case *pb.PeerRequest_DescribeLog:
		return manager.describeLog(ctx, request.RangeId)
	default:
		return &pb.PeerResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "unknown peer request for range_id=%d", request.RangeId)}
	}
}
