package admission

import (
	"context"
	"math"
	"rangefill/internal/platform/threads"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/platform/concurrency"
)

const (
	// maxIdleDuration bounds the pause after one unit, which may have been slow for other reasons.
	maxIdleDuration = 250 * time.Millisecond
	// Timers fire up to 2 ms late, which is longer than most pauses.
	maxOversleptDuration = 2 * time.Millisecond
	// maxWaitDuration is below the clients' timeouts. Otherwise a long queue would look like a hung
	// store, and they would discard and repeat work.
	maxWaitDuration = 500 * time.Millisecond
)

var waitSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_store_admission_wait_seconds_total",
	Help: "Time that background work waited for admission.",
})

// Limiter keeps the mean number of running units within a budget. It is safe for concurrent use.
type Limiter struct {
	runtime concurrency.Runtime
	// demand is notified by every request for a slot.
	demand concurrency.Signal

	mutex sync.Mutex
	// budget keeps its last positive value while isPaused.
	budget   pacing.Budget
	isPaused bool
	// waiters is a FIFO queue. Setting an event passes a slot to its waiter.
	waiters []concurrency.Event
	// heldCount includes the slots that are idle after a unit.
	heldCount         int
	lastRequestUptime time.Duration
	// oversleptDuration is by how much timers fired late, which shortens the next pauses.
	oversleptDuration time.Duration
}

func newLimiter(runtime concurrency.Runtime) *Limiter {
	return &Limiter{runtime: runtime, demand: runtime.NewSignal(), budget: pacing.Unlimited}
}

func (limiter *Limiter) setBudget(budget pacing.Budget) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.isPaused = budget == pacing.Paused; !limiter.isPaused {
		limiter.budget = budget
	}
	limiter.grantSlots()
}

func (limiter *Limiter) getBudget() pacing.Budget {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.budget
}

// getIdleDuration returns the time since the last request for a slot, or 0 if one is waiting.
func (limiter *Limiter) getIdleDuration() time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if len(limiter.waiters) > 0 {
		return 0
	}
	return limiter.runtime.GetUptime() - limiter.lastRequestUptime
}

// RunUnit waits for a slot and runs unit, which should take a few milliseconds and must not wait
// for the network or call RunUnit. It returns unit's error or ctx.Err().
func (limiter *Limiter) RunUnit(ctx context.Context, unit func() error) error {
	if err := limiter.acquireSlot(ctx); err != nil {
		return err
	}
	defer threads.YieldCore()
	return limiter.runInSlot(unit)
}

// runInSlot follows acquireSlot.
func (limiter *Limiter) runInSlot(unit func() error) error {
	startUptime := limiter.runtime.GetUptime()
	defer func() {
		busyDuration := limiter.runtime.GetUptime() - startUptime
		limiter.releaseSlotAfter(scaleToBudget(busyDuration, limiter.getBudget()) - busyDuration)
	}()
	return unit()
}

// WaitForAdmission admits work that mostly waits, such as a proposal or a group commit, and charges it
// as a unit of the given cost. The work itself holds no slot. It returns nil or ctx.Err().
func (limiter *Limiter) WaitForAdmission(ctx context.Context, cost time.Duration) error {
	if err := limiter.acquireSlot(ctx); err != nil {
		return err
	}
	budget := limiter.getBudget()
	if budget == pacing.Unlimited {
		cost = 0
	}
	limiter.releaseSlotAfter(scaleToBudget(cost, budget))
	return nil
}

// scaleToBudget returns how long a unit holds its slot, so that the slots' duty cycle equals budget.
func scaleToBudget(busyDuration time.Duration, budget pacing.Budget) time.Duration {
	return time.Duration(float64(busyDuration) * math.Ceil(float64(budget)) / float64(budget))
}

func (limiter *Limiter) acquireSlot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	granted := limiter.runtime.NewEvent()
	limiter.mutex.Lock()
	limiter.waiters = append(limiter.waiters, granted)
	limiter.grantSlots()
	isQueued := len(limiter.waiters) > 0
	limiter.lastRequestUptime = limiter.runtime.GetUptime()
	limiter.mutex.Unlock()
	limiter.demand.Notify()
	if !isQueued {
		return nil
	}
	start := concurrency.GetMonotonicTime(limiter.runtime)
	defer func() { waitSeconds.Add(concurrency.GetElapsedTime(limiter.runtime, start).Seconds()) }()
	waitContext, cancel := limiter.runtime.WithTimeout(ctx, maxWaitDuration)
	defer cancel()
	if granted.Wait(waitContext) == nil {
		return nil
	}
	limiter.forceGrant(granted)
	err := ctx.Err()
	if err != nil {
		limiter.releaseSlot()
	}
	return err
}

// forceGrant gives a waiter a slot beyond the budget, unless it already has one.
func (limiter *Limiter) forceGrant(granted concurrency.Event) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if index := slices.Index(limiter.waiters, granted); index >= 0 {
		limiter.waiters = slices.Delete(limiter.waiters, index, index+1)
		limiter.heldCount++
	}
}

func (limiter *Limiter) releaseSlotAfter(idleDuration time.Duration) {
	limiter.mutex.Lock()
	credit := min(limiter.oversleptDuration, max(idleDuration, 0))
	limiter.oversleptDuration -= credit
	limiter.mutex.Unlock()
	if idleDuration = min(idleDuration-credit, maxIdleDuration); idleDuration <= 0 {
		limiter.releaseSlot()
		return
	}
	deadline := concurrency.GetMonotonicTime(limiter.runtime).Add(idleDuration)
	limiter.runtime.AfterFunc(idleDuration, func() {
		limiter.mutex.Lock()
		limiter.oversleptDuration = min(limiter.oversleptDuration+concurrency.GetElapsedTime(limiter.runtime, deadline), maxOversleptDuration)
		limiter.mutex.Unlock()
		limiter.releaseSlot()
	})
}

func (limiter *Limiter) releaseSlot() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.heldCount--
	limiter.grantSlots()
}

func (limiter *Limiter) grantSlots() {
	for len(limiter.waiters) > 0 && !limiter.isPaused && pacing.Budget(limiter.heldCount) < limiter.budget {
		limiter.waiters[0].Set()
		limiter.waiters = limiter.waiters[1:]
		limiter.heldCount++
	}
}
