package identity

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// minSilence keeps a peer that has lost only its connection to meta from being fenced again and again.
const minSilence = 2 * time.Second

// Fences stops the messages to dead peers, so that a restart beside them needs no other proof:
//
//	open -> blocked, and listed on disk -> blocked, and no longer listed -> open
//
// The last step waits until meta has persisted a disk sequence that no longer lists the peer. Meta
// refuses every older copy of the disk from then on. A disk that meta accepts has therefore forgotten
// nothing that was sent to the peers that it lists.
type Fences struct {
	// Withdrawals is notified when a peer has returned, and Identity.Advance is due at once.
	Withdrawals concurrency.Signal
	runtime     concurrency.Runtime
	// peerCount is len(peers).
	peerCount atomic.Int64

	mutex sync.Mutex
	// peers holds the stores that meta considers dead, and the blocked ones.
	peers map[uint64]*fence
}

type fence struct {
	isDeadInMeta, isBlocked, isListed bool
	// releaseSequence is the first disk sequence that does not list the blocked peer. 0 = none yet.
	releaseSequence uint64
	// echoedTick is nil until a batch has been addressed to the peer.
	echoedTick *uint64
	// minBlockUptime is minSilence after the last message from the peer.
	minBlockUptime time.Duration
	// minStartSequence is the peer's start sequence in meta's store list, until a batch has named it.
	minStartSequence uint64
}

// newFences blocks the peers that the disk lists. Unless areValid, it withdraws their fences.
func newFences(runtime concurrency.Runtime, storeIDs []uint64, areValid bool) *Fences {
	fences := &Fences{Withdrawals: runtime.NewSignal(), runtime: runtime, peers: map[uint64]*fence{}}
	for _, storeID := range storeIDs {
		fences.peers[storeID] = &fence{isDeadInMeta: true, isBlocked: true, isListed: areValid}
	}
	fences.peerCount.Store(int64(len(storeIDs)))
	return fences
}

// AdmitBatch reports whether a batch may be sent. A new echoed tick shows that its addressee is alive.
func (fences *Fences) AdmitBatch(batch *pb.RaftBatch) bool {
	if fences.peerCount.Load() == 0 {
		return true
	}
	fences.mutex.Lock()
	defer fences.mutex.Unlock()
	peer := fences.peers[batch.ToStoreId]
	if peer == nil {
		return true
	}
	if peer.echoedTick == nil {
		peer.echoedTick = new(batch.EchoedTick)
	}
	if *peer.echoedTick != batch.EchoedTick {
		*peer.echoedTick, peer.minBlockUptime = batch.EchoedTick, fences.runtime.GetUptime()+minSilence
		fences.withdrawFence(peer)
	}
	// A new process of the peer may rely on the fence instead of asking this store. Until replication
	// knows of that process, its batches could form a quorum with the previous one.
	if batch.AddresseeStartSequence >= peer.minStartSequence {
		peer.minStartSequence = 0
	}
	return !peer.isBlocked && peer.minStartSequence == 0 || faults.IsDisabled(faults.PeerFence)
}

func (fences *Fences) withdrawFence(peer *fence) {
	if peer.isListed {
		peer.isListed = false
		fences.Withdrawals.Notify()
	}
}

// updateStores takes meta's store list, or nothing if that is unchanged.
func (fences *Fences) updateStores(ownStoreID uint64, stores []*pb.StoreAddress) {
	fences.mutex.Lock()
	defer fences.mutex.Unlock()
	for _, store := range stores {
		isDead := !store.IsAlive && !store.IsLossAccepted && store.StoreId != ownStoreID
		if peer := fences.peers[store.StoreId]; peer != nil {
			peer.isDeadInMeta = isDead
			if peer.isBlocked {
				peer.minStartSequence = store.StartSequence
			}
		} else if isDead {
			fences.peers[store.StoreId] = &fence{isDeadInMeta: true}
		}
	}
	for storeID, peer := range fences.peers {
		if !peer.isDeadInMeta && peer.isBlocked {
			fences.withdrawFence(peer)
		} else if !peer.isDeadInMeta && peer.minStartSequence == 0 {
			delete(fences.peers, storeID)
		}
	}
	fences.peerCount.Store(int64(len(fences.peers)))
}

// blockSilentPeers reports whether it has blocked a peer. The caller then syncs all logs before it
// calls listForSequence.
func (fences *Fences) blockSilentPeers() (hasBlockedPeer bool) {
	fences.mutex.Lock()
	defer fences.mutex.Unlock()
	for _, peer := range fences.peers {
		if peer.isDeadInMeta && !peer.isBlocked && fences.runtime.GetUptime() >= peer.minBlockUptime {
			peer.isBlocked, peer.isListed, hasBlockedPeer = true, true, true
		}
	}
	return hasBlockedPeer
}

func (fences *Fences) listForSequence(sequence uint64) (storeIDs []uint64) {
	fences.mutex.Lock()
	defer fences.mutex.Unlock()
	for storeID, peer := range fences.peers {
		if peer.isListed {
			storeIDs = append(storeIDs, storeID)
		} else if peer.isBlocked && peer.releaseSequence == 0 {
			peer.releaseSequence = sequence
		}
	}
	slices.Sort(storeIDs)
	return storeIDs
}

func (peer *fence) isReleasedBy(sequence uint64) bool {
	return peer.releaseSequence != 0 && peer.releaseSequence <= sequence
}

// isReleasedBy reports whether a peer waits for meta to persist sequence.
func (fences *Fences) isReleasedBy(sequence uint64) bool {
	fences.mutex.Lock()
	defer fences.mutex.Unlock()
	for _, peer := range fences.peers {
		if peer.isReleasedBy(sequence) {
			return true
		}
	}
	return false
}

func (fences *Fences) releasePeers(persistedSequence uint64) {
	fences.mutex.Lock()
	defer fences.mutex.Unlock()
	for _, peer := range fences.peers {
		if peer.isReleasedBy(persistedSequence) {
			peer.isBlocked, peer.releaseSequence = false, 0
		}
	}
}
