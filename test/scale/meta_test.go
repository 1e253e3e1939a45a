// Package scale measures the meta nodes of a cluster that one host cannot run: they are real processes, and the other nodes are fakes.
package scale

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

var (
	storeCount       = flag.Int("stores", 1000, "number of fake stores")
	rangeCount       = flag.Int("ranges", 2_000_000, "number of ranges")
	reportPageLength = flag.Int("report-page-length", 0, "reports per heartbeat; 0 = as many as a real store sends")
	phaseTimeout     = flag.Duration("phase-timeout", 5*time.Minute, "time after which a phase is reported as unfinished")
)

// metaCluster is a local cluster of which only the meta nodes run.
type metaCluster struct {
	*localcluster.Cluster
	b *testing.B
	// client shares no connection with the fakes.
	client *metaclient.Client
}

func startMetaCluster(b *testing.B) metaCluster {
	cluster := clustertest.Start(b, localcluster.Config{
		WorkerCount: 1, Environment: []string{"GOMAXPROCS=4"}, Flags: map[node.Role][]string{node.RoleMeta: {"--store-lost-timeout=10s"}},
	})
	for _, member := range cluster.GetNodes(node.RoleGateway, node.RoleWorker, node.RoleStore) {
		require.NoError(b, cluster.KillNode(member.Name))
	}
	return metaCluster{cluster, b, clustertest.ConnectMeta(b, cluster)}
}

func (cluster metaCluster) addFakeStores() (fakes *fakeStores, storeIDs []uint64) {
	credentials, err := rpc.LoadCredentials(cluster.CertsDirectory)
	require.NoError(cluster.b, err)
	fakes = startFakeStores(cluster.b, clustertest.ConnectMeta(cluster.b, cluster.Cluster), credentials)
	for range *storeCount {
		storeIDs = append(storeIDs, fakes.addStore(cluster.b))
	}
	for realStoreID := uint64(1); realStoreID < storeIDs[0]; realStoreID++ {
		require.Eventually(cluster.b, func() bool { return !cluster.getStore(realStoreID).IsAlive }, time.Minute, 100*time.Millisecond)
	}
	return fakes, storeIDs
}

func (cluster metaCluster) getStore(storeID uint64) *pb.StoreAddress {
	response, err := cluster.client.ListStores(cluster.b.Context())
	require.NoError(cluster.b, err)
	return response.Stores[storeID-1].Store
}

type processUsage struct {
	procfs.ProcStat
	procfs.ProcIO
}

func (cluster metaCluster) getLeaderName() string {
	members, err := cluster.client.ListMembers(cluster.b.Context())
	require.NoError(cluster.b, err)
	index := slices.IndexFunc(members, func(member metaclient.Member) bool { return member.IsLeader })
	return members[max(index, 0)].Name
}

func (cluster metaCluster) getUsage(name string) processUsage {
	process, err := procfs.NewProc(cluster.GetPID(name))
	require.NoError(cluster.b, err)
	usage, err := process.Stat()
	require.NoError(cluster.b, err)
	transfers, err := process.IO()
	require.NoError(cluster.b, err)
	return processUsage{usage, transfers}
}

// measurePhase prints the duration of run, the leader's usage, and the latency of 500 open-loop timestamp requests per second.
func (cluster metaCluster) measurePhase(name string, run func()) {
	isDone, result := make(chan struct{}), make(chan []time.Duration, 1)
	leaderName := cluster.getLeaderName()
	startUsage, startTime := cluster.getUsage(leaderName), time.Now()
	go func() {
		const interval = 2 * time.Millisecond
		var latencies []time.Duration
		for dueTime := startTime; ; {
			sendTime := time.Now()
			_, _ = cluster.client.GetTimestamp(cluster.b.Context()) // It fails only after the benchmark.
			for ; !dueTime.After(sendTime); dueTime = dueTime.Add(interval) {
				latencies = append(latencies, time.Since(dueTime))
			}
			select {
			case <-isDone:
				result <- latencies
				return
			case <-time.After(time.Until(dueTime)):
			}
		}
	}()
	func() {
		defer close(isDone)
		run()
	}()
	duration, latencies, usage := time.Since(startTime), slices.Sorted(slices.Values(<-result)), cluster.getUsage(leaderName)
	if cluster.getLeaderName() != leaderName {
		name += " (leadership lost)"
	}
	getMilliseconds := func(percent int) float64 { return latencies[(len(latencies)-1)*percent/100].Seconds() * 1000 }
	fmt.Printf("%-12s %6.1f s; timestamp p50 %5.1f, p99 %6.1f, max %6.1f ms; meta leader %.2f cores, %d MiB, writes %.1f MB/s\n", name, duration.Seconds(),
		getMilliseconds(50), getMilliseconds(99), getMilliseconds(100), (usage.CPUTime()-startUsage.CPUTime())/duration.Seconds(),
		usage.ResidentMemory()>>20, float64(usage.WChar-startUsage.WChar)/1e6/duration.Seconds())
}

func waitUntil(isSatisfied func() bool) {
	for deadline := time.Now().Add(*phaseTimeout); !isSatisfied(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			fmt.Print("unfinished ")
			return
		}
	}
}

func (cluster metaCluster) measureFill(fakes *fakeStores) {
	fakes.addRanges(cluster.b, *rangeCount)
	cluster.measurePhase("fill", func() {
		waitUntil(func() bool {
			response, _ := cluster.client.ListStores(cluster.b.Context())
			return response.GetRangeCount() >= uint64(*rangeCount) && fakes.hasReportedAll()
		})
	})
}

func (cluster metaCluster) measureRepair(fakes *fakeStores, storeID uint64) {
	replicaCount, peerCount := fakes.countReplicas(storeID)
	fmt.Printf("the lost store has %d replicas and %d peers\n", replicaCount, peerCount)
	fakes.killStore(storeID)
	waitUntil(func() bool { return cluster.getStore(storeID).IsLost })
	cluster.measurePhase("repair", func() {
		waitUntil(func() bool {
			replicaCount, _ = fakes.countReplicas(storeID)
			return replicaCount == 0
		})
	})
}

func BenchmarkDirectory(b *testing.B) {
	for b.Loop() {
		cluster := startMetaCluster(b)
		fakes, storeIDs := cluster.addFakeStores()
		cluster.measureFill(fakes)
		cluster.measurePhase("steady", func() { time.Sleep(25 * time.Second) })
		fakes.electAllLeaders()
		cluster.measurePhase("full reports", func() { waitUntil(fakes.hasReportedAll) })
		cluster.measureRepair(fakes, storeIDs[0])
	}
}

func BenchmarkRepair(b *testing.B) {
	for b.Loop() {
		cluster := startMetaCluster(b)
		fakes, storeIDs := cluster.addFakeStores()
		cluster.measureFill(fakes)
		cluster.measureRepair(fakes, storeIDs[0])
	}
}

func BenchmarkCreateKeyspace(b *testing.B) {
	for b.Loop() {
		cluster := startMetaCluster(b)
		fakes, _ := cluster.addFakeStores()
		cluster.measurePhase("create", func() {
			ctx, cancel := context.WithTimeout(b.Context(), *phaseTimeout)
			defer cancel()
			if _, err := fakes.createKeyspace(ctx, *rangeCount); err != nil {
				b.Error(err)
			}
		})
	}
}
