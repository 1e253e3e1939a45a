package dashboard

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
)

// These gauges describe the whole cluster as of the last refresh, so all gateways that export them report the same values.
var (
	isAvailable = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_cluster_is_available", Help: "1 if the meta nodes answered this gateway's last status request.",
	})
	unhealthyNodeCount = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "rangefill_cluster_unhealthy_nodes", Help: "Nodes that are not alive, are draining, or have a full or stalled disk.",
	}, []string{"role"})
	minAvailableRatio = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_cluster_min_disk_available_ratio", Help: "The share of free disk space on the fullest live store.",
	})
	jobCount = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "rangefill_cluster_jobs", Help: "Unfinished index builds.",
	}, []string{"state"})
	committedRowCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_cluster_build_committed_rows", Help: "Rows in committed checkpoints, summed over the phases of all unfinished builds.",
	})
	binlogLagSeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_cluster_binlog_lag_seconds", Help: "The age of the newest time up to which the binlog is complete, also while its job does not run. 0 without a binlog.",
	})
	isBinlogFailed = promauto.NewGauge(prometheus.GaugeOpts{Name: "rangefill_cluster_binlog_is_failed", Help: "1 if the binlog is enabled and has failed."})
)

// setMetricsExported hides the gauges of a gateway that does not refresh them.
func setMetricsExported(isExported bool) {
	for _, gauge := range []prometheus.Collector{isAvailable, unhealthyNodeCount, minAvailableRatio, jobCount, committedRowCount} {
		if isExported {
			_ = prometheus.Register(gauge) // It fails only if the gauge is registered.
		} else {
			prometheus.Unregister(gauge)
		}
	}
}

func updateMetrics(view *view) {
	if view.Error != "" {
		isAvailable.Set(0)
		return
	}
	isAvailable.Set(1)
	unhealthyCounts, minRatio := map[node.Role]float64{}, 1.0
	for _, member := range view.Nodes {
		if member.Problem != "" {
			unhealthyCounts[member.Role]++
		}
		if store := member.Store; member.IsAlive && store != nil && store.CapacityBytes > 0 {
			minRatio = min(minRatio, float64(store.AvailableBytes)/float64(store.CapacityBytes))
		}
	}
	for _, role := range node.Roles {
		unhealthyNodeCount.WithLabelValues(string(role)).Set(unhealthyCounts[role])
	}
	minAvailableRatio.Set(minRatio)
	jobCounts := map[string]float64{"queued": 0, "running": 0, "paused": 0, "rolling_back": 0}
	var rowCount uint64
	for _, job := range view.Jobs {
		if !job.IsFinished() {
			jobCounts[job.State]++
			rowCount += job.RowsScanned + job.RowsIngested + job.RowsValidated + job.RowsRescanned
		}
	}
	for state, count := range jobCounts {
		jobCount.WithLabelValues(state).Set(count)
	}
	committedRowCount.Set(float64(rowCount))
	binlog := cmp.Or(view.Binlog, &admin.BinlogStatus{})
	binlogLagSeconds.Set(binlog.LagSeconds)
	if isBinlogFailed.Set(0); binlog.State == admin.BinlogFailed {
		isBinlogFailed.Set(1)
	}
}
