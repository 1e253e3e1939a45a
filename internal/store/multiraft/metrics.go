package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	tickingReplicaGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_raft_awake_replicas", Help: "Replicas that are not quiescent.",
	})
	recoveringReplicaGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_raft_recovering_replicas", Help: "Replicas that cannot vote after a restart until they have heard from all other voters.",
	})
	proposalCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_proposals_total", Help: "Commands proposed on this store.",
	})
	readIndexCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_raft_read_index_rounds_total", Help: "Leadership confirmations started for batches of reads.",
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
)
