package queue

import (
	"context"
	"maps"
	"sync"

	"rangefill/internal/platform/concurrency"
)

// JobCache holds one immutable value per unfinished job, for all subtasks and steps of a node. The zero value is empty.
type JobCache[Value any] struct {
	initialization sync.Once
	mutex          concurrency.Mutex
	values         map[uint64]Value
}

// GetValue calls load unless an earlier call for the job has succeeded.
func (cache *JobCache[Value]) GetValue(ctx context.Context, runtime concurrency.Runtime, mirror *Mirror, jobID uint64, load func() (Value, error)) (value Value, err error) {
	cache.initialization.Do(func() { cache.mutex, cache.values = concurrency.NewMutex(runtime), map[uint64]Value{} })
	if err := cache.mutex.LockUnlessCanceled(ctx); err != nil {
		return value, err
	}
	defer cache.mutex.Unlock()
	if value, isCached := cache.values[jobID]; isCached {
		return value, nil
	}
	mirror.ReadState(func(state *State) {
		maps.DeleteFunc(cache.values, func(jobID uint64, _ Value) bool { return state.GetJob(jobID) == nil })
	})
	if value, err = load(); err == nil {
		cache.values[jobID] = value
	}
	return value, err
}
