package metaclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// PollDuration is the longest time for which the meta leader holds a PollStores request. It does not
// delay the detection of a paused leader, which the connection's monitor makes.
const PollDuration = 10 * time.Second

// unknownStoreTimeout is the wait for a store that registered after the cached list was sent.
const unknownStoreTimeout = 2 * time.Second

// storeCache follows the meta leader's store list from its first use on.
type storeCache struct {
	startOnce sync.Once
	condition *concurrency.Condition
	// list is ordered by store id, and nil until loaded.
	list atomic.Pointer[[]*pb.StoreAddress]
	// clusterID is set before list.
	clusterID atomic.Pointer[string]
}

func (client *Client) pollStores() {
	var version uint64
	var backoff concurrency.Backoff
	for client.ctx.Err() == nil {
		response, err := callLeader(client.ctx, client, PollDuration+attemptTimeout, pb.MetaClient.PollStores, &pb.PollStoresRequest{StoreListVersion: version})
		if err != nil {
			_ = backoff.Wait(client.ctx, client.Runtime)
		} else if response.StoreListVersion != version {
			version = response.StoreListVersion
			client.stores.condition.Lock()
			client.stores.clusterID.Store(&response.ClusterId)
			client.stores.list.Store(&response.Stores)
			client.stores.condition.Broadcast()
			client.stores.condition.Unlock()
		}
	}
}

func (client *Client) getStoreList() *[]*pb.StoreAddress {
	client.stores.startOnce.Do(func() { client.Runtime.Go(client.pollStores) })
	return client.stores.list.Load()
}

func (client *Client) waitForStoreList(ctx context.Context, isSatisfied func() bool) error {
	if isSatisfied() {
		return nil
	}
	client.stores.condition.Lock()
	defer client.stores.condition.Unlock()
	return client.stores.condition.WaitUntil(ctx, isSatisfied)
}

// GetStores returns the cached store list, ordered by id and with lost stores. The cache follows
// changes within milliseconds. The caller must not modify the result.
func (client *Client) GetStores(ctx context.Context) ([]*pb.StoreAddress, error) {
	if err := client.waitForStoreList(ctx, func() bool { return client.getStoreList() != nil }); err != nil {
		return nil, fmt.Errorf("load the store list: %w", err)
	}
	return *client.getStoreList(), nil
}

// FindStore returns a store from the cache, or nil. It does not block.
func (client *Client) FindStore(storeID uint64) *pb.StoreAddress {
	if list := client.getStoreList(); list != nil {
		if index, isFound := slices.BinarySearchFunc(*list, storeID, func(store *pb.StoreAddress, id uint64) int {
			return cmp.Compare(store.StoreId, id)
		}); isFound {
			return (*list)[index]
		}
	}
	return nil
}

// GetStore blocks only while the store is not cached. An unknown store fails with ERROR_CODE_UNAVAILABLE.
func (client *Client) GetStore(ctx context.Context, storeID uint64) (*pb.StoreAddress, error) {
	store := client.FindStore(storeID)
	if store == nil {
		waitContext, cancel := client.Runtime.WithTimeout(ctx, unknownStoreTimeout)
		defer cancel()
		if client.waitForStoreList(waitContext, func() bool { store = client.FindStore(storeID); return store != nil }) != nil {
			return nil, cmp.Or(ctx.Err(), pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "address of store %d is unknown", storeID).AsError())
		}
	}
	return store, nil
}

// GetStoreAddress returns the address from GetStore. A removed or replaced store fails with ERROR_CODE_UNAVAILABLE.
func (client *Client) GetStoreAddress(ctx context.Context, storeID uint64) (string, error) {
	store, err := client.GetStore(ctx, storeID)
	if err != nil {
		return "", err
	}
	if store.IsLossAccepted || store.IsReplaced {
		// Its address may now belong to another store.
		return "", pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store %d (%s) is lost", storeID, store.Name)
	}
	return store.Address, nil
}

// GetStoreConnection returns a gRPC connection to the address from GetStoreAddress.
func (client *Client) GetStoreConnection(ctx context.Context, storeID uint64, class rpc.TrafficClass) (grpc.ClientConnInterface, error) {
	address, err := client.GetStoreAddress(ctx, storeID)
	if err != nil {
		return nil, err
	}
	return client.transport.GetConnection(address, class)
}

// GetBulkClient returns the Bulk service of a store, on the bulk connection.
func (client *Client) GetBulkClient(ctx context.Context, storeID uint64) (pb.BulkClient, error) {
	connection, err := client.GetStoreConnection(ctx, storeID, rpc.Bulk)
	return pb.NewBulkClient(connection), err
}

// GetRangeAdminClient returns the RangeAdmin service of a store, on the foreground connection.
func (client *Client) GetRangeAdminClient(ctx context.Context, storeID uint64) (pb.RangeAdminClient, error) {
	connection, err := client.GetStoreConnection(ctx, storeID, rpc.Foreground)
	return pb.NewRangeAdminClient(connection), err
}
