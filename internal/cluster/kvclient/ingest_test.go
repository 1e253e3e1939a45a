package kvclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

type fullFollowerCluster struct{ *fakeCluster }

func (cluster fullFollowerCluster) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	if storeID == cluster.ranges[0].LeaderStoreId%3+1 {
		time.Sleep(time.Millisecond)
		return &pb.BulkResponse{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_DISK_FULL}}, nil
	}
	return cluster.fakeCluster.PutFile(ctx, storeID, request, idleTimeout)
}

func TestIngestIsNotProposedIfAFollowerHasNoSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := fullFollowerCluster{newFakeCluster(1, 1)}
		err := New(concurrency.System, cluster).IngestFiles(t.Context(), IngestOptions{Claim: &pb.Claim{}},
			SegmentFile{Span: keys.MakeKeyspaceSpan(fakeKeyspaceID), Data: []byte("segment")})
		require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, pb.GetErrorCode(err))
		require.Empty(t, cluster.fileByRow[0])
	})
}
