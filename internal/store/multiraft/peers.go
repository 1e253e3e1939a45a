package multiraft

import (
	"log/slog"
	"maps"
	"slices"

	"rangefill/internal/platform/failuredetector"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// probeIntervalTicks separates the probes of a dead store. One that owes a reply is probed at every tick.
	probeIntervalTicks = 3
	// peerTimeoutTicks is the time without a round trip after which a store counts as dead.
	peerTimeoutTicks = 15
)

// peerSet detects the failures of other stores, and batches the messages to them.
type peerSet struct {
	core      *Core
	byStoreID map[uint64]*peer
	// all is in the order of first contact.
	all            []*peer
	peersWithBatch []*peer
	calls          map[uint64]*peerCall
	// deadInMeta lists the stores that send no heartbeats to meta, and aliveInMeta the other peers.
	deadInMeta, aliveInMeta []uint64
	// startSequences holds, by store id, the highest start sequence in a batch or a store list.
	startSequences map[uint64]uint64
}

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
	timeout          failuredetector.Timeout
	isDead           bool
	// hasSeenThisProcess means that the peer ignores the earlier processes of this store.
	hasSeenThisProcess bool
	// isLossAccepted means that an operator has given up the store's disk. No timer sets it.
	isLossAccepted   bool
	isDiskFull       bool
	isDiskExhausted  bool
	syncMicroseconds uint64
	batch            *pb.RaftBatch
	// isBatchUrgent is false while batch holds only deferrable messages.
	isBatchUrgent bool
}

// peerCall is a request that waits for its response.
type peerCall struct {
	storeID     uint64
	isCancelled func() bool
	finish      func(*pb.PeerResponse)
}

func (peers *peerSet) getPeer(storeID uint64) *peer {
	found := peers.byStoreID[storeID]
	if found == nil {
		found = &peer{storeID: storeID}
		peers.byStoreID[storeID], peers.all = found, append(peers.all, found)
	}
	return found
}

func (peers *peerSet) isStoreAlive(storeID uint64) bool {
	found := peers.byStoreID[storeID]
	return found == nil || !found.isDead
}

func (peers *peerSet) isStoreLossAccepted(storeID uint64) bool {
	found := peers.byStoreID[storeID]
	return found != nil && found.isLossAccepted
}

func (peers *peerSet) isDiskFull(storeID uint64) bool {
	found := peers.byStoreID[storeID]
	return found != nil && found.isDiskFull
}

func (peers *peerSet) isDeadInMeta(storeID uint64) bool {
	return slices.Contains(peers.deadInMeta, storeID)
}

// IsStoreAlive reports whether a store has answered all that this one expected in time.
func (core *Core) IsStoreAlive(storeID uint64) bool {
	return core.peers.isStoreAlive(storeID)
}

// expectReply starts the failure detector for a store unless it is running.
func (peers *peerSet) expectReply(target *peer) {
	if target.expectedEchoTick == 0 {
		target.expectedEchoTick = peers.core.tick
	}
}

// getOutgoingBatch returns the batch that is sent to a store at the end of the iteration.
func (peers *peerSet) getOutgoingBatch(target *peer) *pb.RaftBatch {
	target.isBatchUrgent = true
	return peers.getDeferredBatch(target)
}

// getDeferredBatch returns the batch that is sent to a store next, at the latest when the deferral timer fires.
func (peers *peerSet) getDeferredBatch(target *peer) *pb.RaftBatch {
	if target.batch == nil {
		core := peers.core
		target.batch = &pb.RaftBatch{FromStoreId: core.storeID, ToStoreId: target.storeID, SessionId: core.sessionID, StartSequence: peers.startSequences[core.storeID]}
		peers.peersWithBatch = append(peers.peersWithBatch, target)
	}
	return target.batch
}

func (peers *peerSet) flushPeers() {
	core := peers.core
	peers.peersWithBatch = slices.DeleteFunc(peers.peersWithBatch, func(target *peer) bool {
		if !target.isBatchUrgent && !core.isDeferralOver {
			return false
		}
		if !core.Status.IsDiskStalled.Load() && !target.isLossAccepted {
			target.batch.Tick, target.batch.EchoedTick = core.tick, target.receivedTick
			target.batch.IsDiskFull, target.batch.SyncMicroseconds = core.Status.IsDiskFull.Load(), core.speed.reportedMicroseconds
			target.batch.IsDiskExhausted = core.Status.IsDiskExhausted.Load()
			target.batch.AddresseeStartSequence = peers.startSequences[target.storeID]
			core.driver.SendBatch(target.batch)
		}
		target.batch, target.isBatchUrgent = nil, false
		return true
	})
}

func (peers *peerSet) tickPeers() {
	for _, target := range peers.all {
		if target.isDiskFull && peers.core.tick%probeIntervalTicks == 0 {
			peers.expectReply(target) // Refused writes cause no batch that would show the freed space.
		}
		if target.expectedEchoTick == 0 || target.isLossAccepted {
			continue
		}
		waitedTicks := peers.core.tick - target.expectedEchoTick
		if waitedTicks > peerTimeoutTicks {
			peers.markPeerDead(target)
		}
		if !target.isDead || waitedTicks%probeIntervalTicks == 0 {
			peers.getOutgoingBatch(target).IsProbe = true
		}
	}
	maps.DeleteFunc(peers.calls, func(_ uint64, call *peerCall) bool { return call.isCancelled() })
}

func (peers *peerSet) markPeerDead(target *peer) {
	peers.expectReply(target)
	if target.isDead {
		return
	}
	target.isDead = true
	peerFailureCounter.Inc()
	peers.core.config.Logger.Info("store is unreachable", slog.Uint64("peer_store_id", target.storeID))
	peers.handlePeerFailure(target)
}

// handlePeerFailure reacts to the death or the restart of a store.
func (peers *peerSet) handlePeerFailure(target *peer) {
	for _, requestID := range slices.Sorted(maps.Keys(peers.calls)) {
		if call := peers.calls[requestID]; call.storeID == target.storeID {
			call.finish(&pb.PeerResponse{Error: makePeerDeadError(target.storeID)})
			delete(peers.calls, requestID)
		}
	}
	for _, replica := range peers.core.ListReplicas() {
		if replica.election.leaderID == 0 || replica.findStoreID(replica.election.leaderID) != target.storeID {
			continue
		}
		if replica.isTicking {
			replica.election.forgetLeader()
		} else {
			replica.election.leaderID = 0
			replica.unquiesceLater()
		}
	}
}

func (peers *peerSet) markPeerAlive(target *peer) {
	if target.isDead {
		peers.core.config.Logger.Info("store is reachable again", slog.Uint64("peer_store_id", target.storeID))
	}
	target.isDead = false
	for _, replica := range peers.core.ListReplicas() {
		if replica.IsLeader() && replica.getDescriptor().FindReplica(target.storeID) != nil {
			replica.unquiesceLater()
		}
	}
}

// HandleDisconnection reports that the stream to a store has broken or, if isRefused, that a new one
// could not be opened. That detects a crashed process without a timeout.
func (core *Core) HandleDisconnection(storeID uint64, isRefused bool) {
	peers := &core.peers
	if target := peers.getPeer(storeID); isRefused {
		peers.markPeerDead(target)
	} else if !target.isDead {
		peers.expectReply(target)
		peers.getOutgoingBatch(target).IsProbe = true
	}
}

// UpdateStores passes on meta's store list. A store that meta considers dead is only probed.
func (core *Core) UpdateStores(stores []*pb.StoreAddress) {
	peers := &core.peers
	peers.deadInMeta, peers.aliveInMeta = nil, nil
	for _, store := range stores {
		if store.StoreId == core.config.StoreID {
			continue
		}
		peers.recordStartSequence(store.StoreId, store.StartSequence)
		if store.IsLossAccepted {
			target := peers.getPeer(store.StoreId)
			target.isLossAccepted = true
			peers.markPeerDead(target)
		} else if target := peers.byStoreID[store.StoreId]; target != nil && !store.IsAlive {
			peers.expectReply(target)
		}
		if !store.IsAlive {
			peers.deadInMeta = append(peers.deadInMeta, store.StoreId)
		} else {
			peers.aliveInMeta = append(peers.aliveInMeta, store.StoreId)
		}
	}
}

// recordStartSequence returns false if a later process of the store is known. The earlier one may still
// run, on the original of a copied disk. The later one would not know the votes that it casts from now on.
func (peers *peerSet) recordStartSequence(storeID, startSequence uint64) (isLatest bool) {
	knownSequence := peers.startSequences[storeID]
	if startSequence > knownSequence {
		peers.startSequences[storeID] = startSequence
	}
	return startSequence >= knownSequence || faults.IsDisabled(faults.OldDiskCheck)
}

// acceptBatch updates the sender's session and liveness, and reports whether the batch's contents count.
func (peers *peerSet) acceptBatch(sender *peer, batch *pb.RaftBatch) bool {
	if sender.isLossAccepted || !peers.recordStartSequence(sender.storeID, batch.StartSequence) {
		return false
	}
	// A connection to this process may outlast the start of its successor. Its votes and acknowledgements are the successor's.
	if batch.AddresseeStartSequence > peers.startSequences[peers.core.storeID] && !faults.IsDisabled(faults.OldDiskCheck) {
		return false
	}
	tick := peers.core.tick
	sender.receivedTick = batch.Tick
	sender.hasSeenThisProcess = batch.AddresseeStartSequence != 0 && batch.AddresseeStartSequence == peers.startSequences[peers.core.storeID]
	// Session ids have no order, so a delayed batch can displace the running session. Unlike an
	// ended session, that one can echo a later tick.
	if batch.SessionId == sender.previousSessionID && (batch.EchoedTick <= sender.sessionTick || batch.EchoedTick > tick) {
		peers.expectReply(sender)
		return false
	}
	if batch.SessionId != sender.sessionID {
		sender.previousSessionID, sender.sessionID = sender.sessionID, batch.SessionId
		sender.sessionTick, sender.expectedEchoTick = tick, 0
		if sender.previousSessionID != 0 {
			peers.handlePeerFailure(sender)
		}
		if sender.previousSessionID != 0 || sender.isDead {
			peers.markPeerAlive(sender)
		}
	}
	sender.isDiskFull, sender.isDiskExhausted, sender.syncMicroseconds = batch.IsDiskFull, batch.IsDiskExhausted, batch.SyncMicroseconds
	// A dead peer must echo a recent tick: under a one-way partition it repeats an old one.
	if batch.EchoedTick >= sender.expectedEchoTick && batch.EchoedTick <= tick && (!sender.isDead || batch.EchoedTick+peerTimeoutTicks >= tick) {
		if peers.recordEcho(sender); sender.isDead {
			peers.markPeerAlive(sender)
		}
	}
	if batch.IsProbe {
		peers.getOutgoingBatch(sender)
	}
	return true
}

// HandleBatch takes a batch from another store, and keeps it.
func (core *Core) HandleBatch(batch *pb.RaftBatch) {
	sender := core.peers.getPeer(batch.FromStoreId)
	if !core.peers.acceptBatch(sender, batch) {
		return
	}
	for _, message := range batch.Messages {
		core.handleMessage(receivedMessage{message, sender, batch.SessionId, batch.StartSequence})
	}
	for _, request := range batch.Requests {
		core.driver.ServePeerRequest(sender.storeID, request)
	}
	for _, response := range batch.Responses {
		if call := core.peers.calls[response.RequestId]; call != nil {
			delete(core.peers.calls, response.RequestId)
			call.finish(response)
		}
	}
}

// CallPeer sends a request to another store. finish is called at most once, and not at all if a
// message is lost. The call is forgotten once isCancelled returns true.
func (core *Core) CallPeer(storeID uint64, request *pb.PeerRequest, isCancelled func() bool, finish func(*pb.PeerResponse)) {
	peers := &core.peers
	target := peers.getPeer(storeID)
	if target.isDead {
		finish(&pb.PeerResponse{Error: makePeerDeadError(storeID)})
		return
	}
	requestID := core.allocateID()
	peers.calls[requestID] = &peerCall{storeID: storeID, isCancelled: isCancelled, finish: finish}
	peers.expectReply(target)
	batch := peers.getOutgoingBatch(target)
	batch.Requests = append(batch.Requests, &pb.PeerRequest{RequestId: requestID, RangeId: request.RangeId, Request: request.Request, AcceptsEarlierSync: request.AcceptsEarlierSync})
}

// SendPeerResponse answers a request that Driver.ServePeerRequest has executed.
func (core *Core) SendPeerResponse(storeID uint64, response *pb.PeerResponse) {
	batch := core.peers.getOutgoingBatch(core.peers.getPeer(storeID))
	batch.Responses = append(batch.Responses, response)
}
