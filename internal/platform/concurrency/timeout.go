package concurrency

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A statement sets several long timeouts, and ends within milliseconds. Their timers and their
// registration with the parent were 7% of a gateway's CPU time, so they start only when Done is called.

const (
	minLazyTimeout = 250 * time.Millisecond
	// coarseTickInterval bounds the delay with which Receive notices the end of a context.
	coarseTickInterval = 50 * time.Millisecond
)

// lazyTimeout is context.WithDeadline, which it calls on demand.
type lazyTimeout struct {
	parent   context.Context //nolint:containedctx // This is a context.
	deadline time.Time

	mutex       sync.Mutex
	isCancelled bool
	started     context.Context //nolint:containedctx // This is a context.
	stop        context.CancelFunc
}

// getStarted returns nil if the context has neither started nor ended, unless isRequired is set.
func (ctx *lazyTimeout) getStarted(isRequired bool) context.Context {
	ctx.mutex.Lock()
	defer ctx.mutex.Unlock()
	if ctx.started == nil && (isRequired || ctx.isCancelled) {
		if ctx.isCancelled {
			ctx.started, ctx.stop = context.WithCancel(ctx.parent)
			ctx.stop()
		} else {
			ctx.started, ctx.stop = context.WithDeadline(ctx.parent, ctx.deadline)
		}
	}
	return ctx.started
}

func (ctx *lazyTimeout) cancelContext() {
	ctx.mutex.Lock()
	defer ctx.mutex.Unlock()
	if ctx.isCancelled = true; ctx.stop != nil {
		ctx.stop()
	}
}

func (ctx *lazyTimeout) Done() <-chan struct{} { return ctx.getStarted(true).Done() }

func (ctx *lazyTimeout) Err() error {
	if started := ctx.getStarted(ctx.parent.Err() != nil || time.Until(ctx.deadline) <= 0); started != nil {
		return started.Err()
	}
	return nil
}

func (ctx *lazyTimeout) Value(key any) any {
	return cmp.Or(ctx.getStarted(false), ctx.parent).Value(key)
}

func (ctx *lazyTimeout) Deadline() (time.Time, bool) {
	if deadline, isSet := ctx.parent.Deadline(); isSet && deadline.Before(ctx.deadline) {
		return deadline, true
	}
	return ctx.deadline, true
}

// coarseTick is closed within coarseTickInterval. It is nil while nobody waits.
var coarseTick atomic.Pointer[chan struct{}]

func getCoarseTick() <-chan struct{} {
	if tick := coarseTick.Load(); tick != nil {
		return *tick
	}
	tick := make(chan struct{})
	coarseTick.Store(&tick)
	time.AfterFunc(coarseTickInterval, func() {
		coarseTick.CompareAndSwap(&tick, nil)
		close(tick)
	})
	return tick
}

// Receive waits for a value or for the end of ctx, which it may notice coarseTickInterval late. A short
// wait usually starts no timer. It is for transports, which a simulation replaces.
func Receive[Value any](ctx context.Context, values <-chan Value) (value Value, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-getCoarseTick():
	}
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// WaitBriefly is the first step of Receive, and reports whether done is closed.
func WaitBriefly(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-getCoarseTick():
		return false
	}
}
