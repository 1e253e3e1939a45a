package simulation

import (
	"context"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
)

// RegisterService implements grpc.ServiceRegistrar.
func (listener *listener) RegisterService(description *grpc.ServiceDesc, service any) {
	prefix := "/" + description.ServiceName + "/"
	for _, method := range description.Methods {
		listener.methods[prefix+method.MethodName] = func(stream *serverStream) error {
			response, err := method.Handler(service, stream.context, stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
	}
	for _, method := range description.Streams {
		listener.methods[prefix+method.StreamName] = func(stream *serverStream) error { return method.Handler(service, stream) }
	}
}

// call is one gRPC call. Its messages arrive in order, and the loss of one resets it.
type call struct {
	world               *world
	requests, responses pipe
	cancelHandler       func()
	// request is the last message that the handler has received.
	request any
}

// pipe is one direction of a call.
type pipe struct {
	sender   *process
	receiver string
	arrived  concurrency.Signal
	messages [][]byte
	// endError follows the messages. It is io.EOF after a regular end.
	endError        error
	lastSendTime    time.Duration
	lastArrivalTime time.Duration
	isBroken        bool
}

// sendThrough sends data, or the end of the pipe if endError is not nil.
func (call *call) sendThrough(pipe *pipe, data []byte, endError error) {
	world := call.world
	// What is sent at one moment shares a packet.
	if !pipe.isBroken && (pipe.lastArrivalTime == 0 || pipe.lastSendTime < world.now) {
		pipe.lastSendTime, pipe.lastArrivalTime = world.now, max(pipe.lastArrivalTime, world.now+world.drawDelay())
		if pipe.isBroken = world.drawLoss(pipe.sender, pipe.receiver); pipe.isBroken {
			call.resetAfter(world.drawDuration(0, connectionTimeout))
		}
	}
	if pipe.isBroken {
		return
	}
	world.callAfter(pipe.lastArrivalTime-world.now, func() {
		if endError != nil {
			pipe.endWith(endError)
		} else if pipe.endError == nil {
			pipe.messages = append(pipe.messages, data)
			pipe.arrived.Notify()
		}
	})
}

func (pipe *pipe) endWith(err error) {
	if pipe.endError == nil {
		pipe.endError = err
		pipe.arrived.Notify()
	}
}

func (pipe *pipe) receiveMessage(ctx context.Context, received any) error {
	for len(pipe.messages) == 0 {
		if pipe.endError != nil {
			return pipe.endError
		}
		if err := pipe.arrived.Wait(ctx); err != nil {
			return status.FromContextError(err).Err()
		}
	}
	data := pipe.messages[0]
	pipe.messages = pipe.messages[1:]
	return received.(message).UnmarshalVT(data)
}

func (call *call) resetAfter(delay time.Duration) {
	call.world.callAfter(delay, func() {
		call.requests.endWith(errConnectionReset)
		call.responses.endWith(errConnectionReset)
		call.cancelHandler()
	})
}

// connection implements grpc.ClientConnInterface.
type connection struct {
	world   *world
	client  *process
	address string
}

func (connection connection) startCall(ctx context.Context, method string) *clientStream {
	world, client := connection.world, connection.client
	started := &call{
		world: world, cancelHandler: func() {},
		requests:  pipe{sender: client, receiver: connection.address, arrived: client.NewSignal()},
		responses: pipe{receiver: client.name, arrived: client.NewSignal()},
	}
	if world.areFaultsActive && world.config.SlowWorkerDelay > 0 && client.name == world.workers[0].name {
		started.requests.lastArrivalTime = world.now + world.config.SlowWorkerDelay
	}
	if server := world.listeners[connection.address]; server.isOpen() {
		server.startHandler(started, server.methods[method])
	} else {
		world.callAfter(world.drawDelay(), func() { started.responses.endWith(errConnectionRefused) })
	}
	return &clientStream{call: started, context: ctx}
}

func (listener *listener) startHandler(started *call, handle func(*serverStream) error) {
	ctx, cancel := listener.process.withCancel(context.WithValue(listener.context, callKey{}, started))
	started.responses.sender, started.cancelHandler = listener.process, cancel
	listener.openCalls = append(listener.openCalls, started)
	listener.handlers.Go(func() {
		defer cancel()
		endError := io.EOF
		if err := handle(&serverStream{call: started, context: ctx}); err != nil {
			if _, isStatus := status.FromError(err); !isStatus {
				err = status.FromContextError(err).Err()
			}
			endError = status.Convert(err).Err()
		}
		started.sendThrough(&started.responses, nil, endError)
		listener.openCalls = slices.DeleteFunc(listener.openCalls, func(open *call) bool { return open == started })
	})
}

// callKey maps a handler's context to its *call.
type callKey struct{}

// Invoke implements grpc.ClientConnInterface. A request may be handled after its caller has given up, and twice.
func (connection connection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	world, stream := connection.world, connection.startCall(ctx, method)
	if world.drawFault(world.config.DuplicateProbability) && !connection.client.isCrashed {
		duplicate := connection.startCall(ctx, method).call
		duplicate.requests.lastArrivalTime = world.now + world.drawScaledDuration(maxLongDelay)
		duplicate.sendThrough(&duplicate.requests, encodeMessage(request), nil)
	}
	_ = stream.SendMsg(request)
	err := stream.RecvMsg(response)
	if err != nil {
		stream.abandonCall()
	}
	return err
}

// NewStream implements grpc.ClientConnInterface.
func (connection connection) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	stream := connection.startCall(ctx, method)
	connection.client.Go(func() {
		_ = connection.client.NewEvent().Wait(ctx)
		stream.abandonCall()
	})
	return stream, nil
}

type clientStream struct {
	grpc.ClientStream
	call    *call
	context context.Context
}

// abandonCall lets the handler learn, behind the requests, that its caller has gone.
func (stream *clientStream) abandonCall() {
	world := stream.call.world
	stream.call.resetAfter(max(stream.call.requests.lastArrivalTime-world.now, 0) + world.drawScaledDuration(connectionTimeout))
}

func (stream *clientStream) Context() context.Context { return stream.context }

func (stream *clientStream) SendMsg(request any) error {
	if stream.call.responses.endError != nil || stream.context.Err() != nil {
		return io.EOF
	}
	stream.call.world.checkRequest(request)
	stream.call.sendThrough(&stream.call.requests, encodeMessage(request), nil)
	return nil
}

func (stream *clientStream) CloseSend() error {
	stream.call.sendThrough(&stream.call.requests, nil, io.EOF)
	return nil
}

func (stream *clientStream) RecvMsg(response any) error {
	return stream.call.responses.receiveMessage(stream.context, response)
}

type serverStream struct {
	grpc.ServerStream
	call    *call
	context context.Context
}

func (stream *serverStream) Context() context.Context { return stream.context }

func (stream *serverStream) SendMsg(response any) error {
	stream.call.world.countResponse(response)
	stream.call.sendThrough(&stream.call.responses, encodeMessage(response), nil)
	return status.FromContextError(stream.context.Err()).Err()
}

func (stream *serverStream) RecvMsg(request any) error {
	stream.call.request = request
	return stream.call.requests.receiveMessage(stream.context, request)
}
