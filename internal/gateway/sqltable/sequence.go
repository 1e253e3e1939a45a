package sqltable

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/catalog"
	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/rpc/pb"
)

// GetSequence returns this gateway's source of AUTO_INCREMENT values and row ids for a table.
func (cluster *Cluster) GetSequence(table *pb.Table) *catalog.Sequence {
	sequence, isPresent := cluster.sequences.Load(table.KeyspaceId)
	if !isPresent {
		sequence, _ = cluster.sequences.LoadOrStore(table.KeyspaceId, cluster.Catalog.NewSequence(table.TableId))
	}
	return sequence.(*catalog.Sequence)
}

// DiscardGeneratedValues gives up the block from which the statement generated AUTO_INCREMENT
// values, and reports whether there was one. After a duplicate key the statement may then succeed,
// because a client of another gateway can insert an explicit value that lies in this block.
func (statement *Statement) DiscardGeneratedValues() bool {
	if statement.generatingTable == nil {
		return false
	}
	statement.transaction.cluster.sequences.Delete(statement.generatingTable.KeyspaceId)
	return true
}

// allocateRowID returns the hidden primary key of a new row. A value that was just generated for
// the row's AUTO_INCREMENT column serves as both, which avoids gaps in that column.
func (statement *Statement) allocateRowID(ctx context.Context, table *pb.Table) (rowID uint64, err error) {
	if rowID, statement.generatedValue = statement.generatedValue, 0; rowID != 0 {
		return rowID, nil
	}
	return statement.transaction.cluster.GetSequence(table).AllocateValue(ctx)
}

// GetNextAutoIncrementValue implements sql.AutoIncrementTable.
func (table *Table) GetNextAutoIncrementValue(ctx *sql.Context, given any) (value uint64, err error) {
	statement := table.statement
	sequence := statement.transaction.cluster.GetSequence(table.schema.Descriptor)
	if given == nil {
		value, err = sequence.AllocateValue(ctx)
		statement.generatingTable, statement.generatedValue = table.schema.Descriptor, value
		return value, statement.recordError(err)
	}
	// The engine reports a value that the column cannot hold.
	if converted, inRange, _ := table.schema.Codec.Columns[table.schema.generatedColumn].Type.Convert(ctx, given); inRange == sql.InRange {
		widened, _, _ := types.Uint64.Convert(ctx, converted)
		value, _ = widened.(uint64)
		err = sequence.ObserveValue(ctx, value)
	}
	return value, statement.recordError(err)
}

// PeekNextAutoIncrementValue implements sql.AutoIncrementTable.
func (table *Table) PeekNextAutoIncrementValue(ctx *sql.Context) (uint64, error) {
	if table.schema.generatedColumn < 0 {
		return 0, sql.ErrNoAutoIncrementCol
	}
	return table.statement.transaction.cluster.GetSequence(table.schema.Descriptor).PeekValue(ctx)
}

// AutoIncrementSetter implements sql.AutoIncrementTable.
func (table *Table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter {
	return sequenceSetter{}
}

type sequenceSetter struct{}

func (sequenceSetter) SetAutoIncrementValue(*sql.Context, uint64) error {
	return sqlerror.NewNotSupported("changing AUTO_INCREMENT")
}

func (sequenceSetter) AcquireAutoIncrementLock(*sql.Context) (func(), error) { return func() {}, nil }
func (sequenceSetter) Close(*sql.Context) error                              { return nil }
