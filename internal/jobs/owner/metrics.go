package owner

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	isOwnerGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_owner_is_elected", Help: "1 if this worker is the owner of index builds.",
	})
	revokedClaimsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_owner_revoked_claims_total", Help: "Claims that were revoked because they made no progress.",
	})
	splitSubtasksCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_owner_split_subtasks_total", Help: "Straggling subtasks that were split.",
	})
	finishedJobsCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_owner_finished_builds_total", Help: "Builds that this owner finished.",
	}, []string{"state"})
)
