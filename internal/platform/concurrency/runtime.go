// Package concurrency abstracts the clock, randomness, goroutines and blocking, so that the same
// code runs on the Go runtime and under a deterministic cooperative scheduler.
//
// Code that a simulation drives obeys these rules:
//   - It starts goroutines only with Runtime.Go and blocks only in the types of this package or in an
//     injected transport. It uses no channel, select, time.Timer or sync.WaitGroup.
//   - It holds no sync.Mutex while it blocks.
//   - Its behaviour does not depend on map iteration order.
package concurrency

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"rangefill/internal/platform/faults"
)

// Runtime supplies time, randomness and scheduling. It is safe for concurrent use.
type Runtime interface {
	// Now returns the wall time, which may jump.
	Now() time.Time
	// GetUptime returns the monotonic time since the start of the process.
	GetUptime() time.Duration
	// Uint64 returns a random number; a Runtime is a rand.Source.
	Uint64() uint64
	Go(task func())
	NewEvent() Event
	NewSignal() Signal
	// AfterFunc starts task, as Go does, after delay.
	AfterFunc(delay time.Duration, task func()) Timer
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
}

// Event is a one-time signal.
type Event interface {
	// Set wakes all current and future waiters. Further calls have no effect.
	Set()
	// Wait returns nil once the event is set, or ctx.Err().
	Wait(ctx context.Context) error
}

// Signal is a repeatable notification. Notifications that no waiter has consumed collapse into one.
type Signal interface {
	// Notify never blocks.
	Notify()
	// Wait consumes a notification and returns nil, or returns ctx.Err().
	Wait(ctx context.Context) error
}

// Timer has the methods of the time.Timer that time.AfterFunc returns.
type Timer interface {
	Reset(delay time.Duration) (wasActive bool)
	Stop() (wasActive bool)
}

// System is the Runtime of a real process.
var System Runtime = systemRuntime{}

type systemRuntime struct{}

func (systemRuntime) Now() time.Time  { return faults.SkewTime(time.Now()) }
func (systemRuntime) Uint64() uint64  { return rand.Uint64() }
func (systemRuntime) Go(task func())  { go task() }
func (systemRuntime) NewEvent() Event { return &systemEvent{done: make(chan struct{})} }

func (systemRuntime) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout < minLazyTimeout {
		return context.WithTimeout(ctx, timeout)
	}
	lazy := &lazyTimeout{parent: ctx, deadline: time.Now().Add(timeout)}
	return lazy, lazy.cancelContext
}

func (systemRuntime) GetUptime() time.Duration { return time.Since(processStartTime) }
func (systemRuntime) NewSignal() Signal        { return make(systemSignal, 1) }

func (systemRuntime) AfterFunc(delay time.Duration, task func()) Timer {
	return time.AfterFunc(delay, task)
}

type systemSignal chan struct{}

func (signal systemSignal) Notify() {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (signal systemSignal) Wait(ctx context.Context) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type systemEvent struct {
	once sync.Once
	done chan struct{}
}

func (event *systemEvent) Set() {
	event.once.Do(func() { close(event.done) })
}

func (event *systemEvent) Wait(ctx context.Context) error {
	select {
	case <-event.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Sleep waits for duration. It returns ctx.Err().
func Sleep(ctx context.Context, runtime Runtime, duration time.Duration) error {
	sleepContext, cancel := runtime.WithTimeout(ctx, duration)
	defer cancel()
	_ = runtime.NewEvent().Wait(sleepContext)
	return ctx.Err()
}
