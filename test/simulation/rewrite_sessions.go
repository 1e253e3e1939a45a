package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
)

// sqlSession implements sqltable.Session, so that the gateway's own code maintains the rewritten table.
type sqlSession struct {
	*sql.BaseSession
	gateway   *gateway
	cluster   *sqltable.Cluster
	statement *sqltable.Statement
}

func (session *sqlSession) GetStatement() *sqltable.Statement { return session.statement }

func (*sqlSession) UsesInvisibleIndexes() bool { return false }

func (*sqlSession) ChecksForeignKeys() bool { return true }

func (*sqlSession) GetBlockScanMode() string { return sqltable.BlockScansOff }

func (*sqlSession) DescribeView(*sql.Context, *pb.View) (sql.Schema, error) {
	return nil, errors.ErrUnsupported
}

var _ sqltable.Session = (*sqlSession)(nil)

func (gateway *gateway) newSQLSession() *sqlSession {
	return &sqlSession{BaseSession: sql.NewBaseSession(), gateway: gateway, cluster: &sqltable.Cluster{
		Runtime: gateway, Catalog: catalog.New(gateway, gateway.metadata, gateway.meta), Leases: gateway.leases, Transactions: gateway.transactions,
	}}
}

func (gateway *gateway) startRewriteSessions(gatewayIndex int) {
	world, ctx := gateway.world, gateway.context
	for sessionIndex := range rewriteSessionCount {
		session, firstRowID := gateway.newSQLSession(), (gatewayIndex*rewriteSessionCount+sessionIndex)*rowsPerWriter
		gateway.tasks.Go(func() {
			for gateway.sleep(ctx, world.drawDuration(0, 400*time.Millisecond)) == nil {
				if world.drawChance(0.1) {
					_ = session.compareKeys(ctx)
				} else {
					session.changeRow(ctx, firstRowID+world.random.IntN(rowsPerWriter))
				}
			}
		})
	}
}

type sqlRow struct {
	values sql.Row
	stored sqltable.StoredRow
}

func (session *sqlSession) openTable(ctx *sql.Context, transaction *sqltable.Transaction, name string, isWrite bool) (*sqltable.Table, error) {
	session.statement = transaction.NewStatement(sqltable.StatementKind{IsWrite: isWrite})
	database, err := session.cluster.Database(ctx, databaseName)
	if err != nil {
		return nil, err
	}
	table, isFound, err := database.GetTableInsensitive(ctx, name)
	if !isFound {
		return nil, cmp.Or(err, catalog.ErrTableNotFound)
	}
	return table.(*sqltable.Table), nil
}

func readAllRows(ctx *sql.Context, table *sqltable.Table, key *accesspath.Key, isWriteTarget bool) ([]sqlRow, error) {
	path := accesspath.NewFullScan(key)
	path.IsCovering = key.Encoder == nil
	return readPath(ctx, table, path, isWriteTarget)
}

func readPath(ctx *sql.Context, table *sqltable.Table, path *accesspath.Path, isWriteTarget bool) (rows []sqlRow, err error) {
	reader, err := table.NewReader(ctx, &sqltable.Choice{Path: path}, sqltable.ReadOptions{ColumnIndexes: []int{0, 1, 2}, IsWriteTarget: isWriteTarget, IgnoresGaps: true})
	for err == nil {
		next := sqlRow{values: make(sql.Row, 3)}
		if next.stored, err = reader.ReadRow(ctx, next.values); errors.Is(err, io.EOF) {
			return rows, nil
		}
		rows = append(rows, next)
	}
	return nil, err
}

// compareKeys checks that every key has the same rows at one snapshot.
func (session *sqlSession) compareKeys(parent context.Context) error {
	ctx, transaction := sql.NewContext(parent, sql.WithSession(session)), session.cluster.NewTransaction(false, nil)
	defer transaction.Rollback()
	table, err := session.openTable(ctx, transaction, rewrittenTableName, false)
	if err != nil {
		return err
	}
	var expected []sqlRow
	for _, key := range table.GetSchema().GetDeclaredKeys() {
		session.gateway.stallSometimes(ctx)
		rows, err := readAllRows(ctx, table, key, false)
		if err != nil && !strings.Contains(err.Error(), "missing row") {
			return err
		}
		if slices.SortFunc(rows, func(left, right sqlRow) int { return strings.Compare(left.stored.GetKey(), right.stored.GetKey()) }); key.Encoder == nil {
			expected = rows
		} else if err != nil || fmt.Sprint(rows) != fmt.Sprint(expected) {
			session.gateway.world.reportViolation("G1: index %s of the rewritten table has rows=%v err=%v (expected %v)", key.Descriptor.Name, rows, err, expected)
		}
	}
	return nil
}

func (row sqlRow) String() string { return fmt.Sprint(row.values) }

// changeRow checks the table against the model, and inserts, updates or deletes a row.
func (session *sqlSession) changeRow(parent context.Context, rowID int) {
	world, model := session.gateway.world, &session.gateway.world.rewritten
	isAutocommit, minVersions := world.drawChance(0.5), model.acknowledgedVersions
	ctx, transaction := sql.NewContext(parent, sql.WithSession(session)), session.cluster.NewTransaction(isAutocommit, nil)
	defer transaction.Rollback()
	table, err := session.openTable(ctx, transaction, rewrittenTableName, true)
	if err == nil && !isAutocommit && table.GetSchema().Descriptor.Change.GetState() != pb.IndexState_INDEX_STATE_WRITE_ONLY && world.drawFault(world.config.SwitchStallProbability) {
		// The next statement uses the same version, perhaps after the pause of a switch, or after a write of its row under a newer one.
		_ = session.gateway.sleep(ctx, world.drawDuration(0, 2*time.Second))
		if table.GetSchema().Descriptor.Change == nil {
			session.changeRow(parent, rowID)
		}
		minVersions = model.acknowledgedVersions
		if err = transaction.BeginStatement(ctx); err == nil {
			table, err = session.openTable(ctx, transaction, rewrittenTableName, true)
		}
	}
	if err != nil {
		return
	}
	rows, err := readAllRows(ctx, table, table.GetSchema().GetDeclaredKeys()[0], true)
	if err != nil || session.gateway.isCrashed {
		return
	}
	world.checkRewrittenRows(rows, minVersions[:])
	value, err := session.writeRow(ctx, table, rowID, selectRows(rows, rowID))
	if err != nil || session.statement.Apply(ctx) != nil {
		return
	}
	version := len(model.versions[rowID])
	model.versions[rowID] = append(model.versions[rowID], value)
	session.gateway.stallSometimes(ctx)
	switch err = transaction.Commit(context.WithoutCancel(ctx)); {
	case session.gateway.isCrashed || errors.Is(err, txn.ErrOutcomeUnknown):
	case err != nil:
		model.versions[rowID][version] = "aborted"
	default:
		if model.acknowledgedVersions[rowID] = version; table.GetSchema().Descriptor.Change != nil {
			world.statistics.CopiedWriteCount++
		}
	}
}

func selectRows(rows []sqlRow, rowID int) []sqlRow {
	return slices.DeleteFunc(slices.Clone(rows), func(row sqlRow) bool { return row.values[rewrittenID] != int64(rowID) })
}

// checkRewrittenRows takes the whole table, and the versions that were acknowledged before it was read.
func (world *world) checkRewrittenRows(rows []sqlRow, minVersions []int) {
	for rowID, minVersion := range minVersions {
		selected, value := selectRows(rows, rowID), absentValue
		if len(selected) > 0 {
			value = fmt.Sprint(selected[0].values[rewrittenValue])
		}
		if expected := world.rewritten.versions[rowID][minVersion:]; len(selected) > 1 || !slices.Contains(expected, value) {
			world.reportViolation("G6: row %d of the rewritten table is %v (expected one of %v)", rowID, selected, expected)
		}
	}
}

// writeRow returns the row's new value. rows has the existing row, if any.
func (session *sqlSession) writeRow(ctx *sql.Context, table *sqltable.Table, rowID int, rows []sqlRow) (value string, err error) {
	world, model := session.gateway.world, &session.gateway.world.rewritten
	model.lastValue++
	values, acceptRow := sql.Row{int64(rowID), int64(rowID), model.lastValue}, func(*sql.Context) error { return nil }
	if table.GetSchema().Descriptor.Change.GetState() >= pb.IndexState_INDEX_STATE_WRITE_ONLY && world.drawFault(world.config.DuplicateCodeProbability) {
		values[rewrittenCode], model.mayHaveDuplicateCodes = int64(world.random.IntN(rewrittenRowCount)), true
	}
	switch {
	case len(rows) == 0:
		err = table.StartInsert(1).InsertRow(ctx, values, &sqltable.InsertOptions{Check: acceptRow})
	case world.drawChance(0.2):
		_, err = table.DeleteRow(ctx, &rows[0].stored)
		return absentValue, err
	default:
		_, err = table.UpdateRow(ctx, &rows[0].stored, values, sqltable.AssignedColumns{Indexes: []int{rewrittenCode, rewrittenValue}, OverwrittenIndexes: []int{rewrittenCode, rewrittenValue}}, acceptRow)
	}
	return fmt.Sprint(values[rewrittenValue]), err
}
