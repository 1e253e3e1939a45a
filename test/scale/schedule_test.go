package scale

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

var modelSeed = flag.Uint64("model-seed", 0, "the seed of TestScheduleModel, which 0 skips")

// The model is the ingest of 12 billion rows by workers on 210 machines, of which one in 20 is slow.
const (
	modelWorkerCount, modelSlotCount, modelSubtaskCount = 210, 7, 4410
	// A subtask waits for modelWaitDuration, and then needs modelCoreDuration of a core.
	modelWaitDuration, modelCoreDuration = 500 * time.Millisecond, 700 * time.Millisecond
	modelCoreCount, slowModelCoreCount   = 3.0, 0.8
	commitDelay, feedDelay, modelStep    = 10 * time.Millisecond, 25 * time.Millisecond, 20 * time.Millisecond
)

// delayedStore adds the delays of etcd and of the job queue's feed.
type delayedStore struct {
	metakv.Store
	failedCommitCount *atomic.Int64
}

func (store delayedStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	time.Sleep(commitDelay/2 + rand.N(commitDelay))
	result, err := store.Store.Commit(ctx, conditions, operations...)
	if err == nil && !result.IsApplied {
		store.failedCommitCount.Add(1)
	}
	return result, err
}

func (store delayedStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) error {
	return store.Store.Watch(ctx, prefix, afterRevision, func(changes []metakv.Entry) bool {
		time.Sleep(feedDelay/2 + rand.N(feedDelay/2))
		return onChange(changes)
	})
}

// modelMachine shares its cores equally among its subtasks.
type modelMachine struct {
	coreCount      float64
	computingCount atomic.Int64
	onFinish       func()
}

func (machine *modelMachine) RunSubtask(ctx context.Context, task *worker.Execution) error {
	time.Sleep(modelWaitDuration/2 + rand.N(modelWaitDuration))
	machine.computingCount.Add(1)
	for remaining := modelCoreDuration*3/4 + rand.N(modelCoreDuration/2); remaining > 0; time.Sleep(modelStep) {
		remaining -= time.Duration(float64(modelStep) * min(machine.coreCount/float64(machine.computingCount.Load()), 1))
	}
	machine.computingCount.Add(-1)
	defer machine.onFinish()
	return task.CommitCheckpoint(ctx, worker.Checkpoint{NextKey: task.Subtask.Span.EndKey, RowCount: 1})
}

// TestScheduleModel runs the real claims and checkpoints of one phase in virtual time, and prints when it ends.
func TestScheduleModel(t *testing.T) {
	if *modelSeed == 0 {
		t.Skip("requires -model-seed")
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		store, random := delayedStore{metakvtest.NewMemory(concurrency.System), new(atomic.Int64)}, rand.New(rand.NewPCG(*modelSeed, 0))
		job := &pb.Job{Id: 1, State: pb.JobState_JOB_STATE_RUNNING, SubtaskCount: modelSubtaskCount, Plan: &pb.JobPlan{}}
		finishTimes, logger := make(chan time.Time, 2*modelSubtaskCount), slog.New(slog.DiscardHandler)
		var workers sync.WaitGroup
		var totalCoreCount float64
		for index := range modelWorkerCount {
			machine := &modelMachine{coreCount: modelCoreCount * (0.7 + 0.6*random.Float64()), onFinish: func() { finishTimes <- time.Now() }}
			if index%20 == 0 {
				machine.coreCount = slowModelCoreCount
			}
			totalCoreCount += machine.coreCount
			lease, err := store.GrantLease(ctx, time.Minute)
			require.NoError(t, err)
			config := worker.Config{
				Kinds: map[pb.JobKind]worker.Kind{job.Kind: machine}, Runtime: concurrency.System, Metadata: store, Logger: logger, Stores: emptyStoreList{},
				Mirror: queue.NewMirror(concurrency.System, store, logger), Registration: &pb.WorkerRegistration{Name: fmt.Sprint(index), SlotCount: modelSlotCount},
			}
			workers.Go(func() { config.Mirror.Run(ctx) })
			workers.Go(func() { _ = worker.Run(ctx, config, lease) })
		}
		var operations []metakv.Operation
		for index := range uint64(modelSubtaskCount) {
			subtask := &pb.Subtask{Span: &pb.Span{StartKey: makeScanKey(index), EndKey: makeScanKey(index + 1)}, PreferredWorker: fmt.Sprint(index % modelWorkerCount)}
			operations = append(operations, queue.PutNewSubtask(job.Id, index+1, subtask))
		}
		for batch := range slices.Chunk(append(operations, queue.MakeJobOperations(job)...), 500) {
			_, err := store.Commit(ctx, nil, batch...)
			require.NoError(t, err)
		}
		startTime, durations := time.Now(), make([]time.Duration, modelSubtaskCount)
		for index := range durations {
			durations[index] = (<-finishTimes).Sub(startTime).Round(10 * time.Millisecond)
		}
		fmt.Printf("the cores need %.2fs; 50%%, 90%%, 99%% and all subtasks: %s, %s, %s, %s; %d claim conflicts\n", modelSubtaskCount*modelCoreDuration.Seconds()/totalCoreCount,
			durations[modelSubtaskCount/2], durations[modelSubtaskCount*9/10], durations[modelSubtaskCount*99/100], durations[modelSubtaskCount-1], store.failedCommitCount.Load())
		cancel()
		workers.Wait()
		// The leases expire.
		time.Sleep(time.Hour)
	})
}

type emptyStoreList struct{}

func (emptyStoreList) ListStores(context.Context) ([]*pb.StoreStatus, error) { return nil, nil }
