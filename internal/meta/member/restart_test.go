package member

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Three members without a proof start in every order, with every combination of three logs.
func TestFirstMajorityHasMostRecentLog(t *testing.T) {
	logs := []logPosition{{Term: 1, Index: 5}, {Term: 1, Index: 9}, {Term: 2, Index: 7}}
	for combination := range 27 {
		for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			ranks := []int{combination % 3, combination / 3 % 3, combination / 9}
			var members []peerStatus
			for index, rank := range ranks {
				members = append(members, peerStatus{Address: fmt.Sprint(index), Identity: identity{IsInitialized: true, Sequence: 1, Address: fmt.Sprint(index)}, Start: &startState{LogEnd: logs[rank]}})
			}
			var startedRanks []int
			for _, index := range slices.Repeat(order, 3) {
				local := localState{identity: members[index].Identity, address: members[index].Address, startState: *members[index].Start}
				peers := slices.Delete(slices.Clone(members), index, index+1)
				next, _ := decideAdmission(local, peers[:1], 2)
				require.Equal(t, actionWait, next, "one member is silent")
				if next, _ = decideAdmission(local, peers, 2); next == actionRestart && !members[index].IsAdmitted {
					members[index].IsAdmitted, startedRanks = true, append(startedRanks, ranks[index])
				}
			}
			require.Len(t, startedRanks, 2, "ranks=%v order=%v", ranks, order)
			require.Contains(t, startedRanks, slices.Max(ranks), "order=%v", order)
		}
	}
}

func TestEveryFlippedBitOfIdentityFileIsDetected(t *testing.T) {
	directory := t.TempDir()
	file, err := openIdentityFile(directory)
	require.NoError(t, err)
	require.NoError(t, file.updateIdentity(func(next *identity) { next.Sequence = 7 }))
	path := filepath.Join(directory, identityFileName)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for bitIndex := range 8 * len(contents) {
		damaged := slices.Clone(contents)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.Error(t, decodeIdentity(damaged, new(identity)), "%s", damaged)
	}
	require.NoError(t, decodeIdentity(contents, new(identity)))
}
