package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/workload"
)

const windowDuration = 250 * time.Millisecond

// electionCounts is summed over the nodes without a fault, so a change of the meta leader counts once for each member.
type electionCounts struct{ rangeCount, metaCount float64 }

func (cluster *cluster) countElections(ctx context.Context, nodes []localcluster.Node) (electionCounts, error) {
	rangeCount, rangeError := cluster.sumCounter(ctx, nodes, "rangefill_raft_elections_won_total")
	metaCount, metaError := cluster.sumCounter(ctx, nodes, "etcd_server_leader_changes_seen_total")
	return electionCounts{rangeCount, metaCount}, errors.Join(rangeError, metaError)
}

type trialResult struct {
	faultName string
	samples   workload.SampleLog
	// returnTime is when the failed nodes are resumed or started.
	faultTime, returnTime, endTime  time.Time
	electionsBefore, electionsAfter electionCounts
	// slowCount is the number of statements that took more than a second.
	slowCount int
	// buildDuration is 0 without a build.
	buildDuration time.Duration
	// jobSeconds ends when the index is public.
	jobSeconds float64
}

func (result *trialResult) recordSample(sample workload.Sample) {
	if result.samples.Add(sample); sample.Latency > time.Second {
		result.slowCount++
	}
}

func getMaxMilliseconds(summary workload.Summary) float64 {
	return max(summary.Reads.MaxMilliseconds, summary.Writes.MaxMilliseconds)
}

// findRecoveryDuration returns the end of the last window whose statements failed, or had a p99 above both twice
// the baseline's and 20 ms more.
func (result *trialResult) findRecoveryDuration(baseline workload.Summary) (recoveryDuration time.Duration) {
	for offset := time.Duration(0); result.faultTime.Add(offset).Before(result.endTime); offset += windowDuration {
		window := result.samples.Summarize(result.faultTime.Add(offset), result.faultTime.Add(offset+windowDuration))
		if window.ServedShare < 1 || window.P99Milliseconds > max(2*baseline.P99Milliseconds, baseline.P99Milliseconds+20) {
			recoveryDuration = offset + windowDuration
		}
		if *isVerbose {
			fmt.Printf("  offset_s=%.2f reads=%+v writes=%+v\n", offset.Seconds(), window.Reads, window.Writes)
		}
	}
	return recoveryDuration
}

func (result *trialResult) printReport() {
	// A statement from just before the fault may be delayed by it.
	startTime := result.faultTime.Add(-2 * windowDuration)
	baseline, total := result.samples.Summarize(startTime.Add(-time.Second), startTime), result.samples.Summarize(startTime, result.endTime)
	fmt.Printf("%-15s time=%s slowest_ms=%-5.0f over_1s=%-5d failed=%-4d recovery_s=%-5.2f baseline_p99_ms=%-4.0f baseline_slowest_ms=%-4.0f range_elections=%-4.0f meta_leader_changes=%.0f",
		result.faultName, result.faultTime.Format("15:04:05.000"), getMaxMilliseconds(total), result.slowCount, total.Reads.FailedCount+total.Writes.FailedCount,
		result.findRecoveryDuration(baseline).Seconds(), baseline.P99Milliseconds, getMaxMilliseconds(baseline),
		result.electionsAfter.rangeCount-result.electionsBefore.rangeCount, result.electionsAfter.metaCount-result.electionsBefore.metaCount)
	afterReturn := result.samples.Summarize(result.returnTime, result.endTime)
	fmt.Printf(" fault_slowest_ms=%-4.0f return_slowest_ms=%-4.0f return_p99_ms=%-4.0f",
		getMaxMilliseconds(result.samples.Summarize(startTime, result.returnTime)), getMaxMilliseconds(afterReturn), afterReturn.P99Milliseconds)
	if result.buildDuration != 0 {
		fmt.Printf(" build_s=%.1f job_s=%.1f", result.buildDuration.Seconds(), result.jobSeconds)
	}
	if total.LastError != "" {
		fmt.Printf(" last_error=%q", total.LastError)
	}
	fmt.Println()
}
