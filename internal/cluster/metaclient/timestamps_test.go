package metaclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/rpc/rpctest"
)

// receivedRequest is a request that the test answers itself.
type receivedRequest struct {
	*pb.TimestampRequest
	connection *rpc.FrameConn
}

func (request receivedRequest) sendGrant(t *testing.T, firstTimestamp uint64) {
	require.NoError(t, request.connection.Send(&pb.TimestampResponse{RequestId: request.RequestId, FirstTimestamp: firstTimestamp}))
}

func connectToManualOracle(t *testing.T) (*Client, <-chan receivedRequest) {
	requests := make(chan receivedRequest, 16)
	server := rpctest.StartServer(t, rpc.TimestampProtocol, func(_ context.Context, connection *rpc.FrameConn) {
		_ = connection.Receive(func(frame []byte) error {
			request := new(pb.TimestampRequest)
			err := request.UnmarshalVT(frame)
			requests <- receivedRequest{request, connection}
			return err
		}, nil)
	}, rpc.LeaderProbeProtocol)
	client, err := Connect([]string{server.Address}, server.Credentials)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, requests
}

// startCall returns a channel that receives the timestamp, or 0 after an error.
func startCall(t *testing.T, client *Client) <-chan uint64 {
	result := make(chan uint64, 1)
	go func() {
		timestamp, _ := client.GetTimestamp(t.Context())
		result <- timestamp
	}()
	return result
}

func TestLateResponseToAnEarlierAttemptIsIgnored(t *testing.T) {
	client, requests := connectToManualOracle(t)
	first := startCall(t, client)
	timedOut, retry := <-requests, <-requests
	retry.sendGrant(t, 200)
	require.EqualValues(t, 200, <-first)

	second := startCall(t, client)
	current := <-requests
	timedOut.sendGrant(t, 100)
	retry.sendGrant(t, 200)
	current.sendGrant(t, 300)
	require.EqualValues(t, 300, <-second)
}

func TestCallersDuringARequestShareTheNextOne(t *testing.T) {
	client, requests := connectToManualOracle(t)
	first := startCall(t, client)
	inFlight := <-requests
	second, third := startCall(t, client), startCall(t, client)
	require.Eventually(t, func() bool {
		client.timestamps.mutex.Lock()
		defer client.timestamps.mutex.Unlock()
		return client.timestamps.next != nil && client.timestamps.next.count == 2
	}, time.Minute, time.Millisecond)
	// On a slow machine the first request times out and is repeated.
	for ; inFlight.Count == 1; inFlight = <-requests {
		inFlight.sendGrant(t, 100)
	}
	require.EqualValues(t, 100, <-first)
	inFlight.sendGrant(t, 200)
	require.ElementsMatch(t, []uint64{200, 201}, []uint64{<-second, <-third})
}

func TestTentativeGrantNeedsTheTokenOfItsOwnProbe(t *testing.T) {
	const token, tentativeTimestamp, confirmedTimestamp = 7, 200, 300
	for name, test := range map[string]struct{ replyToken, requestIDOffset, expected uint64 }{
		"same token":       {token, 0, tentativeTimestamp},
		"changed token":    {token + 1, 0, confirmedTimestamp},
		"an earlier probe": {token, 1, confirmedTimestamp},
	} {
		t.Run(name, func(t *testing.T) {
			client, requests := connectToManualOracle(t)
			first, initial := startCall(t, client), <-requests
			require.NoError(t, initial.connection.Send(&pb.TimestampResponse{
				RequestId: initial.RequestId, FirstTimestamp: 100, FollowerToken: token, FollowerAddress: client.members.GetCurrentAddress(),
			}))
			<-first

			second, request, probe := startCall(t, client), <-requests, <-requests
			if probe.connection == initial.connection {
				request, probe = probe, request
			}
			require.NoError(t, probe.connection.Send(&pb.LeaderProbeResponse{RequestId: probe.RequestId - test.requestIDOffset, Token: test.replyToken}))
			require.Eventually(t, func() bool {
				client.timestamps.mutex.Lock()
				defer client.timestamps.mutex.Unlock()
				return client.timestamps.probe.state != probePending || test.requestIDOffset != 0
			}, time.Minute, time.Millisecond)
			require.NoError(t, request.connection.Send(&pb.TimestampResponse{RequestId: request.RequestId, FirstTimestamp: tentativeTimestamp, IsTentative: true}))
			select {
			case timestamp := <-second:
				require.Equal(t, test.expected, timestamp)
			case retry := <-requests:
				require.Zero(t, retry.FollowerToken)
				retry.sendGrant(t, confirmedTimestamp)
				require.Equal(t, test.expected, <-second)
			}
		})
	}
}
