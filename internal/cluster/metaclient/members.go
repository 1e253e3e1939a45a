package metaclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const discoveryInterval = 30 * time.Second

// Member is a meta node.
type Member struct {
	ID uint64
	// Name is empty until the member has started.
	Name      string
	Address   string
	IsLeader  bool
	IsLearner bool
}

// ListMembers returns the meta nodes as one of them sees them. It needs no quorum.
func (client *Client) ListMembers(ctx context.Context) (members []Member, err error) {
	err = client.members.Call(ctx, attemptTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		memberStatus, err := etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
		if err != nil {
			return err
		}
		if memberStatus.IsLearner {
			return status.Error(codes.Unavailable, "the member is a learner")
		}
		response, err := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{})
		for _, member := range response.GetMembers() {
			members = append(members, Member{
				ID: member.ID, Name: member.Name, Address: strings.TrimPrefix(member.PeerURLs[0], "https://"),
				IsLeader: member.ID == memberStatus.Leader, IsLearner: member.IsLearner,
			})
		}
		return err
	})
	return members, err
}

// ListMemberAddresses returns the addresses that were passed to Connect or discovered since, and nil for any other client.
func (client *Client) ListMemberAddresses() []string {
	if client.members == nil {
		return nil
	}
	return client.members.ListAddresses()
}

// probeOtherVoters counts the voters that are not excluded, and the most votes that one of them can get from those that answer
// and have a leader.
func (client *Client) probeOtherVoters(ctx context.Context, isExcluded func(Member) bool) (voterCount, liveCount int, err error) {
	members, err := client.ListMembers(ctx)
	if err != nil {
		return 0, 0, err
	}
	reachablePeers := map[string][]string{}
	for _, member := range members {
		if isExcluded(member) || member.IsLearner {
			continue
		}
		voterCount++
		connection, err := client.Pool.Get(member.Address, rpc.Foreground)
		if err != nil {
			return 0, 0, err
		}
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		// Without WaitForReady, a connection that is backing off from an earlier failure counts as a dead member.
		memberStatus, err := etcdserverpb.NewMaintenanceClient(connection).Status(attemptContext, &etcdserverpb.StatusRequest{}, grpc.WaitForReady(true))
		cancel()
		if err != nil || memberStatus.Leader == 0 {
			continue
		}
		attemptContext, cancel = context.WithTimeout(ctx, 2*attemptTimeout)
		if peers, err := pb.NewMetaLinksClient(connection).ListReachablePeers(attemptContext, &pb.Empty{}); err == nil {
			reachablePeers[member.Address] = peers.Addresses
		}
		cancel()
	}
	return voterCount, countMaxVotes(reachablePeers), nil
}

// countMaxVotes counts only the links that work in both directions.
func countMaxVotes(reachablePeers map[string][]string) (maxVoteCount int) {
	for candidate, peers := range reachablePeers {
		voteCount := 1
		for _, peer := range peers {
			if slices.Contains(reachablePeers[peer], candidate) {
				voteCount++
			}
		}
		maxVoteCount = max(maxVoteCount, voteCount)
	}
	return maxVoteCount
}

// CheckMemberStop returns an error unless a majority of the voters serves without the meta node with the name, or that is the only one.
func (client *Client) CheckMemberStop(ctx context.Context, name string) error {
	voterCount, liveCount, err := client.probeOtherVoters(ctx, func(member Member) bool { return member.Name == name })
	if voterCount == 1 {
		return errors.New("one other meta node is no majority; add a third")
	}
	if err == nil && liveCount < min((voterCount+1)/2+1, voterCount) {
		return fmt.Errorf("only %d of the other %d meta nodes answer and have a leader and a link to each other", liveCount, voterCount)
	}
	return err
}

// checkRemovalKeepsQuorum returns an error unless a majority of the other voters answers.
func (client *Client) checkRemovalKeepsQuorum(ctx context.Context, memberID uint64) error {
	voterCount, liveCount, err := client.probeOtherVoters(ctx, func(member Member) bool { return member.ID == memberID })
	if err == nil && liveCount <= voterCount/2 {
		return fmt.Errorf("only %d of the other %d meta nodes answer, which is no majority; restart or remove the dead ones first, or repair the links between them", liveCount, voterCount)
	}
	return err
}

// waitForIssuers returns once the last change of the voters has reached the issuers of timestamps. Replacing
// their generation needs half of its members, which two quick changes could otherwise remove.
func (client *Client) waitForIssuers(ctx context.Context) error {
	for backoff := (concurrency.Backoff{Limit: 100 * time.Millisecond}); ; {
		members, err := client.ListMembers(ctx)
		if err != nil {
			return err
		}
		entry, err := client.KV.Get(ctx, metakv.TimestampGenerationsKey)
		record := &pb.TimestampGenerations{}
		if err := cmp.Or(err, record.UnmarshalVT(entry.Value)); err != nil || !entry.Exists() {
			return err
		}
		var voterAddresses []string
		for _, member := range members {
			if !member.IsLearner {
				voterAddresses = append(voterAddresses, member.Address)
			}
		}
		if len(record.Generations) == 1 && slices.Equal(record.Generations[0].Addresses, SelectIssuerAddresses(voterAddresses)) {
			return nil
		}
		if err := backoff.Wait(ctx, client.Runtime); err != nil {
			return err
		}
	}
}

// SelectIssuerAddresses returns the addresses of a pb.TimestampGeneration. It leaves the last slot unused, so
// that a timestamp can be raised without reaching a later one.
func SelectIssuerAddresses(voterAddresses []string) []string {
	return slices.Sorted(slices.Values(voterAddresses))[:min(len(voterAddresses), keys.TimestampStride-1)]
}

// RemoveMember removes a meta node from etcd's membership, unless the rest would have no quorum.
func (client *Client) RemoveMember(ctx context.Context, memberID uint64) error {
	if err := client.checkRemovalKeepsQuorum(ctx, memberID); err != nil {
		return fmt.Errorf("remove etcd member %x: %w", memberID, err)
	}
	if err := client.waitForIssuers(ctx); err != nil {
		return fmt.Errorf("remove etcd member %x: wait until the timestamps depend only on the current meta nodes: %w", memberID, err)
	}
	err := client.members.Call(ctx, 2*attemptTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := etcdserverpb.NewClusterClient(connection).MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: memberID})
		return err
	})
	if err != nil && status.Code(err) != codes.NotFound {
		return fmt.Errorf("remove etcd member %x: %w", memberID, err)
	}
	return nil
}

// discoverMembers learns a new member at once, since an operator may replace all of them within discoveryInterval.
func (client *Client) discoverMembers() {
	go client.rediscoverMembers()
	go metakv.NewMirror(client.Runtime, client.KV, metakv.NewestMemberKey, func(changes []metakv.Entry) {
		for _, change := range changes {
			if change.Exists() {
				client.members.AddAddress(string(change.Value))
			}
		}
	}).Run(client.ctx)
	for {
		members, _ := client.ListMembers(client.ctx)
		for _, member := range members {
			client.members.AddAddress(member.Address)
		}
		if concurrency.Sleep(client.ctx, concurrency.System, discoveryInterval) != nil {
			return
		}
	}
}

// AnnounceMember tells all clients the address of a meta node. It retries until ctx ends.
func (client *Client) AnnounceMember(ctx context.Context, address string) {
	for backoff := (concurrency.Backoff{}); ctx.Err() == nil; _ = backoff.Wait(ctx, client.Runtime) {
		if _, err := client.KV.Commit(ctx, nil, metakv.Put(metakv.NewestMemberKey, []byte(address))); err == nil {
			return
		}
	}
}

// PreferMember sends the next calls to the meta node at address, if it is not empty.
func (client *Client) PreferMember(address string) {
	if address != "" {
		client.members.SelectAddress(address)
	}
}
