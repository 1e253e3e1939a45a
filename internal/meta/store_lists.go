package meta

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// retainedListCount publications cover at least 32 times registry.GetFanOutInterval. A client with an earlier one gets the whole list.
const retainedListCount = 32

// storeListPublisher gives all polling nodes the same versions of the store list, at a limited rate, and keeps
// those as the bases of later changes. See journal/control-traffic.md.
type storeListPublisher struct {
	runtime  concurrency.Runtime
	registry *registry.Registry
	// condition guards lists, whose last element is the latest publication, and nextUptime.
	condition  *concurrency.Condition
	lists      []metaclient.StoreList
	nextUptime time.Duration
}

// newStoreListPublisher takes the list that this node has had from the previous leader, as most other nodes have.
func newStoreListPublisher(runtime concurrency.Runtime, stores *registry.Registry, inherited metaclient.StoreList) *storeListPublisher {
	return &storeListPublisher{runtime: runtime, registry: stores, condition: concurrency.NewCondition(runtime), lists: []metaclient.StoreList{inherited}}
}

func (publisher *storeListPublisher) getCurrentList() (list metaclient.StoreList) {
	list.Version, list.Stores = publisher.registry.GetAddresses(0)
	return list
}

// publishList returns a list that was current during the call, or ctx.Err().
func (publisher *storeListPublisher) publishList(ctx context.Context) (metaclient.StoreList, error) {
	publisher.condition.Lock()
	defer publisher.condition.Unlock()
	latest, current := publisher.lists[len(publisher.lists)-1], publisher.getCurrentList()
	if latest.Version == current.Version {
		return latest, nil
	}
	if delay := publisher.nextUptime - publisher.runtime.GetUptime(); delay > 0 {
		publisher.condition.Unlock()
		err := concurrency.Sleep(ctx, publisher.runtime, delay)
		publisher.condition.Lock()
		if next := publisher.lists[len(publisher.lists)-1]; err != nil || next.Version != latest.Version {
			return next, err
		}
		current = publisher.getCurrentList()
	}
	if len(publisher.lists) == retainedListCount {
		publisher.lists = slices.Delete(publisher.lists, 0, 1)
	}
	publisher.lists = append(publisher.lists, current)
	publisher.nextUptime = publisher.runtime.GetUptime() + registry.GetFanOutInterval(len(current.Stores))
	return current, nil
}

// listChanges is list.ListChanges for a client that has the publication with baseVersion.
func (publisher *storeListPublisher) listChanges(list metaclient.StoreList, baseVersion uint64) (changes []*pb.StoreAddress, isPartial bool) {
	var base metaclient.StoreList
	publisher.condition.Lock()
	if index := slices.IndexFunc(publisher.lists, func(published metaclient.StoreList) bool { return published.Version == baseVersion }); index >= 0 {
		base = publisher.lists[index]
	}
	publisher.condition.Unlock()
	return list.ListChanges(base)
}

func (service service) PollStores(ctx context.Context, request *pb.PollStoresRequest) (*pb.PollStoresResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	ctx, cancel := leader.withPollTimeout(ctx)
	defer cancel()
	response := &pb.PollStoresResponse{ClusterId: leader.registry.GetClusterID(), StoreListVersion: request.StoreListVersion}
	if leader.registry.WaitForChange(ctx, request.StoreListVersion); ctx.Err() != nil {
		return response, nil
	}
	if list, err := leader.storeLists.publishList(ctx); err == nil {
		response.StoreListVersion = list.Version
		response.Stores, response.IsStoreListPartial = leader.storeLists.listChanges(list, request.BaseStoreListVersion)
	}
	return response, nil
}

func (service service) ListStores(_ context.Context, request *pb.ListStoresRequest) (*pb.ListStoresResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	if request.IsBrief {
		response := &pb.ListStoresResponse{DiskProblems: leader.registry.ListDiskProblems()}
		response.Addresses, response.IsStoreListPartial = leader.storeLists.listChanges(leader.storeLists.getCurrentList(), request.BaseStoreListVersion)
		return response, nil
	}
	return &pb.ListStoresResponse{
		RangeCount: uint64(leader.directory.GetRangeCount()), Stores: listStoreStatuses(leader.registry), Health: leader.health.Load(),
		MajorityProblem: leader.registry.CheckMajority(),
	}, nil
}

func listStoreStatuses(stores *registry.Registry) (statuses []*pb.StoreStatus) {
	for _, store := range stores.ListStores() {
		statuses = append(statuses, &pb.StoreStatus{Store: store.StoreAddress, Statistics: store.Statistics, Refusal: store.Refusal.String()})
	}
	return statuses
}
