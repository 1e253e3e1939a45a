package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A change to adjacent rows makes an incremental backup write about 1/extentsPerShard of the table beside them.
	extentsPerShard     = 128
	planningParallelism = 16
)

// planSnapshot is JOB_STEP_CREATE_SUBTASKS. The plan is a manifest whose extents are those of the previous backup.
func (kind *Kind) planSnapshot(ctx context.Context, driver *owner.Driver) error {
	details, collection := driver.Job.GetBackup(), getCollection(driver.Job)
	runRequests := func(requests func() error) error {
		return driver.RunWithWaitReason(ctx, "accessing "+collection.URL, func() error { return backupformat.RunFirstRequests(ctx, driver.Runtime, requests) })
	}
	var isNameTaken bool
	var others sequence
	var previous previousBackup
	err := runRequests(func() (err error) {
		if isNameTaken, err = isBackupStarted(ctx, collection, details.Name); err == nil && !isNameTaken {
			others, err = joinSequence(ctx, collection, details.Name)
		}
		if err != nil {
			return fmt.Errorf("%s cannot %w", driver.Name, err)
		}
		if details.IsIncremental {
			if previous, err = readPreviousBackup(ctx, collection, others); err != nil {
				return fmt.Errorf("read the previous backup: %w", err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if isNameTaken {
		return renameBackup(ctx, driver, details.Name)
	}
	if others.lastName > details.Name {
		return moveToEnd(ctx, driver, others.lastName)
	}
	plan, err := readDefinitions(ctx, driver)
	if err != nil {
		return err
	}
	previous.addExtents(plan)
	var subtasks []*pb.Subtask
	jobPlan := &pb.JobPlan{ScanSlotBytes: backupformat.SlotBytes, CheckpointRowLimit: cmp.Or(kind.Sizing.CheckpointRowLimit, sizing.DefaultCheckpointRowLimit)}
	err = driver.RunWithWaitReason(ctx, "sampling the tables", func() (err error) {
		subtasks, jobPlan.EstimatedRowCount, err = kind.planSubtasks(ctx, driver, plan)
		return err
	})
	if err != nil {
		return err
	}
	err = runRequests(func() error {
		// The path has the snapshot's timestamp, so an existing file is from a request whose reply was lost.
		if err := collection.WriteManifest(ctx, makePlanPath(details.Name, plan.Timestamp), plan); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s cannot write %w", driver.Name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step, next.Plan, next.GetBackup().Timestamp = pb.JobStep_JOB_STEP_BACKFILL, jobPlan, plan.Timestamp
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "the scan of %d tables started with %d subtasks", len(plan.Tables), len(subtasks))
	})
	if err != nil {
		return err
	}
	return extendProtection(ctx, driver, subtasks)
}

// planSubtasks starts with one probe per worker, since subtasks are assigned to workers by their ids. It completes the tables of plan.
func (kind *Kind) planSubtasks(ctx context.Context, driver *owner.Driver, plan *pb.BackupManifest) (subtasks []*pb.Subtask, totalRowCount uint64, err error) {
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return nil, 0, err
	}
	var slotCount uint64
	for _, registration := range workers {
		slotCount += uint64(registration.SlotCount)
		subtasks = append(subtasks, &pb.Subtask{Kind: pb.SubtaskKind_SUBTASK_KIND_PROBE, Span: keys.MakeKeyspaceSpan(0)})
	}
	cutKeys, rowCounts := make([][][]byte, len(plan.Tables)), make([]uint64, len(plan.Tables))
	group, ctx := concurrency.NewGroup(ctx, driver.Runtime, planningParallelism)
	for index, table := range plan.Tables {
		group.Go(func() (err error) {
			cutKeys[index], rowCounts[index], err = divideTable(ctx, driver.KV, table.Definition.KeyspaceId, slotCount, kind.Sizing)
			return err
		})
	}
	err = group.Wait()
	for index, table := range plan.Tables {
		table.ExtentRowLimit = rowCounts[index] / extentsPerShard / uint64(max(table.Definition.ShardCount, 1))
		span := keys.MakeKeyspaceSpan(table.Definition.KeyspaceId)
		subtasks = append(subtasks, owner.MakeSubtasks(pb.SubtaskKind_SUBTASK_KIND_SCAN, span, alignCutKeys(cutKeys[index], table), 1)...)
		totalRowCount += rowCounts[index]
	}
	return subtasks, totalRowCount, err
}

// divideTable is sizing.DivideKeyspace, which assumes that a subtask reads little of each row, for whole rows.
func divideTable(ctx context.Context, kv *kvclient.Client, keyspaceID uint32, slotCount uint64, options sizing.Options) (cutKeys [][]byte, rowCount uint64, err error) {
	const sampledRangeCount, minSubtaskBytes, subtasksPerSlot = 16, 16 << 20, 2
	size, err := kv.EstimateSize(ctx, keys.MakeKeyspaceSpan(keyspaceID), sampledRangeCount)
	if err != nil {
		return nil, 0, err
	}
	if options.SubtaskRowCount == 0 && segment.IsWide(size.RowCount, size.SizeBytes) {
		options.SubtaskRowCount = size.RowCount/max(min(size.SizeBytes/minSubtaskBytes, subtasksPerSlot*slotCount), 1) + 1
	}
	return sizing.DivideKeyspace(ctx, kv, keyspaceID, slotCount, options)
}

// alignCutKeys moves each key to the end of its extent, except in the last one, to which any number of rows may have been appended.
func alignCutKeys(cutKeys [][]byte, table *pb.BackupTable) [][]byte {
	for position, key := range cutKeys {
		if remaining := backupformat.SkipExtents(table.Extents, key); len(remaining) > 1 {
			cutKeys[position] = backupformat.MakeEndKey(table.Definition.KeyspaceId, remaining[0])
		}
	}
	return slices.CompactFunc(cutKeys, bytes.Equal)
}
