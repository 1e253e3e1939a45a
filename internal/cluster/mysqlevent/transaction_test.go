package mysqlevent

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

var testHeader = Header{UUID: UUID{1}, Number: 7, CommitTime: time.Unix(1_800_000_000, 0)}

// testRow has an id, two unique values that may be nil, and a text.
type testRow [4]any

type tableState map[int32]testRow

func makeTestTable(t require.TestingT, types ...string) *Table {
	descriptor := &pb.Table{TableId: 9, KeyspaceId: 9, Database: "shop", Name: "seats", PrimaryKey: []*pb.KeyPart{{}}, PrimaryKeyEncoding: pb.CurrentKeyEncoding}
	for columnIndex, sqlType := range types {
		column, err := rowcodec.MakeColumn(string(rune('a'+columnIndex)), sqlType, columnIndex > 0)
		require.NoError(t, err)
		if descriptor.Columns = append(descriptor.Columns, column); sqlType == "int" && columnIndex > 0 {
			descriptor.Indexes = append(descriptor.Indexes, &pb.Index{
				KeyspaceId: uint32(10 + columnIndex), IsUnique: true, State: pb.IndexState_INDEX_STATE_PUBLIC, Encoding: pb.CurrentKeyEncoding, Parts: []*pb.KeyPart{{ColumnIndex: uint32(columnIndex)}},
			})
		}
	}
	table, err := NewTable(descriptor)
	require.NoError(t, err)
	return table
}

func encodeRow(t require.TestingT, table *Table, values ...any) (key, tuple []byte) {
	fields, err := table.codec.EncodeFields(sql.NewEmptyContext(), values)
	require.NoError(t, err)
	key, err = table.codec.AppendRowKey(nil, fields)
	require.NoError(t, err)
	tuple, err = table.codec.MakeTuple(fields)
	require.NoError(t, err)
	return key, tuple
}

func listChanges(t require.TestingT, table *Table, before, after tableState) (changes []RowChange) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		change := RowChange{Table: table}
		if row, exists := before[id]; exists {
			change.Key, change.Before = encodeRow(t, table, row[:]...)
		}
		if row, exists := after[id]; exists {
			change.Key, change.After = encodeRow(t, table, row[:]...)
		}
		changes = append(changes, change)
	}
	return changes
}

// applyEvents checks the keys after each row, as a replica does. It returns the number of rows in updates.
func applyEvents(t require.TestingT, state tableState, events []byte) (updateCount int) {
	parser, holders := replication.NewBinlogParser(), map[[2]any]bool{}
	parser.SetVerifyChecksum(true)
	setHolders := func(row testRow, isHeld bool) {
		for columnIndex, value := range row[:3] {
			if value != nil {
				require.NotEqual(t, isHeld, holders[[2]any{columnIndex, value}], "column_index=%d value=%v", columnIndex, value)
				holders[[2]any{columnIndex, value}] = isHeld
			}
		}
	}
	for _, row := range state {
		setHolders(row, true)
	}
	Seal(events, FileHeaderBytes)
	var data []byte
	for rest := append(MakeFormatDescription(testHeader.UUID, testHeader.CommitTime, false), events...); len(rest) > 0; {
		data, rest = CutEvent(rest)
		event, err := parser.Parse(data)
		require.NoError(t, err)
		rows, isRows := event.Event.(*replication.RowsEvent)
		for position := 0; isRows && position < len(rows.Rows); position++ {
			row, isUpdate := testRow(rows.Rows[position]), Type(event.Header.EventType) == typeUpdateRows
			row[3] = string(row[3].([]byte))
			isInserted := Type(event.Header.EventType) == typeWriteRows || isUpdate && position%2 == 1
			if setHolders(row, isInserted); isInserted {
				state[row[0].(int32)], updateCount = row, updateCount+int(encodeBool(isUpdate))
			} else {
				require.True(t, state[row[0].(int32)] == row)
				delete(state, row[0].(int32))
			}
		}
	}
	return updateCount
}

func drawState(t *rapid.T) tableState {
	numbers, state := []any{int32(0), int32(1), int32(2), int32(3), int32(4), int32(5), nil, nil}, tableState{}
	firstValues, secondValues := rapid.Permutation(numbers).Draw(t, "first"), rapid.Permutation(numbers).Draw(t, "second")
	for id := range numbers {
		if rapid.IntRange(0, 5).Draw(t, "presence") > 0 {
			state[int32(id)] = testRow{int32(id), firstValues[id], secondValues[id], ""}
		}
	}
	return state
}

func TestReplicaCanApplyAnyTransaction(t *testing.T) {
	table := makeTestTable(t, "int", "int", "int", "longblob")
	rapid.Check(t, func(t *rapid.T) {
		state, expected := drawState(t), drawState(t)
		changes := rapid.Permutation(listChanges(t, table, state, expected)).Draw(t, "order")
		var events bytes.Buffer
		require.NoError(t, new(Encoder).WriteTransaction(&events, testHeader, slices.Values(changes)))
		require.Equal(t, maps.Equal(state, expected), events.Len() == 0)
		applyEvents(t, state, events.Bytes())
		require.Equal(t, expected, state)
	})
}

func TestTransactionsDependOnEarlierWriters(t *testing.T) {
	table, state, encoder := makeTestTable(t, "int", "int", "int", "longblob"), tableState{}, new(Encoder)
	for _, step := range []struct {
		number, expectedDependency uint64
		id                         int32
		// value is that of the first unique column. -1 deletes the row.
		value     any
		textBytes int
	}{
		{number: 5, expectedDependency: 4, id: 1, value: 10},
		{number: 6, expectedDependency: 4, id: 2, value: 20},
		{number: 7, expectedDependency: 4, id: 3},
		{number: 8, expectedDependency: 4, id: 4},
		{number: 9, expectedDependency: 5, id: 1, value: 11},
		{number: 10, expectedDependency: 9, id: 5, value: 10},
		{number: 11, expectedDependency: 6, id: 2, value: -1},
		{number: 12, expectedDependency: 11, id: 3, value: 20},
		// A schema change has the number 13.
		{number: 14, expectedDependency: 13, id: 6},
		{number: 15, expectedDependency: 13, id: 7},
		// The log has not kept that transaction.
		{number: 15, expectedDependency: 14, id: 7, value: 70},
		{number: 16, expectedDependency: 15, id: 8, textBytes: flushBytes},
		{number: 17, expectedDependency: 16, id: 9},
	} {
		next := maps.Clone(state)
		if next[step.id] = (testRow{step.id, step.value, nil, strings.Repeat("x", step.textBytes)}); step.value == -1 {
			delete(next, step.id)
		} else if step.textBytes > 0 {
			next[100] = testRow{100, nil, nil, ""}
		}
		var events bytes.Buffer
		require.NoError(t, encoder.WriteTransaction(&events, Header{Number: step.number}, slices.Values(listChanges(t, table, state, next))))
		var decoded replication.GTIDEvent
		event, _ := CutEvent(events.Bytes())
		require.NoError(t, decoded.Decode(event[headerBytes:len(event)-checksumBytes]))
		require.Equal(t, []uint64{step.number, step.expectedDependency}, []uint64{uint64(decoded.SequenceNumber), uint64(decoded.LastCommitted)})
		state = next
	}
}

// recordingWriter keeps the size of its largest write.
type recordingWriter struct {
	bytes.Buffer
	maxWriteBytes int
}

func (writer *recordingWriter) Write(data []byte) (int, error) {
	writer.maxWriteBytes = max(writer.maxWriteBytes, len(data))
	return writer.Buffer.Write(data)
}

func TestOnlyCyclesAndLargeTransactionsSplitUpdates(t *testing.T) {
	const rowCount = 1000
	table := makeTestTable(t, "int", "int", "int", "longblob")
	for name, test := range map[string]struct{ modulus, textBytes, expectedUpdateCount int }{
		"chain": {rowCount + 1, 1000, rowCount}, "cycle": {rowCount, 1000, rowCount - 1}, "above the limit": {rowCount + 1, maxSortedBytes / rowCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			state, expected, text := tableState{}, tableState{}, strings.Repeat("x", test.textBytes)
			for id := range int32(rowCount) {
				state[id], expected[id] = testRow{id, id, nil, text}, testRow{id, (id + 1) % int32(test.modulus), nil, text}
			}
			var output recordingWriter
			require.NoError(t, new(Encoder).WriteTransaction(&output, testHeader, slices.Values(listChanges(t, table, state, expected))))
			require.Less(t, output.maxWriteBytes, 2*flushBytes)
			require.Equal(t, test.expectedUpdateCount, applyEvents(t, state, output.Bytes()))
			require.True(t, maps.Equal(expected, state))
		})
	}
}

func BenchmarkUpdateOfSmallRow(b *testing.B) {
	table := makeTestTable(b, "bigint", "bigint", "datetime(6)", "smallint", "decimal(12,2)")
	key, before := encodeRow(b, table, 1, 2, testHeader.CommitTime, 3, "4.50")
	_, after := encodeRow(b, table, 1, 2, testHeader.CommitTime, 4, "4.50")
	var encoder Encoder
	var events bytes.Buffer
	changes := slices.Values([]RowChange{{table, key, before, after}})
	b.ReportAllocs()
	for b.Loop() {
		events.Reset()
		if err := encoder.WriteTransaction(&events, testHeader, changes); err != nil {
			b.Fatal(err)
		}
		Seal(events.Bytes(), FileHeaderBytes)
	}
	b.ReportMetric(float64(events.Len()), "event_bytes")
}
