package simulation

// Two transactions each find a span empty and insert a row. The first one searches an index that is dropped before the second one inserts.

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
)

const searchedTableName, otherTableName = "searched", "other"

// runIndexDropRaces runs rounds until the faults end.
func (gateway *gateway) runIndexDropRaces(ctx context.Context) {
	world := gateway.world
	for world.areFaultsActive {
		searched, err := world.tables.CreateTable(ctx, makeRelatedTable(searchedTableName))
		if err == nil {
			_, err = world.tables.CreateTable(ctx, makeRelatedTable(otherTableName))
		}
		if err == nil {
			gateway.raceIndexDrop(ctx, searched.Table)
		}
		if err = cmp.Or(err, world.tables.DropTable(ctx, databaseName, searchedTableName), world.tables.DropTable(ctx, databaseName, otherTableName)); err != nil {
			if ctx.Err() == nil {
				world.reportViolation("index drop race: %v", err)
			}
			return
		}
	}
}

func (gateway *gateway) raceIndexDrop(ctx context.Context, searched *pb.Table) {
	const searchedCode, otherCode = 7, 8
	world, early, late := gateway.world, gateway.newSQLSession(), gateway.newSQLSession()
	earlyTransaction, lateTransaction := early.cluster.NewTransaction(false, nil), late.cluster.NewTransaction(false, nil)
	defer earlyTransaction.Rollback()
	defer lateTransaction.Rollback()
	if late.searchCode(ctx, lateTransaction, otherTableName, searchedCode) != nil || early.searchCode(ctx, earlyTransaction, searchedTableName, searchedCode) != nil ||
		early.insertAndCommit(ctx, earlyTransaction, otherTableName, searchedCode) != nil {
		return
	}
	jobID, err := world.jobs.SubmitDrop(ctx, searched, searched.Indexes...)
	if err != nil || world.jobs.Wait(ctx, jobID) != nil {
		return
	}
	if world.drawChance(0.2) {
		// As after the expiry of this gateway's reader hold.
		_, _ = gateway.metadata.Commit(ctx, nil, metakv.DeletePrefix("index-drops/"))
	}
	code := drawElement(world.scheduler, []int64{searchedCode, otherCode})
	switch err := late.insertAndCommit(ctx, lateTransaction, searchedTableName, code); {
	case err != nil:
	case code == searchedCode:
		world.reportViolation("two transactions have each missed the insert of the other, beside job_id=%d", jobID)
	default:
		world.statistics.SerialCommitCount++
	}
}

// searchCode is an UPDATE that finds no row with code, through the table's index.
func (session *sqlSession) searchCode(parent context.Context, transaction *sqltable.Transaction, name string, code int64) error {
	ctx := sql.NewContext(parent, sql.WithSession(session))
	table, err := session.openTable(ctx, transaction, name, true)
	if err != nil {
		return err
	}
	codec, key := table.GetSchema().Codec, table.GetSchema().GetDeclaredKeys()[1]
	fields := mustSucceed(codec.EncodeFields(ctx, sql.Row{code, code, code}))
	prefix, _ := key.Encoder.GetUniquePrefix(mustSucceed(key.Encoder.AppendEntry(nil, mustSucceed(codec.AppendRowKey(nil, fields)), fields)))
	path := accesspath.NewFullScan(key)
	path.Spans = []*pb.Span{{StartKey: prefix, EndKey: keys.MakeSpanEnd(prefix)}}
	_, err = readPath(ctx, table, path, true)
	return err
}

func (session *sqlSession) insertAndCommit(parent context.Context, transaction *sqltable.Transaction, name string, code int64) error {
	ctx := sql.NewContext(parent, sql.WithSession(session))
	if err := transaction.BeginStatement(ctx); err != nil {
		return err
	}
	table, err := session.openTable(ctx, transaction, name, true)
	if err == nil {
		err = table.StartInsert(1).InsertRow(ctx, sql.Row{code, code, code}, &sqltable.InsertOptions{Check: func(*sql.Context) error { return nil }})
	}
	if err == nil {
		err = session.statement.Apply(ctx)
	}
	if err != nil {
		return err
	}
	return transaction.Commit(ctx)
}
