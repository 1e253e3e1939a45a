package mvcc

import (
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSplitKeysCountOldVersions(t *testing.T) {
	const rowCount, firstUpdatedID, updateCount = 200, 160, 200
	for name, baseRowCount := range map[string]int{"base": rowCount, "delta": 0} {
		t.Run(name, func(t *testing.T) {
			store := openMemoryStore(t)
			state := store.loadTable(baseRowCount, rowCount-baseRowCount)
			for updateIndex := range uint64(updateCount) {
				var mutations []*pb.Mutation
				for id := firstUpdatedID; id < rowCount; id++ {
					row := makeRow(id)
					mutations = append(mutations, &pb.Mutation{Key: row.Key, Value: row.Value})
				}
				store.commit(&state, 20+2*updateIndex, mutations...)
			}
			splitKeys, err := store.engine.ChooseSplitKeys(store.makeView(state), 1)
			require.NoError(t, err)
			require.Len(t, splitKeys, 1)
			require.InDelta(t, (firstUpdatedID+rowCount)/2, binary.BigEndian.Uint64(splitKeys[0][4:]), 4)
		})
	}
}

func TestSplitKeyIsAdjacentToRowWithMostVersions(t *testing.T) {
	const rowCount, updateCount = 20, 1000
	for _, updatedID := range []int{0, rowCount / 2, rowCount - 1} {
		t.Run(strconv.Itoa(updatedID), func(t *testing.T) {
			store := openMemoryStore(t)
			state, row := store.loadTable(0, rowCount), makeRow(updatedID)
			for updateIndex := range uint64(updateCount) {
				store.commit(&state, 20+2*updateIndex, &pb.Mutation{Key: row.Key, Value: row.Value})
			}
			splitKeys, err := store.engine.ChooseSplitKeys(store.makeView(state), 1)
			require.NoError(t, err)
			require.Len(t, splitKeys, 1)
			require.Contains(t, [][]byte{row.Key, makeRow(updatedID + 1).Key}, splitKeys[0])
		})
	}
}
