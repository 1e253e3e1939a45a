package kvclient

import (
	"context"
	"time"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// A linearizable read needs a follower's word that its leader is current. The client asks both at once, which
// takes one round trip instead of two. docs/transactions.md has the argument.

const (
	// A follower has minConfirmationTimeout after the leader's response, or as long again as that took.
	minConfirmationTimeout = 5 * time.Millisecond
	// After a failure it is avoided for confirmationPause.
	confirmationPause = time.Second
)

// sendRead is sendRequest for a linearizable read.
func (client *Client) sendRead(ctx context.Context, target routingKey, buildRequest func(route) *pb.KVRequest) (*pb.KVResponse, error) {
	return client.finishCall(ctx, &rangeCall{target: target, buildRequest: buildRequest, asksFollower: true})
}

// selectFollower returns 0 if no follower is likely to confirm the leader.
func (client *Client) selectFollower(descriptor *pb.RangeDescriptor, leaderStoreID uint64, now time.Duration) uint64 {
	for offset := range uint64(len(descriptor.Replicas)) {
		member := descriptor.Replicas[(descriptor.RangeId+offset)%uint64(len(descriptor.Replicas))]
		if member.StoreId != leaderStoreID && member.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER &&
			int64(now) >= client.getStoreReport(member.StoreId).nextConfirmationUptime.Load() && !client.IsStoreSuspect(member.StoreId) {
			return member.StoreId
		}
	}
	return 0
}

// tryConfirmedRead sends a copy of request. Without a confirmation or an error, the leader must confirm itself.
func (client *Client) tryConfirmedRead(call *rangeCall, request *pb.KVRequest) (_ *pb.KVResponse, isConfirmed bool, _ error) {
	descriptor, startUptime := call.route.descriptor, client.runtime.GetUptime()
	followerID := client.selectFollower(descriptor, call.storeID, startUptime)
	if followerID == 0 {
		return nil, false, nil
	}
	leaderHeader, followerHeader := descriptor.MakeHeader(), descriptor.MakeHeader()
	leaderHeader.PeerStoreId, followerHeader.PeerStoreId = followerID, call.storeID
	read := client.startRequest(call.ctx, call.storeID, &pb.KVRequest{
		Header: leaderHeader, Request: request.Request, RowLockOwner: request.RowLockOwner, RowHoldMilliseconds: request.RowHoldMilliseconds, RowLock: request.RowLock,
	})
	confirmation := client.startRequest(call.ctx, followerID, &pb.KVRequest{Header: followerHeader, Request: confirmLeaderRequest})
	response, err := read.waitForResponse(call.ctx)
	if response.GetLeadership() == nil {
		confirmation.pollResponse(0)
		return response, true, err
	}
	answer := confirmation.pollResponse(max(minConfirmationTimeout, client.runtime.GetUptime()-startUptime))
	if answer == nil {
		client.pauseConfirmations(followerID)
	}
	return response, response.Leadership.EqualVT(answer.GetLeadership()) || faults.IsDisabled(faults.FollowerConfirmation), nil
}

func (client *Client) pauseConfirmations(followerID uint64) {
	client.getStoreReport(followerID).nextConfirmationUptime.Store(int64(client.runtime.GetUptime() + confirmationPause))
}

var confirmLeaderRequest = &pb.KVRequest_ConfirmLeader{ConfirmLeader: &pb.Empty{}}
