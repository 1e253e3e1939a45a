package kvclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

type sendFunction func(ctx context.Context) (*pb.KVResponse, error)

// faultyTransport answers with injectFault while that is set.
type faultyTransport struct {
	Transport
	injectFault sendFunction
}

func (transport *faultyTransport) SendKV(ctx context.Context, _ uint64, _ *pb.KVRequest) (*pb.KVResponse, error) {
	if transport.injectFault != nil {
		return transport.injectFault(ctx)
	}
	return &pb.KVResponse{}, nil
}

func TestRequestInOutageBeginsWait(t *testing.T) {
	makeRejection := func(code pb.ErrorCode) sendFunction {
		return func(ctx context.Context) (*pb.KVResponse, error) {
			return &pb.KVResponse{Error: pb.NewError(code, "injected")}, ctx.Err()
		}
	}
	waitForTimeout := func(ctx context.Context) (*pb.KVResponse, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for name, test := range map[string]struct {
		injectFault sendFunction
		isOutage    bool
	}{
		"paused_stores": {waitForTimeout, true},
		"no_leader":     {makeRejection(pb.ErrorCode_ERROR_CODE_NOT_LEADER), true},
		"overload":      {makeRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport := &faultyTransport{newFakeCluster(0, 1), test.injectFault}
			client := New(concurrency.System, transport)
			sendRequest := func(timeout time.Duration) (hasBegunWait bool) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				ctx = concurrency.WithWaitHandler(ctx, func() func() { return func() { hasBegunWait = true } })
				_, _ = client.SendForKey(ctx, makeRowKey(0), &pb.KVRequest{})
				return hasBegunWait
			}
			require.False(t, sendRequest(1500*time.Millisecond), name)
			sendRequest(6 * time.Second)
			require.Equal(t, test.isOutage, sendRequest(time.Millisecond), name)
			transport.injectFault = nil
			sendRequest(time.Second)
			require.False(t, sendRequest(time.Second), name)
		})
	}
}
