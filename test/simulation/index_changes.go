package simulation

// Transactions that span index changes, and the faults of their schema leases.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const schemaLeasePrefix = "schema-leases/"

// useTable precedes a statement's reads at readTimestamp, or with isPinning its writes.
func (attempt *transaction) useTable(ctx context.Context, readTimestamp uint64, isPinning bool) error {
	access := catalog.Access{Database: databaseName, Table: tableName, ReadTimestamp: readTimestamp, IsPinning: isPinning, IsRetryable: attempt.isAutocommit}
	return attempt.gateway.leases.UpdateReference(ctx, &attempt.reference, access)
}

func (attempt *transaction) getTable() *pb.Table { return attempt.reference.Lease.Table.Table }

// runSpanningTransaction reads, stays open for a few index changes, and then reads or writes.
func (gateway *gateway) runSpanningTransaction(ctx context.Context) {
	world := gateway.world
	readAndStall := func(attempt *transaction) error {
		if err := attempt.compareIndexesWithTable(ctx); err != nil {
			return err
		}
		return gateway.sleep(ctx, world.drawDuration(0, 2*leaseTTL))
	}
	if world.drawChance(0.25) {
		gateway.readAtTwoSnapshots(ctx, readAndStall)
		return
	}
	_ = gateway.runExplicit(ctx, func(attempt *transaction) error {
		if err := readAndStall(attempt); err != nil {
			return err
		}
		if world.drawChance(0.3) {
			return attempt.compareIndexesWithTable(ctx)
		}
		return attempt.writeAtOldSnapshot(ctx)
	})
}

// readAtTwoSnapshots is a transaction under READ COMMITTED.
func (gateway *gateway) readAtTwoSnapshots(ctx context.Context, readFirst func(*transaction) error) {
	attempt := &transaction{gateway: gateway, record: gateway.world.history.beginTransaction()}
	var err error
	if attempt.Transaction, err = gateway.transactions.BeginInteractive(ctx, attempt.checkLease); err != nil {
		return
	}
	_ = attempt.runAndCommit(ctx, func(*transaction) error {
		if err := readFirst(attempt); err != nil {
			return err
		}
		attempt.record = attempt.beginStatement(ctx)
		if err := errors.Join(attempt.RefreshSnapshot(ctx), attempt.useTable(ctx, attempt.GetMinTimestamp(), false)); err != nil {
			return err
		}
		return attempt.compareIndexesWithTable(ctx)
	})
}

// writeAtOldSnapshot tries a duplicate if no validation would find it. Sometimes it keeps its version beyond the lease TTL.
func (attempt *transaction) writeAtOldSnapshot(ctx context.Context) error {
	world, rowIDs := attempt.gateway.world, attempt.gateway.world.drawRowIDs(1)
	rows, err := attempt.readRows(ctx, rowIDs)
	if err != nil || rows[0] == nil {
		return err
	}
	if err := attempt.useTable(ctx, attempt.GetMinTimestamp(), true); err != nil {
		return err
	}
	if attempt.GetMinTimestamp() < attempt.getTable().ActivationTimestamp {
		world.statistics.NewerVersionWriteCount++
	}
	next := world.drawRow(rowIDs[0], nil, attempt.record)
	if slices.ContainsFunc(attempt.getTable().Indexes, func(index *pb.Index) bool {
		return index.IsUnique && index.State > pb.IndexState_INDEX_STATE_WRITE_ONLY
	}) {
		next[codeColumn], world.mayHaveDuplicateCodes = rowcodec.AppendInteger(nil, world.random.Int64N(world.lastCode)), true
	}
	if err := attempt.writeRow(ctx, rowIDs[0], rows[0], next, true); err != nil || !world.drawFault(world.config.LongWriterProbability) {
		return err
	}
	err = attempt.gateway.sleep(ctx, world.drawDuration(leaseTTL, 3*leaseTTL))
	if attempt.reference.Lease.IsSuperseded() {
		world.statistics.RetainedWriterCount++
	}
	return err
}

// checkSchemaFailure checks G8 for the outcome of a transaction that the gateway would not repeat.
func (world *world) checkSchemaFailure(err error) {
	if world.config.ForbidsSchemaFailures && err != nil && (errors.Is(err, catalog.ErrSchemaChanged) || strings.Contains(err.Error(), "was dropped")) {
		world.reportViolation("G8: an index change has failed a transaction: %v", err)
	}
}

// cycleIndexes builds, replaces and drops an index until the faults end.
func (world *world) cycleIndexes(ctx context.Context) {
	var current []*pb.Index
	for world.areFaultsActive || len(current) > 0 {
		var jobID uint64
		var err error
		if len(current) == 0 || world.drawFault(0.3) {
			index := &pb.Index{Name: "cycled", Parts: []*pb.KeyPart{{ColumnIndex: codeColumn, IsDescending: world.drawChance(0.5)}}, IsUnique: world.drawChance(0.7)}
			jobID, err = world.jobs.Submit(ctx, world.table, []*pb.Index{index}, current...)
		} else {
			jobID, err = world.jobs.SubmitDrop(ctx, world.table, current...)
		}
		if err != nil {
			return
		}
		world.jobIDs = append(world.jobIDs, jobID)
		jobErr := world.jobs.Wait(ctx, jobID)
		table, err := world.tables.GetTableByID(ctx, world.table.TableId)
		if err != nil {
			return
		}
		isUnchanged := slices.EqualFunc(current, table.Indexes, (*pb.Index).EqualVT)
		if len(table.Indexes) > 1 || isUnchanged != (jobErr != nil) {
			world.reportViolation("G5: job %d ended with error=%v, and changed the indexes %v to %v", jobID, jobErr, current, table.Indexes)
		}
		if jobErr == nil && len(current) == len(table.Indexes) {
			world.statistics.ReplacementCount++
		}
		current = table.Indexes
		_ = world.client.sleep(ctx, world.drawDuration(0, time.Second))
	}
}

// delayLeaseList pauses a schema change between its list of the leases and its next request.
func (client *metadataClient) delayLeaseList(ctx context.Context, prefix string, entries []metakv.Entry) {
	isRetained := func(entry metakv.Entry) bool { return len(entry.Value) > 0 }
	if world := client.world; strings.HasPrefix(prefix, schemaLeasePrefix) && slices.ContainsFunc(entries, isRetained) && world.drawFault(world.config.LateLeaseListProbability) {
		_ = client.process.sleep(ctx, world.drawDuration(0, 2*leaseTTL))
	}
}

// delayRetention pauses a gateway before it extends a retained lease, and a waiter before it deletes expired ones.
func (client *metadataClient) delayRetention(ctx context.Context, operations []metakv.Operation) {
	isDeletion := len(operations) > 0 && operations[0].IsDelete && !operations[0].IsPrefix && strings.HasPrefix(operations[0].Key, schemaLeasePrefix)
	if world := client.world; isDeletion && operations[len(operations)-1].IsDelete && world.drawFault(world.config.LateRetentionProbability) {
		_ = client.process.sleep(ctx, world.drawDuration(0, leaseTTL))
	}
	isRetention := func(operation metakv.Operation) bool {
		return strings.HasPrefix(operation.Key, schemaLeasePrefix) && len(operation.Value) > 0
	}
	if world := client.world; slices.ContainsFunc(operations, isRetention) && world.drawFault(world.config.LateRetentionProbability) {
		_ = client.process.sleep(ctx, world.drawDuration(leaseTTL/4, 3*leaseTTL/4))
	}
}
