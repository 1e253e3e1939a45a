// Package simd holds the inner loops of the block codec and of the sort. Each has a portable form in Go,
// and one in AVX-512 that is used where the processor has it (Ice Lake, Zen 4 and later).
// GODEBUG=cpu.avx512f=off selects the portable form. See journal/vector-kernels.md.
//
// Invariants:
//   - Both forms give the same result.
//   - The Go functions check all bounds. The assembly accesses only the bytes that they pass.
package simd

const (
	wordBytes   = 8
	vectorBytes = 64
)
