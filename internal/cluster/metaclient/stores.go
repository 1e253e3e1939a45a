package metaclient

import (
	"cmp"
	"context"
	"fmt"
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
	// list is nil until loaded.
	list atomic.Pointer[StoreList]
	// clusterID is set before list.
	clusterID atomic.Pointer[string]
}

func (client *Client) pollStores() {
	for backoff := (concurrency.Backoff{}); client.ctx.Err() == nil; {
		base := client.GetCachedStoreList()
		response, err := callLeader(client.ctx, client, PollDuration+attemptTimeout, pb.MetaClient.PollStores,
			&pb.PollStoresRequest{StoreListVersion: base.Version, BaseStoreListVersion: base.Version})
		if err != nil {
			_ = backoff.Wait(client.ctx, client.Runtime)
		} else if response.StoreListVersion != base.Version {
			client.stores.condition.Lock()
			client.stores.clusterID.Store(&response.ClusterId)
			client.stores.list.Store(&StoreList{response.StoreListVersion, base.applyChanges(response.Stores, response.IsStoreListPartial)})
			client.stores.condition.Broadcast()
			client.stores.condition.Unlock()
		}
	}
}

// GetCachedStoreList returns the zero value unless another call has loaded the cache.
func (client *Client) GetCachedStoreList() StoreList {
	if list := client.stores.list.Load(); list != nil {
		return *list
	}
	return StoreList{}
}

// getStoreList starts to load the cache, and does not wait for that.
func (client *Client) getStoreList() StoreList {
	client.stores.startOnce.Do(func() { client.Runtime.Go(client.pollStores) })
	return client.GetCachedStoreList()
}

func (client *Client) waitForStoreList(ctx context.Context, isSatisfied func() bool) error {
	if isSatisfied() {
		return nil
	}
	client.stores.condition.Lock()
	defer client.stores.condition.Unlock()
	return client.stores.condition.WaitUntil(ctx, isSatisfied)
}

// GetStores returns the cached store list, ordered by id and with lost stores. The cache lags
// by up to 0.5 ms per store. The caller must not modify the result.
func (client *Client) GetStores(ctx context.Context) ([]*pb.StoreAddress, error) {
	if err := client.waitForStoreList(ctx, func() bool { return client.getStoreList().Version != 0 }); err != nil {
		return nil, fmt.Errorf("load the store list: %w", err)
	}
	return client.getStoreList().Stores, nil
}

// ListStores returns all stores, lost ones included, with their latest statistics. Those are about 100 bytes
// per store, so a caller on every worker or gateway uses ListStoresBriefly.
func (client *Client) ListStores(ctx context.Context) (*pb.ListStoresResponse, error) {
	return callLeader(ctx, client, attemptTimeout, pb.MetaClient.ListStores, &pb.ListStoresRequest{})
}

// ListStoresBriefly is ListStores with no statistics but IsDiskStalled, IsDiskFull and IsDiskSlow. It transfers only what the cache lacks.
func (client *Client) ListStoresBriefly(ctx context.Context) ([]*pb.StoreStatus, error) {
	base := client.getStoreList()
	response, err := callLeader(ctx, client, attemptTimeout, pb.MetaClient.ListStores, &pb.ListStoresRequest{IsBrief: true, BaseStoreListVersion: base.Version})
	if err != nil || len(response.Stores) > 0 {
		return response.GetStores(), err
	}
	stores := base.applyChanges(response.Addresses, response.IsStoreListPartial)
	statuses := make([]*pb.StoreStatus, len(stores))
	for index, store := range stores {
		statuses[index] = &pb.StoreStatus{Store: store}
	}
	for _, problem := range response.DiskProblems {
		if index, isFound := findStoreIndex(stores, problem.Store.GetStoreId()); isFound {
			statuses[index].Statistics = problem.Statistics
		}
	}
	return statuses, nil
}

// FindStore returns a store from the cache, or nil. It does not block.
func (client *Client) FindStore(storeID uint64) *pb.StoreAddress {
	stores := client.getStoreList().Stores
	if index, isFound := findStoreIndex(stores, storeID); isFound {
		return stores[index]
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
