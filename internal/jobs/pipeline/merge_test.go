package pipeline

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestWrongEntryIsNotCommittedWithinAWindow(t *testing.T) {
	makeRows := func(letters string) *block.Rows {
		rows := &block.Rows{}
		for _, letter := range []byte(letters) {
			rows.Keys.Append([]byte{letter})
		}
		return rows
	}
	var writer sortrun.RunWriter
	writer.Reset(nil, nil)
	writer.AddKeys(&makeRows("bdfh").Keys)
	stripe := writer.Finish()
	run, digest := stripe.Data, stripe.Digest
	// The block passes its own checksum, as after a defect of the encoder.
	defective := bytes.Replace(run, block.Encode(nil, makeRows("bdfh")), block.Encode(nil, makeRows("befh")), 1)
	require.Len(t, defective, len(run))
	_, manifestBytes := sortrun.LocateManifest(0, 1)

	nextKey, err := mergeUntilError(t, defective[manifestBytes:], digest, 2)
	require.ErrorIs(t, err, worker.ErrDefect)
	require.Equal(t, "a", nextKey)
}

// discardingTarget implements Target, Checker and mergeOutput.
type discardingTarget struct{ Target }

func (discardingTarget) GetKey(record []byte) []byte        { return record }
func (target discardingTarget) NewChecker() Checker         { return target }
func (discardingTarget) AddRecords(*block.Vector)           {}
func (discardingTarget) CheckRecords(context.Context) error { return nil }
func (discardingTarget) reset(*window)                      {}
func (discardingTarget) addKeys(*block.Vector) error        { return nil }
func (discardingTarget) getSizeBytes() uint64               { return 0 }
func (discardingTarget) write(context.Context, *pb.Span, uint64, *worker.Checkpoint) error {
	return nil
}

type emptyStoreList struct{}

func (emptyStoreList) ListStores(context.Context) ([]*pb.StoreStatus, error) { return nil, nil }

type kindFunction func(ctx context.Context, task *worker.Execution) error

func (run kindFunction) RunSubtask(ctx context.Context, task *worker.Execution) error {
	return run(ctx, task)
}

// mergeUntilError merges slice under the claim on a subtask of the keys ["a", "z"), and returns its last checkpoint.
func mergeUntilError(t *testing.T, slice []byte, expected sortrun.Digest, checkpointRowLimit uint64) (nextKey string, mergeErr error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runtime, store := concurrency.System, metakvtest.NewMemory(concurrency.System)
	job := &pb.Job{Id: 1, State: pb.JobState_JOB_STATE_RUNNING, SubtaskCount: 1, Plan: &pb.JobPlan{CheckpointRowLimit: checkpointRowLimit, ScanSlotBytes: 1 << 20}}
	_, err := store.Commit(ctx, nil, append(queue.MakeJobOperations(job), queue.PutNewSubtask(1, 1, &pb.Subtask{Span: &pb.Span{StartKey: []byte("a"), EndKey: []byte("z")}}))...)
	require.NoError(t, err)
	lease, err := store.GrantLease(ctx, time.Hour)
	require.NoError(t, err)
	runMerge := func(ctx context.Context, claimed *worker.Execution) error {
		defer cancel()
		merge := newExecution(claimed, nil, discardingTarget{}).newMerge(nil, discardingTarget{})
		merge.window = window{span: claimed.Subtask.Span, endPartition: 1, expected: expected}
		merge.buffers.merger.Reset([]io.Reader{bytes.NewReader(slice)})
		for mergeErr == nil {
			claimed.PostponeCheckpoint(time.Hour)
			mergeErr = merge.commitNextEntries(ctx)
		}
		nextKey = string(claimed.Subtask.NextKey)
		return mergeErr
	}
	mirror := queue.NewMirror(runtime, store, slog.Default())
	go mirror.Run(ctx)
	require.NoError(t, worker.Run(ctx, worker.Config{
		Runtime: runtime, Metadata: store, Mirror: mirror, Stores: emptyStoreList{}, Logger: slog.Default(), Kinds: map[pb.JobKind]worker.Kind{job.Kind: kindFunction(runMerge)},
		Registration: &pb.WorkerRegistration{Name: "worker", SlotCount: 1, SlotBytes: 1 << 20},
	}, lease))
	return nextKey, mergeErr
}

func TestDigestMismatchRollsBackOnlyAfterACheckpointOfItsWindow(t *testing.T) {
	var sorted block.Vector
	for _, key := range []string{"b", "c", "d", "e"} {
		sorted.Append([]byte(key))
	}
	var writer sortrun.RunWriter
	writer.Reset(nil, nil)
	writer.AddKeys(&sorted)
	stripe := writer.Finish()
	run, digest := stripe.Data, stripe.Digest
	_, manifestBytes := sortrun.LocateManifest(0, 1)
	digest.Checksum++
	for rowLimit, isRollbackExpected := range map[uint64]bool{2: true, 4: false} {
		_, err := mergeUntilError(t, run[manifestBytes:], digest, rowLimit)
		require.ErrorContains(t, err, "digest")
		_, isRollback := errors.AsType[*pb.JobFailure](err)
		require.Equal(t, isRollbackExpected, isRollback, "checkpoint_row_limit=%d", rowLimit)
	}
}
