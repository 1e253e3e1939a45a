package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/binlogrecord"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/tools/workload"
)

// agingEnvironment shortens the four waits for garbage collection from a minute each. The builds have the default retention.
const agingEnvironment = "RANGEFILL_GC_RETENTION=2s"

// restartMetaNodes restarts one meta node after another, with additional NAME=VALUE entries in its environment.
func (run *run) restartMetaNodes(ctx context.Context, environment ...string) error {
	for _, member := range run.cluster.GetNodes(node.RoleMeta) {
		run.setKilled(member.Name, true)
		err := errors.Join(run.cluster.StopNode(ctx, member.Name), run.cluster.LaunchNode(ctx, member.Name, environment...), run.cluster.WaitUntilReady(ctx, member.Name))
		if err != nil {
			return err
		}
		run.setKilled(member.Name, false)
	}
	return nil
}

// enableBinlog does nothing on the nodes of a release that has none.
func (run *run) enableBinlog(ctx context.Context) error {
	meta := run.client.Meta
	if err := meta.LoadVersion(ctx); err != nil || !meta.Gate.IsEnabled(clusterversion.Binlog) {
		return err
	}
	if _, err := binlogrecord.NewController(meta.Runtime, meta.KV, meta).Enable(ctx, binlogrecord.Options{}); err != nil {
		return fmt.Errorf("enable the binlog: %w", err)
	}
	run.report.IsBinlogEnabled = true
	run.logEvent("enabled the binlog")
	return nil
}

// measureTextBuild measures the second build of Production, under the traffic of the first.
func (run *run) measureTextBuild(ctx context.Context) error {
	// The latency before the statement must not include the verification of the first index.
	if err := concurrency.Sleep(ctx, concurrency.System, warmupDuration/2); err != nil {
		return err
	}
	run.IndexDefinitions, run.indexNamePrefix = []string{workload.TextIndexDefinition}, "text_index_"
	report := makeReport(run.Options)
	report.RangeCount, report.StoredBytes, report.IsBinlogEnabled = run.firstReport.RangeCount, run.firstReport.StoredBytes, run.firstReport.IsBinlogEnabled
	run.report, run.firstReport.TextIndex = report, report
	return run.measureBuild(ctx, func() {})
}

// isStoreFaultRepeated reports whether a store dies during the current build, and again during its baseline.
func (run *run) isStoreFaultRepeated() bool {
	return run.report != run.firstReport && !run.IsTextBuildFaultless
}

func (injector *injector) killStoreInScan(ctx context.Context, job *queue.JobStatus) (bool, error) {
	if job.Phase == "plan" {
		return false, nil
	}
	injector.storeFaultDelay = time.Since(injector.buildStart)
	return true, injector.killAndRestart(ctx, injector.chooseStore(), "in the phase "+job.Phase)
}

// repeatStoreFault kills the same store as long after the call as killStoreInScan did after the statement.
func (injector *injector) repeatStoreFault(ctx context.Context) error {
	if err := concurrency.Sleep(ctx, concurrency.System, injector.storeFaultDelay); err != nil {
		return err
	}
	return injector.killAndRestart(ctx, injector.chooseStore(), "during the baseline")
}
