package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
)

const (
	// restartDelay is the time for which a killed node stays down.
	restartDelay = time.Second
	// faultProgress is the share of a phase's rows after which its faults are due.
	faultProgress = 0.25
)

// fault is one step of the Chaos scenario. Its inject reports false if it must be tried again later.
type fault struct {
	description string
	inject      func(context.Context, *queue.JobStatus) (bool, error)
}

// injector injects the faults in order. Each of the two worker faults stalls the build until a lease
// expires, so the fault next to it takes effect during the build too.
type injector struct {
	*run
	pendingFaults []fault
	recovering    sync.WaitGroup
	buildStart    time.Time
	// storeFaultDelay is the time from buildStart to the death of a store.
	storeFaultDelay time.Duration
}

func newInjector(run *run) *injector {
	injector := &injector{run: run}
	if run.Scenario.includesScenario(Chaos) {
		injector.pendingFaults = []fault{
			{"kill a worker in the scan", injector.killScanningWorker},
			{"kill the owner", injector.killOwner},
			{"pause a worker in the ingest", injector.pauseIngestingWorker},
			{"kill a store", injector.killStore},
		}
	}
	if run.isStoreFaultRepeated() {
		injector.pendingFaults = []fault{{"kill a store", injector.killStoreInScan}}
	}
	return injector
}

func (injector *injector) injectDueFaults(ctx context.Context, job *queue.JobStatus) error {
	for len(injector.pendingFaults) > 0 && !job.IsFinished() {
		isInjected, err := injector.pendingFaults[0].inject(ctx, job)
		if err != nil || !isInjected {
			return err
		}
		injector.pendingFaults = injector.pendingFaults[1:]
	}
	return nil
}

func (injector *injector) checkComplete() error {
	if len(injector.pendingFaults) == 0 {
		return nil
	}
	return fmt.Errorf("the build ended before the fault %q could take effect; use more --rows or a --row-limit", injector.pendingFaults[0].description)
}

func (injector *injector) getOwnerName(ctx context.Context) (string, error) {
	entry, err := injector.client.Meta.KV.Get(ctx, metakv.OwnerKey)
	return string(entry.Value), err
}

// pauseClaimHolder pauses a worker other than the owner that still holds a claim in phase once it is
// paused. It returns nil if the phase is not far enough or there is no such worker.
func (injector *injector) pauseClaimHolder(ctx context.Context, job *queue.JobStatus, phase string, doneRowCount uint64) (*queue.SubtaskStatus, error) {
	// Once every subtask is claimed, the phase may end with its next checkpoint.
	hasPendingSubtask := slices.ContainsFunc(job.Subtasks, func(subtask queue.SubtaskStatus) bool {
		return subtask.Phase == phase && subtask.State == "pending"
	})
	if job.Phase != phase || (hasPendingSubtask && float64(doneRowCount) < faultProgress*float64(job.RowsTotal)) {
		return nil, nil
	}
	ownerName, err := injector.getOwnerName(ctx)
	if err != nil {
		return nil, err
	}
	// The owner is the last resort.
	var candidate *queue.SubtaskStatus
	for _, subtask := range job.ActiveSubtasks {
		if subtask.Phase == phase && !injector.isKilled(subtask.Worker) && (candidate == nil || candidate.Worker == ownerName) {
			candidate = &subtask
		}
	}
	if candidate == nil {
		return nil, nil
	}
	if err := injector.cluster.PauseNode(candidate.Worker); err != nil {
		return nil, err
	}
	// A checkpoint that the worker has already sent may still end its claim.
	if err := concurrency.Sleep(ctx, concurrency.System, minPollInterval); err != nil {
		return nil, err
	}
	if job, err = injector.getJob(ctx); err != nil {
		return nil, err
	}
	for _, subtask := range job.ActiveSubtasks {
		if subtask.Phase == phase && subtask.Worker == candidate.Worker {
			return &subtask, nil
		}
	}
	return nil, injector.cluster.ResumeNode(candidate.Worker)
}

func (injector *injector) killScanningWorker(ctx context.Context, job *queue.JobStatus) (bool, error) {
	subtask, err := injector.pauseClaimHolder(ctx, job, "scan", job.RowsScanned)
	if subtask == nil {
		return false, err
	}
	return true, injector.killAndRestart(ctx, subtask.Worker, fmt.Sprintf("which was scanning subtask %d", subtask.ID))
}

func (injector *injector) killOwner(ctx context.Context, _ *queue.JobStatus) (bool, error) {
	name, err := injector.getOwnerName(ctx)
	if name == "" || injector.isKilled(name) {
		return false, err
	}
	return true, injector.killAndRestart(ctx, name, "the owner")
}

func (injector *injector) killStore(ctx context.Context, _ *queue.JobStatus) (bool, error) {
	return true, injector.killAndRestart(ctx, injector.chooseStore(), "during the ingest")
}

func (injector *injector) chooseStore() (name string) {
	stores := injector.cluster.GetNodes(node.RoleStore)
	return stores[injector.Dataset.Seed%uint64(len(stores))].Name
}

func (injector *injector) pauseIngestingWorker(ctx context.Context, job *queue.JobStatus) (bool, error) {
	subtask, err := injector.pauseClaimHolder(ctx, job, "ingest", job.RowsIngested)
	if subtask == nil {
		return false, err
	}
	pausedAt := time.Now()
	injector.logEvent("paused %s (SIGSTOP), which was ingesting subtask %d with fencing token %d", subtask.Worker, subtask.ID, subtask.FencingToken)
	injector.mutex.Lock()
	injector.report.PauseCount++
	injector.mutex.Unlock()
	injector.recoverInBackground(func() error {
		// The worker's registration has the same lease as its claims.
		for {
			registration, err := injector.client.Meta.KV.Get(ctx, queue.MakeWorkerKey(subtask.Worker))
			if err != nil {
				return err
			}
			if !registration.Exists() {
				break
			}
			if err := concurrency.Sleep(ctx, concurrency.System, minPollInterval); err != nil {
				return err
			}
		}
		injector.logEvent("resumed %s after %.1f s; its lease has expired", subtask.Worker, time.Since(pausedAt).Seconds())
		return injector.cluster.ResumeNode(subtask.Worker)
	})
	return true, nil
}

func (injector *injector) isKilled(name string) bool {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return injector.killedNodes[name]
}

func (injector *injector) killAndRestart(ctx context.Context, name, detail string) error {
	injector.mutex.Lock()
	injector.killedNodes[name] = true
	injector.report.CrashCount++
	injector.mutex.Unlock()
	injector.usage.measureUsage() // The process's CPU time is unreadable afterwards.
	if err := injector.cluster.KillNode(name); err != nil {
		return err
	}
	injector.logEvent("killed %s (SIGKILL), %s", name, detail)
	injector.recoverInBackground(func() error {
		if err := concurrency.Sleep(ctx, concurrency.System, restartDelay); err != nil {
			return err
		}
		if err := injector.cluster.StartNode(ctx, name); err != nil {
			return err
		}
		injector.logEvent("restarted %s", name)
		injector.setKilled(name, false)
		return nil
	})
	return nil
}

func (injector *injector) recoverInBackground(task func() error) {
	injector.recovering.Go(func() {
		if err := task(); err != nil {
			injector.fail(err)
		}
	})
}
