package member

// isNextToStart omits a learner from the first majority, so no disk of a voter, and no copy that passes for it, may say that it is one.

import (
	"context"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"rangefill/internal/platform/concurrency"
)

// becomeVoter returns once this member is a ready voter. Promotion does not wait for readiness, which
// takes etcd's 7 s request timeout if a snapshot overtakes the member's first proposal.
func (member *Member) becomeVoter(ctx context.Context, server *etcdserver.EtcdServer) error {
	for {
		// Readiness is read first: while etcd replays its log, the membership may lack this member.
		wasReady := isReady(server) || hasCaughtUp(ctx, server)
		self := server.Cluster().Member(server.MemberID())
		isLearner := self != nil && self.IsLearner
		if wasReady && !isLearner {
			return nil
		}
		if err := concurrency.Sleep(ctx, concurrency.System, promotionInterval); err != nil {
			return err
		}
		if isLearner && member.announcePromotion(ctx, server) {
			// The next iteration repeats a failed request.
			_, _ = server.PromoteMember(ctx, uint64(server.MemberID()))
		}
	}
}

// hasCaughtUp replaces readiness for a voter that an earlier process has published. etcd repeats a lost first
// proposal only after 7 s, in which the member could lead without serving.
func hasCaughtUp(ctx context.Context, server *etcdserver.EtcdServer) bool {
	if self := server.Cluster().Member(server.MemberID()); self == nil || self.IsLearner || len(self.ClientURLs) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*promotionInterval)
	defer cancel()
	// etcd rejects proposals while its applied index lags by more, and a snapshot does not advance that index.
	const maxUnappliedCount = 5000
	return server.LinearizableReadNotify(ctx) == nil && server.CommittedIndex() <= server.AppliedIndex()+maxUnappliedCount
}

// announcePromotion reports whether the disk says that this member is a voter, and a peer has recorded that sequence.
// A voter that reboots before the promotion then waits for an operator, so this member must first have caught up with a quorum.
func (member *Member) announcePromotion(ctx context.Context, server *etcdserver.EtcdServer) bool {
	readContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if server.LinearizableReadNotify(readContext) != nil {
		return false
	}
	// maintainSequences reports a failed write.
	if member.identity.updateIdentity(func(next *identity) { next.IsLearner, next.Sequence = false, next.Sequence+1 }) != nil {
		return false
	}
	peers, _ := member.probePeers(ctx, member.identity.getIdentity().VoterAddresses, recordParameter)
	return len(peers) > 0
}
