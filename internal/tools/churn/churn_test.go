package churn

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestChosenKeyIsInsideTheSpan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func() []byte {
			return append(keys.AppendPrefix(nil, 255), rapid.SliceOfN(rapid.Byte(), 0, 4).Draw(t, "suffix")...)
		}
		bounds := [][]byte{drawKey(), drawKey(), keys.AppendPrefix(nil, 256)}
		slices.SortFunc(bounds, bytes.Compare)
		span := &pb.Span{StartKey: bounds[0], EndKey: bounds[rapid.IntRange(1, 2).Draw(t, "end")]}
		key := chooseKeyInSpan(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), span)
		if key == nil {
			require.Equal(t, bytes.TrimRight(span.StartKey, "\x00"), bytes.TrimRight(span.EndKey, "\x00"))
			return
		}
		require.True(t, span.ContainsKey(key) && !bytes.Equal(key, span.StartKey), "key=%x", key)
	})
}

func TestRangeCountStaysNearItsInitialValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, initialCount := range []int{1, 1000} {
		excessCount := 0
		for range 100_000 {
			excessCount += map[Kind]int{Split: 1, Merge: -1}[chooseKind(random, initialCount, excessCount)]
			require.Positive(t, initialCount+excessCount)
			require.InDelta(t, 0, excessCount, float64(max(4, initialCount/20)))
		}
	}
}

func TestMovesKeepOneReplicaPerZone(t *testing.T) {
	var stores []*pb.StoreAddress
	for storeID := uint64(1); storeID <= 7; storeID++ {
		stores = append(stores, &pb.StoreAddress{StoreId: storeID, Zone: fmt.Sprint(storeID % 4), IsAlive: true})
	}
	random, voters, usedStoreIDs := rand.New(rand.NewPCG(1, 2)), []uint64{1, 2, 3}, map[uint64]bool{}
	for range 1000 {
		voters = chooseMove(random, stores, voters)
		zones := map[uint64]bool{}
		for _, storeID := range voters {
			zones[storeID%4], usedStoreIDs[storeID] = true, true
		}
		require.Len(t, zones, 3)
	}
	require.Len(t, usedStoreIDs, len(stores))
	require.Nil(t, chooseMove(random, stores[:3], []uint64{1, 2, 3}))
}

func TestChurnKeepsTableAndIndexIntact(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 4, WorkerCount: 1, GatewayCount: 1})
	database, meta := clustertest.OpenDatabase(t, cluster), clustertest.ConnectMeta(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	const rowCount, rangeCount = 1000, 20
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, %d)", id, id%7)
	}
	for _, statement := range []string{
		"CREATE DATABASE shop", "CREATE TABLE shop.items (id BIGINT PRIMARY KEY, size BIGINT, INDEX by_size (size))",
		"INSERT INTO shop.items VALUES " + strings.Join(rows, ","),
	} {
		_, err := database.ExecContext(ctx, statement)
		require.NoError(t, err)
	}
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(ctx, "shop", "items")
	require.NoError(t, err)
	actualRangeCount, err := rangeadmin.New(meta).SplitKeyspace(ctx, table.KeyspaceId, rangeCount)
	require.NoError(t, err)
	require.Equal(t, rangeCount, actualRangeCount)

	const combinationCount = 8 // Four kinds, on the table and on the index.
	completed := map[string]bool{}
	churnContext, stopChurn := context.WithCancel(ctx)
	defer stopChurn()
	counts, err := Run(churnContext, meta, Options{Rate: 50, Seed: 1, OnOperation: func(operation Operation) {
		if operation.Err == nil {
			completed[fmt.Sprint(operation.Kind, operation.IsIndex)] = true
		}
		if len(completed) == combinationCount {
			stopChurn()
		}
	}})
	require.NoError(t, err)
	require.Len(t, completed, combinationCount, "%s: %s", counts, counts.LastFailure)
	require.Equal(t, counts.OperationCount, counts.SplitCount+counts.MergeCount+counts.MoveCount+counts.LeaderTransferCount)
	for _, hint := range []string{"FORCE", "IGNORE"} {
		var sum int
		require.NoError(t, database.QueryRowContext(ctx, "SELECT SUM(id) FROM shop.items "+hint+" INDEX (by_size) WHERE size >= 0").Scan(&sum))
		require.Equal(t, rowCount*(rowCount-1)/2, sum)
	}
}
