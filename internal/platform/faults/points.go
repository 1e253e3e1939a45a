//go:build faultinject

package faults

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

var disabledSafeguards sync.Map

// IsDisabled reports whether a test has removed the safeguard.
func IsDisabled(safeguard Safeguard) bool {
	_, isDisabled := disabledSafeguards.Load(safeguard)
	return isDisabled
}

// DisableSafeguard removes a safeguard from this process until restore is called.
func DisableSafeguard(safeguard Safeguard) (restore func()) {
	disabledSafeguards.Store(safeguard, true)
	return func() { disabledSafeguards.Delete(safeguard) }
}

type pointRegistry struct {
	mutex      sync.Mutex
	triggers   []Trigger
	matchCount []int
	replaced   chan struct{}
	statistics map[string]PointStatistics
}

var points = pointRegistry{replaced: make(chan struct{}), statistics: map[string]PointStatistics{}}

// SetTriggers replaces the triggers of this process and resumes every paused goroutine.
func SetTriggers(triggers []Trigger) {
	points.mutex.Lock()
	defer points.mutex.Unlock()
	close(points.replaced)
	points.triggers, points.matchCount, points.replaced = triggers, make([]int, len(triggers)), make(chan struct{})
}

// GetPointStatistics returns the counters of every point that this process has reached.
func GetPointStatistics() map[string]PointStatistics {
	points.mutex.Lock()
	defer points.mutex.Unlock()
	return maps.Clone(points.statistics)
}

// recordVisit returns the trigger that is due, or the zero Trigger.
func (registry *pointRegistry) recordVisit(point string) (due Trigger, replaced <-chan struct{}) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	statistics := registry.statistics[point]
	statistics.VisitCount++
	for index, trigger := range registry.triggers {
		if !strings.HasPrefix(point, trigger.Point) {
			continue
		}
		registry.matchCount[index]++
		ordinal := registry.matchCount[index] - trigger.SkipCount
		if ordinal > 0 && (trigger.MaxCount == 0 || ordinal <= trigger.MaxCount) {
			statistics.ActionCount++
			due = trigger
			break
		}
	}
	registry.statistics[point] = statistics
	return due, registry.replaced
}

// Reach marks a named point, at which a test can pause, crash, panic or return an error.
func Reach(ctx context.Context, point string) error {
	trigger, replaced := points.recordVisit(point)
	if trigger.Action == "" {
		return nil
	}
	if trigger.Action != ActionSleep {
		slog.Info("fault point triggered", "point", point, "action", trigger.Action)
	}
	switch trigger.Action {
	case ActionPause:
		<-replaced
	case ActionSleep:
		select {
		case <-time.After(trigger.Duration):
		case <-ctx.Done():
		}
	case ActionStop:
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		// The signal is asynchronous: this goroutine must not pass the point before it arrives.
		time.Sleep(20 * time.Millisecond)
	case ActionCrash:
		simulatePowerLoss()
	case ActionError:
		return fmt.Errorf("injected error at point %q", point)
	case ActionCancel:
		return fmt.Errorf("injected cancellation at point %q: %w", point, context.Canceled)
	default:
		panic(fmt.Sprintf("injected action %q at point %q", trigger.Action, point))
	}
	return nil
}
