package binlogrecord

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSorterGroupsByTransaction(t *testing.T) {
	var expected [][]*pb.RowVersion
	for index := range 40 {
		var transaction []*pb.RowVersion
		for row := range 1 + index*index%30 {
			// Three transactions share each commit timestamp.
			version := &pb.RowVersion{Key: []byte{byte(row)}, CommitTimestamp: uint64(100 + index/3), StartTimestamp: uint64(index % 3), After: make([]byte, row)}
			if row%2 == 1 {
				version.Before, version.After = []byte{}, nil
			}
			transaction = append(transaction, version)
		}
		expected = append(expected, transaction)
	}
	for _, memoryBytes := range []int{1, 1000, 1 << 20} {
		sorter, versions := &versionSorter{memoryBytes: memoryBytes}, slices.Concat(expected...)
		rand.New(rand.NewPCG(1, uint64(memoryBytes))).Shuffle(len(versions), func(left, right int) { versions[left], versions[right] = versions[right], versions[left] })
		for page := range slices.Chunk(versions, 7) {
			require.NoError(t, sorter.addVersions(page))
			require.LessOrEqual(t, sorter.bufferedBytes, memoryBytes)
		}
		remaining := expected
		require.NoError(t, sorter.visitTransactions(func(transaction *sortedTransaction) error {
			require.Equal(t, remaining[0][0].CommitTimestamp, transaction.commitTimestamp)
			require.LessOrEqual(t, len(transaction.versions)*versionOverheadBytes, memoryBytes)
			for range 2 {
				var actual []*pb.RowVersion
				require.NoError(t, transaction.visitVersions(func(version *pb.RowVersion) bool {
					actual = append(actual, version)
					return true
				}))
				require.True(t, slices.EqualFunc(remaining[0], actual, (*pb.RowVersion).EqualVT), "memory_bytes=%d: %v", memoryBytes, actual)
			}
			remaining = remaining[1:]
			return nil
		}))
		require.Empty(t, remaining)
		sorter.close()
	}
}

func TestDamagedSpillFileFails(t *testing.T) {
	spill, err := createSpillFile()
	require.NoError(t, err)
	defer spill.close()
	require.NoError(t, spill.appendVersions([]*pb.RowVersion{{Key: []byte("key"), After: []byte("value")}}))
	_, err = spill.file.WriteAt([]byte("K"), spillHeaderBytes+2)
	require.NoError(t, err)
	_, err = spill.openSource()()
	require.ErrorContains(t, err, "checksum")
}
