package node

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	heapReservePerThreadBytes = 24 << 20
	maxHeapReserveBytes       = 256 << 20
)

// initialThreadCount precedes the changes that gateways and workers make to GOMAXPROCS.
var initialThreadCount = runtime.GOMAXPROCS(0)

// ReserveHeap adds sizeBytes to the live heap until release is called, which delays garbage collections.
// The reserve takes no physical memory.
func ReserveHeap(sizeBytes int64) (release func()) {
	reserve := make([]byte, sizeBytes)
	// The runtime clears the whole reserve if it has used any of its pages before. A failure only wastes memory.
	_ = unix.Madvise(reserve[:len(reserve)&^(os.Getpagesize()-1)], unix.MADV_DONTNEED)
	return func() { runtime.KeepAlive(reserve) }
}

// GetHeapReserveBytes returns the reserve of a gateway, which has a small live heap and would otherwise collect
// about every 1,000 statements. It is 0 if GOGC or GOMEMLIMIT is set. See journal/local-clusters.md.
func GetHeapReserveBytes() int64 {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return 0
	}
	return int64(min(initialThreadCount*heapReservePerThreadBytes, maxHeapReserveBytes))
}
