package kvclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

type fullFollowerCluster struct {
	*fakeCluster
	fullStoreID uint64
}

func newFullFollowerCluster() fullFollowerCluster {
	cluster := newFakeCluster(1, 1)
	return fullFollowerCluster{cluster, cluster.ranges[0].LeaderStoreId%3 + 1}
}

func (cluster fullFollowerCluster) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	if storeID == cluster.fullStoreID {
		time.Sleep(time.Millisecond)
		return &pb.BulkResponse{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_DISK_FULL}}, nil
	}
	return cluster.fakeCluster.PutFile(ctx, storeID, request, idleTimeout)
}

func TestIngestIsNotProposedIfAFollowerHasNoSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFullFollowerCluster()
		err := New(concurrency.System, cluster).IngestFiles(t.Context(), IngestOptions{Claim: &pb.Claim{}},
			SegmentFile{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), Data: []byte("segment")})
		require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, pb.GetErrorCode(err))
		require.Empty(t, cluster.fileByRow[0])
	})
}

func TestIngestFollowsARangeThatHasLeftAFullStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFullFollowerCluster()
		client, options := New(concurrency.System, cluster), IngestOptions{Claim: &pb.Claim{}}
		file := SegmentFile{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), Data: []byte("segment")}
		require.Error(t, client.IngestFiles(t.Context(), options, file))

		moved := cluster.ranges[0].CloneVT()
		moved.Range.Epoch++
		moved.Range.FindReplica(cluster.fullStoreID).StoreId = 4
		cluster.ranges[0], cluster.directory[0] = moved, moved
		time.Sleep(2 * time.Second)
		require.NoError(t, client.IngestFiles(t.Context(), options, file))
		require.NotEmpty(t, cluster.fileByRow[0])
	})
}

// forwardingCluster forwards each upload to its first forwardedCount peers.
type forwardingCluster struct {
	*fakeCluster
	forwardedCount int
	uploadCount    atomic.Int64
}

func (cluster *forwardingCluster) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	cluster.uploadCount.Add(1)
	peerIDs := request.ForwardStoreIds[:min(len(request.ForwardStoreIds), cluster.forwardedCount)]
	for _, targetID := range append([]uint64{storeID}, peerIDs...) {
		if _, err := cluster.fakeCluster.PutFile(ctx, targetID, request, idleTimeout); err != nil {
			return nil, err
		}
	}
	return &pb.BulkResponse{ForwardedStoreIds: peerIDs}, nil
}

func TestIngestSendsOnlyTheCopiesThatWereNotForwarded(t *testing.T) {
	for forwardedCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			cluster := &forwardingCluster{fakeCluster: newFakeCluster(1, 1), forwardedCount: forwardedCount}
			require.NoError(t, New(concurrency.System, cluster).IngestFiles(t.Context(), IngestOptions{Claim: &pb.Claim{}, ForwardsUploads: true},
				SegmentFile{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), Data: []byte("segment")}))
			require.Len(t, cluster.stagedFiles, 3)
			require.EqualValues(t, 3-forwardedCount, cluster.uploadCount.Load())
		})
	}
}
