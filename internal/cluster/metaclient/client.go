// Package metaclient connects a node or a command to a cluster: etcd, the meta leader's services,
// and the stores by id.
//
// Invariants:
//   - Calls follow the meta leader and are retried until their context ends.
//   - A timestamp is greater than every timestamp returned to anyone before it was requested.
package metaclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	attemptTimeout = 1500 * time.Millisecond
	// operatorTimeout bounds one attempt of an operator's request, which may read the whole directory.
	operatorTimeout = 10 * time.Second
	// oldDiskTimeout also covers the wait until all gateways know of an incomplete table.
	oldDiskTimeout = 3 * operatorTimeout
)

// Client is safe for concurrent use.
type Client struct {
	Runtime concurrency.Runtime
	// KV is the cluster's etcd.
	KV metakv.Store
	// Pool holds the connections to all nodes. It is nil in a client from New.
	Pool *rpc.Pool
	// Gate tells which features the cluster version permits. A node keeps it current; a command calls LoadVersion or
	// RequireFeature. In a client from New, it starts at clusterversion.Current.
	Gate *clusterversion.Gate

	transport Transport
	// members is shared by etcd and Meta calls, so that etcd calls also go to the leader.
	members    *rpc.Failover
	ctx        context.Context
	cancel     context.CancelFunc
	processID  atomic.Uint64
	clusterID  atomic.Pointer[string]
	timestamps *timestampBatcher
	stores     storeCache
	rangeIDs   rangeIDCache
	// persistedRevision is from a response to PersistPosition.
	persistedRevision atomic.Int64
	// memberAddress is set if the client belongs to a meta node.
	memberAddress atomic.Pointer[string]
	// startDiscovery learns the members that the join list lacks.
	startDiscovery func()
}

// New returns a client that works until ctx ends, and needs no Close. It cannot list or change the meta nodes.
func New(ctx context.Context, runtime concurrency.Runtime, kv metakv.Store, transport Transport) *Client {
	client := &Client{Runtime: runtime, KV: kv, Gate: clusterversion.NewGate(clusterversion.Current), transport: transport, ctx: ctx}
	client.RenewProcessID()
	client.stores.condition = concurrency.NewCondition(runtime)
	return client
}

// Connect returns a client for the cluster with a meta node at one of joinAddresses. It does not
// block; connections are dialled on first use.
func Connect(joinAddresses []string, credentials *rpc.Credentials) (*Client, error) {
	if len(joinAddresses) == 0 {
		return nil, errors.New("no meta address: pass --join HOST:PORT[,...]")
	}
	for _, address := range joinAddresses {
		if err := rpc.ValidateAddress(address); err != nil {
			return nil, fmt.Errorf("--join: %w", err)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := New(ctx, concurrency.System, nil, nil)
	client.Pool, client.transport, client.cancel = rpc.NewPool(credentials), networkTransport{client}, cancel
	client.Gate = clusterversion.NewGate(clusterversion.Oldest)
	client.members = rpc.NewFailover(client.Pool, joinAddresses)
	client.Pool.SetPeerLister(client.listPeers)
	client.KV = feedStore{Store: metakv.NewEtcd(client.members), client: client}
	client.timestamps = newTimestampBatcher(client)
	client.startDiscovery = sync.OnceFunc(func() { go client.discoverMembers() })
	return client, nil
}

// listPeers returns the other meta nodes for a meta node's address, and the other live stores for a live store's.
func (client *Client) listPeers(address string) []string {
	addresses := client.members.ListAddresses()
	isMember := slices.Contains(addresses, address)
	if !isMember {
		addresses = nil
		for _, store := range client.getStoreList().Stores {
			if store.IsAlive {
				addresses = append(addresses, store.Address)
			}
		}
	}
	if !slices.Contains(addresses, address) {
		return nil
	}
	addresses = slices.DeleteFunc(addresses, func(other string) bool { return other == address })
	if memberAddress := client.memberAddress.Load(); memberAddress != nil && !isMember && len(addresses) > 0 {
		otherMembers := slices.DeleteFunc(client.members.ListAddresses(), func(other string) bool { return other == *memberAddress })
		return append(otherMembers, addresses[rand.IntN(len(addresses))])
	}
	return addresses
}

// SetMemberAddress makes the client of the meta node at address reach a store through the other meta nodes and one
// store. A leader that is cut from all stores keeps its leadership.
func (client *Client) SetMemberAddress(address string) { client.memberAddress.Store(&address) }

// Close stops the background work and closes all connections.
func (client *Client) Close() {
	client.cancel()
	client.Pool.Close()
}

// callLeader sends an idempotent request to the meta leader.
func callLeader[Request, Response any](ctx context.Context, client *Client, timeout time.Duration,
	method func(pb.MetaClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	err = client.transport.CallLeader(ctx, timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = method(pb.NewMetaClient(connection), ctx, request)
		return err
	})
	return response, removeStatusPrefix(err)
}

// statusError prints only the message of a gRPC status; status.Code still works on it.
type statusError struct{ status *status.Status }

func (err statusError) Error() string              { return err.status.Message() }
func (err statusError) GRPCStatus() *status.Status { return err.status }

func removeStatusPrefix(err error) error {
	if callStatus, isStatus := status.FromError(err); isStatus && err != nil {
		return statusError{callStatus}
	}
	return err
}

// GetTimestamp returns a new timestamp from the oracle.
func (client *Client) GetTimestamp(ctx context.Context) (uint64, error) {
	return client.transport.GetTimestamp(ctx)
}

// GetProcessID returns the id under which RegisterStore registers this process.
func (client *Client) GetProcessID() uint64 {
	return client.processID.Load()
}

// RenewProcessID makes the later registrations and heartbeats count as those of a new process.
func (client *Client) RenewProcessID() {
	client.processID.Store(client.Runtime.Uint64())
}

// RegisterStore registers a starting store. It sets request.RegistrationId and request.ProcessId.
func (client *Client) RegisterStore(ctx context.Context, request *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
	request.RegistrationId, request.ProcessId = client.Runtime.Uint64(), client.GetProcessID()
	response, err := callLeader(ctx, client, 2*attemptTimeout, pb.MetaClient.RegisterStore, request)
	if err == nil {
		client.clusterID.Store(&response.ClusterId)
	}
	return response, err
}

// Heartbeat sends a store's heartbeat. It sets request.ClusterId, request.ProcessId and request.BaseStoreListVersion.
// The response's Stores are empty or the leader's whole list, and must not be modified.
func (client *Client) Heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	return client.sendHeartbeat(ctx, request, pb.MetaClient.Heartbeat)
}

// HeartbeatWithOptionalReports is Heartbeat, but clears request.Reports once an attempt has failed. The retries
// of all stores would otherwise carry their pages to every meta node for as long as the leader is slow or absent.
func (client *Client) HeartbeatWithOptionalReports(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	return client.sendHeartbeat(ctx, request, func(meta pb.MetaClient, ctx context.Context, request *pb.HeartbeatRequest, options ...grpc.CallOption) (*pb.HeartbeatResponse, error) {
		response, err := meta.Heartbeat(ctx, request, options...)
		if err != nil {
			request.Reports = nil
		}
		return response, err
	})
}

func (client *Client) sendHeartbeat(ctx context.Context, request *pb.HeartbeatRequest,
	attempt func(pb.MetaClient, context.Context, *pb.HeartbeatRequest, ...grpc.CallOption) (*pb.HeartbeatResponse, error),
) (*pb.HeartbeatResponse, error) {
	request.ProcessId = client.GetProcessID()
	if clusterID := client.clusterID.Load(); clusterID != nil {
		request.ClusterId = *clusterID
	}
	base := client.GetCachedStoreList()
	request.BaseStoreListVersion = base.Version
	response, err := callLeader(ctx, client, attemptTimeout, attempt, request)
	if err == nil {
		response.Stores = base.applyChanges(response.Stores, response.IsStoreListPartial)
	}
	return response, err
}

// RemoveStore drains the live store with the name, or accepts the loss of a dead one. The caller
// repeats it until the response has IsLost. An unknown name fails with codes.NotFound.
func (client *Client) RemoveStore(ctx context.Context, request *pb.RemoveStoreRequest) (*pb.RemoveStoreResponse, error) {
	return callLeader(ctx, client, operatorTimeout, pb.MetaClient.RemoveStore, request)
}

// AcceptOldDisk lets a store that is being refused for its old disk serve what that disk holds.
func (client *Client) AcceptOldDisk(ctx context.Context, name string) (*pb.AcceptOldDiskResponse, error) {
	return callLeader(ctx, client, oldDiskTimeout, pb.MetaClient.AcceptOldDisk, &pb.StoreName{Name: name})
}

// AcceptOldMeta admits the stores that are being refused because they have seen a later state of meta.
func (client *Client) AcceptOldMeta(ctx context.Context, request *pb.AcceptOldMetaRequest) (*pb.AcceptOldMetaResponse, error) {
	return callLeader(ctx, client, operatorTimeout, pb.MetaClient.AcceptOldMeta, request)
}

// DeleteOrphanedKeyspaces returns the keyspaces that stores hold and meta does not know, and has them
// deleted if isDataLossAccepted.
func (client *Client) DeleteOrphanedKeyspaces(ctx context.Context, isDataLossAccepted bool) (keyspaceIDs []uint32, err error) {
	response, err := callLeader(ctx, client, operatorTimeout, pb.MetaClient.DeleteOrphanedKeyspaces, &pb.DeleteOrphanedKeyspacesRequest{IsDataLossAccepted: isDataLossAccepted})
	return response.GetKeyspaceIds(), err
}

// CheckStoreStop fails with codes.FailedPrecondition if a range needs the store for its quorum.
func (client *Client) CheckStoreStop(ctx context.Context, name string) error {
	_, err := callLeader(ctx, client, operatorTimeout, pb.MetaClient.CheckStoreStop, &pb.StoreName{Name: name})
	return err
}
