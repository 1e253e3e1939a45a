package member

// Two members that were restored from block-level snapshots form a majority while the third is paused or
// cut off. The third has the last current copy, which their leader would overwrite. A connection belongs
// to one process, so each is checked once before it carries etcd's messages.

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
)

// peerURLsHeader names the sender of every stream, message and snapshot request of etcd.
const peerURLsHeader = "X-PeerURLs"

type isCheckedKey struct{}

func makeConnectionContext(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, isCheckedKey{}, new(atomic.Bool))
}

// checkSender tests both directions, because a stream carries messages to the member that requests it.
func (member *Member) checkSender(request *http.Request) error {
	isChecked := request.Context().Value(isCheckedKey{}).(*atomic.Bool)
	address, hasAddress := strings.CutPrefix(request.Header.Get(peerURLsHeader), "https://")
	if !hasAddress || isChecked.Load() {
		return nil
	}
	// In each direction, the record must have been read before the status with which it is compared.
	recorded := member.identity.getIdentity()
	peers, failures := member.probePeers(request.Context(), []string{address}, "")
	local := member.makeStatus(request.Context(), false)
	for _, peer := range peers {
		if peer.Identity.hasResumedAfter(local.Identity) || local.Identity.ResumptionTime != 0 {
			return errRecoveryAbandoned // etcd would answer that the sender was removed, which stops it.
		}
		if err := peer.Identity.checkRecoveries([]peerStatus{local}); err != nil {
			return err // The same, while the sender's clients can still call it.
		}
		if problem := recorded.describeDivergence(peers) + peer.Identity.describeDivergence([]peerStatus{local}); problem != "" {
			return errors.New(problem)
		}
	}
	isChecked.Store(len(failures) == 0)
	return errors.Join(failures...)
}

// describeDivergence returns "" unless a peer has continued from an old copy of its disk.
func (identity identity) describeDivergence(peers []peerStatus) string {
	index := slices.IndexFunc(peers, identity.hasDivergedFrom)
	if index < 0 {
		return ""
	}
	return peers[index].Name + " has continued from an old copy of its data directory; start it on its current one or an empty one, " +
		"or move this node's data directory aside to accept the loss of what only that holds"
}
