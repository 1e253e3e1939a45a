package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// TestFieldBeyondRowIsNull covers delta, patch files and main files of both layouts.
func TestFieldBeyondRowIsNull(t *testing.T) {
	const rowCount, addedField = 2000, firstLongField + 5
	addedTuple := keys.AppendField(make([]byte, addedField), []byte("added"))
	for _, makeRow := range []func(id int) []byte{makeWideTuple, func(id int) []byte { return makeTuple(uint64(id)) }} {
		table := &wideTable{testStore: openMemoryStore(t), state: rangestate.Seal(makeState())}
		table.changeRows(0, rowCount, 1, func(id int) *pb.Mutation { return &pb.Mutation{Key: makeRowKey(id), Value: makeRow(id)} })
		table.collectAndCompare()
		table.changeRows(0, rowCount/2, 2, func(id int) *pb.Mutation { return makePatch(makeRowKey(id), addedTuple, addedField) })
		for _, advance := range []func(){func() {}, table.collectAndCompare, func() {
			table.changeRows(1, rowCount, 2, func(id int) *pb.Mutation { return &pb.Mutation{Key: makeRowKey(id), Value: makeRow(-id)} })
			table.collectAndCompare()
		}} {
			advance()
			var scanner BlockScanner
			require.NoError(t, scanner.Start(table.engine, table.makeView(table.state), table.state.Range.Span, table.now, []uint32{addedField - 1, addedField, addedField + 1}))
			counts := map[string]int{}
			for !scanner.IsDone() {
				chunk, err := scanner.ReadChunk(rowCount)
				require.NoError(t, err)
				for _, pair := range decodeChunk(t, chunk) {
					counts[string(pair.Value)]++
				}
			}
			scanner.Finish()
			require.Equal(t, map[string]int{"\x00\x06added\x00": rowCount / 4, "\x00\x00\x00": rowCount * 3 / 4}, counts)
		}
	}
}
