package dataservice

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestLargeGetsNeedResponseSlot(t *testing.T) {
	store, largeKey := startStores(t)[0], makeRowKey(0)
	store.sendBatch(makePrewrite(10, &pb.Mutation{Key: largeKey, Value: keys.AppendField(nil, make([]byte, 2<<20))}))
	store.sendBatch(makeCommit(10, 11, largeKey))
	readRows := func(firstID int) pb.ErrorCode {
		request := makeGet(20, makeRowKey(firstID))
		for offset := range maxInlineKeyCount {
			request.GetGet().Keys = append(request.GetGet().Keys, makeRowKey(firstID+1+offset))
		}
		return store.sendBatch(request)[0].Error.GetCode()
	}
	for range maxLargeResponseCount {
		require.NoError(t, store.largeResponseSlots.Acquire(t.Context()))
	}
	require.Zero(t, readRows(1))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, readRows(0))
	store.largeResponseSlots.Release()
	for range 2 {
		waitUntil(t, func() bool { return readRows(0) == pb.ErrorCode_ERROR_CODE_UNSPECIFIED })
	}
}

func TestScansOfLargeRowsNeedResponseSlot(t *testing.T) {
	store, field := startStores(t)[0], make([]byte, 2<<20)
	_, _ = rand.Read(field)
	store.sendBatch(makePrewrite(10, &pb.Mutation{Key: makeRowKey(0), Value: keys.AppendField(nil, field)}))
	store.sendBatch(makeCommit(10, 11, makeRowKey(0)))
	store.sealRange()
	store.SetSafePoint(100)
	scanRows := func(firstID int) pb.ErrorCode {
		scan := &pb.ScanRequest{Timestamp: 200, Span: &pb.Span{StartKey: makeRowKey(firstID), EndKey: testSpan.EndKey}}
		return store.sendBatch(&pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_Scan{Scan: scan}})[0].Error.GetCode()
	}
	for range maxLargeResponseCount {
		require.NoError(t, store.largeResponseSlots.Acquire(t.Context()))
	}
	// The second collection moves the row from delta to base.
	for range 3 {
		require.Zero(t, scanRows(1))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, scanRows(0))
		require.NoError(t, store.collectGarbage(t.Context()))
	}
	store.largeResponseSlots.Release()
	require.Zero(t, scanRows(0))
}
