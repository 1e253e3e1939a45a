package jobs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// rowTransport applies each ingest to rows, which maps a key to its only field.
type rowTransport struct {
	*fakeCluster
	files map[string][]byte
	rows  map[string]string
}

func (transport rowTransport) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	transport.runLocked(func() { transport.files[request.File.Name] = bytes.Clone(request.Data) })
	return transport.fakeCluster.PutFile(ctx, storeID, request, idleTimeout)
}

func (transport rowTransport) Ingest(ctx context.Context, storeID uint64, request *pb.IngestRequest) (*pb.BulkResponse, error) {
	transport.Lock()
	defer transport.Unlock()
	ingested := request.Ingests[0].Segment
	maps.DeleteFunc(transport.rows, func(key, _ string) bool { return ingested.Span.ContainsKey([]byte(key)) })
	if data := transport.files[ingested.File.GetName()]; len(data) > 0 {
		reader, err := segment.Open(bytes.NewReader(data), int64(len(data)))
		assert.NoError(transport.t, err)
		cursor := reader.OpenCursor()
		cursor.StartSpan(ingested.Span, segment.ForwardScan)
		for isValid, _ := cursor.Next(); isValid; isValid, _ = cursor.Next() {
			tuple, _, readErr := cursor.AppendNarrowTuple(nil)
			fields, err := keys.SplitTuple(nil, tuple)
			assert.NoError(transport.t, errors.Join(readErr, err))
			transport.rows[string(cursor.GetKey())] = string(fields[0])
		}
	}
	return transport.fakeCluster.Ingest(ctx, storeID, request)
}

// loadLines runs a fileLoad of the shuffled lines with small checkpoints and combines, on a worker that keeps crashing.
func (cluster *fakeCluster) loadLines(lines []string) (status *queue.JobStatus, loadedLines []string) {
	lines = slices.Clone(lines)
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(lines), reflect.Swapper(lines))
	options := sizing.Options{CheckpointRowLimit: 20, SubtaskRowCount: 150, MaxMergeWidth: 8}
	cluster.extraKinds = map[pb.JobKind]Kind{exampleJobKind: fileLoad{pipeline.NewPlanner(options), []byte(strings.Join(lines, "\n") + "\n")}}
	cluster.writeDelay = 30 * time.Millisecond
	transport := rowTransport{cluster, map[string][]byte{}, map[string]string{}}
	jobID, err := cluster.jobs.SubmitJob(cluster.t.Context(), nil, &pb.Job{Kind: exampleJobKind})
	require.NoError(cluster.t, err)
	for startTime := time.Now(); status == nil || !status.IsFinished(); status = cluster.getStatus(jobID) {
		require.Less(cluster.t, time.Since(startTime), time.Minute)
		stopWorker := cluster.startNamedWorker("worker", transport, 2, options)
		time.Sleep(200 * time.Millisecond)
		stopWorker()
	}
	for _, key := range slices.Sorted(maps.Keys(transport.rows)) {
		loadedLines = append(loadedLines, key[keys.PrefixLength:]+transport.rows[key])
	}
	return status, loadedLines
}

func makeLines(count int) (lines []string) {
	for id := range count {
		lines = append(lines, fmt.Sprintf("%08dvalue %d", id, id*id))
	}
	return lines
}

func TestPipelineLoadsRowsFromFileDespiteCrashes(t *testing.T) {
	runWithCluster(t, 0, func(t *testing.T, cluster *fakeCluster) {
		status, loadedLines := cluster.loadLines(makeLines(1000))
		require.Equal(t, "succeeded", status.State, status.Error)
		require.Equal(t, makeLines(1000), loadedLines)
		require.EqualValues(t, 1000, status.RowsIngested)
		require.NotZero(t, status.InterruptedClaimCount)
	})
}

func TestPipelineFindsRepeatedKeyAtAnyCheckpoint(t *testing.T) {
	for id := range 25 {
		runWithCluster(t, 0, func(t *testing.T, cluster *fakeCluster) {
			status, _ := cluster.loadLines(append(makeLines(400), fmt.Sprintf("%08dother", id)))
			require.Equal(t, fmt.Sprintf("key %08d is repeated", id), status.Error)
		})
	}
}

func TestUnknownKindOrStepChangesNothing(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		cluster.startWorker(1, sizing.Options{})
		for expectedReason, job := range map[string]*pb.Job{"kind=99": {Kind: 99}, "kind=index_build step=99": {Step: 99}} {
			job.Indexes = []*pb.Index{{Name: "unknown", Parts: []*pb.KeyPart{{ColumnIndex: 1}}}}
			jobID, err := cluster.jobs.SubmitJob(t.Context(), cluster.table, job)
			require.NoError(t, err)
			time.Sleep(time.Second)
			require.Contains(t, cluster.getStatus(jobID).WaitReason, "unknown job kind or step: "+expectedReason)
		}
		cluster.runLocked(func() { require.EqualValues(t, tableKeyspaceID, cluster.lastKeyspaceID) })
		cluster.waitForPublic(cluster.submitBuild("by_value"))
	})
}

func TestUnknownSubtaskRollsItsJobBack(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		require.NoError(t, cluster.jobs.SetRowLimit(t.Context(), 1))
		cluster.startWorker(2, sizing.Options{})
		jobID := cluster.submitBuild("by_value")
		status := cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.Phase == "scan" })
		unknown := &pb.Subtask{Kind: 99, Span: keys.MakeKeyspaceSpan(tableKeyspaceID)}
		_, err := cluster.metadata.Commit(t.Context(), nil, queue.PutNewSubtask(jobID, uint64(len(status.Subtasks)+1), unknown))
		require.NoError(t, err)
		require.NoError(t, cluster.jobs.UpdateJob(t.Context(), jobID, func(job *pb.Job) error { job.SubtaskCount++; return nil }))
		require.ErrorContains(t, cluster.jobs.Wait(t.Context(), jobID), "subtask_kind=99")
	})
}

// buildIndexAndStop returns the table with a new public index, and leaves no worker running.
func (cluster *fakeCluster) buildIndexAndStop(indexName string) *pb.Table {
	defer cluster.startWorker(1, sizing.Options{})()
	require.Equal(cluster.t, "index_build", cluster.waitForPublic(cluster.submitBuild(indexName)).Kind)
	table, err := catalog.New(concurrency.System, cluster.metadata, cluster).GetTableByID(cluster.t.Context(), cluster.table.TableId)
	require.NoError(cluster.t, err)
	return table.Table
}

func TestDropIsListedUntilItSucceeds(t *testing.T) {
	runWithCluster(t, 1000, func(t *testing.T, cluster *fakeCluster) {
		table := cluster.buildIndexAndStop("by_value")
		jobID, err := cluster.jobs.SubmitDrop(t.Context(), table, table.Indexes[0])
		require.NoError(t, err)
		require.ErrorIs(t, cluster.jobs.Cancel(t.Context(), jobID), queue.ErrInvalidState)
		require.ErrorIs(t, cluster.jobs.Pause(t.Context(), jobID), queue.ErrInvalidState)
		requireListedCount := func(expectedCount int) {
			statuses, err := cluster.jobs.ListStatuses(t.Context())
			require.NoError(t, err)
			require.Len(t, statuses, expectedCount)
		}
		requireListedCount(2)

		cluster.startWorker(1, sizing.Options{})
		status := cluster.waitForStatus(jobID, (*queue.JobStatus).IsFinished)
		require.Equal(t, []string{"index_drop", "succeeded"}, []string{status.Kind, status.State})
		requireListedCount(1)
	})
}
