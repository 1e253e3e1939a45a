package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"rangefill/internal/node"
)

// makeSizingEnvironment divides the host among the nodes. With every process at the host's full
// GOMAXPROCS, spinning threads and garbage collection cost several times the useful work.
func (manifest manifest) makeSizingEnvironment(role node.Role) []string {
	coreCount := cmp.Or(manifest.CoreCount, runtime.GOMAXPROCS(0))
	nodeCount := len(manifest.getNodes(role))
	roleCoreCount := coreCount
	switch role {
	case node.RoleMeta:
		roleCoreCount = coreCount / 4
	case node.RoleGateway:
		roleCoreCount = coreCount / 2
	}
	// With a second thread, a lease renewal never waits for a long computation.
	threadCount := min(max((roleCoreCount+nodeCount-1)/nodeCount, 2), coreCount)
	environment := []string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}
	memoryShareBytes := getMemoryBytes() / int64(nodeCount)
	switch role {
	case node.RoleStore:
		environment = append(environment, fmt.Sprintf("RANGEFILL_CACHE_BYTES=%d", min(max(memoryShareBytes/16, 8<<20), 512<<20)))
	case node.RoleWorker:
		environment = append(environment, fmt.Sprintf("RANGEFILL_MEMORY_BYTES=%d", min(max(memoryShareBytes/3, 64<<20), 1<<30)))
	}
	return environment
}

// getMemoryBytes returns the memory of the host or of the control group, whichever is less.
func getMemoryBytes() int64 {
	memoryBytes := int64(8 << 30) // Assumed where /proc is absent.
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if info, err := fileSystem.Meminfo(); err == nil && info.MemTotalBytes != nil {
			memoryBytes = int64(*info.MemTotalBytes)
		}
	}
	if contents, err := os.ReadFile("/sys/fs/cgroup/memory.max"); err == nil {
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(contents)), 10, 64); err == nil {
			memoryBytes = min(memoryBytes, limit)
		}
	}
	return memoryBytes
}
