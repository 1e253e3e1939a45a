package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

// A callback that blocks, as on a hung disk, must hold neither the event loop nor its ticks.
func TestBlockedCallbackStopsNoOtherRequestAndNoTick(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	// With one voter, the iteration that starts a read also confirms it.
	cluster.changeRange(key, cluster.makeMove(1))
	count, leader := cluster.incrementCounter(key), cluster.getProcess(1).manager
	blocked, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	// Nobody calls ProcessEvents, so the standby goroutine finds the request.
	leader.StartRead(cluster.findRange(key).MakeHeader(), ReadFromLeader, timestampcache.UnknownScope, func(view *View, err error) {
		if err == nil {
			view.Close()
		}
		close(blocked)
		<-resume
	})
	<-blocked
	leader.events.postEvents(func() { leader.scheduler.remainingOffloadTicks = 2 })
	cluster.waitUntil("the ticks continue", func() (err error) {
		cluster.inspectStore(1, func(*Manager) {
			if leader.scheduler.remainingOffloadTicks > 0 {
				err = errors.New("fewer than two ticks have passed")
			}
		})
		return err
	})
	require.Equal(t, count+1, cluster.incrementCounter(key))
}

func TestSlowTasksMoveToWorkers(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	process, descriptor := cluster.getProcess(1), cluster.findRange(key)
	process.machine.applyDelay.Store(int64(testTickInterval))
	cluster.waitUntil("the leader offloads its tasks", func() (err error) {
		_, _ = awaitCallback(process.manager, func(finish func(*pb.KVResponse, error)) {
			process.manager.StartProposal(descriptor.MakeHeader(), makeIncrement(key), finish)
		})
		time.Sleep(testTickInterval)
		cluster.inspectStore(1, func(manager *Manager) {
			manager.scheduler.addTask(true, true, func() {})
			if len(manager.scheduler.takeInlineTasks(make([]func(), 0, maxInlineTaskCount))) > 0 {
				err = errors.New("a task runs inline")
			}
		})
		return err
	})
}
