package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
)

func (store *testStore) computeChecksum() (checksum *pb.RangeChecksum, err error) {
	err = store.useStaleView(store.t.Context(), testHeader, func(view mvcc.View) (err error) {
		checksum, err = store.engine.ComputeChecksum(view, testSpan, 200, true, func(unit func() error) error { return unit() })
		return err
	})
	return checksum, err
}

func TestDamagedReplicasWithDifferentFilesAreRebuilt(t *testing.T) {
	for name, test := range map[string]struct {
		safePoints [2]uint64
		peerOffset int64
		isRepaired bool
	}{
		"ingested segments":           {[2]uint64{0, 0}, 15_000, true},
		"the peer has compacted":      {[2]uint64{100, 100}, 15_000, true},
		"both have lost a block":      {[2]uint64{100, 100}, 1000, false},
		"the peer has no safe point":  {[2]uint64{100, 0}, 15_000, true},
		"the peer has collected less": {[2]uint64{100, 5}, 15_000, true},
		"the local safe point is old": {[2]uint64{0, 5}, 15_000, true},
		"the peer has collected more": {[2]uint64{5, 100}, 15_000, false},
	} {
		t.Run(name, func(t *testing.T) {
			stores := startStores(t)
			claim := stores[0].createClaim()
			for index, store := range stores {
				file, data := makeSegmentFile(t, 10_000)
				file.Name = []string{"first", "second"}[index]
				require.Zero(t, store.putFile(&pb.PutFileRequest{File: file}, data))
				require.Zero(t, store.ingestFile(claim, testHeader, file))
				store.sealRange()
				prewrite, commit := makePrewrite(10, &pb.Mutation{Key: makeRowKey(0), Operation: pb.Operation_OPERATION_DELETE}), makeCommit(10, 11, makeRowKey(0))
				for id := 5; id < 10_000; id += 5 {
					value := keys.AppendField(nil, [][]byte{nil, {}, {1}}[id%3])
					prewrite.GetPrewrite().Mutations = append(prewrite.GetPrewrite().Mutations, &pb.Mutation{Key: makeRowKey(id), Value: value})
					commit.GetResolve().Keys = append(commit.GetResolve().Keys, makeRowKey(id))
				}
				require.Nil(t, store.sendBatch(prewrite)[0].Error)
				require.Nil(t, store.sendBatch(commit)[0].Error)
				_, err := store.proposeCommand(t.Context(), testHeader, &pb.DataCommand{Command: &pb.DataCommand_AdvanceSafePoint{AdvanceSafePoint: test.safePoints[index]}})
				require.NoError(t, err)
			}
			require.NoError(t, stores[1].collectRange(t.Context(), testHeader))
			expected, err := stores[0].computeChecksum()
			require.NoError(t, err)
			stores[0].corruptOnlyFileAt(1000, 30_000)
			stores[1].corruptOnlyFileAt(test.peerOffset, 50_000)
			for _, store := range stores {
				store.EmptyFileCache()
				_, err = store.computeChecksum()
				require.Error(t, err)
			}
			stores[1].ranges.(*singleRange).state.Range.Epoch++
			stores[0].scrubFiles(t.Context())
			actual, err := stores[0].computeChecksum()
			require.Equal(t, test.isRepaired, err == nil, err)
			require.Equal(t, test.isRepaired, expected.EqualVT(actual))
			require.Equal(t, test.isRepaired, stores[0].ranges.(*singleRange).isRebuilt.Load())
			require.Equal(t, test.isRepaired, len(stores[0].listDamagedRangeIDs()) == 0)
		})
	}
}
