package meta

import (
	"context"
	"errors"

	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/meta/timestamp"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func (server *Server) startOracle(ctx context.Context) (*timestamp.Oracle, error) {
	return timestamp.Start(ctx, timestamp.Config{
		Runtime: server.runtime, Store: server.meta.KV, ListVoterAddresses: server.member.ListVoterAddresses, SyncIssuer: server.syncIssuer,
		RecoveryCount: server.member.GetRecoveryCount(), ReadAsLeader: server.member.ReadAsLeader,
		AreIssuersEnabled: func() bool { return server.meta.Gate.IsEnabled(clusterversion.TimestampQuorums) },
	})
}

func (server *Server) syncIssuer(ctx context.Context, address string, request *pb.SyncIssuerRequest) (*pb.SyncIssuerResponse, error) {
	if address == server.member.GetRecordedAddress() {
		return server.issuer.SyncIssuer(ctx, request)
	}
	return server.meta.SyncIssuer(ctx, address, request)
}

// GrantTimestamps calls sendResponse once, on any goroutine. Neither of them blocks.
func (server *Server) GrantTimestamps(ctx context.Context, request *pb.TimestampRequest, sendResponse func(*pb.TimestampResponse)) {
	response := &pb.TimestampResponse{RequestId: request.RequestId}
	finishRequest := func(err error) {
		if errors.Is(err, timestamp.ErrUnassigned) {
			// The clients of cluster version 7 follow the leader.
			err = rpc.NewRedirectError(server.member.GetLeaderAddress())
		}
		if err != nil {
			response.Error = status.Convert(err).Message()
		}
		sendResponse(response)
	}
	if oracle := server.oracle.Load(); oracle != nil && !oracle.HasIssuers() {
		count := request.Count
		server.runtime.Go(func() {
			var err error
			response.FirstTimestamp, err = oracle.Grant(ctx, count)
			finishRequest(err)
		})
		return
	}
	finishRequest(server.issuer.Grant(request, response))
}

// serveTimestamps is the rpc.FrameHandler of rpc.TimestampProtocol.
func (server *Server) serveTimestamps(ctx context.Context, connection *rpc.FrameConn) {
	sendResponse := func(response *pb.TimestampResponse) {
		if err := connection.Send(response); err != nil {
			connection.Close(err)
		}
	}
	_ = connection.Receive(func(frame []byte) error {
		var request pb.TimestampRequest
		if err := request.UnmarshalVT(frame); err != nil {
			return err
		}
		server.GrantTimestamps(ctx, &request, sendResponse)
		return nil
	}, nil)
}

// servePings is the rpc.FrameHandler of rpc.LeaderProbeProtocol. A node of cluster version 7 also sends requests, and does without after the error.
func servePings(_ context.Context, connection *rpc.FrameConn) {
	_ = connection.Receive(func([]byte) error { return errors.New("only pings are answered") }, nil)
}
