package worker

import (
	"context"
	"net"

	"rangefill/internal/rpc/pb"
)

// ForwardingMode decides whether a worker sends each copy of a file itself, or one that its store forwards.
type ForwardingMode string

// The forwarding modes. Any other value acts as ForwardAuto.
const (
	// ForwardAuto forwards if the stores have more network links than the workers, and none is this worker's. Otherwise forwarding would only
	// move work into the processes that serve the foreground. See journal/forwarded-uploads.md.
	ForwardAuto   ForwardingMode = "auto"
	ForwardAlways ForwardingMode = "always"
	ForwardNever  ForwardingMode = "never"
)

// ShouldForwardUploads applies the worker's ForwardingMode.
func (task *Execution) ShouldForwardUploads(ctx context.Context) bool {
	if mode := task.ForwardingMode; mode == ForwardAlways || mode == ForwardNever {
		return mode == ForwardAlways
	}
	storeHostCount, workerCount := task.countStoreHostsAndWorkers(ctx)
	return task.SharedHost == "" && storeHostCount > workerCount
}

func (task *Execution) countStoreHostsAndWorkers(ctx context.Context) (storeHostCount, workerCount int) {
	// After a failure, the list is empty.
	stores, _ := task.Stores.ListStores(ctx)
	return countHosts(stores), max(task.workerCount, 1)
}

func countHosts(stores []*pb.StoreStatus) int {
	hosts := map[string]bool{}
	for _, status := range stores {
		if host, _, err := net.SplitHostPort(status.Store.Address); err == nil && status.Store.IsAlive && !net.ParseIP(host).IsLoopback() {
			hosts[host] = true
		}
	}
	return len(hosts)
}
