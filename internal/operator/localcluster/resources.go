package localcluster

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"rangefill/internal/cluster/node"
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
	memoryShareBytes := node.GetAvailableMemoryBytes() / int64(nodeCount)
	switch role {
	case node.RoleStore:
		environment = append(environment, fmt.Sprintf("RANGEFILL_CACHE_BYTES=%d", min(max(memoryShareBytes/16, 8<<20), 512<<20)))
	case node.RoleWorker:
		environment = append(environment, fmt.Sprintf("RANGEFILL_MEMORY_BYTES=%d", min(max(memoryShareBytes/3, 64<<20), 1<<30)))
	}
	return environment
}

// selectCores divides allowedCores among the stores, and again among the gateways, which lowers the
// latency of statements and leaves each role the whole host. Other nodes, and those of a cluster that
// is sized for a part of the host, may use every core.
func (manifest manifest) selectCores(member Node, allowedCores []int) []int {
	const minCoreCount = 3
	members := manifest.getNodes(member.Role)
	index := slices.IndexFunc(members, func(other Node) bool { return other.Name == member.Name })
	servesStatements := member.Role == node.RoleStore || member.Role == node.RoleGateway
	if !servesStatements || index < 0 || manifest.CoreCount != 0 || len(allowedCores) < minCoreCount*len(members) {
		return allowedCores
	}
	return allowedCores[index*len(allowedCores)/len(members) : (index+1)*len(allowedCores)/len(members)]
}
