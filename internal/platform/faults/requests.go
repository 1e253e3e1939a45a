//go:build faultinject

package faults

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	lateRequestTimeout  = 10 * time.Second
	maxHeldMessageCount = 64
)

// GetDialOptions returns the interceptors that delay and duplicate requests.
func GetDialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptUnary)}
}

func getRequestFault(method string) RequestFault {
	fault := currentState.Load().Requests
	if !strings.HasPrefix(method, "/rangefill.") || !strings.HasSuffix(method, fault.MethodSuffix) {
		return RequestFault{}
	}
	return fault
}

func (fault RequestFault) drawDelay() time.Duration {
	return fault.MinDelay + rand.N(max(fault.MaxDelay-fault.MinDelay, 0)+1)
}

func interceptUnary(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	fault := getRequestFault(method)
	// sendLate delivers a copy of the request regardless of ctx, as a network does.
	sendLate := func() (proto.Message, <-chan error) {
		lateRequest, lateReply := proto.Clone(request.(proto.Message)), reply.(proto.Message).ProtoReflect().New().Interface()
		result := make(chan error, 1)
		time.AfterFunc(fault.drawDelay(), func() {
			lateContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), lateRequestTimeout)
			defer cancel()
			result <- invoke(lateContext, method, lateRequest, lateReply, connection, options...)
		})
		return lateReply, result
	}
	if rand.Float64() < fault.DuplicateProbability {
		sendLate()
	}
	if rand.Float64() >= fault.DelayProbability {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	lateReply, result := sendLate()
	select {
	case err := <-result:
		proto.Merge(reply.(proto.Message), lateReply)
		return err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// Duplicator resends the messages of one frame connection. The zero value is ready to use.
type Duplicator struct {
	heldCount atomic.Int32
}

// ScheduleDuplicate may call send later with a copy of message, which is a proto.Message.
func (duplicator *Duplicator) ScheduleDuplicate(protocol string, message any, send func(duplicate any)) {
	fault := getRequestFault("/" + protocol)
	if rand.Float64() >= fault.DuplicateProbability || duplicator.heldCount.Load() >= maxHeldMessageCount {
		return
	}
	duplicator.heldCount.Add(1)
	duplicate := proto.Clone(message.(proto.Message))
	time.AfterFunc(fault.drawDelay(), func() {
		duplicator.heldCount.Add(-1)
		send(duplicate)
	})
}
