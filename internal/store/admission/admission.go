// Package admission runs background work (builds, bulk loads, garbage collection) below foreground
// requests.
//
// Background work runs in short units that each hold a slot. The controller adapts the number of
// slots, which may be fractional, to the latency of foreground requests.
//
// Invariants:
//   - Foreground requests never wait here.
//   - No unit waits longer than maxWaitDuration, so every background request progresses.
//   - Without foreground requests the budget is maxBudget.
package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/concurrency"
)

const (
	windowDuration = 100 * time.Millisecond
	// maxIdleDuration bounds the pause after one unit, which may have been slow for other reasons.
	maxIdleDuration = 250 * time.Millisecond
	// Timers fire up to 2 ms late, which is longer than most pauses.
	maxOversleptDuration = 2 * time.Millisecond
	// maxWaitDuration is below the clients' timeouts. Otherwise a long queue would look like a hung
	// store, and they would discard and repeat work.
	maxWaitDuration = 500 * time.Millisecond
)

var (
	shareGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_store_build_share",
		Help: "Share of the full budget that background work may use, from 0 to 1.",
	})
	waitSeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_store_admission_wait_seconds_total",
		Help: "Time that background work waited for admission.",
	})
)

// Class groups foreground requests of similar latency.
type Class int

// The classes of foreground requests.
const (
	ClassRead Class = iota
	ClassWrite
	classCount
)

// Controller admits background work. It is safe for concurrent use.
type Controller struct {
	runtime   concurrency.Runtime
	latencies [classCount]recorder

	mutex  sync.Mutex
	policy policy
	// waiters is a FIFO queue. Setting an event passes a slot to its waiter.
	waiters      []concurrency.Event
	runningCount int
	// heldCount also includes the slots that are idle after a unit.
	heldCount    int
	busyDuration time.Duration
	busySince    time.Time
	hasWaited    bool
	// oversleptDuration is by how much timers fired late, which shortens the next pauses.
	oversleptDuration time.Duration
}

// NewController returns a controller with the full budget. Run adapts it.
func NewController(runtime concurrency.Runtime) *Controller {
	return &Controller{runtime: runtime, policy: newPolicy()}
}

// RecordLatency records the service time of one foreground request.
func (controller *Controller) RecordLatency(class Class, latency time.Duration) {
	controller.latencies[class].recordLatency(latency)
}

// RunUnit waits for a slot and runs unit, which should take a few milliseconds and must not wait
// for the network or call RunUnit. It returns unit's error or ctx.Err().
func (controller *Controller) RunUnit(ctx context.Context, unit func() error) error {
	if err := controller.acquireSlot(ctx); err != nil {
		return err
	}
	start := concurrency.GetMonotonicTime(controller.runtime)
	controller.mutex.Lock()
	controller.changeRunningCount(start, 1)
	controller.mutex.Unlock()
	defer controller.finishUnit(start)
	return unit()
}

// WaitForTurn admits work that mostly waits, such as a proposal or a group commit, and charges it
// as a unit of the given cost. The work itself holds no slot. It returns nil or ctx.Err().
func (controller *Controller) WaitForTurn(ctx context.Context, cost time.Duration) error {
	if err := controller.acquireSlot(ctx); err != nil {
		return err
	}
	controller.mutex.Lock()
	controller.busyDuration += cost
	budget := controller.policy.budget
	controller.mutex.Unlock()
	if budget == maxBudget {
		cost = 0
	}
	controller.releaseSlotAfter(scaleToBudget(cost, budget))
	return nil
}

// scaleToBudget returns how long a unit holds its slot, so that the slots' duty cycle equals budget.
func scaleToBudget(busyDuration time.Duration, budget float64) time.Duration {
	return time.Duration(float64(busyDuration) * (math.Ceil(budget) / budget))
}

func (controller *Controller) acquireSlot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	granted := controller.runtime.NewEvent()
	controller.mutex.Lock()
	controller.waiters = append(controller.waiters, granted)
	controller.grantSlots()
	isQueued := len(controller.waiters) > 0
	controller.hasWaited = controller.hasWaited || isQueued
	controller.mutex.Unlock()
	if !isQueued {
		return nil
	}
	start := concurrency.GetMonotonicTime(controller.runtime)
	defer func() { waitSeconds.Add(concurrency.GetElapsedTime(controller.runtime, start).Seconds()) }()
	waitContext, cancel := controller.runtime.WithTimeout(ctx, maxWaitDuration)
	defer cancel()
	if granted.Wait(waitContext) == nil {
		return nil
	}
	controller.forceGrant(granted)
	err := ctx.Err()
	if err != nil {
		controller.releaseSlot()
	}
	return err
}

// forceGrant gives a waiter a slot beyond the budget, unless it already has one.
func (controller *Controller) forceGrant(granted concurrency.Event) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if index := slices.Index(controller.waiters, granted); index >= 0 {
		controller.waiters = slices.Delete(controller.waiters, index, index+1)
		controller.heldCount++
	}
}

func (controller *Controller) finishUnit(start time.Time) {
	now := concurrency.GetMonotonicTime(controller.runtime)
	controller.mutex.Lock()
	controller.changeRunningCount(now, -1)
	budget := controller.policy.budget
	controller.mutex.Unlock()
	controller.releaseSlotAfter(scaleToBudget(now.Sub(start), budget) - now.Sub(start))
}

func (controller *Controller) releaseSlotAfter(idleDuration time.Duration) {
	controller.mutex.Lock()
	credit := min(controller.oversleptDuration, max(idleDuration, 0))
	controller.oversleptDuration -= credit
	controller.mutex.Unlock()
	if idleDuration = min(idleDuration-credit, maxIdleDuration); idleDuration <= 0 {
		controller.releaseSlot()
		return
	}
	deadline := concurrency.GetMonotonicTime(controller.runtime).Add(idleDuration)
	controller.runtime.AfterFunc(idleDuration, func() {
		controller.mutex.Lock()
		controller.oversleptDuration = min(controller.oversleptDuration+concurrency.GetElapsedTime(controller.runtime, deadline), maxOversleptDuration)
		controller.mutex.Unlock()
		controller.releaseSlot()
	})
}

func (controller *Controller) releaseSlot() {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.heldCount--
	controller.grantSlots()
}

func (controller *Controller) grantSlots() {
	for len(controller.waiters) > 0 && float64(controller.heldCount) < controller.policy.budget {
		controller.waiters[0].Set()
		controller.waiters = controller.waiters[1:]
		controller.heldCount++
	}
}

func (controller *Controller) changeRunningCount(now time.Time, change int) {
	if now.After(controller.busySince) {
		if controller.runningCount > 0 {
			controller.busyDuration += now.Sub(controller.busySince) * time.Duration(controller.runningCount)
		}
		controller.busySince = now
	}
	controller.runningCount += change
}

// Run adapts the budget until ctx ends.
func (controller *Controller) Run(ctx context.Context) {
	windowStart := concurrency.GetMonotonicTime(controller.runtime)
	for concurrency.SleepUntilTick(ctx, controller.runtime, windowDuration) == nil {
		now := concurrency.GetMonotonicTime(controller.runtime)
		controller.closeWindow(now, now.Sub(windowStart))
		windowStart = now
	}
}

func (controller *Controller) closeWindow(now time.Time, duration time.Duration) {
	var observed window
	for class := range observed.latencies {
		controller.latencies[class].drainCounts(&observed.latencies[class])
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.changeRunningCount(now, 0)
	observed.usage = controller.busyDuration.Seconds() / duration.Seconds()
	observed.isLimited = controller.hasWaited
	controller.policy.applyWindow(&observed)
	shareGauge.Set(controller.policy.budget / maxBudget)
	controller.busyDuration, controller.hasWaited = 0, len(controller.waiters) > 0
	controller.grantSlots()
}

// SetMedianShare records the median share of the stores that are pacing, or 0 if it is unknown.
func (controller *Controller) SetMedianShare(share float64) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.policy.medianBudget = share * maxBudget
}

// IsPacing reports whether foreground latency limits background work.
func (controller *Controller) IsPacing() bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	return controller.policy.budget < maxBudget
}

// GetStatistics returns the share of the full budget, and the recent p99 latency of foreground requests.
func (controller *Controller) GetStatistics() (buildShare float64, foregroundP99 time.Duration) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	return controller.policy.budget / maxBudget, controller.policy.recent.getP99()
}
