package metaclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// lookupHedgeDelay is the time after which a lookup is also sent to the other kind of meta node.
const lookupHedgeDelay = 40 * time.Millisecond

// listFollowers returns, in random order, the meta nodes that are neither the presumed leader nor suspected.
func (client *Client) listFollowers() []string {
	if client.members == nil {
		return nil
	}
	leaderAddress := client.members.GetCurrentAddress()
	addresses := slices.DeleteFunc(client.members.ListAddresses(), func(address string) bool {
		return address == leaderAddress || client.members.IsAvoided(address)
	})
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	return addresses
}

// callMember makes one attempt on the meta node at address, under RequireConfirmedHistory if that applies.
func (client *Client) callMember(ctx context.Context, address string, attempt func(context.Context, *grpc.ClientConn) error) error {
	connection, err := client.Pool.Get(address, rpc.Foreground)
	if err != nil {
		return err
	}
	if client.members.Intercept == nil {
		return attempt(ctx, connection)
	}
	return client.members.Intercept(ctx, connection, attempt)
}

// LookupRanges returns one page of the directory's ranges that overlap a span. It may have holes.
// Limit 0 selects the largest page. With IsFollowerAllowed, a follower's copy answers if the leader does not.
func (client *Client) LookupRanges(ctx context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	// The client's presumed leader may be a follower, which would never fill a hole.
	leaderRequest := request.CloneVT()
	leaderRequest.IsFollowerAllowed = false
	lookupOnLeader := func(ctx context.Context) (*pb.LookupRangesResponse, error) {
		return callLeader(ctx, client, attemptTimeout, pb.MetaClient.LookupRanges, leaderRequest)
	}
	if !request.IsFollowerAllowed || client.members == nil {
		return lookupOnLeader(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	followerResponses := make(chan *pb.LookupRangesResponse, 1)
	followerDelay, leaderDelay := lookupHedgeDelay, time.Duration(0)
	if request.IsPrefetch {
		followerDelay, leaderDelay = 0, MaxPrefetchDelay
	} else if request.IsFollowerPreferred {
		followerDelay, leaderDelay = 0, lookupHedgeDelay
	}
	defer time.AfterFunc(followerDelay, func() {
		response := client.lookupOnFollowers(ctx, request)
		if followerResponses <- response; response != nil {
			cancel()
		}
	}).Stop()
	if leaderDelay > 0 {
		select {
		case response := <-followerResponses:
			if response != nil {
				return response, nil
			}
		case <-time.After(leaderDelay):
		}
	}
	response, err := lookupOnLeader(ctx)
	if err != nil && len(followerResponses) > 0 {
		if response = <-followerResponses; response != nil {
			return response, nil
		}
	}
	return response, err
}

// lookupOnFollowers returns the response of the first follower that answers, or nil if that has no range.
func (client *Client) lookupOnFollowers(ctx context.Context, request *pb.LookupRangesRequest) (response *pb.LookupRangesResponse) {
	// During an election, the presumed leader is a follower too.
	for _, address := range append(client.listFollowers(), client.members.GetCurrentAddress()) {
		probe := time.AfterFunc(lookupHedgeDelay, func() { client.members.ProbeMember(address) })
		err := client.callMember(ctx, address, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
			response, err = pb.NewMetaClient(connection).LookupRanges(ctx, request)
			return err
		})
		if probe.Stop(); err == nil || ctx.Err() != nil {
			break
		}
	}
	if len(response.GetRanges()) == 0 {
		return nil
	}
	return response
}

// MaxPrefetchDelay is the longest time for which a meta node holds a lookup with IsPrefetch back.
const MaxPrefetchDelay = 8 * time.Second
