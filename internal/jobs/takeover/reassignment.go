package takeover

import (
	"cmp"
	"slices"
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	// stallTimeout is half again the longest interval between the writes of an active claim. It doubles with each
	// revocation, so that a subtask also finishes if one step, such as one message, takes longer.
	stallTimeout                 = 30 * time.Second
	maxStallTimeoutDoublingCount = 16
	// maxRevokedWorkerCount bounds the size of a subtask's record.
	maxRevokedWorkerCount = 16
	// reclaimTimeout is how long a worker leaves a subtask that was revoked from it to workers with a free slot.
	reclaimTimeout = 30 * time.Second
)

// GetStallTimeout returns how long a claim on subtask may last without a checkpoint.
func GetStallTimeout(subtask *pb.Subtask) time.Duration {
	return stallTimeout << min(subtask.RevocationCount, maxStallTimeoutDoublingCount)
}

// RecordRevocation updates subtask for the revocation of the claim of workerName.
func RecordRevocation(subtask *pb.Subtask, workerName string) {
	names := append(slices.DeleteFunc(subtask.RevokedWorkers, func(name string) bool { return name == workerName }), workerName)
	subtask.RevokedWorkers = names[max(len(names)-maxRevokedWorkerCount, 0):]
	subtask.RevocationCount++
}

// listPreferredWorkers returns the workers that never had a claim on subtask revoked. If there are none, it
// returns the one with the oldest revocation, so that faulty workers cannot exclude a healthy one.
func listPreferredWorkers(subtask *pb.Subtask, workers []*pb.WorkerRegistration) []*pb.WorkerRegistration {
	findRevocation := func(worker *pb.WorkerRegistration) int { return slices.Index(subtask.RevokedWorkers, worker.Name) }
	preferred := slices.DeleteFunc(slices.Clone(workers), func(worker *pb.WorkerRegistration) bool { return findRevocation(worker) >= 0 })
	if len(preferred) > 0 || len(workers) == 0 {
		return preferred
	}
	return append(preferred, slices.MinFunc(workers, func(left, right *pb.WorkerRegistration) int {
		return cmp.Compare(findRevocation(left), findRevocation(right))
	}))
}

// GetReclaimDelay returns how long subtask must be pending before workerName may claim it, which is 0 unless a
// claim of that worker was revoked. isAllowed is false while all preferred workers are busy.
func GetReclaimDelay(subtask *pb.Subtask, workerName string, workers []*pb.WorkerRegistration, hasFreeSlot func(*pb.WorkerRegistration) bool) (delay time.Duration, isAllowed bool) {
	if !slices.Contains(subtask.RevokedWorkers, workerName) {
		return 0, true
	}
	preferred := listPreferredWorkers(subtask, workers)
	if preferred[0].Name == workerName {
		return 0, true
	}
	return reclaimTimeout, slices.ContainsFunc(preferred, hasFreeSlot)
}
