package simulation

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
)

const (
	// maxLongDelay exceeds a lease and a whole build, so a request can arrive after either.
	maxLongDelay = 12 * time.Second
	// connectionTimeout is the time after which the production transport resets a silent connection.
	connectionTimeout = 3500 * time.Millisecond
)

var (
	errConnectionRefused = status.Error(codes.Unavailable, "connection refused")
	errConnectionReset   = status.Error(codes.Unavailable, "connection reset")
)

// link is one direction between two nodes.
type link struct{ sender, receiver string }

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

func encodeMessage(value any) []byte { return mustSucceed(value.(message).MarshalVT()) }

func decodeMessage[Message message](data []byte, decoded Message) Message {
	return mustSucceed(decoded, decoded.UnmarshalVT(data))
}

// drawDelay returns the time that one message takes.
func (world *world) drawDelay() time.Duration {
	if world.drawFault(world.config.LongDelayProbability) {
		return world.drawDuration(0, maxLongDelay)
	}
	return world.drawDuration(200*time.Microsecond, 4*time.Millisecond)
}

// drawLoss decides whether a message that is sent now is lost.
func (world *world) drawLoss(sender *process, receiver string) bool {
	return sender.isCrashed || world.blockedLinks[link{sender.name, receiver}] > 0 || world.drawFault(world.config.LossProbability)
}

// sendDatagram calls deliver, which must not block, after a delay, or twice, or never.
func (world *world) sendDatagram(sender *process, receiver string, deliver func()) {
	if world.drawLoss(sender, receiver) {
		return
	}
	world.callAfter(world.drawDelay(), deliver)
	if world.drawFault(world.config.DuplicateProbability) {
		world.callAfter(world.drawScaledDuration(maxLongDelay), deliver)
	}
}

// listener is the port of a process, for as long as it accepts requests.
type listener struct {
	process *process
	// context ends when the listener closes.
	context  context.Context
	handlers *concurrency.WaitGroup
	methods  map[string]func(*serverStream) error
	// openCalls are reset when the listener closes.
	openCalls []*call
	// store is nil for a meta node.
	store *storeProcess
}

func newListener(ctx context.Context, owner *process) *listener {
	return &listener{process: owner, context: ctx, handlers: concurrency.NewWaitGroup(owner), methods: map[string]func(*serverStream) error{}}
}

func (listener *listener) isOpen() bool {
	return listener != nil && !listener.process.isCrashed && listener.context.Err() == nil
}

// serveRequests returns once the listener's context and all of its handlers have ended.
func (world *world) serveRequests(opened *listener) {
	if opened.isOpen() {
		world.listeners[opened.process.name] = opened
	}
	_ = opened.process.NewEvent().Wait(opened.context)
	opened.resetCalls()
	opened.handlers.Wait()
}

func (listener *listener) resetCalls() {
	for _, open := range listener.openCalls {
		open.resetAfter(open.world.drawScaledDuration(connectionTimeout))
	}
}
