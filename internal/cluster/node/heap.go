package node

import (
	"os"
	"runtime"
)

const (
	heapReservePerThreadBytes = 24 << 20
	maxHeapReserveBytes       = 256 << 20
)

// initialThreadCount precedes the changes that gateways and workers make to GOMAXPROCS.
var initialThreadCount = runtime.GOMAXPROCS(0)

// reserveHeap raises the heap size at which garbage collection starts by a constant, until release
// is called. A gateway has a small live heap and a high allocation rate, so it would otherwise
// collect about every 1,000 statements. The reserve is never written and takes no physical memory.
// It is omitted if GOGC or GOMEMLIMIT is set. See journal/local-clusters.md.
func reserveHeap() (release func()) {
	reserve := make([]byte, GetHeapReserveBytes())
	return func() { runtime.KeepAlive(reserve) }
}

// GetHeapReserveBytes returns the part of a node's live heap that reserveHeap holds.
func GetHeapReserveBytes() int64 {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return 0
	}
	return int64(min(initialThreadCount*heapReservePerThreadBytes, maxHeapReserveBytes))
}
