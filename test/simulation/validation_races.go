package simulation

// A parent's deletion knows a foreign key that is being validated, and misses a child of the previous version, which shares no parent.
// The child commits before the validation, and the deletion as late as the job permits.

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
)

const racePollInterval, raceStepTimeout = 10 * time.Millisecond, time.Second

// runValidationRaces is the only writer of the tables of cycleChildTables.
func (gateway *gateway) runValidationRaces(ctx context.Context) {
	for gateway.sleep(ctx, racePollInterval) == nil && gateway.world.areFaultsActive {
		if parent := gateway.stageRowChange(ctx, parentTableName, false); parent != nil {
			_ = parent.transaction.Commit(ctx)
			parent.transaction.Rollback()
		}
		gateway.runValidationRace(ctx)
	}
}

func (gateway *gateway) runValidationRace(ctx context.Context) {
	child := gateway.stageRowChange(ctx, childTableName, false)
	if child == nil {
		return
	}
	defer child.transaction.Rollback()
	if len(child.table.ForeignKeys) > 0 || child.table.Change.GetState() == pb.IndexState_INDEX_STATE_VALIDATING ||
		gateway.waitForNextVersion(ctx, child.table).GetChange().GetState() != pb.IndexState_INDEX_STATE_VALIDATING {
		return
	}
	// The gateway leases the new version meanwhile.
	_ = gateway.sleep(ctx, gateway.world.drawDuration(0, 100*time.Millisecond))
	deletion := gateway.stageRowChange(ctx, parentTableName, true)
	if deletion == nil {
		return
	}
	defer deletion.transaction.Rollback()
	if child.transaction.Commit(ctx) != nil {
		return
	}
	child.transaction.Rollback()
	_ = gateway.sleep(ctx, gateway.world.drawDuration(0, raceStepTimeout))
	if deletion.transaction.Commit(ctx) == nil {
		gateway.world.statistics.ValidationRaceCount++
	}
}

// waitForNextVersion returns nil after an error or raceStepTimeout.
func (gateway *gateway) waitForNextVersion(ctx context.Context, previous *pb.Table) *pb.Table {
	ctx, cancel := gateway.WithTimeout(ctx, raceStepTimeout)
	defer cancel()
	for gateway.sleep(ctx, racePollInterval) == nil {
		if current, err := gateway.world.tables.GetTableByID(ctx, previous.TableId); err != nil || current.Version > previous.Version {
			return current.Table
		}
	}
	return nil
}

// stagedChange is an open transaction, and the version of the table that it has written.
type stagedChange struct {
	transaction *sqltable.Transaction
	table       *pb.Table
}

// stageRowChange inserts or deletes the row whose columns are all 0. It returns nil if that statement fails or changes nothing.
func (gateway *gateway) stageRowChange(parent context.Context, tableName string, isDeletion bool) (staged *stagedChange) {
	session := gateway.newSQLSession()
	ctx, transaction := sql.NewContext(parent, sql.WithSession(session)), session.cluster.NewTransaction(false, nil)
	defer func() {
		if staged == nil {
			transaction.Rollback()
		}
	}()
	table, err := session.openTable(ctx, transaction, tableName, true)
	if err != nil {
		return nil
	}
	values := sql.Row{int64(0), int64(0), int64(0)}
	rows, err := readPath(ctx, table, gateway.world.drawRowPath(ctx, table.GetSchema(), values), true)
	switch {
	case err != nil || isDeletion != (len(rows) > 0):
		return nil
	case isDeletion:
		_, err = table.DeleteRow(ctx, &rows[0].stored)
	default:
		err = table.StartInsert(1).InsertRow(ctx, values, &sqltable.InsertOptions{Check: func(*sql.Context) error { return nil }})
	}
	if err != nil || session.statement.Apply(ctx) != nil {
		return nil
	}
	return &stagedChange{transaction, table.GetSchema().Descriptor}
}
