package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	activeSubtasksGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_worker_active_subtasks", Help: "Subtasks that this worker is executing.",
	})
	claimConflictsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_worker_claim_conflicts_total", Help: "Claim requests that failed because the queue had changed.",
	})
	checkpointRowsCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_worker_checkpoint_rows_total", Help: "Rows in committed checkpoints.",
	}, []string{"phase"})
	rejectedCheckpointsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_worker_rejected_checkpoints_total", Help: "Checkpoints that were rejected because their claim had ended.",
	})
	stageSecondsCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_worker_stage_seconds_total", Help: "Time that subtasks spent in each pipeline stage.",
	}, []string{"phase", "stage"})
)
