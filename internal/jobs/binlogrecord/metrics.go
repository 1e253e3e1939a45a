package binlogrecord

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

var (
	transactionCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "rangefill_binlog_transactions_total", Help: "Transactions that this worker has added to the binlog."})
	rowCounter         = promauto.NewCounter(prometheus.CounterOpts{Name: "rangefill_binlog_rows_total", Help: "Changes of rows that this worker has read for the binlog."})
	// reportedTimestamp is the resolved timestamp of the log that this process records, or 0.
	reportedTimestamp atomic.Uint64
	_                 = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangefill_binlog_lag_seconds", Help: "The age of the newest time up to which the binlog is complete, on the worker that records it. 0 on the others.",
	}, func() float64 {
		if timestamp := reportedTimestamp.Load(); timestamp != 0 {
			return max(time.Since(keys.GetWallTime(timestamp)).Seconds(), 0)
		}
		return 0
	})
)

// reportProgress takes nil once this process no longer records the log.
func reportProgress(head *pb.BinlogHead) { reportedTimestamp.Store(head.GetResolvedTimestamp()) }
