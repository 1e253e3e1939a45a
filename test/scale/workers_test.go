package scale

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// With 200 workers, these give the 620 checkpoints per second of a build of 100 billion rows in two minutes.
const (
	slotCount             = 8
	checkpointDuration    = 2580 * time.Millisecond
	checkpointsPerSubtask = 3
	subtasksPerSlot       = 4
)

var workerCount = flag.Int("workers", 200, "number of workers")

func makeScanKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), number)
}

// fakeScan commits the records of a scan, and sleeps in place of its work.
type fakeScan struct{}

func (fakeScan) RunSubtask(ctx context.Context, task *worker.Execution) error {
	for {
		if err := concurrency.Sleep(ctx, task.Runtime, checkpointDuration*time.Duration(90+task.Runtime.Uint64()%21)/100); err != nil {
			return err
		}
		number := binary.BigEndian.Uint64(task.Subtask.NextKey[keys.PrefixLength:])
		run := &pb.Run{Span: &pb.Span{StartKey: task.Subtask.NextKey, EndKey: makeScanKey(number + 1)}}
		name := fmt.Sprintf("%d-%d-%016x", task.Subtask.Id, task.Claim.FencingToken, number)
		run.Parts = []*pb.RunPart{{FileName: name, StoreIds: []uint64{500, 800}, EndPartition: 32_768, SizeBytes: 13e6, Checksum: 1}}
		err := task.CommitCheckpoint(ctx, worker.Checkpoint{
			NextKey: run.Span.EndKey, RowCount: 2_400_000, Operations: []metakv.Operation{metakv.Put(queue.MakeRunKey(task.Job.Id, name), queue.Encode(run))},
		})
		if err != nil {
			return err
		}
	}
}

// BenchmarkJobQueue runs the real claims, checkpoints and watches of many workers, without an owner or data.
func BenchmarkJobQueue(b *testing.B) {
	for b.Loop() {
		cluster, logger, subtaskCount := startMetaCluster(b), slog.New(slog.DiscardHandler), uint64(*workerCount*slotCount*subtasksPerSlot)
		job := &pb.Job{Id: 1, State: pb.JobState_JOB_STATE_RUNNING, SubtaskCount: subtaskCount, Plan: &pb.JobPlan{}}
		var registrations sync.WaitGroup
		var mirror *queue.Mirror
		registrations.Add(*workerCount)
		for index := range *workerCount {
			meta := clustertest.ConnectMeta(b, cluster.Cluster)
			require.NoError(b, meta.LoadVersion(b.Context()))
			lease, err := meta.KV.GrantLease(b.Context(), time.Hour)
			require.NoError(b, err)
			mirror = queue.NewMirror(concurrency.System, meta.KV, logger)
			config := worker.Config{
				Kinds: map[pb.JobKind]worker.Kind{job.Kind: fakeScan{}}, Runtime: concurrency.System, Metadata: meta.KV, Logger: logger,
				Mirror: mirror, Stores: emptyStoreList{},
				Registration: &pb.WorkerRegistration{Name: "fake-" + strconv.Itoa(index), SlotCount: slotCount}, OnRegistered: registrations.Done,
			}
			go config.Mirror.Run(b.Context())
			go func() { _ = worker.Run(b.Context(), config, lease) }()
		}
		registrations.Wait()
		operations := []metakv.Operation{metakv.Delete(queue.MakeWorkerKey("worker-1"))}
		for index := range subtaskCount {
			span := &pb.Span{StartKey: makeScanKey(index * checkpointsPerSubtask), EndKey: makeScanKey((index + 1) * checkpointsPerSubtask)}
			operations = append(operations, queue.PutNewSubtask(job.Id, index+1, &pb.Subtask{Kind: pb.SubtaskKind_SUBTASK_KIND_SCAN, Span: span}))
		}
		fmt.Printf("without coordination, the scan would take %s\n", subtasksPerSlot*checkpointsPerSubtask*checkpointDuration)
		startUsages := map[string]processUsage{}
		for _, member := range cluster.GetNodes(node.RoleMeta) {
			startUsages[member.Name] = cluster.getUsage(member.Name)
		}
		cluster.measurePhase("scan", func() {
			for batch := range slices.Chunk(append(operations, queue.MakeJobOperations(job)...), 100) {
				_, err := cluster.client.KV.Commit(b.Context(), nil, batch...)
				require.NoError(b, err)
			}
			waitUntil(func() (isDone bool) {
				mirror.ReadState(func(state *queue.State) {
					current := state.GetJob(job.Id)
					isDone = current != nil && !current.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_SCAN)
				})
				return isDone
			})
		})
		for name, start := range startUsages {
			usage := cluster.getUsage(name)
			fmt.Printf("%s used %.1f CPU seconds and wrote %d MB\n", name, usage.CPUTime()-start.CPUTime(), (usage.WChar-start.WChar)/1e6)
		}
		families, err := prometheus.DefaultGatherer.Gather()
		require.NoError(b, err)
		for _, family := range families {
			if name := family.GetName(); name == "rangefill_worker_claim_conflicts_total" || name == "process_cpu_seconds_total" {
				b.ReportMetric(family.Metric[0].Counter.GetValue(), name)
			}
		}
	}
}
