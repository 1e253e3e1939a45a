package kvclient

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	initialWindowSize = 32
	minWindowSize     = 4
	// A refusal shrinks a window by 1 and a commit grows a full one by windowGrowth, so that is
	// the number of refusals per commit of a saturated range.
	windowGrowth = 0.125
	// A window ends windowLifetime after its last refusal, even if commits that wait for another range fill it.
	windowLifetime = time.Second
)

// commitWindows limits this client's concurrent commits in each range that has recently been
// overloaded. The other commits wait in order, with no lock, timestamp or request. Retries alone
// would spend the range's capacity on refusals, and serve the newest statement first.
type commitWindows struct {
	runtime concurrency.Runtime
	// hasWindows saves the usual commit the mutex.
	hasWindows atomic.Bool

	mutex sync.Mutex
	// windows are in the order of their creation, in which commits enter them. That prevents deadlock.
	windows []*commitWindow
}

type commitWindow struct {
	descriptor   *pb.RangeDescriptor
	refusalTime  time.Time
	size         float64
	runningCount int
	waiters      []concurrency.Event
}

// recordRefusal notes that a range has refused a request as OVERLOADED.
func (set *commitWindows) recordRefusal(descriptor *pb.RangeDescriptor) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	index := slices.IndexFunc(set.windows, func(window *commitWindow) bool { return window.descriptor.RangeId == descriptor.RangeId })
	if index < 0 {
		index, set.windows = len(set.windows), append(set.windows, &commitWindow{size: initialWindowSize})
		set.hasWindows.Store(true)
	}
	window := set.windows[index]
	window.descriptor, window.refusalTime, window.size = descriptor, set.runtime.Now(), max(window.size-1, minWindowSize)
}

func (set *commitWindows) dropExpiredLocked() {
	now := set.runtime.Now()
	set.windows = slices.DeleteFunc(set.windows, func(window *commitWindow) bool {
		if isRecent(now, window.refusalTime, windowLifetime) {
			return false
		}
		window.size = math.MaxInt32
		window.admitWaiters()
		return true
	})
	set.hasWindows.Store(len(set.windows) > 0)
}

func (window *commitWindow) admitWaiters() {
	for ; len(window.waiters) > 0 && window.runningCount < int(window.size); window.waiters = window.waiters[1:] {
		window.runningCount++
		window.waiters[0].Set()
	}
}

// findWindows returns the windows of the ranges that hold any of sortedKeys.
func (set *commitWindows) findWindows(sortedKeys [][]byte) (found []*commitWindow) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.dropExpiredLocked()
	for _, window := range set.windows {
		span := window.descriptor.Span
		if index, _ := slices.BinarySearchFunc(sortedKeys, span.StartKey, bytes.Compare); index < len(sortedKeys) && span.ContainsKey(sortedKeys[index]) {
			found = append(found, window)
		}
	}
	return found
}

func (set *commitWindows) enterWindow(ctx context.Context, window *commitWindow, timeout time.Duration) error {
	set.mutex.Lock()
	if len(window.waiters) == 0 && window.runningCount < int(window.size) {
		window.runningCount++
		set.mutex.Unlock()
		return nil
	}
	admitted, rangeID := set.runtime.NewEvent(), window.descriptor.RangeId
	window.waiters = append(window.waiters, admitted)
	set.mutex.Unlock()
	ctx, cancel := set.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		waitContext, cancelWait := set.runtime.WithTimeout(ctx, windowLifetime)
		err := admitted.Wait(waitContext)
		if cancelWait(); err == nil {
			return nil
		}
		set.mutex.Lock()
		set.dropExpiredLocked()
		set.mutex.Unlock()
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	index := slices.Index(window.waiters, admitted)
	if index < 0 {
		return nil
	}
	window.waiters = slices.Delete(window.waiters, index, index+1)
	return fmt.Errorf("waiting to write to the overloaded range_id=%d: %w", rangeID, ctx.Err())
}

func (set *commitWindows) leaveWindows(windows []*commitWindow) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, window := range windows {
		if window.runningCount--; len(window.waiters) > 0 {
			window.size += windowGrowth
		}
		window.admitWaiters()
	}
}

// AdmitCommit waits until the overloaded ranges among those of sortedKeys have room for another
// commit, for up to timeout each. The caller holds no lock, and calls finish after the commit.
func (client *Client) AdmitCommit(ctx context.Context, sortedKeys [][]byte, timeout time.Duration) (finish func(), err error) {
	set := &client.commitWindows
	if !set.hasWindows.Load() {
		return func() {}, nil
	}
	windows := set.findWindows(sortedKeys)
	for index, window := range windows {
		if err := set.enterWindow(ctx, window, timeout); err != nil {
			set.leaveWindows(windows[:index])
			return nil, err
		}
	}
	return func() { set.leaveWindows(windows) }, nil
}
