package indexverify

import (
	"math"
	"math/bits"
	"slices"

	"rangefill/internal/rpc/pb"
)

// A digest's sketch is an invertible Bloom lookup table: each hash is added to one cell in each of groupCount groups.
// In the difference of two sketches, the common entries cancel, and a cell with a single hash reveals it. If there are
// too many differences for that, the levels, a Flajolet-Martin counter, estimate their number. See journal/verification-job.md.
const (
	groupCount = 3
	// The first pass keeps checkpoints small, and decodes about 60 differences. A later one decodes about 600.
	firstCellCount, laterCellCount = 32, 256
	// sampledDifferenceCount leaves room for the error of the estimate.
	sampledDifferenceCount = 350
	// A stale entry has a hash on both sides.
	maxListedHashCount = 2 * MaxMismatchCount

	// A hash selects one of 2^counterBitCount counters, and reaches its level n with probability 2^-(n+1).
	counterBitCount, levelCount = 3, 40
	flajoletMartinBias          = 0.77351
)

func makeFirstPass(timestamp uint64) *pb.VerificationPass {
	return &pb.VerificationPass{Timestamp: timestamp, CellCount: firstCellCount, MaxHash: math.MaxUint64}
}

func newDigest(pass *pb.VerificationPass) *pb.EntryDigest {
	cellCount := groupCount * pass.CellCount
	return &pb.EntryDigest{HashSums: make([]uint64, cellCount), CheckSums: make([]uint32, cellCount), LevelSums: make([]uint32, levelCount<<counterBitCount)}
}

// locateHash returns the cells of hash in groups of groupLength, and a check value that no sum of hashes preserves.
func locateHash(hash uint64, groupLength int) (first, second, third int, check uint32) {
	high, low := bits.Mul64(hash^0xa0761d6478bd642f, hash^0xe7037ed1a0b428db)
	mixed, mask := high^low, groupLength-1
	return int(mixed) & mask, groupLength + int(mixed>>10)&mask, 2*groupLength + int(mixed>>20)&mask, uint32(mixed >> 32)
}

// addHashes adds those of hashes that are at most maxHash, or subtracts them if sign is -1.
func addHashes(digest *pb.EntryDigest, hashes []uint64, maxHash uint64, sign int) {
	hashSums, checkSums, levelSums := digest.HashSums, digest.CheckSums[:len(digest.HashSums)], digest.LevelSums
	groupLength := len(hashSums) / groupCount
	for _, hash := range hashes {
		if hash > maxHash {
			continue
		}
		first, second, third, check := locateHash(hash, groupLength)
		level := int(hash%(1<<counterBitCount))*levelCount + bits.TrailingZeros64(hash>>counterBitCount|1<<(levelCount-1))
		hash, check = uint64(sign)*hash, uint32(sign)*check
		hashSums[first] += hash
		hashSums[second] += hash
		hashSums[third] += hash
		checkSums[first] += check
		checkSums[second] += check
		checkSums[third] += check
		levelSums[level] += check
	}
}

// addSketch subtracts other if sign is -1.
func addSketch(digest, other *pb.EntryDigest, sign int) {
	for cell := range digest.HashSums {
		digest.HashSums[cell] += uint64(sign) * other.HashSums[cell]
		digest.CheckSums[cell] += uint32(sign) * other.CheckSums[cell]
	}
	for level := range digest.LevelSums {
		digest.LevelSums[level] += uint32(sign) * other.LevelSums[level]
	}
}

// decodeHashes removes and returns the hashes, of either sign, of the difference of two sketches.
func decodeHashes(difference *pb.EntryDigest) (hashes []uint64, isComplete bool) {
	cellCount := len(difference.HashSums)
	for previousCount := -1; len(hashes) > previousCount && len(hashes) <= cellCount; {
		previousCount = len(hashes)
		for cell := range cellCount {
			for _, sign := range [...]int{1, -1} {
				hash := uint64(sign) * difference.HashSums[cell]
				first, second, third, check := locateHash(hash, cellCount/groupCount)
				if uint32(sign)*check == difference.CheckSums[cell] && (cell == first || cell == second || cell == third) {
					hashes = append(hashes, hash)
					addHashes(difference, []uint64{hash}, math.MaxUint64, -sign)
				}
			}
		}
	}
	return hashes, slices.Max(difference.HashSums) == 0 && slices.Max(difference.CheckSums) == 0
}

// estimateHashCount has a standard error of about 28%.
func estimateHashCount(difference *pb.EntryDigest) float64 {
	const counterCount = 1 << counterBitCount
	filledLevelCount := 0
	for levels := range slices.Chunk(difference.LevelSums, levelCount) {
		filledLevelCount += slices.Index(append(levels, 0), 0)
	}
	return counterCount / flajoletMartinBias * math.Exp2(float64(filledLevelCount)/counterCount)
}

// chooseNextPass returns nil if the sketches of pass are equal. Otherwise the next pass lists the entries
// that differ or, if their hashes cannot be decoded, makes a sketch of a sample of them.
func chooseNextPass(pass *pb.VerificationPass, expected, actual *pb.EntryDigest) *pb.VerificationPass {
	difference := expected.CloneVT()
	addSketch(difference, actual, -1)
	hashes, isComplete := decodeHashes(difference)
	if isComplete && len(hashes) == 0 {
		return nil
	}
	next := &pb.VerificationPass{Timestamp: pass.Timestamp, MaxHash: pass.MaxHash}
	if isComplete || len(hashes) > maxListedHashCount {
		slices.Sort(hashes)
		next.ListedHashes, next.IsTruncated = hashes[:min(len(hashes), maxListedHashCount)], pass.MaxHash < math.MaxUint64 || len(hashes) > maxListedHashCount
		return next
	}
	share := sampledDifferenceCount / estimateHashCount(difference)
	if next.CellCount = laterCellCount; pass.CellCount == laterCellCount {
		share = min(share, 0.5)
	}
	if share < 1 {
		next.MaxHash = uint64(share * float64(pass.MaxHash))
	}
	return next
}
