package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/backup"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/restore"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

const (
	// The first table holds the primary key of each transaction. The retained one is finally renamed.
	firstTableName, retainedTableName, droppedTableName = "first", "retained", "dropped"
	renamedTableName, restoredTableName                 = "renamed", "restored"
	counterRowCount                                     = 6
	// retainedSeconds exceeds the sum of the clock jumps of a run.
	retainedSeconds = 24 * 3600
)

// counterRows holds the value of each row of a table, or 0 if the row is absent.
type counterRows [counterRowCount]int64

// backupState is the contents of the tables, by name, from some timestamp between two bounds on.
type backupState struct {
	tables                     map[string]counterRows
	minTimestamp, maxTimestamp uint64
}

// backupRound changes three tables, one step at a time, while a backup runs. It then reads the past and restores one.
type backupRound struct {
	*gateway
	states     []backupState
	collection backupformat.Collection
}

// runBackups runs rounds until the faults end. Their files are real, and no fault affects them.
func (gateway *gateway) runBackups(ctx context.Context) {
	for gateway.world.areFaultsActive && ctx.Err() == nil {
		directory := mustSucceed(os.MkdirTemp("", "rangefill-simulation-"))
		round := &backupRound{gateway, []backupState{{tables: map[string]counterRows{}}}, backupformat.Collection{URL: objectstore.MakeFileURL(directory)}}
		err := round.runRound(ctx)
		if requireNoError(os.RemoveAll(directory)); err != nil && ctx.Err() == nil {
			gateway.world.reportViolation("backup: %v", err)
		}
	}
}

func (round *backupRound) runRound(ctx context.Context) error {
	for _, step := range []func() error{
		func() error { return round.createTable(ctx, firstTableName, 0) },
		func() error { return round.createTable(ctx, retainedTableName, retainedSeconds) },
		func() error { return round.createTable(ctx, droppedTableName, 0) },
		func() error { return round.backUpDuring(ctx, round.buildIndex) },
		func() error { return round.backUpDuring(ctx, round.dropTable) },
		func() error { return round.checkPastStates(ctx) },
		func() error { return round.restoreTable(ctx) },
		func() error { return round.removeTables(ctx, firstTableName, renamedTableName, restoredTableName) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (round *backupRound) removeTables(ctx context.Context, names ...string) (err error) {
	for _, name := range names {
		err = cmp.Or(err, round.world.tables.SetRetention(ctx, databaseName, name, 0), round.world.tables.DropTable(ctx, databaseName, name))
	}
	return err
}

// runJob repeats a job that a full disk has made fail.
func (round *backupRound) runJob(ctx context.Context, submit func() (jobID uint64, err error)) error {
	for {
		jobID, err := submit()
		if err == nil {
			err = round.world.jobs.Wait(ctx, jobID)
		}
		if failure, _ := errors.AsType[*pb.JobFailure](err); failure.GetKind() != pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE || round.sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// changeState runs change, which edits a copy of the last state.
func (round *backupRound) changeState(ctx context.Context, change func(tables map[string]counterRows) error) (err error) {
	next := backupState{tables: maps.Clone(round.states[len(round.states)-1].tables)}
	if next.minTimestamp, err = round.kv.GetTimestamp(ctx); err == nil {
		err = change(next.tables)
	}
	if err == nil {
		next.maxTimestamp, err = round.kv.GetTimestamp(ctx)
	}
	round.states = append(round.states, next)
	return err
}

func (round *backupRound) createTable(ctx context.Context, name string, retentionSeconds uint32) error {
	return round.changeState(ctx, func(tables map[string]counterRows) error {
		tables[name] = counterRows{}
		_, err := round.world.tables.CreateTable(ctx, &pb.Table{
			Database: databaseName, Name: name, PrimaryKey: []*pb.KeyPart{{}}, RetentionSeconds: retentionSeconds,
			Columns: []*pb.Column{mustSucceed(rowcodec.MakeColumn("id", "bigint", false)), mustSucceed(rowcodec.MakeColumn("value", "bigint", false))},
		})
		return err
	})
}

// writeRows gives each row a new value in all tables, in one transaction per row.
func (round *backupRound) writeRows(ctx context.Context) (err error) {
	for rowID := 0; rowID < counterRowCount && err == nil; rowID++ {
		err = round.changeState(ctx, func(tables map[string]counterRows) error {
			for name, rows := range tables {
				rows[rowID] = int64(len(round.states))
				tables[name] = rows
			}
			return round.world.retryUntilSuccess(ctx, "write the tables of a backup", func(ctx context.Context) error {
				return round.putRow(ctx, slices.Sorted(maps.Keys(tables)), row{encodeInteger(rowID), encodeInteger(len(round.states))})
			})
		})
	}
	return err
}

// putRow needs no schema lease, since no schema change of the round overlaps it.
func (round *backupRound) putRow(ctx context.Context, tableNames []string, fields row) error {
	transaction, err := round.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	for _, name := range tableNames {
		table, err := round.world.tables.GetTable(ctx, databaseName, name)
		if err != nil {
			return err
		}
		codec := mustSucceed(rowcodec.NewTable(table.Table))
		rowKey := mustSucceed(codec.AppendRowKey(nil, fields))
		requireNoError(transaction.Put(rowKey, mustSucceed(codec.MakeTuple(fields))))
	}
	return transaction.Commit(ctx, func(uint64) error { return nil })
}

// buildIndex indexes the id, which no later write changes.
func (round *backupRound) buildIndex(ctx context.Context) error {
	table, err := round.world.tables.GetTable(ctx, databaseName, retainedTableName)
	if err != nil {
		return err
	}
	return round.runJob(ctx, func() (uint64, error) {
		return round.world.jobs.Submit(ctx, table.Table, []*pb.Index{{Name: "by_id", Parts: []*pb.KeyPart{{IsDescending: true}}}})
	})
}

func (round *backupRound) dropTable(ctx context.Context) error {
	return round.changeState(ctx, func(tables map[string]counterRows) error {
		delete(tables, droppedTableName)
		if round.world.config.StartsBackupsWithinDrops {
			return round.backUpWithinDrop(ctx)
		}
		return round.world.tables.DropTable(ctx, databaseName, droppedTableName)
	})
}

// interceptingCluster calls onTimestamp after the oracle has issued each one.
type interceptingCluster struct {
	catalog.Cluster
	onTimestamp func() error
}

func (cluster interceptingCluster) GetTimestamp(ctx context.Context) (uint64, error) {
	timestamp, err := cluster.Cluster.GetTimestamp(ctx)
	return timestamp, cmp.Or(err, cluster.onTimestamp())
}

// backUpWithinDrop lets a backup plan its scan after each timestamp of the drop, and scan only after a garbage collection.
func (round *backupRound) backUpWithinDrop(ctx context.Context) error {
	world := round.world
	var jobIDs []uint64
	err := catalog.New(world.client, world.client.metadata, interceptingCluster{world.client.meta, func() error {
		jobID, err := world.jobs.SubmitJob(ctx, nil, backup.MakeJob(round.collection.MakeURL(fmt.Sprint("within-", len(jobIDs))), false))
		for status := (&queue.JobStatus{Phase: "plan"}); err == nil && status.Phase == "plan"; {
			status, err = world.jobs.GetStatus(ctx, jobID)
		}
		// The job may have finished.
		jobIDs, _ = append(jobIDs, jobID), world.jobs.Pause(ctx, jobID)
		return err
	}}).DropTable(ctx, databaseName, droppedTableName)
	// The protection of the first backup would cover the table for the last.
	for _, jobID := range jobIDs {
		_ = world.jobs.Resume(ctx, jobID)
		err = cmp.Or(err, world.jobs.Wait(ctx, jobID), round.sleep(ctx, 7*time.Second))
	}
	return err
}

// backUpDuring starts a backup during some writes, and pauses it while changeSchema, more writes and garbage collection follow.
func (round *backupRound) backUpDuring(ctx context.Context, changeSchema func(context.Context) error) error {
	world, job := round.world, backup.MakeJob(round.collection.URL, true)
	group, groupContext := concurrency.NewGroup(ctx, round, 0)
	group.Go(func() error {
		return cmp.Or(round.writeRows(groupContext), round.sleep(groupContext, world.drawDuration(0, 200*time.Millisecond)), changeSchema(groupContext), round.writeRows(groupContext))
	})
	group.Go(func() error {
		_ = round.sleep(groupContext, world.drawDuration(0, 400*time.Millisecond))
		_, err := world.jobs.SubmitJob(groupContext, nil, job)
		_ = round.sleep(groupContext, world.drawDuration(0, 150*time.Millisecond))
		if err == nil && world.drawChance(0.7) && world.jobs.Pause(groupContext, job.Id) == nil {
			return cmp.Or(round.sleep(groupContext, 5*time.Second), world.jobs.Resume(groupContext, job.Id))
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := world.jobs.Wait(ctx, job.Id); err != nil {
		return err
	}
	timestamp, actual, err := round.readBackup(ctx)
	if err != nil {
		return err
	}
	world.statistics.BackupCount++
	for index, state := range round.states {
		if state.minTimestamp < timestamp && (index == len(round.states)-1 || timestamp < round.states[index+1].maxTimestamp) && maps.Equal(state.tables, actual) {
			world.statistics.DroppedTableBackupCount += len(actual) - len(round.states[len(round.states)-1].tables)
			return nil
		}
	}
	return fmt.Errorf("at timestamp=%d it holds %v (expected one of %v)", timestamp, actual, round.states)
}

// readBackup returns the round's tables in the newest backup.
func (round *backupRound) readBackup(ctx context.Context) (timestamp uint64, tables map[string]counterRows, err error) {
	manifest, err := round.collection.ReadManifest(ctx, backupformat.MakeManifestPath(mustSucceed(round.collection.ResolveName(ctx, ""))))
	tables = map[string]counterRows{}
	for _, table := range slices.DeleteFunc(manifest.GetTables(), func(table *pb.BackupTable) bool { return table.Definition.Name == tableName }) {
		var values counterRows
		var rows block.Rows
		for _, extent := range table.Extents {
			reader, err := round.collection.OpenExtent(ctx, extent)
			for ; err == nil; err = reader.ReadBlock(&rows) {
				for index := range rows.Len() {
					values[rowcodec.DecodeInteger(rows.Fields[0].At(index))] = rowcodec.DecodeInteger(rows.Fields[1].At(index))
				}
			}
			if err != io.EOF {
				return 0, nil, err
			}
		}
		tables[table.Definition.Name] = values
	}
	return manifest.GetTimestamp(), tables, err
}

// checkPastStates also reads before the rename, because a read under a former name uses no index.
func (round *backupRound) checkPastStates(ctx context.Context) error {
	readErr := round.checkRandomStates(ctx)
	table, err := round.world.tables.GetTable(ctx, databaseName, retainedTableName)
	if err = cmp.Or(readErr, err); err == nil {
		_, err = round.world.tables.RenameTable(ctx, table, databaseName, renamedTableName)
	}
	return cmp.Or(err, round.checkRandomStates(ctx))
}

func (round *backupRound) checkRandomStates(ctx context.Context) (err error) {
	for range 4 {
		state := drawElement(round.world.scheduler, round.states[2:])
		err = cmp.Or(err, round.checkTableAt(ctx, retainedTableName, state.maxTimestamp, state.tables[retainedTableName]))
	}
	return err
}

// checkTableAt reads a table and its indexes as AS OF does.
func (round *backupRound) checkTableAt(ctx context.Context, name string, timestamp uint64, expected counterRows) error {
	view, release := round.transactions.OpenPastSnapshot(timestamp, timestamp)
	defer release()
	return round.world.retryUntilSuccess(ctx, "read a past snapshot", func(ctx context.Context) error {
		table, err := round.world.tables.GetTableAt(ctx, databaseName, name, timestamp)
		if err != nil {
			if ctx.Err() == nil {
				round.world.reportViolation("a retained snapshot is unreadable: %v", err)
			}
			return err
		}
		codec := mustSucceed(rowcodec.NewTable(table))
		var actual counterRows
		var expectedEntries, actualEntries [][]byte
		err = visitPairs(ctx, view.Scan(keys.MakeKeyspaceSpan(table.KeyspaceId), txn.ScanOptions{}), func(key, tuple []byte) error {
			fields := mustSucceed(codec.SplitTuple(nil, key, tuple))
			actual[rowcodec.DecodeInteger(fields[0])] = rowcodec.DecodeInteger(fields[1])
			for _, index := range table.Indexes {
				expectedEntries = append(expectedEntries, mustSucceed(mustSucceed(codec.NewIndexEncoder(index)).AppendEntry(nil, key, fields)))
			}
			return nil
		})
		for _, index := range table.Indexes {
			err = cmp.Or(err, visitPairs(ctx, view.Scan(keys.MakeKeyspaceSpan(index.KeyspaceId), txn.ScanOptions{IsKeysOnly: true}), func(entry, _ []byte) error {
				actualEntries = append(actualEntries, entry)
				return nil
			}))
		}
		if slices.SortFunc(expectedEntries, bytes.Compare); err == nil && (actual != expected || !slices.EqualFunc(actualEntries, expectedEntries, bytes.Equal)) {
			round.world.reportViolation("table %s at timestamp=%d has rows=%v entries=%x (expected %v and %x)", name, timestamp, actual, actualEntries, expected, expectedEntries)
		}
		return err
	})
}

func (round *backupRound) restoreTable(ctx context.Context) error {
	details := &pb.RestoreDetails{
		Url: round.collection.URL, SourceTable: &pb.TableName{Database: databaseName, Name: retainedTableName}, TargetTable: &pb.TableName{Database: databaseName, Name: restoredTableName},
	}
	if err := round.runJob(ctx, func() (uint64, error) { return round.world.jobs.SubmitJob(ctx, nil, restore.MakeJob(details)) }); err != nil {
		return err
	}
	round.world.statistics.RestoreCount++
	_, tables, readErr := round.readBackup(ctx)
	timestamp, err := round.kv.GetTimestamp(ctx)
	if err := cmp.Or(readErr, err); err != nil {
		return err
	}
	return round.checkTableAt(ctx, restoredTableName, timestamp, tables[retainedTableName])
}
