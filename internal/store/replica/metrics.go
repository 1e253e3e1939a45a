package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	awakeReplicaGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_raft_awake_replicas", Help: "Replicas that are not quiescent.",
	})
	recoveringReplicaGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_raft_recovering_replicas", Help: "Replicas that abstain after a restart until they have heard from all other voters.",
	})
	proposalCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_proposals_total", Help: "Commands proposed on this store.",
	})
	readIndexCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_read_index_rounds_total", Help: "Leadership confirmations started for batches of reads.",
	})
	loopBusyCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_event_loop_busy_seconds_total", Help: "Time spent in the event loop. A rate near 1 means that the store is saturated.",
	})
	electionCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_elections_won_total", Help: "Elections won by this store's replicas.",
	})
	peerFailureCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_peer_failures_total", Help: "Times that this store considered another one dead.",
	})
	rangeEventCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_raft_range_events_total", Help: "Splits, merges, membership changes, snapshots and removals on this store.",
	}, []string{"event"})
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
