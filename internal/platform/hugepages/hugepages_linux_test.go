package hugepages

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapPartlyResident returns hugePageBytes of aligned memory, with a 1 at the start of each page of the first residentBytes.
func mapPartlyResident(t *testing.T, residentBytes int) (mapping, []byte) {
	memory, err := unix.Mmap(-1, 0, 2*hugePageBytes-pageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	start := uintptr(unsafe.Pointer(&memory[0]))
	mapped := alignMapping(start, start+uintptr(len(memory)))
	aligned := memory[mapped.start-start : mapped.end-start]
	// A partly writable range gets no huge page from a fault, whatever the host's setting is.
	require.NoError(t, unix.Mprotect(aligned[:residentBytes], unix.PROT_READ|unix.PROT_WRITE))
	for offset := 0; offset < residentBytes; offset += pageBytes {
		aligned[offset] = 1
	}
	require.NoError(t, unix.Mprotect(aligned, unix.PROT_READ|unix.PROT_WRITE))
	return mapped, aligned
}

func TestCollapseAddsBoundedMemory(t *testing.T) {
	if _, probe := mapPartlyResident(t, pageBytes); unix.Madvise(probe, unix.MADV_COLLAPSE) != nil {
		t.Skip("the kernel supplies no huge page")
	}
	sparse, _ := mapPartlyResident(t, minResidentBytes-pageBytes)
	dense, content := mapPartlyResident(t, minResidentBytes)
	require.True(t, slices.ContainsFunc(listMappings(), func(listed mapping) bool { return listed.start <= dense.start && dense.end <= listed.end }))
	pages := collapsedPages{}
	collapseWithin := func(limitBytes int64) (denseResidentBytes int64) {
		pages.collapseMappings([]mapping{sparse, dense}, limitBytes, time.Now().Add(time.Hour))
		require.EqualValues(t, minResidentBytes-pageBytes, measureResidentBytes(sparse.start))
		return measureResidentBytes(dense.start)
	}
	require.EqualValues(t, minResidentBytes, collapseWithin(hugePageBytes))
	require.EqualValues(t, hugePageBytes, collapseWithin(2*hugePageBytes))
	require.EqualValues(t, 1, content[0])

	// The runtime's release of one page splits the huge page.
	require.NoError(t, unix.Madvise(content[:pageBytes], unix.MADV_DONTNEED))
	require.EqualValues(t, hugePageBytes, collapseWithin(2*hugePageBytes))
}
