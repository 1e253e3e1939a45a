package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestRevokedSubtaskIsLeftToOtherWorkers(t *testing.T) {
	workers := []*pb.WorkerRegistration{{Name: "self", SlotCount: 1}, {Name: "other", SlotCount: 1}}
	for name, testCase := range map[string]struct {
		revokedWorkers                 []string
		pendingDuration                time.Duration
		otherClaimCount, expectedCount int
	}{
		"idle other worker":         {[]string{"self"}, time.Second, 0, 0},
		"busy other worker":         {[]string{"self"}, time.Hour, 1, 0},
		"unresponsive other worker": {[]string{"self"}, time.Hour, 0, 1},
		"oldest revocation":         {[]string{"self", "other"}, time.Second, 0, 1},
		"newest revocation":         {[]string{"other", "self"}, time.Second, 0, 0},
	} {
		current := &worker{
			Config:       Config{Runtime: concurrency.System, Registration: workers[0]},
			load:         clusterLoad{workers: workers, claimsByWorker: map[string]int{"other": testCase.otherClaimCount}},
			pendingSince: map[subtaskID]time.Time{{1, 2}: time.Now().Add(-testCase.pendingDuration)},
		}
		job := &jobLoad{
			job:       &queue.Job{Record: &pb.Job{Id: 1}},
			claimable: []queue.Subtask{{Record: &pb.Subtask{Id: 2, RevokedWorkers: testCase.revokedWorkers}}},
		}
		candidates, _ := current.listCandidates(job, 0, map[subtaskID]time.Time{})
		assert.Len(t, candidates, testCase.expectedCount, name)
	}
}
