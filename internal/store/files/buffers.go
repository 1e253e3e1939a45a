package files

import (
	"sync"
	"unsafe"
)

const (
	// alignedBufferBytes holds an unaligned extent of writeBufferBytes.
	alignedBufferBytes = writeBufferBytes + directAlignment
	// arenaBufferCount bounds the memory that the pool never frees.
	arenaBufferCount = 64
	arenaBytes       = arenaBufferCount * alignedBufferBytes
	hugePageBytes    = 2 << 20
)

type alignedBuffer = [alignedBufferBytes]byte

// bufferPool holds the buffers of direct I/O. It prefers those of an arena of huge pages: a request
// from contiguous memory has 1 or 2 segments instead of 256, which doubles the throughput of a virtual
// disk. See journal/build-timeline.md.
type bufferPool struct {
	mutex sync.Mutex
	arena []byte
	// free is a stack, so that only as many buffers take physical memory as were in use at once.
	free     []*alignedBuffer
	overflow sync.Pool
}

var getBufferPool = sync.OnceValue(func() *bufferPool {
	pool := &bufferPool{}
	pool.overflow.New = func() any {
		return (*alignedBuffer)(alignStart(make([]byte, alignedBufferBytes+directAlignment), directAlignment))
	}
	if memory, err := mapHugePages(arenaBytes + hugePageBytes); err == nil {
		pool.arena = alignStart(memory, hugePageBytes)
		for index := arenaBufferCount - 1; index >= 0; index-- {
			pool.free = append(pool.free, (*alignedBuffer)(pool.arena[index*alignedBufferBytes:]))
		}
	}
	return pool
})

func getAddress(memory []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(memory))) }

// alignStart drops the bytes before the first address that is a multiple of alignment.
func alignStart(memory []byte, alignment uintptr) []byte {
	return memory[-getAddress(memory)%alignment:]
}

func (pool *bufferPool) acquireBuffer() *alignedBuffer {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.free) == 0 {
		return pool.overflow.Get().(*alignedBuffer)
	}
	buffer := pool.free[len(pool.free)-1]
	pool.free = pool.free[:len(pool.free)-1]
	return buffer
}

func (pool *bufferPool) releaseBuffer(buffer *alignedBuffer) {
	if getAddress(buffer[:])-getAddress(pool.arena) >= uintptr(len(pool.arena)) {
		pool.overflow.Put(buffer)
		return
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.free = append(pool.free, buffer)
}
