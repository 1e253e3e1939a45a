package dataservice

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/rpc/pb"
)

var (
	servedRowCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_store_build_rows_served_total",
		Help: "Rows that projection scans sent to a build.",
	}, []string{"job_id"})
	receivedRowCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_store_build_rows_received_total",
		Help: "Entries in the run and segment files that a build stored here.",
	}, []string{"job_id", "kind"})
	ingestRejectionCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_store_ingest_rejections_total",
		Help: "Rejected ingests and files, by error code.",
	}, []string{"code"})
	bulkByteCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_store_bulk_bytes_total",
		Help: "Payload bytes of the bulk service.",
	}, []string{"operation"})
	requestDurations = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "rangefill_store_request_seconds",
		Help:    "Service time of KV requests, without waits for locks.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
	}, []string{"class"})
	unmigratedReplicaCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "rangefill_store_unmigrated_replicas",
		Help: "Replicas that may still have wide segment files of format version 2.",
	})
	collectedKeyCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_store_collected_versions_total",
		Help: "Versions and rollback markers that garbage collection deleted.",
	})
	damagedFileCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_store_file_repairs_total",
		Help: "Attempts to replace a damaged segment file from a peer.",
	}, []string{"result"})

	scannedBytes   = bulkByteCounts.WithLabelValues("scan")
	receivedBytes  = bulkByteCounts.WithLabelValues("put_file")
	sentFileBytes  = bulkByteCounts.WithLabelValues("read_files")
	readDurations  = requestDurations.WithLabelValues("read")
	writeDurations = requestDurations.WithLabelValues("write")
)

func formatJobID(jobID uint64) string { return strconv.FormatUint(jobID, 10) }

func formatEnumLabel(name, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(name, prefix))
}

// countIngestRejection accepts nil.
func countIngestRejection(rejection *pb.Error) {
	if rejection != nil {
		ingestRejectionCounts.WithLabelValues(formatEnumLabel(rejection.Code.String(), "ERROR_CODE_")).Inc()
	}
}
