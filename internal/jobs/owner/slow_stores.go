package owner

import (
	"cmp"
	"strings"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/rpc/pb"
)

// maxLimitedBuildShare is the pb.StoreStatistics.BuildShare below which a store counts as limiting a job.
const maxLimitedBuildShare = 0.5

// describeSlowStores names the stores that most likely slow a job, or returns "".
func describeSlowStores(stores []*pb.StoreStatus) string {
	var limitedResources []string
	for resource := range bulklimit.ResourceCount {
		limitedResources = append(limitedResources, describeStores(stores, "limit of the "+resource.String(), func(status *pb.StoreStatus) bool {
			return status.Statistics.GetLimitingResource() == resource.String() && status.Statistics.BuildShare < maxLimitedBuildShare
		}))
	}
	return cmp.Or(describeStoreFaults(stores), queue.JoinWaitReasons(limitedResources...))
}

func describeStoreFaults(stores []*pb.StoreStatus) string {
	return queue.JoinWaitReasons(
		describeStores(stores, "stalled disk", func(status *pb.StoreStatus) bool { return status.Statistics.GetIsDiskStalled() }),
		describeStores(stores, "full disk", func(status *pb.StoreStatus) bool { return status.Statistics.GetIsDiskFull() }),
		describeStores(stores, "unreachable store", func(status *pb.StoreStatus) bool { return !status.Store.IsAlive }),
	)
}

func describeStores(stores []*pb.StoreStatus, cause string, isAffected func(*pb.StoreStatus) bool) string {
	var names []string
	for _, status := range stores {
		if !status.Store.IsLost && isAffected(status) {
			names = append(names, status.Store.Name)
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case len(names) > maxNamedStoreCount:
		// The exact set changes too often to be worth a write each time.
		return cause + ": many stores"
	}
	return cause + ": " + strings.Join(names, ", ")
}
