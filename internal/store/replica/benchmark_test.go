package replica

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"rangefill/internal/rpc/pb"
)

const benchmarkRangeCount = 20_000

func measureHeapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// measureReplicaBytes stops a store, and returns the heap per replica that it holds apart from its database.
func (cluster *testCluster) measureReplicaBytes(storeID uint64) float64 {
	process := cluster.getProcess(storeID)
	cluster.crashStore(storeID)
	defer runtime.KeepAlive(process.manager.config)
	heapBytes := measureHeapBytes()
	*process = testProcess{}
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
				return errors.New("replicas are recovering")
			}
			return nil
		})
	})
	cluster.waitUntilQuiescent()
	b.ReportMetric(cluster.measureReplicaBytes(2), "B/idle-replica")
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkProposals measures the commands of one leader store at a round trip of 3 ms, on
// in-memory disks. cpu-ns/op covers all three replicas.
func BenchmarkProposals(b *testing.B) {
	const concurrency = 768
	for _, rangeCount := range []int{1, 1000} {
		b.Run(fmt.Sprintf("ranges=%d", rangeCount), func(b *testing.B) {
			cluster := startCluster(b, 3, func(config *Config) { config.TickInterval = DefaultTickInterval })
			var splitNumbers []int
			for number := 1; number < rangeCount; number++ {
				splitNumbers = append(splitNumbers, number)
			}
			cluster.createRanges(splitNumbers, 1, 2, 3)
			var headers []*pb.RangeHeader
			for number := range rangeCount {
				cluster.changeRange(makeKey(number), cluster.makeTransfer(1))
				headers = append(headers, cluster.findRange(makeKey(number)).MakeHeader())
			}
			cluster.network.latency.Store(int64(1500 * time.Microsecond))
			leader, slots, startCPUTime := cluster.getProcess(1).manager, make(chan struct{}, concurrency), measureCPUTime()
			finish := func(_ *pb.KVResponse, err error) {
				if <-slots; err != nil {
					b.Error(err)
				}
			}
			b.ReportAllocs()
			for number := 0; b.Loop(); number++ {
				// Like a connection's reader, the client starts what has arrived, and then processes it.
				if len(slots) == concurrency || number%16 == 0 {
					leader.ProcessEvents()
				}
				slots <- struct{}{}
				leader.StartProposal(headers[number%rangeCount], makeIncrement(makeKey(number%rangeCount)), finish)
			}
			leader.ProcessEvents()
			for range concurrency {
				slots <- struct{}{}
			}
			b.ReportMetric(float64(measureCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
