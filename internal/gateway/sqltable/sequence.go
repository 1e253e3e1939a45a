package sqltable

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// A gateway reserves values in blocks. A block that is used up within busyBlockDuration is followed
// by one of twice the size, and otherwise by one of half the size.
const (
	minBlockSize      = 16
	maxBlockSize      = 1 << 20
	busyBlockDuration = 5 * time.Second
	reserveRetryDelay = 50 * time.Millisecond
)

type sequenceID struct {
	keyspaceID  uint32
	columnIndex int
}

// sequence generates the values of an AUTO_INCREMENT or row id column. Values are unique among
// gateways and ascend on each gateway. etcd holds the first value that no gateway has reserved.
type sequence struct {
	cluster *Cluster
	id      sequenceID

	// lock is a mutex that a killed statement can stop waiting for. It guards the fields below.
	lock chan struct{}
	// table is the version that the holder of lock uses.
	table *pb.Table
	// The reserved values are [next, end).
	next, end  uint64
	blockSize  uint64
	reservedAt time.Time
}

// withSequence calls use with the locked sequence of a column.
func (cluster *Cluster) withSequence(ctx context.Context, table *pb.Table, columnIndex int, use func(*sequence) error) error {
	id := sequenceID{table.KeyspaceId, columnIndex}
	value, isPresent := cluster.sequences.Load(id)
	if !isPresent {
		value, _ = cluster.sequences.LoadOrStore(id, &sequence{cluster: cluster, id: id, lock: make(chan struct{}, 1), blockSize: minBlockSize})
	}
	locked := value.(*sequence)
	select {
	case locked.lock <- struct{}{}:
		defer func() { <-locked.lock }()
		locked.table = table
		return use(locked)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (cluster *Cluster) generateValue(ctx context.Context, table *pb.Table, columnIndex int) (value uint64, err error) {
	err = cluster.withSequence(ctx, table, columnIndex, func(sequence *sequence) error {
		if sequence.next >= sequence.end {
			if err := sequence.reserveBlock(ctx, 0); err != nil {
				return err
			}
		}
		if sequence.next == math.MaxUint64 {
			return sqlerror.AutoIncrementFailed.New("table %s has no AUTO_INCREMENT values left", table.Name)
		}
		value = sequence.next
		sequence.next++
		return nil
	})
	return value, err
}

// AdvanceSequence makes this gateway, and every block reserved later, generate values above value.
func (cluster *Cluster) AdvanceSequence(ctx context.Context, table *pb.Table, columnIndex int, value uint64) error {
	return cluster.withSequence(ctx, table, columnIndex, func(sequence *sequence) error {
		if value >= sequence.end {
			return sequence.reserveBlock(ctx, addSaturating(value, 1))
		}
		sequence.next = max(sequence.next, value+1)
		return nil
	})
}

func addSaturating(left, right uint64) uint64 { return left + min(right, math.MaxUint64-left) }

func (sequence *sequence) reserveBlock(ctx context.Context, minimum uint64) error {
	if time.Since(sequence.reservedAt) < busyBlockDuration {
		sequence.blockSize = min(2*sequence.blockSize, maxBlockSize)
	} else {
		sequence.blockSize = max(sequence.blockSize/2, minBlockSize)
	}
	for {
		entry, start, err := sequence.readCounter(ctx)
		if err != nil {
			return err
		}
		start = max(start, minimum)
		end := addSaturating(start, sequence.blockSize)
		result, err := sequence.cluster.Metadata.Commit(ctx,
			[]metakv.Condition{metakv.RequireModifiedAt(entry.Key, entry.ModRevision)}, metakv.Put(entry.Key, metakv.EncodeNumber(end)))
		if err != nil {
			// An unknown outcome at most skips a block.
			if err := concurrency.Sleep(ctx, concurrency.System, reserveRetryDelay); err != nil {
				return err
			}
		} else if result.IsApplied {
			sequence.next, sequence.end, sequence.reservedAt = start, end, time.Now()
			return nil
		}
	}
}

// readCounter returns the first unreserved value. A table that was bulk-loaded has rows but no counter.
func (sequence *sequence) readCounter(ctx context.Context) (metakv.Entry, uint64, error) {
	key := fmt.Sprint(catalog.MakeSequencePrefix(sequence.id.keyspaceID), sequence.id.columnIndex)
	entry, err := sequence.cluster.Metadata.Get(ctx, key)
	if err != nil {
		return entry, 0, err
	}
	if entry.Exists() {
		start, err := metakv.DecodeNumber(entry)
		return entry, start, err
	}
	greatest, err := sequence.readGreatestValue(ctx)
	return metakv.Entry{Key: key}, addSaturating(greatest, 1), err
}

// readGreatestValue reads the column from the end of a key that it leads. CREATE TABLE and DROP
// INDEX ensure that there is one. It returns 0 if the column has no positive value.
func (sequence *sequence) readGreatestValue(ctx context.Context) (uint64, error) {
	transaction := sequence.cluster.NewTransaction(true, nil)
	defer transaction.Rollback()
	schema, err := transaction.getSchema(ctx, sequence.table.Database, sequence.table.Name)
	if err != nil {
		return 0, err
	}
	if schema.Descriptor.KeyspaceId != sequence.id.keyspaceID {
		return 0, fmt.Errorf("%w: table %s was replaced", catalog.ErrSchemaChanged, sequence.table.Name)
	}
	leadingKeys := schema.FindKeysLedBy(sequence.id.columnIndex)
	if len(leadingKeys) == 0 {
		return 0, sql.ErrWrongAutoKey.New()
	}
	path := accesspath.NewFullScan(leadingKeys[0])
	path.IsReverse = !path.Key.Parts[0].Descriptor.IsDescending
	path.IsCovering, path.RowLimit = true, 1
	// The statement that needs the value checks the table locks, which its own session may hold.
	statement := transaction.NewStatement(StatementKind{})
	statement.permitted = []tableAccess{{tableID: schema.Descriptor.TableId}}
	reader, err := newReader(ctx, statement, &Table{schema: schema}, &Choice{Path: path}, ReadOptions{ColumnIndexes: []int{sequence.id.columnIndex}})
	if err != nil {
		return 0, err
	}
	row := make(sql.Row, len(schema.columnIndexes))
	if _, err := reader.ReadRow(ctx, row); errors.Is(err, io.EOF) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return convertToUnsigned(ctx, row[sequence.id.columnIndex]), nil
}

// convertToUnsigned returns 0 for NULL and for a negative number.
func convertToUnsigned(ctx context.Context, number any) uint64 {
	value, inRange, _ := types.Uint64.Convert(ctx, number)
	if converted, ok := value.(uint64); ok && inRange == sql.InRange {
		return converted
	}
	return 0
}

// PeekNextAutoIncrementValue implements sql.AutoIncrementGetter.
func (table *Table) PeekNextAutoIncrementValue(ctx *sql.Context) (value uint64, err error) {
	if table.schema.generatedColumn < 0 {
		return 0, sql.ErrNoAutoIncrementCol
	}
	err = table.session.GetStatement().transaction.cluster.withSequence(ctx, table.schema.Descriptor, table.schema.generatedColumn, func(sequence *sequence) (err error) {
		if value = sequence.next; sequence.next >= sequence.end {
			_, value, err = sequence.readCounter(ctx)
		}
		return err
	})
	// information_schema describes a table that has been dropped since it was listed.
	if errors.Is(err, catalog.ErrTableNotFound) {
		return 0, nil
	}
	return value, err
}

// GetNextAutoIncrementValue implements sql.AutoIncrementTable, which information_schema requires.
func (table *Table) GetNextAutoIncrementValue(*sql.Context, any) (uint64, error) {
	return 0, errEngineRead
}

// AutoIncrementSetter implements sql.AutoIncrementTable.
func (table *Table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter { return nil }
