package meta

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/meta/events"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	observationInterval = 500 * time.Millisecond
	// minOutageDuration exceeds an election, and the error of the time at which the last leader ended.
	minOutageDuration = 4 * time.Second
	stoppedProblem    = "was stopped"
)

// recordEvents writes the changes of nodes and ranges to the event log until ctx ends.
func (leader *leader) recordEvents(ctx context.Context, nodeName string) error {
	startUptime := leader.runtime.GetUptime()
	recorder, err := events.NewRecorder(ctx, leader.runtime, leader.meta.KV)
	if err != nil {
		return err
	}
	var records atomic.Pointer[[]node.Record]
	records.Store(new([]node.Record))
	leader.runtime.Go(func() {
		node.WatchRecords(ctx, leader.runtime, leader.meta.KV, func(current []node.Record) {
			records.Store(&current)
			leader.registry.SetStoppedNames(listStoppedNames(current))
		})
	})
	observations := observeTakeover(nodeName, leader.oracle.GetPredecessorEndTime(), leader.runtime.Now())
	for {
		if err := cmp.Or(recorder.RecordChanges(ctx, observations), concurrency.SleepUntilTick(ctx, leader.runtime, observationInterval)); err != nil {
			return err
		}
		observations = append(observeNodes(*records.Load()), observeStores(leader.registry.ListStores())...)
		// A new leader first takes every store for alive.
		if health := leader.health.Load(); health.GetUnavailableRangeCount() > 0 || leader.runtime.GetUptime()-startUptime > 2*registry.LivenessTimeout {
			observations = append(observations, observeRanges(health))
		}
	}
}

func makeNodeObservation(subject, name, state, description string, isProblem bool) events.Observation {
	return events.Observation{Subject: subject, State: state, Event: events.Event{
		Time: time.Now(), Kind: events.KindNode, Node: name, Message: name + " " + description, IsProblem: isProblem,
	}}
}

func observeTakeover(nodeName string, predecessorEndTime, now time.Time) []events.Observation {
	observations := []events.Observation{makeNodeObservation("meta-leader", nodeName, now.String(), "is the meta leader", false)}
	if duration := now.Sub(predecessorEndTime); !predecessorEndTime.IsZero() && duration >= minOutageDuration {
		observations = append(observations, events.Observation{Subject: "meta-outage", State: now.String(), Event: events.Event{
			Time: predecessorEndTime, Kind: events.KindOutage, IsProblem: true,
			Message: fmt.Sprintf("the meta nodes had no leader for %s", duration.Round(time.Second)),
		}})
	}
	return observations
}

func observeNodes(records []node.Record) (observations []events.Observation) {
	for _, record := range records {
		observations = append(observations, makeNodeObservation("process/"+record.Name, record.Name, record.StartedAt.String(), "has started", false))
		// A store's heartbeats show its liveness sooner.
		if record.Role != node.RoleStore {
			problem := "is dead"
			if record.IsAlive {
				problem = ""
			} else if record.IsStopped {
				problem = stoppedProblem
			}
			observations = append(observations, observeCondition("node/"+record.Name, record.Name, problem))
		}
	}
	return observations
}

// observeCondition takes an empty problem for a healthy node.
func observeCondition(subject, name, problem string) events.Observation {
	return makeNodeObservation(subject, name, problem, cmp.Or(problem, "is healthy again"), problem != "")
}

func listStoppedNames(records []node.Record) (names []string) {
	for _, record := range records {
		if record.IsStopped {
			names = append(names, record.Name)
		}
	}
	return names
}

func observeStores(stores []registry.Store) (observations []events.Observation) {
	for _, store := range stores {
		var problem string
		switch {
		case store.IsLossAccepted:
			problem = "was removed"
		case store.Refusal.Cause != "":
			problem = "is refused: " + store.Refusal.Cause
		case store.IsReplaced:
			problem = "was replaced by another disk"
		case store.IsLost:
			problem = "is presumed lost, and its replicas are being replaced"
		case store.IsStopped:
			problem = stoppedProblem
		case !store.IsAlive:
			problem = "is dead"
		case store.Statistics == nil:
			continue
		case store.Statistics.IsDiskFull:
			problem = "has a full disk"
		case store.Statistics.IsDiskStalled:
			problem = "has a stalled disk"
		case store.IsDraining:
			problem = "is draining"
		}
		observations = append(observations, observeCondition(fmt.Sprint("store/", store.StoreId), store.FormatName(), problem))
	}
	return observations
}

func observeRanges(health *pb.RangeHealth) events.Observation {
	observation := events.Observation{Subject: "ranges", Event: events.Event{Time: time.Now(), Kind: events.KindOutage, Message: "all ranges are available again"}}
	if count := health.GetUnavailableRangeCount(); count > 0 {
		observation.State, observation.IsProblem = "unavailable", true
		observation.Message = fmt.Sprintf("%d ranges are unavailable: %s", count, health.Problems[0].Cause)
	}
	return observation
}
