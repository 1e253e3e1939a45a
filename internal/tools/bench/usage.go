package bench

import (
	"maps"
	"sync"

	"github.com/prometheus/procfs"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
)

// usage is the consumption of all node processes since the tracker was created. It is zero where
// /proc is absent.
type usage struct {
	cpuSeconds       float64
	cpuSecondsByRole map[node.Role]float64
	// readBytes and writtenBytes count the traffic of the block devices, which excludes page cache hits.
	readBytes, writtenBytes uint64
	// The peaks are those of the samples.
	peakRSSBytesByRole map[node.Role]uint64
	peakTotalRSSBytes  uint64
}

// usageTracker accumulates usage across restarts of nodes.
type usageTracker struct {
	cluster *localcluster.Cluster

	mutex           sync.Mutex
	cpuSecondsByPID map[int]float64
	diskBytesByPID  map[int]procfs.ProcIO
	total           usage
}

func newUsageTracker(cluster *localcluster.Cluster) *usageTracker {
	tracker := &usageTracker{cluster: cluster, cpuSecondsByPID: map[int]float64{}, diskBytesByPID: map[int]procfs.ProcIO{}}
	tracker.total = usage{cpuSecondsByRole: map[node.Role]float64{}, peakRSSBytesByRole: map[node.Role]uint64{}}
	tracker.measureUsage()
	tracker.total.cpuSeconds, tracker.total.readBytes, tracker.total.writtenBytes = 0, 0, 0
	clear(tracker.total.cpuSecondsByRole)
	return tracker
}

// measureUsage samples every running process and returns the totals.
func (tracker *usageTracker) measureUsage() usage {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	total := &tracker.total
	var totalRSSBytes uint64
	for _, member := range tracker.cluster.GetNodes() {
		process, err := procfs.NewProc(tracker.cluster.GetPID(member.Name))
		if err != nil {
			continue
		}
		statistics, err := process.Stat()
		if err != nil {
			continue
		}
		cpuSeconds := statistics.CPUTime() - tracker.cpuSecondsByPID[process.PID]
		tracker.cpuSecondsByPID[process.PID] = statistics.CPUTime()
		total.cpuSeconds += cpuSeconds
		total.cpuSecondsByRole[member.Role] += cpuSeconds
		if diskBytes, err := process.IO(); err == nil {
			total.readBytes += diskBytes.ReadBytes - tracker.diskBytesByPID[process.PID].ReadBytes
			total.writtenBytes += diskBytes.WriteBytes - tracker.diskBytesByPID[process.PID].WriteBytes
			tracker.diskBytesByPID[process.PID] = diskBytes
		}
		rssBytes := uint64(statistics.ResidentMemory())
		totalRSSBytes += rssBytes
		total.peakRSSBytesByRole[member.Role] = max(total.peakRSSBytesByRole[member.Role], rssBytes)
	}
	total.peakTotalRSSBytes = max(total.peakTotalRSSBytes, totalRSSBytes)
	result := *total
	result.cpuSecondsByRole, result.peakRSSBytesByRole = maps.Clone(total.cpuSecondsByRole), maps.Clone(total.peakRSSBytesByRole)
	return result
}
