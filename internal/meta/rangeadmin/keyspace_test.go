package rangeadmin

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAllocatePartsFollowsSizes(t *testing.T) {
	require.Equal(t, []int{6, 1, 3}, allocateParts([]uint64{600, 0, 300}, 10))
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.Uint64Max(1<<40), 1, 20).Draw(t, "sizes")
		remainingCount := len(sizes) + rapid.IntRange(0, 5000).Draw(t, "extra_count")
		for _, count := range allocateParts(sizes, remainingCount) {
			require.Positive(t, count)
			remainingCount -= count
		}
		require.Zero(t, remainingCount)
	})
}
