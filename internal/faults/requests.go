//go:build faultinject

package faults

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	lateRequestTimeout = 10 * time.Second
	maxHeldBatchCount  = 64
)

// GetDialOptions returns the interceptors that delay and duplicate requests.
func GetDialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptUnary), grpc.WithChainStreamInterceptor(interceptStream)}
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

func interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return &duplicatingStream{ClientStream: stream, method: method}, nil
}

type heldBatch struct {
	message proto.Message
	dueTime time.Time
}

// duplicatingStream resends earlier batches of independent requests, which are the messages whose
// type name ends in "Batch". Other streams are byte sequences, which TCP never duplicates.
type duplicatingStream struct {
	grpc.ClientStream
	method string
	held   []heldBatch
}

func (stream *duplicatingStream) SendMsg(value any) error {
	if rand.Float64() < getRequestFault(stream.method).DuplicateProbability && len(stream.held) < maxHeldBatchCount {
		if message := value.(proto.Message); strings.HasSuffix(string(proto.MessageName(message)), "Batch") {
			stream.held = append(stream.held, heldBatch{proto.Clone(message), time.Now().Add(getRequestFault(stream.method).drawDelay())})
		}
	}
	err := stream.ClientStream.SendMsg(value)
	remaining := stream.held[:0]
	for _, batch := range stream.held {
		if err != nil || time.Now().Before(batch.dueTime) {
			remaining = append(remaining, batch)
			continue
		}
		err = stream.ClientStream.SendMsg(batch.message)
	}
	stream.held = remaining
	return err
}
