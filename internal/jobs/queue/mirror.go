package queue

import (
	"context"
	"log/slog"
	"strconv"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// Mirror is a decoded copy of the queue that follows etcd. It is a consistent snapshot that may lag.
// Its Condition guards the state and is broadcast at every change.
type Mirror struct {
	*concurrency.Condition
	runtime concurrency.Runtime
	store   metakv.Store
	logger  *slog.Logger

	state                           *State
	isQueueLoaded, isRowLimitLoaded bool
}

// NewMirror returns an empty mirror; Run fills it.
func NewMirror(runtime concurrency.Runtime, store metakv.Store, logger *slog.Logger) *Mirror {
	return &Mirror{Condition: concurrency.NewCondition(runtime), runtime: runtime, store: store, logger: logger, state: newState()}
}

// GetState returns the current state. The caller holds the mutex while it uses the result.
func (mirror *Mirror) GetState() *State { return mirror.state }

// Run keeps the mirror current until ctx ends.
func (mirror *Mirror) Run(ctx context.Context) {
	group, ctx := concurrency.NewGroup(ctx, mirror.runtime, 0)
	group.Go(func() error {
		metakv.NewMirror(mirror.runtime, mirror.store, rowLimitKey, mirror.applyRowLimit).Run(ctx)
		return nil
	})
	metakv.NewMirror(mirror.runtime, mirror.store, rootPrefix, mirror.applyChanges).Run(ctx)
	_ = group.Wait()
}

func (mirror *Mirror) applyChanges(changes []metakv.Entry) {
	mirror.Lock()
	defer mirror.Unlock()
	for _, change := range changes {
		if err := mirror.state.applyEntry(change); err != nil {
			mirror.logger.Error("the job queue has an invalid record", "error", err)
		}
		mirror.state.Revision = max(mirror.state.Revision, change.ModRevision)
	}
	mirror.isQueueLoaded = true
	mirror.state.Version++
	mirror.Broadcast()
}

func (mirror *Mirror) applyRowLimit(changes []metakv.Entry) {
	mirror.Lock()
	defer mirror.Unlock()
	for _, change := range changes {
		if change.Key == rowLimitKey {
			// A deleted key has no value, which means no limit.
			mirror.state.RowLimit, _ = strconv.ParseUint(string(change.Value), 10, 64)
		}
	}
	mirror.isRowLimitLoaded = true
	mirror.state.Version++
	mirror.Broadcast()
}

// WaitForState waits until the mirror is loaded and isSatisfied, which runs under the mutex, is true.
func (mirror *Mirror) WaitForState(ctx context.Context, isSatisfied func(state *State) bool) error {
	mirror.Lock()
	defer mirror.Unlock()
	return mirror.WaitUntil(ctx, func() bool { return mirror.isQueueLoaded && mirror.isRowLimitLoaded && isSatisfied(mirror.state) })
}

// ReadState calls read under the mutex.
func (mirror *Mirror) ReadState(read func(state *State)) {
	mirror.Lock()
	defer mirror.Unlock()
	read(mirror.state)
}
