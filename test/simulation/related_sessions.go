package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
)

const parentRowCount, childRowCount = 6, 24

func (gateway *gateway) startRelatedSessions() {
	world, ctx := gateway.world, gateway.context
	for _, tableName := range []string{parentTableName, parentTableName, childTableName} {
		session := gateway.newSQLSession()
		gateway.tasks.Go(func() {
			for gateway.sleep(ctx, world.drawDuration(0, 200*time.Millisecond)) == nil && world.areFaultsActive {
				if session.changeRelatedRow(ctx, tableName) {
					_ = session.checkReferences(ctx)
				}
			}
		})
	}
}

// changeRelatedRow reads one row by its key, and inserts, updates or deletes it. It reports whether it has committed a change.
func (session *sqlSession) changeRelatedRow(parent context.Context, tableName string) bool {
	world := session.gateway.world
	ctx, transaction := sql.NewContext(parent, sql.WithSession(session)), session.cluster.NewTransaction(world.drawChance(0.5), nil)
	defer transaction.Rollback()
	table, err := session.openTable(ctx, transaction, tableName, true)
	if err != nil {
		return false
	}
	stallSometimes := func() {
		if tableName == parentTableName && world.drawFault(world.config.SwitchStallProbability) {
			_ = session.gateway.sleep(ctx, world.drawDuration(0, 2*time.Second))
		}
	}
	code := int64(world.random.IntN(parentRowCount))
	if world.isParentPresent[code] && world.drawChance(0.3) {
		stallSometimes()
	}
	values, acceptRow := sql.Row{code, code, int64(0)}, func(*sql.Context) error { return nil }
	if tableName == childTableName {
		values[rewrittenID] = int64(world.random.IntN(childRowCount))
		// Otherwise most validations would fail.
		if !world.isParentPresent[code] && len(table.GetSchema().Descriptor.ForeignKeys) == 0 && world.drawChance(0.95) {
			return false
		}
	}
	rows, err := readPath(ctx, table, world.drawRowPath(ctx, table.GetSchema(), values), true)
	switch {
	case err != nil:
	case len(rows) == 0:
		err = table.StartInsert(1).InsertRow(ctx, values, &sqltable.InsertOptions{Check: acceptRow})
	case world.drawChance(0.4):
		stallSometimes()
		_, err = table.DeleteRow(ctx, &rows[0].stored)
	case tableName == childTableName:
		_, err = table.UpdateRow(ctx, &rows[0].stored, values, sqltable.AssignedColumns{Indexes: []int{rewrittenCode}, OverwrittenIndexes: []int{rewrittenCode}}, acceptRow)
	}
	if err != nil || session.statement.Apply(ctx) != nil || !transaction.HasWrites() {
		return false
	}
	if len(rows) > 0 {
		stallSometimes()
	} else if tableName == childTableName && world.drawFault(world.config.SwitchStallProbability) {
		// The insert may commit after a deletion that enforces the constraint has searched.
		_ = session.gateway.sleep(ctx, world.drawDuration(0, 700*time.Millisecond))
	}
	if err = transaction.Commit(ctx); err == nil && tableName == parentTableName {
		world.isParentPresent[code] = len(rows) == 0
	}
	return err == nil
}

// drawRowPath returns a scan of one row, or a lookup, which locks the row and may be speculative.
func (world *world) drawRowPath(ctx context.Context, schema *sqltable.Schema, values sql.Row) *accesspath.Path {
	path, rowKey := accesspath.NewFullScan(schema.GetDeclaredKeys()[0]), mustSucceed(schema.Codec.AppendRowKey(nil, mustSucceed(schema.Codec.EncodeFields(ctx, values))))
	path.IsCovering, path.IsRowKeyList, path.Spans = true, world.drawChance(0.5), []*pb.Span{{StartKey: rowKey, EndKey: keys.MakeSuccessor(rowKey)}}
	return path
}

// checkReferences reads both tables at a snapshot that is newer than the foreign key.
func (session *sqlSession) checkReferences(parent context.Context) error {
	world := session.gateway.world
	ctx, transaction := sql.NewContext(parent, sql.WithSession(session)), session.cluster.NewTransaction(true, nil)
	defer transaction.Rollback()
	rowsByTable := map[string][]sqlRow{}
	for _, name := range []string{childTableName, parentTableName} {
		table, err := session.openTable(ctx, transaction, name, false)
		if err != nil || name == childTableName && len(table.GetSchema().Descriptor.ForeignKeys) == 0 {
			return err
		}
		if rowsByTable[name], err = readAllRows(ctx, table, table.GetSchema().GetDeclaredKeys()[0], false); err != nil {
			return err
		}
	}
	for _, child := range rowsByTable[childTableName] {
		if world.statistics.ReferenceCheckCount++; !slices.ContainsFunc(rowsByTable[parentTableName], func(row sqlRow) bool { return row.values[rewrittenID] == child.values[rewrittenCode] }) {
			world.reportViolation("the child row %v has no parent in %v", child, rowsByTable[parentTableName])
		}
	}
	return nil
}
