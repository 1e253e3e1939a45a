package files

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersAreAlignedAndDisjointBeyondTheArena(t *testing.T) {
	pool := getBufferPool()
	freeCount := len(pool.free)
	var addresses []uintptr
	var buffers []*alignedBuffer
	for range arenaBufferCount + 2 {
		buffer := pool.acquireBuffer()
		buffers, addresses = append(buffers, buffer), append(addresses, getAddress(buffer[:]))
	}
	slices.Sort(addresses)
	for index, address := range addresses {
		require.Zero(t, address%directAlignment)
		if index > 0 {
			require.GreaterOrEqual(t, address-addresses[index-1], uintptr(alignedBufferBytes))
		}
	}
	for _, buffer := range buffers {
		pool.releaseBuffer(buffer)
	}
	require.Len(t, pool.free, freeCount)
}
