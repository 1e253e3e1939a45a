package history

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	probeWriteInterval = 100 * time.Millisecond
	// probeWriteTimeout exceeds every availability target, so that a statement which hangs counts as an outage.
	probeWriteTimeout = 30 * time.Second
)

// Outage is the interval between two consecutive acknowledged writes of one probe.
type Outage struct {
	Duration time.Duration
	EndTime  time.Time
}

// AvailabilitySample describes the interval since the previous sample.
type AvailabilitySample struct {
	EndTime time.Time
	// SuccessCount counts the acknowledged statements and transactions, except those of the probes.
	SuccessCount int
	// LongestOutages holds, in the order of Gateways.Addresses, the longest outage that has ended in the interval.
	LongestOutages []Outage
}

func (sample AvailabilitySample) String() string {
	const timeLayout = "15:04:05.00"
	text := fmt.Sprintf("time=%s success_count=%d", sample.EndTime.Format(timeLayout), sample.SuccessCount)
	for _, outage := range sample.LongestOutages {
		text += fmt.Sprintf(" outage_seconds=%.2f until=%s", outage.Duration.Seconds(), outage.EndTime.Format(timeLayout))
	}
	return text
}

// AvailabilityMonitor measures throughput and outages during a recording.
type AvailabilityMonitor struct {
	recorder *Recorder

	mutex  sync.Mutex
	sample AvailabilitySample
	// The lengths of the history at the previous sample.
	statementCount, transactionCount int
}

// ProbeAvailability starts probeCount probes per gateway, evenly spread over the table. Each writes
// one row through its gateway, and its writes are part of the history.
func (recorder *Recorder) ProbeAvailability(probeCount int) *AvailabilityMonitor {
	monitor := &AvailabilityMonitor{recorder: recorder}
	monitor.TakeSample()
	for gatewayIndex := range recorder.config.Addresses {
		for probeIndex := range probeCount {
			rowID := recorder.getWindowStart(int64(probeIndex*windowCount/probeCount)) + windowSize - 1 - int64(gatewayIndex%(windowSize-transactionRowsPerWindow))
			recorder.clients.Go(func() { monitor.runProbe(gatewayIndex, rowID) })
		}
	}
	return monitor
}

func (monitor *AvailabilityMonitor) runProbe(gatewayIndex int, rowID int64) {
	recorder, lastSuccessTime := monitor.recorder, time.Now()
	gateway := recorder.config.Gateways
	gateway.Addresses = gateway.Addresses[gatewayIndex : gatewayIndex+1]
	_ = gateway.RunUntilSuccess(recorder.clientContext, func(session *Session) error {
		for sleep(recorder.clientContext, probeWriteInterval) == nil {
			ctx, cancel := context.WithTimeout(context.Background(), probeWriteTimeout)
			outcome, err := recorder.executeStatement(ctx, session, Statement{Kind: Replace, RowID: rowID, Version: recorder.allocateVersion()})
			if cancel(); err != nil {
				return err
			}
			if outcome == Succeeded {
				monitor.recordOutage(gatewayIndex, Outage{time.Since(lastSuccessTime), time.Now()})
				lastSuccessTime = time.Now()
			}
		}
		return nil
	})
}

func (monitor *AvailabilityMonitor) recordOutage(gatewayIndex int, outage Outage) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.sample.SuccessCount-- // TakeSample counts the probe's statement with the others.
	if longest := &monitor.sample.LongestOutages[gatewayIndex]; outage.Duration > longest.Duration {
		*longest = outage
	}
}

// TakeSample ends the current interval.
func (monitor *AvailabilityMonitor) TakeSample() AvailabilitySample {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	sample := monitor.sample
	monitor.sample = AvailabilitySample{LongestOutages: make([]Outage, len(monitor.recorder.config.Addresses))}
	monitor.recorder.updateHistory(func(history *History) {
		for _, statement := range history.Statements[monitor.statementCount:] {
			if statement.Outcome == Succeeded {
				sample.SuccessCount++
			}
		}
		for _, transaction := range history.Transactions[monitor.transactionCount:] {
			if transaction.Outcome == Succeeded {
				sample.SuccessCount++
			}
		}
		monitor.statementCount, monitor.transactionCount = len(history.Statements), len(history.Transactions)
	})
	sample.EndTime = time.Now()
	return sample
}
