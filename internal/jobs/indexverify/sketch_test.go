package indexverify

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// findListingPass runs the passes over two sides with 1,000 common hashes and differenceCount others.
func findListingPass(seed uint64, differenceCount int) (pass *pb.VerificationPass, passCount int, differences []uint64) {
	random := rand.NewPCG(seed, uint64(differenceCount))
	hashes := make([]uint64, differenceCount+1000)
	for index := range hashes {
		hashes[index] = random.Uint64()
	}
	for pass, passCount = makeFirstPass(1), 1; len(pass.ListedHashes) == 0; passCount++ {
		sides := [2]*pb.EntryDigest{newDigest(pass), newDigest(pass)}
		for index, hash := range hashes {
			for side, digest := range sides {
				if index >= differenceCount || index%2 == side {
					addHashes(digest, []uint64{hash}, pass.MaxHash, 1)
				}
			}
		}
		if pass = chooseNextPass(pass, sides[0], sides[1]); pass == nil {
			break
		}
	}
	return pass, passCount, slices.Sorted(slices.Values(hashes[:differenceCount]))
}

func TestSketchesYieldTheDifferingHashesInFewPasses(t *testing.T) {
	const seedCount = 50
	for differenceCount, maxMeanPassCount := range map[int]float64{0: 1, 1: 2, 30: 2.1, 150: 3, 1000: 3.1, 30_000: 3.1} {
		totalPassCount := 0
		for seed := range uint64(seedCount) {
			pass, passCount, differences := findListingPass(seed, differenceCount)
			totalPassCount += passCount
			require.Equal(t, differenceCount > maxListedHashCount, pass.GetIsTruncated(), "difference_count=%d seed=%d", differenceCount, seed)
			if !pass.GetIsTruncated() {
				require.Equal(t, differences, pass.GetListedHashes())
				continue
			}
			require.GreaterOrEqual(t, len(pass.ListedHashes), MaxMismatchCount)
			for _, hash := range pass.ListedHashes {
				_, isDifference := slices.BinarySearch(differences, hash)
				require.True(t, isDifference)
			}
		}
		t.Logf("difference_count=%d mean_pass_count=%.2f", differenceCount, float64(totalPassCount)/seedCount)
		require.LessOrEqual(t, float64(totalPassCount)/seedCount, maxMeanPassCount, "difference_count=%d", differenceCount)
	}
}
