package owner

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

var (
	isOwnerGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_owner_is_elected", Help: "1 if this worker is the owner of jobs.",
	})
	revokedClaimsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_owner_revoked_claims_total", Help: "Claims that were revoked because they made no progress.",
	})
	splitSubtasksCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_owner_split_subtasks_total", Help: "Straggling subtasks that were split.",
	})
	finishedBuildsCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_owner_finished_builds_total", Help: "Builds that this owner finished.",
	}, []string{"state"})
)

// countFinishedJob precedes the write of a final record, whose reply the end of the job may cancel.
func countFinishedJob(final *pb.Job) {
	if final.Kind == pb.JobKind_JOB_KIND_INDEX_BUILD {
		finishedBuildsCounter.WithLabelValues(queue.FormatState(final)).Inc()
	}
}
