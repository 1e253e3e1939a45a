package simulation

// A replica that follows the binlog must have each snapshot of the tables at that snapshot's position. See journal/binlog-recording.md.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/binlog/binlogtest"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/binlogrecord"
	"rangefill/internal/jobs/queue"
)

func (world *world) newBinlogController() *binlogrecord.Controller {
	return binlogrecord.NewController(world.client, world.client.metadata, world.client.meta)
}

// delayRecorder follows a worker's list of prefix. It delays the list of the schema changes, or deposes the owner without its
// knowledge just before it publishes an interval.
func (client *metadataClient) delayRecorder(ctx context.Context, prefix string) {
	world, name := client.world, client.process.name
	if !world.config.RecordsBinlog || !strings.HasPrefix(name, "worker") {
		return
	}
	if prefix == "schema-log/" && world.drawFault(world.config.LateSchemaListProbability) {
		_ = client.process.sleep(ctx, world.drawDuration(0, 2*time.Second))
	}
	if prefix == metakv.LossTimestampKey && world.drawFault(world.config.DeposedRecorderProbability) {
		duration := world.drawDuration(0, 1500*time.Millisecond)
		world.mayLoseRuns = true
		world.healAfter(duration+time.Second, "partition", name, world.blockLinks([]string{name}, []string{world.etcd.name}, true))
		_ = world.metadata.RevokeLease(context.Background(), world.getEntry(queue.MakeWorkerKey(name)).Lease)
		_ = client.process.sleep(ctx, duration)
	}
}

// followBinlog compares snapshots until the other clients have ended. A second replica must then read the same log, before it is disabled.
func (gateway *gateway) followBinlog(ctx context.Context) {
	world, reader := gateway.world, binlog.NewReader(gateway.kv, gateway.metadata)
	start, err := reader.GetStatus(ctx)
	replica, second := binlogtest.NewReplica(start.Start), binlogtest.NewReplica(start.Start)
	// Only the log's own errors are final.
	retry := func(phase string, attempt func(context.Context) error) {
		_ = world.retryUntilSuccess(ctx, phase, func(ctx context.Context) error {
			attemptError := attempt(ctx)
			isFinal := func(final error) bool { return errors.Is(attemptError, final) }
			if errors.As(attemptError, new(*binlogtest.InconsistencyError)) || slices.ContainsFunc([]error{binlog.ErrGap, binlog.ErrPurged, binlog.ErrInvalidPosition, binlog.ErrDisabled}, isFinal) {
				err, attemptError = attemptError, nil
			}
			return attemptError
		})
	}
	for isLast := false; err == nil && !isLast && gateway.sleep(ctx, world.drawScaledDuration(time.Second)) == nil; {
		isLast = !world.areFaultsActive && world.activeClientCount == 1
		retry("compare a snapshot with the binlog", func(ctx context.Context) error { return gateway.compareWithReplica(ctx, reader, replica) })
	}
	if err == nil {
		retry("read the binlog again", func(ctx context.Context) error {
			if err := second.Connect(ctx, reader, true); err != nil {
				return err
			}
			return second.ApplyUntil(ctx, replica.NextNumber)
		})
	}
	if err == nil && second.Checksum != replica.Checksum {
		err = fmt.Errorf("a second read up to %+v has checksum=%x (expected %x)", replica.Position, second.Checksum, replica.Checksum)
	}
	if err == nil {
		_, err = world.newBinlogController().Disable(ctx)
	}
	if err != nil && ctx.Err() == nil {
		world.reportViolation("binlog: %v", err)
	}
}

// compareWithReplica advances replica to a new snapshot, and compares every table whose definition has not changed during the snapshot's read.
func (gateway *gateway) compareWithReplica(ctx context.Context, reader *binlog.Reader, replica *binlogtest.Replica) error {
	world := gateway.world
	tables, err := world.tables.ListTables(ctx, databaseName)
	if err != nil {
		return err
	}
	snapshot, err := gateway.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Rollback()
	position, err := reader.FindPositionAt(ctx, snapshot.GetStartTimestamp())
	if err == nil {
		err = replica.Connect(ctx, reader, world.drawChance(0.5))
	}
	if err == nil {
		err = replica.ApplyUntil(ctx, position.NextNumber)
	}
	if err != nil {
		return err
	}
	for _, table := range tables {
		expected, err := binlogtest.ReadRows(ctx, gateway.kv, table.Table, snapshot.GetStartTimestamp())
		if current, _ := world.tables.GetTableByID(ctx, table.TableId); current.GetKeyspaceId() != table.KeyspaceId {
			continue
		}
		if err != nil {
			return err
		}
		if !maps.Equal(expected, replica.Tables[table.GetQualifiedName()]) {
			return &binlogtest.InconsistencyError{Position: position, Cause: fmt.Errorf("table %s differs from its snapshot at timestamp=%d", table.Name, snapshot.GetStartTimestamp())}
		}
		world.statistics.BinlogComparisonCount++
	}
	return nil
}
