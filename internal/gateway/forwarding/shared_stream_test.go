package forwarding

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// TestSharedStreamKeepsItsCallsApart approves one call, abandons one and loses the stream of a third.
func TestSharedStreamKeepsItsCallsApart(t *testing.T) {
	approvalErrors := []chan error{make(chan error, 1), make(chan error, 1), make(chan error, 1)}
	runStatement := func(ctx context.Context, request *pb.ForwardRequest, proposeResponse Proposer) *pb.ForwardResponse {
		index := uint64(request.RowKey[0])
		approvalErrors[index] <- proposeResponse(&pb.ForwardResponse{Commit: &pb.CommitID{StartTimestamp: index + 1}})(context.WithoutCancel(ctx))
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED, InsertId: index}
	}
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	pb.RegisterForwardingServer(server, sharedHome{Home: &Home{Runtime: concurrency.System, Backend: runStatement, IsUnresponsive: func(uint64) bool { return false }}})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:home", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	defer connection.Close()

	home := &peer{connection: connection}
	calls := []*sharedCall{home.addSharedCall(), home.addSharedCall(), home.addSharedCall()}
	for index, call := range calls {
		require.NoError(t, call.Send(&pb.ForwardRequest{RowKey: []byte{byte(index)}}))
		proposal, err := call.Recv()
		require.NoError(t, err)
		require.EqualValues(t, index+1, proposal.Commit.StartTimestamp)
	}

	calls[0].abandonCall()
	require.ErrorIs(t, calls[0].Send(&pb.ForwardRequest{ApprovedTimestamp: 1}), io.EOF)
	require.Error(t, <-approvalErrors[0])

	require.NoError(t, calls[1].Send(&pb.ForwardRequest{ApprovedTimestamp: 2}))
	require.NoError(t, <-approvalErrors[1])
	response, err := calls[1].Recv()
	require.NoError(t, err)
	require.EqualValues(t, 1, response.InsertId)

	server.Stop()
	require.Error(t, <-approvalErrors[2])
	_, err = calls[2].Recv()
	require.ErrorIs(t, err, io.EOF)
}
