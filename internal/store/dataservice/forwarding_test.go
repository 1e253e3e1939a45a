package dataservice

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/rpc/pb"
)

// interceptedPeer calls beforeSend for each message of an upload.
type interceptedPeer struct {
	pb.BulkClient
	pb.Bulk_PutFileClient
	beforeSend func(ctx context.Context, request *pb.PutFileRequest)
}

func (peer *interceptedPeer) PutFile(ctx context.Context, _ ...grpc.CallOption) (_ pb.Bulk_PutFileClient, err error) {
	peer.Bulk_PutFileClient, err = peer.BulkClient.PutFile(ctx)
	return peer, err
}

func (peer *interceptedPeer) Send(request *pb.PutFileRequest) error {
	peer.beforeSend(peer.Context(), request)
	return peer.Bulk_PutFileClient.Send(request)
}

func TestForwardingReportsOnlyPeersThatStoredTheFile(t *testing.T) {
	for _, fault := range []string{"none", "full disk", "corruption", "blocked"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			stores := startStores(t)
			stores[1].bulk = &interceptedPeer{BulkClient: stores[1].bulk, beforeSend: func(ctx context.Context, request *pb.PutFileRequest) {
				switch fault {
				case "corruption":
					request.Data = make([]byte, len(request.Data))
				case "blocked":
					<-ctx.Done()
				case "full disk":
					stores[1].fileSystem.availableBytes.Store(0)
				}
			}}
			file, data := makeSegmentFile(t, 30_000)
			stream, err := stores[0].bulk.PutFile(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.PutFileRequest{File: file, ForwardStoreIds: []uint64{2}}))
			for part := range slices.Chunk(data, 100_000) {
				require.NoError(t, stream.Send(&pb.PutFileRequest{Data: part}))
			}
			response, err := stream.CloseAndRecv()
			require.NoError(t, err)
			require.Nil(t, response.Error)
			require.True(t, stores[0].files.HasFile(0, file))
			require.Equal(t, fault == "none", slices.Contains(response.ForwardedStoreIds, 2))
			require.Equal(t, fault == "none", stores[1].files.HasFile(0, file))
		})
	}
}
