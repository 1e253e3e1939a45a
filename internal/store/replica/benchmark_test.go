package replica

import (
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"
)

const benchmarkRangeCount = 20_000

func measureHeapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// measureReplicaBytes returns the heap per replica that a store releases with its replicas. It
// leaves the store unusable.
func (cluster *testCluster) measureReplicaBytes(storeID uint64) float64 {
	heapBytes := measureHeapBytes()
	cluster.inspectStore(storeID, func(manager *Manager) {
		for _, replica := range manager.replicas {
			manager.unregisterReplica(replica)
			delete(manager.reports.changed, replica)
		}
	})
	cluster.inspectStore(storeID, func(*Manager) {})
	return (heapBytes - measureHeapBytes()) / benchmarkRangeCount
}

func (cluster *testCluster) incrementEveryRange() {
	const clientCount = 256
	var clients sync.WaitGroup
	for firstNumber := range clientCount {
		clients.Go(func() {
			for number := firstNumber; number < benchmarkRangeCount; number += clientCount {
				cluster.incrementCounter(makeKey(number))
			}
		})
	}
	clients.Wait()
}

// BenchmarkManyRanges measures three stores with 20,000 replicas each, on in-memory disks.
func BenchmarkManyRanges(b *testing.B) {
	cluster := startCluster(b, 3, func(config *Config) { config.TickInterval = DefaultTickInterval })
	reportSeconds := func(unit string, step func()) {
		startTime := time.Now()
		step()
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	var splitNumbers []int
	for number := 1; number < benchmarkRangeCount; number++ {
		splitNumbers = append(splitNumbers, number)
	}
	reportSeconds("create-s", func() { cluster.createRanges(splitNumbers, 1, 2, 3) })
	reportSeconds("elect-and-write-s", cluster.incrementEveryRange)
	cluster.waitUntilQuiescent()
	cluster.crashStore(1)
	reportSeconds("fail-over-and-write-s", cluster.incrementEveryRange)
	reportSeconds("restart-s", func() {
		cluster.startStore(1)
		cluster.waitUntil("the store has recovered", func() error {
			if cluster.getProcess(1).manager.GetRecoveringCount() > 0 {
				return errors.New("replicas abstain")
			}
			return nil
		})
	})
	cluster.waitUntilQuiescent()
	b.ReportMetric(cluster.measureReplicaBytes(2), "B/idle-replica")
}
