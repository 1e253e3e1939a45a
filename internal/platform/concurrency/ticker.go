package concurrency

import (
	"context"
	"time"
)

var processStartTime = time.Now()

// GetTickDelay returns the time until the next multiple of interval since the start of the process.
// The periodic tasks that use it share their wakeups, which are most of an idle process's CPU time.
// Intervals should be multiples of 100 ms.
func GetTickDelay(interval time.Duration) time.Duration {
	return interval - time.Since(processStartTime)%interval
}

// SleepUntilTick sleeps until the uptime of runtime is the next multiple of interval. It returns ctx.Err().
func SleepUntilTick(ctx context.Context, runtime Runtime, interval time.Duration) error {
	return Sleep(ctx, runtime, interval-runtime.GetUptime()%interval)
}

// GetMonotonicTime is time.Now on any Runtime, for measuring durations.
func GetMonotonicTime(runtime Runtime) time.Time {
	return processStartTime.Add(runtime.GetUptime())
}

// GetElapsedTime is time.Since for a result of GetMonotonicTime.
func GetElapsedTime(runtime Runtime, startTime time.Time) time.Duration {
	return GetMonotonicTime(runtime).Sub(startTime)
}
