package workload

import (
	"bytes"
	"compress/flate"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestGeneratedKeysAscendAndMatchTheCodec(t *testing.T) {
	for _, keyKind := range []KeyKind{IntegerKeys, TextKeys, UUIDKeys} {
		dataset := Dataset{RowCount: 1000, Seed: 3, Keys: keyKind, RowBytes: 3300, PaddingColumnCount: 55}
		loader, err := newLoader(dataset, 7)
		require.NoError(t, err)
		require.Len(t, loader.definition.Columns, 60)
		require.Equal(t, dataset.RowCount+1, loader.getFirstRowNumber(7))
		parsed, ok := ParseDataset(loader.definition.Comment)
		require.True(t, ok)
		require.Equal(t, dataset, parsed)

		rows := &block.Rows{Fields: make([]block.Vector, 60)}
		require.NoError(t, loader.generateRows(t.Context(), rows, 0, listRowNumbers(1000)))
		var padding []byte
		for row := range rows.Len() {
			fields, err := loader.codec.SplitTuple(nil, nil, rows.AppendTuple(nil, row))
			require.NoError(t, err)
			key, err := loader.codec.AppendRowKey(nil, fields)
			require.NoError(t, err)
			require.Equal(t, key, rows.Keys.At(row))
			require.True(t, row == 0 || bytes.Compare(rows.Keys.At(row-1), key) < 0)
			padding = append(padding, bytes.Join(fields[standardColumnCount:], nil)...)
		}
		require.Len(t, padding, 1000*(3300-baseRowBytes))
		var compressed bytes.Buffer
		compressor, _ := flate.NewWriter(&compressed, flate.BestSpeed)
		_, err = compressor.Write(padding)
		require.NoError(t, errors.Join(err, compressor.Close()))
		require.GreaterOrEqual(t, compressed.Len(), len(padding))
	}
}

func TestFreightRowsHaveTheStatedShape(t *testing.T) {
	const rowCount = 5000
	loader, err := newLoader(Dataset{RowCount: rowCount, Seed: 3, Keys: IntegerKeys, Schema: FreightSchema}, 1)
	require.NoError(t, err)
	rows := &block.Rows{Fields: make([]block.Vector, len(loader.definition.Columns))}
	require.Len(t, rows.Fields, 62)
	require.NoError(t, loader.generateRows(t.Context(), rows, 0, listRowNumbers(rowCount)))
	totalBytes, nullCount := 0, 0
	for index := range rows.Fields {
		for row := range rowCount {
			field := rows.Fields[index].At(row)
			if totalBytes += len(field); field == nil {
				nullCount++
			}
		}
	}
	require.InEpsilon(t, freightRowBytes, totalBytes/rowCount, 0.03)
	require.InDelta(t, 9.83, float64(nullCount)/rowCount, 0.2, "expected the sum of the nullPercent values")
}

func TestCustomersAreSkewed(t *testing.T) {
	getShares := func(hotShare float64) map[uint64]float64 {
		generator := newGenerator(Dataset{RowCount: 200_000, Seed: 1, Keys: IntegerKeys, HotCustomerShare: hotShare})
		shares := map[uint64]float64{}
		for rowNumber := range generator.RowCount {
			shares[generator.makeOrder(rowNumber+1).customerNumber] += 1 / float64(generator.RowCount)
		}
		return shares
	}
	shares := getShares(0)
	require.InEpsilon(t, 0.091, shares[1], 0.05)
	require.InEpsilon(t, 10, shares[10]/shares[100], 0.25)
	require.InEpsilon(t, 0.4+0.6*0.091, getShares(0.4)[1], 0.05)
}

func TestOperationMix(t *testing.T) {
	const operationCount = 100_000
	planner := newPlanner(newGenerator(Dataset{RowCount: 1000, Keys: IntegerKeys}), 1, Shard{}, Mix{})
	var counts [operationKindCount]float64
	isInserted := map[uint64]bool{}
	now := time.Now()
	for range operationCount {
		operation := planner.chooseOperation(true, now)
		counts[operation.kind]++
		switch operation.kind {
		case insertOrder:
			require.False(t, isInserted[operation.rowNumber])
			isInserted[operation.rowNumber] = true
		case deleteOrder:
			require.True(t, isInserted[operation.rowNumber] || operation.rowNumber%deletableModulus == 0)
		default:
			require.True(t, operation.rowNumber <= 1000 && operation.rowNumber%deletableModulus != 0)
		}
	}
	require.InDeltaSlice(t, []float64{0, 50_000, 20_000, 25_000, 5000}, counts[:], 500)
}

func TestPercentilesOmitFailuresButTheMaximumDoesNot(t *testing.T) {
	var statistics Statistics
	for milliseconds := range 999 {
		statistics.Add(Sample{Latency: time.Duration(milliseconds+1) * time.Millisecond})
	}
	statistics.Add(Sample{Latency: 5 * time.Second, Err: errBacklog})
	summary := statistics.Summarize()
	require.InEpsilon(t, 500, summary.Reads.P50Milliseconds, 0.011)
	require.InEpsilon(t, 990, summary.Reads.P99Milliseconds, 0.011)
	require.Equal(t, 5000.0, summary.Reads.MaxMilliseconds)
	require.Equal(t, 0.999, summary.ServedShare)
	require.Zero(t, summary.Writes)
}

func TestWindowWaitsForItsSlowestOperation(t *testing.T) {
	var windows []Window
	traffic := &traffic{startedAt: time.Now(), scheduledUntil: 3 * time.Second}
	traffic.options = TrafficOptions{Window: time.Second, OnWindow: func(window Window) { windows = append(windows, window) }}
	first, second := operation{scheduledAt: traffic.startedAt}, operation{scheduledAt: traffic.startedAt.Add(time.Second)}
	traffic.getWindow(first.scheduledAt).pendingCount++
	traffic.getWindow(second.scheduledAt).pendingCount++
	traffic.recordOutcome(second, 0, nil)
	require.Empty(t, windows)
	traffic.recordOutcome(first, 0, errBacklog)
	require.Len(t, windows, 2)
	require.Equal(t, []float64{0, 1}, []float64{windows[0].ServedShare, windows[1].ServedShare})
}

func TestShardedPartitionsHoldEveryRowOnce(t *testing.T) {
	const rowCount, shardCount, partitionsPerShard = 1000, 3, 4
	for _, keyKind := range []KeyKind{IntegerKeys, UUIDKeys} {
		loader, err := newLoader(Dataset{RowCount: rowCount, Keys: keyKind, KeyShardCount: shardCount}, partitionsPerShard)
		require.NoError(t, err)
		rows, loadedCount := &block.Rows{Fields: make([]block.Vector, standardColumnCount)}, 0
		for partitionIndex := range uint64(shardCount * partitionsPerShard) {
			require.NoError(t, loader.generateRows(t.Context(), rows, 0, slices.Collect(loader.iterateRowNumbers(partitionIndex))))
			suffixes := &pb.Span{StartKey: loader.makeSplitSuffix(partitionIndex), EndKey: loader.makeSplitSuffix(partitionIndex + 1)}
			for row := range rows.Len() {
				require.True(t, suffixes.ContainsKey(rows.Keys.At(row)[keys.PrefixLength:]), "keys=%s partition_index=%d", keyKind, partitionIndex)
			}
			loadedCount += rows.Len()
		}
		require.Equal(t, rowCount, loadedCount)
	}
}

func listRowNumbers(rowCount uint64) (rowNumbers []uint64) {
	for index := range rowCount {
		rowNumbers = append(rowNumbers, index+1)
	}
	return rowNumbers
}
