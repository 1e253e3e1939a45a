package replica

import (
	"context"
	"slices"
	"sync"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
)

// reportQueue holds the replicas that meta's directory should hear about.
type reportQueue struct {
	urgent concurrency.Signal
	mutex  sync.Mutex
	// replicas are the keys of isRouteChanged, oldest first.
	replicas []*multiraft.Replica
	// isRouteChanged is false for a replica of which only the size may have changed.
	isRouteChanged map[*multiraft.Replica]bool
}

type queuedReport struct {
	replica        *multiraft.Replica
	isRouteChanged bool
}

func (queue *reportQueue) addReplica(changed *multiraft.Replica, isRouteChanged bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	wasRouteChanged, isQueued := queue.isRouteChanged[changed]
	if queue.isRouteChanged[changed] = wasRouteChanged || isRouteChanged; !isQueued {
		queue.replicas = append(queue.replicas, changed)
	}
	if isRouteChanged {
		queue.urgent.Notify()
	}
}

func (queue *reportQueue) takeReports(limit int) (taken []queuedReport) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, replica := range queue.replicas[:min(limit, len(queue.replicas))] {
		taken = append(taken, queuedReport{replica, queue.isRouteChanged[replica]})
		delete(queue.isRouteChanged, replica)
	}
	if queue.replicas = slices.Delete(queue.replicas, 0, len(taken)); len(queue.replicas) > 0 {
		queue.urgent.Notify()
	}
	return taken
}

// WaitForReports returns once CollectReports has a changed route, or when ctx ends.
func (manager *Manager) WaitForReports(ctx context.Context) {
	_ = manager.reports.urgent.Wait(ctx)
}

// QueueReports makes CollectReports return one of shardCount shards of the replicas. Followers are
// included because they cannot know that an idle leader is alive.
func (manager *Manager) QueueReports(shardIndex, shardCount uint64) {
	for _, replica := range manager.registry.ListReplicas() {
		if replica.RangeID%shardCount == shardIndex {
			manager.reports.addReplica(replica, true)
		}
	}
}

// CollectReports takes at most limit reports from the queue. requeue puts them back after a failed
// delivery. It must not be called concurrently.
func (manager *Manager) CollectReports(limit int) (reports []*pb.RangeReport, requeue func()) {
	const minChangeFraction = 32
	var reported []*multiraft.Replica
	for _, queued := range manager.reports.takeReports(limit) {
		replica := queued.replica
		if manager.registry.FindReplica(replica.RangeID) != replica {
			// The directory may know the range only from this replica's earlier report.
			if successor := manager.registry.FindSuccessor(replica.RangeID); successor != nil && replica.IsReported {
				reports, reported = append(reports, &pb.RangeReport{Route: &pb.RangeRoute{Range: successor}}), append(reported, replica)
			}
			continue
		}
		route, state := replica.MakeRoute(), replica.GetPublishedState().State
		sizeBytes, rowCount := manager.config.StateMachine.EstimateSize(state)
		if changedBytes := max(sizeBytes, replica.LastReportedSizeBytes) - min(sizeBytes, replica.LastReportedSizeBytes); queued.isRouteChanged || changedBytes > sizeBytes/minChangeFraction {
			replica.IsReported, replica.LastReportedSizeBytes, route.Range = true, sizeBytes, state.Range
			reports = append(reports, &pb.RangeReport{Route: route, SizeBytes: sizeBytes, RowCount: rowCount, Term: replica.GetTerm()})
			reported = append(reported, replica)
		}
	}
	return reports, func() {
		for _, replica := range reported {
			manager.reports.addReplica(replica, true)
		}
	}
}

// statePins counts the users of range states that are no longer, or not yet, published.
type statePins struct {
	mutex  sync.Mutex
	counts map[*pb.RangeState]int
}

func (pins *statePins) pinState(state *pb.RangeState) {
	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	pins.counts[state]++
}

func (pins *statePins) unpinState(state *pb.RangeState) {
	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	if pins.counts[state]--; pins.counts[state] == 0 {
		delete(pins.counts, state)
	}
}

// listReferencedStates returns the states of replicas, retained spans and pins, and calls visitLogFile for the files in logs.
func (manager *Manager) listReferencedStates(ctx context.Context, visitLogFile func(name string)) ([]*pb.RangeState, error) {
	// Files move from logs and pins to published states, and from those to pins. Only the event
	// loop truncates logs and publishes snapshots, so one event sees every file somewhere.
	return callLoop(ctx, manager, func(finish func([]*pb.RangeState)) {
		states := make([]*pb.RangeState, 0, manager.registry.GetReplicaCount())
		for _, replica := range manager.registry.ListReplicas() {
			states = append(states, replica.GetPublishedState().State)
			for _, file := range replica.ListLogFiles() {
				visitLogFile(file.Name)
			}
		}
		for _, retained := range manager.registry.ListRetainedSpans() {
			states = append(states, retained.State)
		}
		manager.pins.mutex.Lock()
		defer manager.pins.mutex.Unlock()
		for state := range manager.pins.counts {
			states = append(states, state)
		}
		// The sync makes the removal of every earlier reference durable.
		manager.core.RunAfterDatabaseSync(false, func() { finish(states) })
	})
}

// ListReferencedFiles implements Ranges.
func (manager *Manager) ListReferencedFiles() (map[string]struct{}, error) {
	names := map[string]struct{}{}
	states, err := manager.listReferencedStates(context.Background(), func(name string) { names[name] = struct{}{} })
	if err != nil {
		return nil, err
	}
	for _, state := range states {
		for _, segment := range state.Segments {
			if segment.File != nil {
				names[segment.File.Name] = struct{}{}
			}
			if segment.PatchFile != nil {
				names[segment.PatchFile.Name] = struct{}{}
			}
		}
	}
	return names, nil
}
