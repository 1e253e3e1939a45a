package jobs

import (
	"context"
	"sync"
	"time"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/rpc/pb"
)

const (
	storeListRefreshAge = 200 * time.Millisecond
	storeListMaxAge     = 3 * time.Second
)

// storeCache implements worker.StoreLister.
type storeCache struct {
	fetchStores func(context.Context) ([]*pb.StoreStatus, error)
	mutex       sync.Mutex
	stores      []*pb.StoreStatus
	listTime    time.Time
}

// ListStores refreshes a list in steady use in the background, so that no subtask waits for the meta leader.
func (cache *storeCache) ListStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	cache.mutex.Lock()
	stores, age := cache.stores, time.Since(cache.listTime)
	if age >= storeListRefreshAge && age < storeListMaxAge {
		cache.listTime = time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeListMaxAge)
			defer cancel()
			// After a failure, a later call tries again.
			_, _ = cache.refreshStores(ctx)
		}()
	}
	cache.mutex.Unlock()
	if age < storeListMaxAge {
		return stores, nil
	}
	return cache.refreshStores(ctx)
}

func (cache *storeCache) refreshStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	stores, err := cache.fetchStores(ctx)
	if err != nil {
		return nil, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.stores, cache.listTime = stores, time.Now()
	return stores, nil
}

// cluster implements owner.Cluster. Only the owner fetches the stores' statistics.
type cluster struct {
	*metaclient.Client
	statuses storeCache
}

func newCluster(meta *metaclient.Client) *cluster {
	return &cluster{Client: meta, statuses: storeCache{fetchStores: func(ctx context.Context) ([]*pb.StoreStatus, error) {
		response, err := meta.ListStores(ctx)
		return response.GetStores(), err
	}}}
}

// ListStores implements owner.Cluster.
func (cluster *cluster) ListStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	return cluster.statuses.ListStores(ctx)
}
