package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	loopBusyCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_event_loop_busy_seconds_total", Help: "Time spent in the event loop. A rate near 1 means that the store is saturated.",
	})
	snapshotBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_snapshot_sent_bytes_total", Help: "Bytes of snapshots sent.",
	})
	requestDurationHistogram = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "rangefill_raft_request_duration_seconds", Help: "Time from the submission of a proposal or a read to its result.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	}, []string{"kind"})
	proposalDurationHistogram = requestDurationHistogram.WithLabelValues("proposal")
	readDurationHistogram     = requestDurationHistogram.WithLabelValues("read")
	syncDurationHistogram     = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "rangefill_raft_sync_duration_seconds", Help: "Duration of write-ahead log syncs.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})
)
