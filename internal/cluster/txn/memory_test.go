package txn_test

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

func TestMemoryBounds(t *testing.T) {
	meta := startCluster(t)
	for name, run := range map[string]func(*testing.T, *onePhaseFixture){
		"a write does not retain the page of its key": testKeyIsCopied,
		"many locks do not repeat a long primary key": testLongPrimaryKey,
		"GetUnreadBytes does not traverse the page":   testUnreadBytes,
	} {
		t.Run(name, func(t *testing.T) { run(t, newOnePhaseFixture(newFixture(t, meta))) })
	}
}

func testKeyIsCopied(t *testing.T, fixture *onePhaseFixture) {
	transaction := fixture.beginTransaction()
	defer transaction.Rollback()
	key := append(make([]byte, 0, 1<<20), fixture.makeKey("a")...)
	page := weak.Make(&key[0])
	require.NoError(t, transaction.Delete(key))
	runtime.GC()
	require.Nil(t, page.Value())
}

func testLongPrimaryKey(t *testing.T, fixture *onePhaseFixture) {
	var hasLongPrimaryKey atomic.Bool
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if len(request.GetPrewrite().GetPrimaryKey()) > 128 {
			hasLongPrimaryKey.Store(true)
		}
		// Readers must find the outcome at the primary key.
		if resolve := request.GetResolve(); resolve != nil && !bytes.Equal(resolve.Keys[0], resolve.PrimaryKey) {
			return &pb.KVResponse{}, nil
		}
		return send()
	})))
	// The short key sorts after the first of these rows, and before the second.
	for value, filler := range []string{"\x00", "\xff"} {
		suffixes := []string{"a" + strings.Repeat(filler, 30_000)}
		for index := range 200 {
			suffixes = append(suffixes, fmt.Sprint("f", value, index))
		}
		require.NoError(t, fixture.writer.beginWriting(value+2, suffixes...).Commit(fixture.ctx, nil))
		require.Equal(t, []int{value + 2, value + 2}, []int{fixture.readValue(suffixes[0]), fixture.readValue(suffixes[200])})
	}
	require.False(t, hasLongPrimaryKey.Load())
}

func testUnreadBytes(t *testing.T, fixture *onePhaseFixture) {
	require.NoError(t, fixture.writer.beginWriting(2, "f1", "f2", "f3").Commit(fixture.ctx, nil))
	var page []*pb.KeyValue
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		response, err := send()
		if request.GetScan() != nil {
			page = response.GetPairs()
		}
		return response, err
	})))
	transaction := fixture.writer.beginTransaction()
	defer transaction.Rollback()
	iterator := transaction.Scan(&pb.Span{StartKey: fixture.makeKey("f1"), EndKey: fixture.makeKey("f4")}, txn.ScanOptions{})
	for _, unreadCount := range []int{2, 1} {
		key, value, err := iterator.Next(fixture.ctx)
		require.NoError(t, err)
		// A traversal of page would miss the bytes of this value.
		page[2].Value = nil
		require.Equal(t, unreadCount*(len(key)+len(value)), iterator.GetUnreadBytes())
	}
}
