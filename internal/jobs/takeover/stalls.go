package takeover

import (
	"maps"
	"slices"
	"time"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// An active claim is revoked only if its checkpoint takes minSlowdownFactor times as long as those of another worker.
const minSlowdownFactor = 3

// StallMonitor finds the claims of one job whose holders renew their leases but commit no checkpoint. A new owner
// starts with the zero value, which delays a decision.
type StallMonitor struct {
	// lastWrites holds, per claimed subtask, when the owner first saw its current revision.
	lastWrites map[uint64]observedWrite
	// lastCheckpoints is the same without the reports of activity.
	lastCheckpoints map[uint64]observedWrite
	// slowestCheckpoints is keyed by the worker's name.
	slowestCheckpoints map[string]observedCheckpoint
}

// observedCheckpoint is retained for minSlowdownFactor times its duration, so that a slow worker does not
// count as fast directly after a commit.
type observedCheckpoint struct {
	duration   time.Duration
	expiryTime time.Time
}

type observedWrite struct {
	modRevision int64
	time        time.Time
}

func (write observedWrite) observeRevision(modRevision int64, now time.Time) observedWrite {
	if write.modRevision != modRevision || write.time.After(now) {
		return observedWrite{modRevision: modRevision, time: now}
	}
	return write
}

func (monitor *StallMonitor) observeClaims(subtasks []queue.Subtask, now time.Time) {
	maps.DeleteFunc(monitor.slowestCheckpoints, func(_ string, checkpoint observedCheckpoint) bool {
		return now.After(checkpoint.expiryTime)
	})
	if monitor.slowestCheckpoints == nil {
		monitor.slowestCheckpoints = map[string]observedCheckpoint{}
	}
	lastWrites, lastCheckpoints := map[uint64]observedWrite{}, map[uint64]observedWrite{}
	for _, subtask := range subtasks {
		if id := subtask.Record.Id; subtask.FencingToken != 0 {
			lastWrites[id] = monitor.lastWrites[id].observeRevision(max(subtask.ModRevision, subtask.ClaimModRevision), now)
			lastCheckpoints[id] = monitor.lastCheckpoints[id].observeRevision(subtask.ModRevision, now)
			duration := now.Sub(lastCheckpoints[id].time)
			if expiryTime := now.Add(minSlowdownFactor * duration); expiryTime.After(monitor.slowestCheckpoints[subtask.Holder].expiryTime) {
				monitor.slowestCheckpoints[subtask.Holder] = observedCheckpoint{duration: duration, expiryTime: expiryTime}
			}
		}
	}
	monitor.lastWrites, monitor.lastCheckpoints = lastWrites, lastCheckpoints
}

// FindStalledClaims returns the subtasks whose claims the owner revokes. Reports of activity keep a claim unless
// a faster worker could take it over.
func (monitor *StallMonitor) FindStalledClaims(subtasks []queue.Subtask, workers []*pb.WorkerRegistration, now time.Time) (stalled []queue.Subtask) {
	monitor.observeClaims(subtasks, now)
	for _, subtask := range subtasks {
		if subtask.FencingToken == 0 {
			continue
		}
		id := subtask.Record.Id
		checkpointAge, timeout := now.Sub(monitor.lastCheckpoints[id].time), GetStallTimeout(subtask.Record)
		if checkpointAge < timeout {
			continue
		}
		revoked := subtask.Record.CloneVT()
		RecordRevocation(revoked, subtask.Holder)
		isFaster := func(worker *pb.WorkerRegistration) bool {
			return minSlowdownFactor*monitor.slowestCheckpoints[worker.Name].duration < checkpointAge
		}
		if now.Sub(monitor.lastWrites[id].time) >= timeout || slices.ContainsFunc(listPreferredWorkers(revoked, workers), isFaster) {
			stalled = append(stalled, subtask)
		}
	}
	return stalled
}
