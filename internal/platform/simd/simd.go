// Package simd holds the inner loops of the block codec and of the sort. Each has a portable form in Go, here
// or in its caller, and one in AVX2 or AVX-512 that is used where the processor has those.
// GODEBUG=cpu.avx2=off selects the portable forms. See journal/vector-kernels.md.
//
// Invariants:
//   - Both forms give the same result.
//   - The Go functions check all bounds. The assembly accesses only the bytes that they pass.
package simd

const (
	wordBytes   = 8
	vectorBytes = 64
	// laneCount is the number of words in an AVX2 register.
	laneCount = 4
)

// countVectorWords returns how many of count words an AVX2 loop handles. The portable loop handles the rest.
func countVectorWords(count int) int {
	if !hasAVX2 {
		return 0
	}
	return count &^ (laneCount - 1)
}
