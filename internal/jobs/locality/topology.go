// Package locality relates workers to the stores on their machines, so that a subtask runs where its data is.
// It performs no I/O. See journal/workers-beside-stores.md.
//
// Invariant: any worker can execute any subtask, so a wrong or outdated assignment costs only time.
package locality

import "rangefill/internal/rpc/pb"

// Topology describes which workers share a host with which stores. It is immutable.
type Topology struct {
	workers []*pb.WorkerRegistration
	// localHosts maps a live store to its host, if that has a worker.
	localHosts    map[uint64]string
	hasLocalStore map[string]bool
}

// NewTopology finds no local store if all stores share a host, because every subtask is then equally near its data.
func NewTopology(stores []*pb.StoreStatus, workers []*pb.WorkerRegistration) *Topology {
	topology := &Topology{workers: workers, localHosts: map[uint64]string{}, hasLocalStore: map[string]bool{}}
	hasWorker, hasSeveralHosts := map[string]bool{}, false
	for _, worker := range workers {
		hasWorker[worker.Host] = worker.Host != ""
	}
	for _, status := range stores {
		host := status.Store.GetHost()
		if hasSeveralHosts = hasSeveralHosts || host != stores[0].Store.GetHost(); status.Store.IsAlive && hasWorker[host] {
			topology.localHosts[status.Store.StoreId], topology.hasLocalStore[host] = host, true
		}
	}
	if !hasSeveralHosts {
		return &Topology{workers: workers}
	}
	return topology
}

// CountSharedHosts returns the number of hosts that have both a store and a worker.
func (topology *Topology) CountSharedHosts() int { return len(topology.hasLocalStore) }

// IsSharedHost reports whether host has both a store and a worker.
func (topology *Topology) IsSharedHost(host string) bool { return topology.hasLocalStore[host] }

// GetSharedHost returns the host of a store, or "" if that has no worker.
func (topology *Topology) GetSharedHost(storeID uint64) string { return topology.localHosts[storeID] }

// ListSharedHosts returns the shared hosts of a range's voters, with that of its leader first.
func (topology *Topology) ListSharedHosts(route *pb.RangeRoute) (hosts []string) {
	for _, replica := range route.Range.Replicas {
		if host := topology.localHosts[replica.StoreId]; host != "" && replica.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER {
			if hosts = append(hosts, host); replica.StoreId == route.LeaderStoreId {
				hosts[0], hosts[len(hosts)-1] = host, hosts[0]
			}
		}
	}
	return hosts
}
