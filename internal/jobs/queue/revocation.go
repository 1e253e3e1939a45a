package queue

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

// ListPreferredWorkers returns the workers that never had a claim on subtask revoked. If there are none, it
// returns the one with the oldest revocation, so that faulty workers cannot exclude a healthy one.
func ListPreferredWorkers(subtask *pb.Subtask, workers []*pb.WorkerRegistration) []*pb.WorkerRegistration {
	findRevocation := func(worker *pb.WorkerRegistration) int { return slices.Index(subtask.RevokedWorkers, worker.Name) }
	preferred := slices.DeleteFunc(slices.Clone(workers), func(worker *pb.WorkerRegistration) bool { return findRevocation(worker) >= 0 })
	if len(preferred) > 0 || len(workers) == 0 {
		return preferred
	}
	return append(preferred, slices.MinFunc(workers, func(left, right *pb.WorkerRegistration) int {
		return cmp.Compare(findRevocation(left), findRevocation(right))
	}))
}
