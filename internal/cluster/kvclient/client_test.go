package kvclient

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const seedCount = 40

var testIngestOptions = IngestOptions{Claim: &pb.Claim{Key: "claim", FencingToken: 5}}

// runSeeds runs test on a virtual clock against ranges that split and merge behind a stale directory.
func runSeeds(t *testing.T, test func(t *testing.T, cluster *fakeCluster, client *Client)) {
	for seed := range uint64(seedCount) {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("seed=%d", seed)
			cluster := newFakeCluster(seed, 1+int(seed)*3)
			cluster.churnPercent = 30
			test(t, cluster, New(concurrency.System, cluster))
		})
	}
}

func listRowKeys() (rowKeys [][]byte) {
	for row := range fakeRowCount {
		rowKeys = append(rowKeys, makeRowKey(row))
	}
	return rowKeys
}

// scanAll reads the keyspace in calls of at most rowLimit rows, and checks every row's position.
func scanAll(t *testing.T, client *Client, rowLimit uint64) {
	var scanned []byte
	for span := keys.MakeKeyspaceSpan(fakeKeyspaceID); !span.IsEmpty(); {
		var rowCount uint64
		reachedKey, err := client.ScanBlocks(t.Context(), ScanOptions{Span: span, RowLimit: rowLimit}, func(chunk *pb.ScanChunk) error {
			scanned, rowCount = append(scanned, chunk.Blocks[0].Data...), rowCount+chunk.RowCount
			return nil
		})
		require.NoError(t, err)
		require.True(t, rowLimit == 0 || rowCount <= rowLimit, "row_count=%d exceeds row_limit=%d", rowCount, rowLimit)
		require.Equal(t, findRow(reachedKey)*len(makeRowKey(0)), len(scanned))
		require.NotEqual(t, span.StartKey, reachedKey)
		span = &pb.Span{StartKey: reachedKey, EndKey: span.EndKey}
	}
	require.Equal(t, bytes.Join(listRowKeys(), nil), scanned)
}

func TestCacheKeepsTheHighestEpochForEachKey(t *testing.T) {
	const keyCount = 24
	rapid.Check(t, func(t *rapid.T) {
		cache := newRangeCache()
		var expectedEpochs [keyCount]uint64
		for range rapid.IntRange(1, 20).Draw(t, "insert_count") {
			first := rapid.IntRange(0, keyCount-1).Draw(t, "first")
			end, epoch := rapid.IntRange(first+1, keyCount).Draw(t, "end"), rapid.Uint64Range(1, 8).Draw(t, "epoch")
			cache.insertRoute(&pb.RangeRoute{Range: &pb.RangeDescriptor{
				Span: &pb.Span{StartKey: makeRowKey(first), EndKey: makeRowKey(end)}, Epoch: epoch, Replicas: []*pb.Replica{{StoreId: 1}},
			}}, 0, time.Time{})
			for row := first; row < end; row++ {
				expectedEpochs[row] = max(expectedEpochs[row], epoch)
			}
		}
		for row, expectedEpoch := range expectedEpochs {
			for _, target := range []routingKey{{key: makeRowKey(row)}, {key: makeRowKey(row + 1), isEndKey: true}} {
				actual, isFound := cache.findRoute(target)
				require.Equal(t, expectedEpoch != 0, isFound)
				require.True(t, !isFound || actual.descriptor.Epoch == expectedEpoch, "row=%d", row)
			}
		}
	})
}

func TestScanBlocksDeliversEveryRowOnceInOrder(t *testing.T) {
	runSeeds(t, func(t *testing.T, cluster *fakeCluster, client *Client) {
		cluster.lossPercent = 5
		for _, rowLimit := range []uint64{0, 1000, 37, 1} {
			scanAll(t, client, rowLimit)
		}
	})
}

func TestScanBlocksRequestsFewRowsBeyondItsLimit(t *testing.T) {
	cluster := newFakeCluster(1, 50)
	scanAll(t, New(concurrency.System, cluster), 300)
	require.LessOrEqual(t, cluster.servedRowCount, fakeRowCount*21/20)
}

// slowDisk advances a clock by one second for each range that the stores are asked to read.
type slowDisk struct {
	*fakeCluster
	concurrency.Runtime
	requestedRangeCount atomic.Int64
}

func (disk *slowDisk) Now() time.Time { return time.Unix(disk.requestedRangeCount.Load(), 0) }

func (disk *slowDisk) ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest, idleTimeout time.Duration, onResponse func(*pb.ScanBlocksResponse) error) error {
	disk.requestedRangeCount.Add(int64(len(request.Spans)))
	return disk.fakeCluster.ScanBlocks(ctx, storeID, request, idleTimeout, onResponse)
}

func TestScanBlocksWithDurationDiscardsNoRange(t *testing.T) {
	const rangeCount = 50
	disk := &slowDisk{fakeCluster: newFakeCluster(1, rangeCount), Runtime: concurrency.System}
	client, callCount := New(disk, disk), 0
	for span := keys.MakeKeyspaceSpan(fakeKeyspaceID); !span.IsEmpty(); callCount++ {
		var err error
		span.StartKey, err = client.ScanBlocks(t.Context(), ScanOptions{Span: span, Duration: 8 * time.Second}, func(*pb.ScanChunk) error { return nil })
		require.NoError(t, err)
	}
	require.EqualValues(t, rangeCount, disk.requestedRangeCount.Load())
	require.Equal(t, 6, callCount)
}

// firstEstimateCluster has a directory that knows the size of only the first range, as after a load.
type firstEstimateCluster struct{ *fakeCluster }

func (cluster firstEstimateCluster) LookupRanges(ctx context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	response, err := cluster.fakeCluster.LookupRanges(ctx, request)
	for _, report := range response.Ranges {
		if findRow(report.Route.Range.Span.StartKey) > 0 {
			report.RowCount = 0
		}
	}
	return response, err
}

func TestScanBlocksLearnsNoRangeSizeFromTheEndOfARange(t *testing.T) {
	const rangeCount, rowLimit = 20, 150
	cluster := newFakeCluster(1, rangeCount)
	span := keys.MakeKeyspaceSpan(fakeKeyspaceID)
	span.StartKey = makeRowKey(fakeRowCount/rangeCount - 2)
	_, err := New(concurrency.System, firstEstimateCluster{cluster}).ScanBlocks(t.Context(), ScanOptions{Span: span, RowLimit: rowLimit},
		func(*pb.ScanChunk) error { return nil })
	require.NoError(t, err)
	require.Equal(t, rowLimit, cluster.servedRowCount)
}

func TestKeyRequestsFollowSplitsAndMerges(t *testing.T) {
	runSeeds(t, func(t *testing.T, _ *fakeCluster, client *Client) {
		counters := new(Counters)
		ctx := WithCounters(t.Context(), counters)
		for _, isReverse := range []bool{false, true} {
			var actualKeys [][]byte
			for span := keys.MakeKeyspaceSpan(fakeKeyspaceID); !span.IsEmpty(); {
				pairs, remainingSpan, err := client.ScanPage(ctx, &pb.ScanRequest{Span: span, RowLimit: 25, IsReverse: isReverse})
				require.NoError(t, err)
				for _, pair := range pairs {
					actualKeys = append(actualKeys, pair.Key)
				}
				span = remainingSpan
			}
			if isReverse {
				slices.Reverse(actualKeys)
			}
			require.Equal(t, listRowKeys(), actualKeys)
		}
		pairs, err := client.Get(ctx, 1, listRowKeys())
		require.NoError(t, err)
		require.Len(t, pairs, fakeRowCount)
		require.True(t, slices.IsSortedFunc(pairs, func(left, right *pb.KeyValue) int { return bytes.Compare(left.Key, right.Key) }))
		require.Zero(t, counters.BackoffCount.Load())
	})
}

func TestIngestAndSealCoverTheKeyspaceWithoutSleeping(t *testing.T) {
	runSeeds(t, func(t *testing.T, cluster *fakeCluster, client *Client) {
		counters, startTime, span := new(Counters), time.Now(), keys.MakeKeyspaceSpan(fakeKeyspaceID)
		ctx := WithCounters(t.Context(), counters)
		for range 100 {
			cluster.changeRanges()
		}
		middleKey := makeRowKey(fakeRowCount / 2)
		require.NoError(t, client.IngestFiles(ctx, testIngestOptions,
			SegmentFile{Span: &pb.Span{StartKey: span.StartKey, EndKey: middleKey}, Data: []byte("left")},
			SegmentFile{Span: &pb.Span{StartKey: middleKey, EndKey: span.EndKey}, Data: []byte("right")}))
		require.NoError(t, client.SealKeyspace(ctx, testIngestOptions.Claim, fakeKeyspaceID))
		require.NotContains(t, cluster.fileByRow, "")
		require.Len(t, slices.Compact(slices.Clone(cluster.fileByRow[:])), 2)
		require.NotContains(t, cluster.isSealedByRow, false)
		require.Positive(t, counters.StaleEpochCount.Load())
		require.Equal(t, startTime, time.Now(), "the client slept")
	})
}

func TestIngestHandlesEachRejection(t *testing.T) {
	for code, isRetried := range map[pb.ErrorCode]bool{
		pb.ErrorCode_ERROR_CODE_STALE_SEQUENCE: true, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN: true,
		pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND: true, pb.ErrorCode_ERROR_CODE_OVERLOADED: true,
		pb.ErrorCode_ERROR_CODE_STALE_TOKEN: false, pb.ErrorCode_ERROR_CODE_SEALED: false, pb.ErrorCode_ERROR_CODE_DISK_FULL: false,
	} {
		t.Run(code.String(), func(t *testing.T) {
			cluster := newFakeCluster(1, 1)
			var sequences []uint64
			cluster.rejectIngest = func(storeID uint64, segment *pb.Segment) *pb.Error {
				if sequences = append(sequences, segment.Sequence); len(sequences) > 1 {
					return nil
				}
				if code == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND {
					clear(cluster.stagedFiles[storeID])
				}
				return &pb.Error{Code: code}
			}
			err := New(concurrency.System, cluster).IngestFiles(t.Context(), testIngestOptions,
				SegmentFile{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), Data: []byte("rows")})
			if !isRetried {
				require.Equal(t, code, pb.GetErrorCode(err))
				return
			}
			require.NoError(t, err)
			require.Len(t, sequences, 2)
			require.Greater(t, sequences[1], sequences[0])
		})
	}
}

func TestPausedFollowerDoesNotDelayIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startTime := newFakeCluster(1, 1), time.Now()
		cluster.pausedStoreID = cluster.ranges[0].LeaderStoreId%3 + 1
		require.NoError(t, New(concurrency.System, cluster).IngestFiles(t.Context(), testIngestOptions,
			SegmentFile{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), Data: []byte("rows")}))
		require.LessOrEqual(t, time.Since(startTime), minStragglerWait)
	})
}

func TestPausedStoreCostsOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1, 60)
		cluster.pausedStoreID = 2
		client := New(concurrency.System, cluster)
		for _, key := range listRowKeys() {
			_, err := client.Get(t.Context(), 1, [][]byte{key})
			require.NoError(t, err)
		}
		scanAll(t, client, 0)
		require.Equal(t, 1, cluster.pausedRequestCount)
	})
}

func TestScanWaitsForAHoleInTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1, 10)
		cluster.directory = slices.Delete(cluster.directory, 4, 6)
		time.AfterFunc(time.Minute, func() {
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			cluster.directory = cluster.ranges
		})
		client := New(concurrency.System, cluster)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Get(ctx, 1, [][]byte{makeRowKey(fakeRowCount / 2)})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		scanAll(t, client, 0)
	})
}

func TestDroppedKeyspaceIsReported(t *testing.T) {
	_, err := New(concurrency.System, newFakeCluster(1, 1)).GetLastKey(t.Context(), keys.MakeKeyspaceSpan(fakeKeyspaceID+1), 1)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED, pb.GetErrorCode(err))
}

// refillingDirectory lacks the first range for its first lookups, as after a failover of meta.
type refillingDirectory struct {
	*fakeCluster
	missCount, returnedRouteCount int
}

func (directory *refillingDirectory) LookupRanges(ctx context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	response, err := directory.fakeCluster.LookupRanges(ctx, request)
	if directory.returnedRouteCount += len(response.Ranges); directory.missCount > 0 {
		directory.missCount--
		response.Ranges = response.Ranges[1:]
	}
	return response, err
}

func TestWaitingForADirectoryHoleFetchesTheOtherRoutesOnce(t *testing.T) {
	const rangeCount, missCount = 50, 3
	directory := &refillingDirectory{fakeCluster: newFakeCluster(1, rangeCount), missCount: missCount}
	pieces, err := New(concurrency.System, directory).CutSpan(t.Context(), keys.MakeKeyspaceSpan(fakeKeyspaceID))
	require.NoError(t, err)
	require.Len(t, pieces, rangeCount)
	require.Equal(t, rangeCount+missCount, directory.returnedRouteCount)
}
