package replica

import (
	"context"
	"maps"
	"sync"

	"rangefill/internal/rpc/pb"
)

// reportQueue holds the replicas that meta's directory should hear about.
type reportQueue struct {
	urgent chan struct{}
	mutex  sync.Mutex
	// changed is true for a replica whose route has changed, and false if only its size may have.
	changed map[*replica]bool
}

func (queue *reportQueue) addReplica(changed *replica, isRouteChanged bool) {
	queue.mutex.Lock()
	queue.changed[changed] = queue.changed[changed] || isRouteChanged
	queue.mutex.Unlock()
	if isRouteChanged {
		sendSignal(queue.urgent)
	}
}

// GetReportSignal returns a channel that receives when CollectReports has a changed route.
func (manager *Manager) GetReportSignal() <-chan struct{} {
	return manager.reports.urgent
}

// QueueFullReport makes CollectReports return every replica. Followers are included because they
// cannot know that an idle leader is alive.
func (manager *Manager) QueueFullReport() {
	for _, replica := range manager.listReplicas() {
		manager.reports.addReplica(replica, true)
	}
}

// CollectReports takes at most limit reports from the queue. requeue puts them back after a failed
// delivery. It must not be called concurrently.
func (manager *Manager) CollectReports(limit int) (reports []*pb.RangeReport, requeue func()) {
	queue := &manager.reports
	taken := map[*replica]bool{}
	queue.mutex.Lock()
	for replica, isRouteChanged := range queue.changed {
		if len(taken) == limit {
			sendSignal(queue.urgent)
			break
		}
		taken[replica] = isRouteChanged
		delete(queue.changed, replica)
	}
	queue.mutex.Unlock()
	maps.DeleteFunc(taken, func(replica *replica, isRouteChanged bool) bool {
		if manager.findReplica(replica.rangeID) != replica {
			return true
		}
		state := replica.getPublishedState().state
		sizeBytes, rowCount := manager.config.StateMachine.EstimateSize(state)
		const minChangeFraction = 32
		if !isRouteChanged && max(sizeBytes, replica.lastReportedSize)-min(sizeBytes, replica.lastReportedSize) <= sizeBytes/minChangeFraction {
			return true
		}
		replica.lastReportedSize = sizeBytes
		reports = append(reports, &pb.RangeReport{
			Route:     &pb.RangeRoute{Range: state.Range, LeaderStoreId: replica.leaderStoreHint.Load()},
			SizeBytes: sizeBytes, RowCount: rowCount, Term: replica.reportedTerm.Load(),
		})
		return false
	})
	return reports, func() {
		for replica := range taken {
			queue.addReplica(replica, true)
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

// ListReferencedFiles implements Ranges.
func (manager *Manager) ListReferencedFiles() (map[string]struct{}, error) {
	names := map[string]struct{}{}
	// Files move from logs and pins to published states, and from those to pins. Only the event
	// loop truncates logs and publishes snapshots, so one event sees every file somewhere.
	states, err := callLoop(context.Background(), manager, func(finish func([]*pb.RangeState)) {
		states := make([]*pb.RangeState, 0, len(manager.replicas))
		for _, replica := range manager.replicas {
			states = append(states, replica.getPublishedState().state)
			for _, file := range replica.log.Record.Files {
				names[file.Name] = struct{}{}
			}
		}
		manager.pins.mutex.Lock()
		defer manager.pins.mutex.Unlock()
		for state := range manager.pins.counts {
			states = append(states, state)
		}
		// The sync makes the removal of every earlier reference durable.
		manager.databaseSyncer.runAfterSync(false, func() { finish(states) })
	})
	if err != nil {
		return nil, err
	}
	for _, state := range states {
		for _, segment := range state.Segments {
			if segment.File != nil {
				names[segment.File.Name] = struct{}{}
			}
		}
	}
	return names, nil
}
