package tablechange

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// needsRowScan reports whether the validation reads the table's rows. Converting a row checks its types, NOT NULL and
// CHECK, which a backfill has done already.
func needsRowScan(conversion *rowcodec.Conversion) bool {
	table := conversion.Source.Descriptor
	return conversion.MayRejectRows() && len(table.ListNewKeys()) == 0 || len(groupForeignKeys(conversion)[table.KeyspaceId]) > 0
}

// validationKinds lists the kinds of subtask in JOB_STEP_VALIDATE.
var validationKinds = []pb.SubtaskKind{pb.SubtaskKind_SUBTASK_KIND_VALIDATE, pb.SubtaskKind_SUBTASK_KIND_COUNT}

// listValidatedKeyspaces returns the keyspaces that the subtasks of a kind read.
func listValidatedKeyspaces(conversion *rowcodec.Conversion, kind pb.SubtaskKind) (keyspaceIDs []uint32) {
	sourceID := conversion.Source.Descriptor.KeyspaceId
	if kind == pb.SubtaskKind_SUBTASK_KIND_COUNT {
		if conversion.MayMergeRows() && !faults.IsDisabled(faults.RewriteRowCount) {
			return []uint32{sourceID, conversion.Target.Descriptor.KeyspaceId}
		}
		return nil
	}
	if needsRowScan(conversion) {
		keyspaceIDs = append(keyspaceIDs, sourceID)
	}
	unprovenIndexes, foreignKeys := conversion.ListUnprovenIndexes(), groupForeignKeys(conversion)
	for _, index := range conversion.Target.Descriptor.Indexes {
		if slices.ContainsFunc(unprovenIndexes, index.HasSameKeyspace) || len(foreignKeys[index.KeyspaceId]) > 0 {
			keyspaceIDs = append(keyspaceIDs, index.KeyspaceId)
		}
	}
	return keyspaceIDs
}

func (kind Kind) startValidation(ctx context.Context, driver *owner.Driver) error {
	table, tableErr := getChangingTable(ctx, driver)
	if tableErr == nil && len(table.Change.ListUnvalidatedForeignKeys()) > 0 && !faults.IsDisabled(faults.ValidationRepublication) {
		tableErr = waitForUncheckedWrites(ctx, driver, table)
	}
	conversion, err := newConversion(driver.Job.Plan.Table)
	if err = cmp.Or(tableErr, err); err != nil {
		return err
	}
	var subtasks []*pb.Subtask
	var rowCount uint64
	err = driver.RunWithWaitReason(ctx, "sampling the table", func() (err error) {
		subtasks, rowCount, err = kind.planValidation(ctx, driver, conversion)
		return err
	})
	if err != nil {
		return err
	}
	if len(subtasks) == 0 {
		return startSwitch(ctx, driver)
	}
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step, next.ValidationTimestamp, next.Plan.EstimatedRowCount = pb.JobStep_JOB_STEP_VALIDATE, timestamp, cmp.Or(next.Plan.EstimatedRowCount, rowCount)
		next.Plan.CheckpointRowLimit = cmp.Or(kind.Sizing.CheckpointRowLimit, sizing.DefaultCheckpointRowLimit)
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "validation started with %d subtasks", len(subtasks))
	})
}

func (kind Kind) planValidation(ctx context.Context, driver *owner.Driver, conversion *rowcodec.Conversion) (subtasks []*pb.Subtask, rowCount uint64, err error) {
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return nil, 0, err
	}
	var slotCount uint64
	for _, registration := range workers {
		slotCount += uint64(registration.SlotCount)
	}
	for _, subtaskKind := range validationKinds {
		for _, keyspaceID := range listValidatedKeyspaces(conversion, subtaskKind) {
			var cutKeys [][]byte
			if cutKeys, rowCount, err = sizing.DivideKeyspace(ctx, driver.KV, keyspaceID, slotCount, kind.Sizing); err != nil {
				return nil, 0, err
			}
			subtasks = append(subtasks, owner.MakeSubtasks(subtaskKind, keys.MakeKeyspaceSpan(keyspaceID), cutKeys, 1)...)
		}
	}
	return subtasks, rowCount, nil
}

func superviseValidation(ctx context.Context, driver *owner.Driver) error {
	current, isDone, err := driver.WaitForSubtasks(ctx, validationKinds...)
	if err != nil {
		return err
	}
	if isDone {
		return finishValidation(ctx, driver, current.Subtasks)
	}
	if slices.ContainsFunc(current.Subtasks, func(subtask queue.Subtask) bool { return subtask.Record.Kind == pb.SubtaskKind_SUBTASK_KIND_COUNT }) {
		if err := driver.HoldSnapshot(ctx, driver.Job.ValidationTimestamp, current.Subtasks); err != nil {
			return err
		}
	}
	if err := driver.SuperviseClaims(ctx, current); err != nil {
		return err
	}
	return driver.SplitStragglers(ctx, current, func(ctx context.Context, subtask *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
		return sizing.BisectKeys(ctx, driver.KV, subtask.GetRemainingSpan(), minRowCount)
	})
}

// finishValidation compares the row counts of one snapshot. Each row of the target is the copy of a row of the table,
// so they differ exactly if a row has overwritten or deleted the copy of another.
func finishValidation(ctx context.Context, driver *owner.Driver, subtasks []queue.Subtask) error {
	table := driver.Job.Plan.Table
	conversion, err := newConversion(table)
	for position := 0; position < len(validationKinds) && err == nil; position++ {
		err = owner.CheckTiling(subtasks, validationKinds[position], listValidatedKeyspaces(conversion, validationKinds[position]))
	}
	if err != nil {
		return err
	}
	rowCounts := map[uint32]uint64{}
	for _, subtask := range subtasks {
		if record := subtask.Record; record.Kind == pb.SubtaskKind_SUBTASK_KIND_COUNT {
			rowCounts[keys.GetKeyspaceID(record.Span.StartKey)] += record.Counters.ValidatedEntryCount
		}
	}
	if rowCount, copyCount := rowCounts[table.KeyspaceId], rowCounts[table.Change.Target.KeyspaceId]; copyCount != rowCount {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "Duplicate entry for key '%s.PRIMARY': a write during the change added one, "+
			"so %d rows have %d keys; repeat the statement, which names any that remains", table.Name, rowCount, copyCount)
	}
	return startSwitch(ctx, driver)
}

func runValidation(ctx context.Context, task *worker.Execution, conversion *rowcodec.Conversion) error {
	switch keyspaceID := keys.GetKeyspaceID(task.Subtask.Span.StartKey); {
	case keyspaceID == conversion.Source.Descriptor.KeyspaceId:
		return validateRows(ctx, task, conversion)
	case len(groupForeignKeys(conversion)[keyspaceID]) > 0:
		return validateEntries(ctx, task, conversion)
	}
	encoder, err := entries.NewEncoder(ctx, conversion.Target.Descriptor, conversion.ListUnprovenIndexes())
	if err != nil {
		return err
	}
	return schemachange.ValidateUniqueness(ctx, task, encoder)
}

// validateRows reads each checkpoint at its own timestamp. Writes enforce the constraints from INDEX_STATE_VALIDATING on,
// so a row that satisfies them once does so from then on.
func validateRows(ctx context.Context, task *worker.Execution, conversion *rowcodec.Conversion) error {
	converter, batchRowCount := conversion.NewBlockConverter(), chooseBatchRowCount(conversion, 1)
	for {
		validator, err := newValidator(ctx, task, conversion)
		if err != nil {
			return err
		}
		err = commitNextRows(ctx, task, validator, converter.GetFieldIndexes(), func(rows *block.Rows) error {
			for batch := range splitRows(converter, rows, batchRowCount) {
				columns, err := converter.ConvertRows(batch)
				if err = schemachange.MakeRowFailure(err); err == nil {
					err = validator.CheckRows(ctx, &batch.Keys, columns)
				}
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}

func countRows(ctx context.Context, task *worker.Execution) (err error) {
	for err == nil {
		err = commitNextRows(ctx, task, &schemachange.ForeignKeyValidator{Timestamp: task.Job.ValidationTimestamp}, nil, func(*block.Rows) error { return nil })
	}
	return err
}

// commitNextRows visits and counts the rows of one checkpoint.
func commitNextRows(ctx context.Context, task *worker.Execution, validator *schemachange.ForeignKeyValidator, fieldIndexes []uint32, visitRows func(*block.Rows) error) error {
	if err := faults.Reach(ctx, "worker.validate.before_read"); err != nil {
		return err
	}
	// A slow start must leave time for a grant.
	task.PostponeCheckpoint(task.GetCheckpointAge())
	span, rowLimit, rowCount := task.Subtask.GetRemainingSpan(), task.Job.Plan.CheckpointRowLimit, uint64(0)
	for !span.IsEmpty() && rowCount < rowLimit {
		grant, err := task.AcquireRows(ctx, rowLimit-rowCount)
		if err != nil {
			return err
		} else if grant == 0 {
			break
		}
		options := kvclient.ScanOptions{Span: span, FieldIndexes: fieldIndexes, RowLimit: grant, Duration: task.GetTimeUntilCheckpoint()}
		nextKey, readCount, err := validator.ScanRows(ctx, task.KV, options, worker.GetSlotBuffers[block.Rows](task), task.IsCheckpointDue, visitRows)
		task.ReturnRows(grant - min(readCount, grant))
		if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT && !bytes.Equal(span.StartKey, task.Subtask.NextKey) {
			break
		} else if err != nil {
			return err
		}
		span, rowCount = &pb.Span{StartKey: nextKey, EndKey: span.EndKey}, rowCount+readCount
	}
	task.FinishStage("read")
	return task.CommitCheckpoint(ctx, worker.Checkpoint{NextKey: span.StartKey, RowCount: rowCount, Update: func(subtask *pb.Subtask) {
		subtask.Counters.ValidatedEntryCount += rowCount
	}})
}
