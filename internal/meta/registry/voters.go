package registry

// Invariant: every set of stores that can admit a history includes a store that refuses it, if the history
// lacks an acknowledged change. That assumes that no removed store takes part in the admission, and excepts a
// change whose voters an operator has all removed.
//
// A copy of meta is admitted by the voters that the copy lists. The voters are therefore stored apart from the
// records, which change without a quorum, and follow those by joint consensus: from the write that names the next
// voters until a quorum of both sets has synced it, acknowledgements and admissions need a quorum of both.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	votersKey = "meta/store-voters"
	// minVoterCount is the least number of voters that can admit a history while one is down.
	minVoterCount = 3
)

// voterSet maps store ids to zones.
type voterSet map[uint64]string

// voterConfiguration is the value of votersKey.
type voterConfiguration struct {
	// Current is empty until minVoterCount stores have registered, and from the acceptance of an old copy
	// to its admission. The records then determine the voters.
	Current voterSet `json:"current,omitempty"`
	// Next is empty except during a change.
	Next voterSet `json:"next,omitempty"`
}

func (configuration voterConfiguration) isEqual(other voterConfiguration) bool {
	return maps.Equal(configuration.Current, other.Current) && maps.Equal(configuration.Next, other.Next)
}

// voterProposal is the configuration to write once the stores have synced a position at revision.
type voterProposal struct {
	configuration voterConfiguration
	revision      int64
}

// readVoters takes the voters from the records if etcd is from a version without votersKey.
func (registry *Registry) readVoters(ctx context.Context, store metakv.Store) error {
	entry, err := store.Get(ctx, votersKey)
	if err == nil && entry.Exists() {
		err = json.Unmarshal(entry.Value, &registry.voters)
	} else if len(registry.stores) >= minVoterCount {
		registry.voters.Current = registry.selectVoters()
	}
	if err != nil {
		return fmt.Errorf("read etcd key %q: %w", votersKey, err)
	}
	return nil
}

// writeVoters requires writeMutex.
func (registry *Registry) writeVoters(configuration voterConfiguration) error {
	if err := registry.commitOperations(metakv.Put(votersKey, encodeJSON(configuration))); err != nil {
		return err
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	registry.voters = configuration
	registry.notifyPersistWaiters()
	return nil
}

// getCurrentVoters falls back to the records if no stored voter is left. It requires condition.
func (registry *Registry) getCurrentVoters() voterSet {
	for storeID := range registry.voters.Current {
		if !registry.stores[storeID].record.IsLossAccepted {
			return registry.voters.Current
		}
	}
	return registry.selectVoters()
}

// selectVoters returns the stores that are not lost. Voters that are presumed lost fill the set up to
// minVoterCount, as they also keep their replicas then. It requires condition.
func (registry *Registry) selectVoters() voterSet {
	voters := voterSet{}
	for _, address := range registry.addresses {
		if !address.IsLost {
			voters[address.StoreId] = address.Zone
		}
	}
	for _, address := range registry.addresses {
		_, isVoter := registry.voters.Current[address.StoreId]
		if len(voters) < minVoterCount && (isVoter || len(registry.voters.Current) == 0) && !address.IsLossAccepted && !address.IsReplaced {
			voters[address.StoreId] = address.Zone
		}
	}
	return voters
}

// proposeVoters returns the next configuration on the way to selectVoters, and whether it may be written. It requires condition.
func (registry *Registry) proposeVoters() (next voterConfiguration, isDue bool) {
	if !registry.config.Baseline.IsHistoryAdmitted() || len(registry.stores) < minVoterCount {
		return next, false
	}
	current, target := registry.voters.Current, registry.selectVoters()
	switch {
	case len(current) == 0:
		return voterConfiguration{Current: target}, len(target) > 0
	case len(registry.voters.Next) > 0:
		// A change is never abandoned, since another copy of meta may have completed it.
		target, next = registry.voters.Next, voterConfiguration{Current: registry.voters.Next}
	case len(target) == 0 || maps.Equal(current, target):
		registry.voterProposal = voterProposal{}
		return next, false
	default:
		// Only the second write needs the syncs. Before the first, they avoid a change that cannot complete.
		next = voterConfiguration{Current: current, Next: target}
	}
	if !registry.voterProposal.configuration.isEqual(next) {
		registry.requestPosition()
		registry.voterProposal = voterProposal{configuration: next, revision: registry.requestedPosition.Revision}
	}
	hasSynced := func(state *storeState) bool {
		return state.isAlive && state.durableRevision >= registry.voterProposal.revision
	}
	return next, registry.isAcknowledgementQuorum(current, hasSynced) && registry.isAcknowledgementQuorum(target, hasSynced)
}

// advanceVoters writes the result of proposeVoters if that is due.
func (registry *Registry) advanceVoters() error {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	registry.condition.Lock()
	next, isDue := registry.proposeVoters()
	registry.condition.Unlock()
	if !isDue {
		return nil
	}
	return registry.writeVoters(next)
}

// maintainVoters makes the voters follow the records, until ctx ends or a write fails.
func (registry *Registry) maintainVoters(ctx context.Context) (err error) {
	for err == nil {
		registry.condition.Lock()
		err = registry.waitForSyncs(ctx, func() bool {
			// Each new proposal makes every store sync, and each sync causes an evaluation over all stores.
			if interval := GetFanOutInterval(len(registry.stores)); interval > 0 {
				registry.condition.Unlock()
				_ = concurrency.Sleep(ctx, registry.config.Runtime, interval)
				registry.condition.Lock()
			}
			_, isDue := registry.proposeVoters()
			return isDue
		})
		registry.condition.Unlock()
		if err == nil {
			err = registry.advanceVoters()
		}
	}
	return err
}
