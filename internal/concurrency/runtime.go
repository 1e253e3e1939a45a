// Package concurrency abstracts the clock, randomness, goroutines and blocking, so that the same
// code runs on the Go runtime and under a deterministic cooperative scheduler.
//
// Code that a simulation drives obeys these rules:
//   - It starts goroutines only with Runtime.Go and blocks only in Event.Wait or in an injected
//     transport. It uses no channel, select, timer or sync.WaitGroup.
//   - It holds no sync.Mutex while it blocks.
//   - Its behaviour does not depend on map iteration order.
package concurrency

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"rangefill/internal/faults"
)

// Runtime supplies time, randomness and scheduling. It is safe for concurrent use.
type Runtime interface {
	Now() time.Time
	// Uint64 returns a random number; a Runtime is a rand.Source.
	Uint64() uint64
	Go(task func())
	NewEvent() Event
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
}

// Event is a one-time signal.
type Event interface {
	// Set wakes all current and future waiters. Further calls have no effect.
	Set()
	// Wait returns nil once the event is set, or ctx.Err().
	Wait(ctx context.Context) error
}

// System is the Runtime of a real process.
var System Runtime = systemRuntime{}

type systemRuntime struct{}

func (systemRuntime) Now() time.Time  { return faults.SkewTime(time.Now()) }
func (systemRuntime) Uint64() uint64  { return rand.Uint64() }
func (systemRuntime) Go(task func())  { go task() }
func (systemRuntime) NewEvent() Event { return &systemEvent{done: make(chan struct{})} }

func (systemRuntime) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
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
