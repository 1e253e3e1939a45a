package kvclient

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const slowDirectoryRangeCount = 10_000

// slowDirectory has one range per key of makeRangeKey, and answers after a millisecond.
type slowDirectory struct {
	Transport
	lookupCount atomic.Int64
}

func makeRangeKey(index int) []byte {
	if index == slowDirectoryRangeCount {
		return keys.AppendPrefix(nil, 2)
	}
	return binary.BigEndian.AppendUint16(keys.AppendPrefix(nil, 1), uint16(index))
}

func (directory *slowDirectory) LookupRanges(_ context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	directory.lookupCount.Add(1)
	time.Sleep(time.Millisecond)
	response := &pb.LookupRangesResponse{}
	appendRanges := func(key []byte, count int) {
		firstIndex := int(binary.BigEndian.Uint16(slices.Concat(key[keys.PrefixLength:], []byte{0, 0})))
		for index := firstIndex; index < min(firstIndex+count, slowDirectoryRangeCount); index++ {
			response.Ranges = append(response.Ranges, &pb.RangeReport{Route: &pb.RangeRoute{Range: &pb.RangeDescriptor{
				RangeId: uint64(index), Span: &pb.Span{StartKey: makeRangeKey(index), EndKey: makeRangeKey(index + 1)}, Replicas: []*pb.Replica{{StoreId: 1}},
			}}})
		}
	}
	appendRanges(request.Span.StartKey, int(request.Limit))
	for _, key := range request.FurtherKeys {
		appendRanges(key, 1)
	}
	return response, nil
}

func TestColdCacheSharesLookupsAndFillsItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &slowDirectory{}
		client := New(concurrency.System, directory).EnablePrefetch()
		locateRanges := func(stride int) {
			var callers sync.WaitGroup
			for index := 0; index < slowDirectoryRangeCount; index += stride {
				callers.Go(func() {
					found, err := client.locateRange(t.Context(), routingKey{key: makeRangeKey(index)}, pointLookupLimit)
					assert.NoError(t, err)
					assert.EqualValues(t, index, found.descriptor.RangeId)
				})
			}
			callers.Wait()
		}
		locateRanges(10)
		require.LessOrEqual(t, directory.lookupCount.Load(), int64(3), "two batches, and the first page of the prefetch")
		time.Sleep(time.Second)
		lookupCount := directory.lookupCount.Load()
		locateRanges(1)
		require.Equal(t, lookupCount, directory.lookupCount.Load())
	})
}
