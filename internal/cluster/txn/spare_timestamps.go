package txn

// A speculative transaction that locks keys needs a start timestamp, but reads nothing at it. Any timestamp will do that
// names no other transaction and follows the version that it has read. An older one can only add conflicts.

import (
	"context"
	"sync"
	"time"

	"rangefill/internal/platform/faults"
)

const (
	// maxSpareAge bounds by how much a spare timestamp shortens lockTTL.
	maxSpareAge   = 250 * time.Millisecond
	maxSpareCount = 1024
)

type spareTimestamp struct {
	identity
	issueUptime time.Duration
}

// spareTimestamps is a stack of commit timestamps that have not served as start timestamps.
type spareTimestamps struct {
	mutex sync.Mutex
	stack []spareTimestamp
}

func (spares *spareTimestamps) addTimestamp(spare spareTimestamp) {
	spares.mutex.Lock()
	defer spares.mutex.Unlock()
	if len(spares.stack) == maxSpareCount {
		spares.stack = append(spares.stack[:0], spares.stack[maxSpareCount/2:]...)
	}
	spares.stack = append(spares.stack, spare)
}

// takeTimestamp removes the newest timestamp, if it is at least minTimestamp and not older than maxSpareAge.
func (spares *spareTimestamps) takeTimestamp(minTimestamp uint64, uptime time.Duration) (_ identity, isFound bool) {
	spares.mutex.Lock()
	defer spares.mutex.Unlock()
	last := len(spares.stack) - 1
	if last < 0 || spares.stack[last].timestamp < minTimestamp || uptime-spares.stack[last].issueUptime > maxSpareAge {
		return identity{}, false
	}
	spare := spares.stack[last]
	if !faults.IsDisabled(faults.SpareRemoval) {
		spares.stack = spares.stack[:last]
	}
	return spare.identity, true
}

// takeStartTimestamp ends the speculation state, and waits for the oracle only if no issued timestamp will do.
func (transaction *Transaction) takeStartTimestamp(ctx context.Context, state *speculation) error {
	client := transaction.client
	if state.earlyIdentity.timestamp != 0 {
		transaction.setIdentity(state.earlyIdentity)
		return nil
	}
	if requested, isUsable := state.getEarlyTimestamp(ctx); isUsable {
		issued, err := client.receiveIdentity(ctx, requested.waitForTimestamp)
		if err == nil {
			transaction.setIdentity(issued)
		}
		return err
	}
	if transaction.isRetryable && transaction.retry.sequence == 0 {
		if spare, isFound := client.spares.takeTimestamp(state.conflictTimestamp, client.runtime.GetUptime()); isFound {
			transaction.setIdentity(spare)
			transaction.hasSpareIdentity = true
			return nil
		}
	}
	if err := transaction.takeSnapshot(ctx); err != nil {
		return err
	}
	return state.checkSnapshot(transaction.identity.timestamp)
}
