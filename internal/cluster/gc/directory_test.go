package gc_test

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// emptyDirectoryTransport is an oracle on the test's clock, with a directory that lists no range.
type emptyDirectoryTransport struct {
	kvclient.Transport
	lookupCount atomic.Int64
}

func (*emptyDirectoryTransport) GetTimestamp(context.Context) (uint64, error) {
	return keys.MakeTimestamp(time.Now()), nil
}

func (transport *emptyDirectoryTransport) LookupRanges(context.Context, *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	transport.lookupCount.Add(1)
	return &pb.LookupRangesResponse{}, nil
}

func TestLostTableDroppedDuringSweepDoesNotStopCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyspaceID = 7
		ctx, metadata, transport := t.Context(), metakvtest.NewMemory(concurrency.System), new(emptyDirectoryTransport)
		_, err := metadata.Commit(ctx, nil, metakv.Put(metakv.MakeKeyspaceKey(keyspaceID), nil))
		require.NoError(t, err)
		go gc.RunCollector(ctx, kvclient.New(concurrency.System, transport), metadata, gc.Options{})
		time.Sleep(gc.DefaultRetention)
		require.NotZero(t, transport.lookupCount.Load())

		_, err = metadata.Commit(ctx, nil, gc.RetireKeyspace(keyspaceID, keys.MakeTimestamp(time.Now())))
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)

		for key, isExpected := range map[string]bool{metakv.SafePointKey: true, metakv.MakeKeyspaceKey(keyspaceID): false} {
			entry, err := metadata.Get(ctx, key)
			require.NoError(t, err)
			require.Equal(t, isExpected, entry.Exists(), key)
		}
	})
}

const probeDuration = 100 * time.Millisecond

// manyRangesTransport has one range per value of a key's first two bytes, and no locks.
type manyRangesTransport struct {
	emptyDirectoryTransport
	mutex          sync.Mutex
	probedRangeIDs []uint64
}

func (*manyRangesTransport) LookupRanges(_ context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	if request.SampleSeed == 0 {
		return &pb.LookupRangesResponse{Ranges: []*pb.RangeReport{makeRangeReport(request.Span.StartKey)}}, nil
	}
	response := &pb.LookupRangesResponse{}
	for index := range request.Limit {
		startKey := append(slices.Clone(request.Span.StartKey), byte((2*index+1)<<7/request.Limit))
		response.Ranges, response.Scales = append(response.Ranges, makeRangeReport(startKey)), append(response.Scales, 1)
	}
	return response, nil
}

func makeRangeReport(startKey []byte) *pb.RangeReport {
	prefix := make([]byte, keys.PrefixLength+2)
	copy(prefix, startKey)
	span := &pb.Span{StartKey: startKey, EndKey: keys.MakePrefixEnd(prefix)}
	descriptor := &pb.RangeDescriptor{RangeId: uint64(binary.BigEndian.Uint16(prefix[keys.PrefixLength:])), Span: span, Replicas: []*pb.Replica{{StoreId: 1}}}
	return &pb.RangeReport{Route: &pb.RangeRoute{Range: descriptor}}
}

func (transport *manyRangesTransport) ProbeLocks(_ context.Context, _ uint64, request *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	time.Sleep(probeDuration)
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for _, header := range request.Ranges {
		transport.probedRangeIDs = append(transport.probedRangeIDs, header.RangeId)
	}
	return &pb.ProbeLocksResponse{Probes: slices.Repeat([]*pb.LockProbe{{StartSequences: []uint64{1}}}, len(request.Ranges))}, nil
}

func TestSweepOfSeveralPagesProbesEveryRangeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, startTime := new(manyRangesTransport), time.Now()
		require.NoError(t, gc.ResolveKeyspaceLocks(t.Context(), kvclient.New(concurrency.System, transport), 7))
		require.Equal(t, probeDuration, time.Since(startTime), "the regions are probed concurrently")
		slices.Sort(transport.probedRangeIDs)
		require.Equal(t, 1<<16, len(transport.probedRangeIDs))
		for index, rangeID := range transport.probedRangeIDs {
			require.EqualValues(t, index, rangeID)
		}
	})
}
