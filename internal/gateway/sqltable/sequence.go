package sqltable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// A gateway reserves the values that its statements wait for, and spare ones, which it loses when it stops. Those
// are at most a fraction of the values that it has used, and of those that the column has left.
const (
	usedValueDivisor      = 8
	remainingValueDivisor = 1 << 16
	maxSpareCount         = 1 << 20
	// A block that lasts longer than busyBlockDuration is followed by one of half the size.
	busyBlockDuration = 5 * time.Second
	reserveRetryDelay = 50 * time.Millisecond
	// As in MySQL, a failed statement uses up its values, if they are at most maxLostValueCount.
	maxLostValueCount = 16
	returnTimeout     = 5 * time.Second
	// persistTimeout bounds the wait for a majority of the stores, as a transaction bounds that for a range.
	persistTimeout = time.Minute
	// A shorter wait than stallDelay results from load, so the statements behind it keep their admission slots.
	stallDelay = 400 * time.Millisecond
	// maxPeekAttemptCount bounds the reads of a counter whose table changes during each of them.
	maxPeekAttemptCount = 20
)

var errCounterNotPersisted = fmt.Errorf("no majority of the stores has recorded an AUTO_INCREMENT counter within timeout=%s: %w", persistTimeout, context.DeadlineExceeded)

// sequenceID stays the same when a change of the table moves the counter to another key.
type sequenceID struct {
	// tableSequenceID is pb.Table.SequenceId.
	tableSequenceID uint64
	isRowID         bool
}

// sequence generates the values of an AUTO_INCREMENT or row id column. Values are unique among
// gateways and ascend on each gateway. etcd holds the first value that no gateway has reserved.
type sequence struct {
	cluster *Cluster
	id      sequenceID
	// requestedCount is the number of values that the holder of lock and its waiters need.
	requestedCount atomic.Uint64
	// requestedMinimum is the greatest minimum of advanceSequence. One write to etcd serves all its waiting calls.
	requestedMinimum atomic.Uint64
	// writeCount numbers the writes of reserveBlock.
	writeCount atomic.Uint64
	// timeoutCount counts the timeouts of persistCounter. Each also fails the calls that wait for lock and need a block.
	timeoutCount atomic.Uint64
	// stalled is closed while the holder of lock has waited in persistCounter for more than stallDelay.
	stalled atomic.Pointer[chan struct{}]

	// lock is a mutex that a killed statement can stop waiting for. It guards the fields below.
	lock chan struct{}
	// schema is the version that the last holder of lock used.
	schema *Schema
	// The reserved values are [next, end).
	next, end  uint64
	reservedAt time.Time
	// blockWriteCount is the writeCount of the write that reserved them.
	blockWriteCount uint64
	// lastOrigin is the value from which the last takeValues advanced next.
	lastOrigin uint64
	// The last reserveBlock replaced previousCounter at counterRevision.
	previousCounter uint64
	counterRevision int64
	// recoveredCounter is a lower bound of the counter after any recovery of meta that the stores accept.
	recoveredCounter uint64
	// usedCount is a decaying count of the values that statements have taken, less a penalty for discarded ones.
	usedCount uint64
	// prefetched is nil unless the next block has been requested.
	prefetched *prefetchedBlock
}

var maxValueByType = map[querypb.Type]uint64{
	sqltypes.Int8: math.MaxInt8, sqltypes.Uint8: math.MaxUint8, sqltypes.Int16: math.MaxInt16, sqltypes.Uint16: math.MaxUint16,
	sqltypes.Int24: 1<<23 - 1, sqltypes.Uint24: 1<<24 - 1, sqltypes.Int32: math.MaxInt32, sqltypes.Uint32: math.MaxUint32, sqltypes.Int64: math.MaxInt64,
}

func makeSequenceID(table *pb.Table, isRowID bool) sequenceID {
	return sequenceID{cmp.Or(table.SequenceId, uint64(table.KeyspaceId)), isRowID}
}

func (id sequenceID) getColumnIndex(schema *Schema) int {
	return selectValue(id.isRowID, len(schema.columnIndexes)-1, schema.generatedColumn)
}

// getMaxValue returns the greatest value of an integer column.
func (schema *Schema) getMaxValue(columnIndex int) uint64 {
	return cmp.Or(maxValueByType[schema.Codec.Columns[columnIndex].Type.Type()], math.MaxUint64)
}

// makeCounterKey requires lock.
func (sequence *sequence) makeCounterKey() string {
	return catalog.MakeSequenceKey(sequence.schema.Descriptor, sequence.id.getColumnIndex(sequence.schema))
}

func (cluster *Cluster) getSequence(schema *Schema, columnIndex int) *sequence {
	id := makeSequenceID(schema.Descriptor, columnIndex != schema.generatedColumn)
	value, isPresent := cluster.sequences.Load(id)
	if !isPresent {
		created := &sequence{cluster: cluster, id: id, lock: make(chan struct{}, 1)}
		created.resetStall()
		value, _ = cluster.sequences.LoadOrStore(id, created)
	}
	return value.(*sequence)
}

func (sequence *sequence) resetStall() {
	stalled := make(chan struct{})
	sequence.stalled.Store(&stalled)
}

// runLocked calls use while it holds lock. A statement that waits behind a stalled holder yields its admission slot.
func (sequence *sequence) runLocked(ctx context.Context, schema *Schema, use func() error) error {
	isStalled, err := sequence.runUnlessStalled(ctx, *sequence.stalled.Load(), schema, use)
	if isStalled {
		defer concurrency.BeginWait(ctx)()
		_, err = sequence.runUnlessStalled(ctx, nil, schema, use)
	}
	return err
}

// runUnlessStalled calls use while it holds lock, unless stalled is closed first.
func (sequence *sequence) runUnlessStalled(ctx context.Context, stalled <-chan struct{}, schema *Schema, use func() error) (isStalled bool, _ error) {
	select {
	case sequence.lock <- struct{}{}:
		defer func() { <-sequence.lock }()
		sequence.schema = cmp.Or(schema, sequence.schema)
		return false, use()
	case <-stalled:
		return true, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// takeValues returns the first of count consecutive values that are at least minimum.
func (sequence *sequence) takeValues(ctx context.Context, schema *Schema, minimum, count uint64) (first uint64, err error) {
	// Without a unique key, no conflict would reveal that an open transaction has stored a value of an earlier block.
	needsNewBlock := schema.allowsEqualIDs && !sequence.id.isRowID
	initialWriteCount, initialTimeoutCount := sequence.writeCount.Load(), sequence.timeoutCount.Load()
	sequence.requestedCount.Add(count)
	withdrawRequest := sync.OnceFunc(func() { sequence.requestedCount.Add(-count) })
	defer withdrawRequest()
	err = sequence.runLocked(ctx, schema, func() error {
		// The next holder of the lock must not reserve these values again.
		defer withdrawRequest()
		if needsNewBlock && count > 0 && sequence.blockWriteCount <= initialWriteCount {
			sequence.next = sequence.end
		}
		previousNext := sequence.next
		isExhausted := func() bool { return addSaturating(max(sequence.next, minimum), count) > sequence.end }
		if isExhausted() && sequence.timeoutCount.Load() != initialTimeoutCount {
			return errCounterNotPersisted
		}
		if isExhausted() && !needsNewBlock {
			if err := sequence.adoptPrefetch(ctx); err != nil {
				return err
			}
		}
		if isExhausted() {
			if err := sequence.reserveBlock(ctx, minimum, count, !needsNewBlock); err != nil {
				return err
			}
		}
		first, sequence.lastOrigin = max(sequence.next, minimum), sequence.next
		if sequence.next = addSaturating(first, count); sequence.next > previousNext {
			sequence.usedCount = min(sequence.usedCount+max(count, 1), usedValueDivisor*maxSpareCount)
		}
		// A larger statement may yet return its values to the counter.
		if !needsNewBlock && count > 0 && count <= maxLostValueCount {
			sequence.startPrefetchIfDue()
		}
		return nil
	})
	return first, err
}

// returnValues undoes the last takeValues if its values ended at end, and lowers the counter unless another gateway has written it.
func (sequence *sequence) returnValues(ctx context.Context, end uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), returnTimeout)
	defer cancel()
	return sequence.runLocked(ctx, nil, func() error {
		if sequence.next != end || end-sequence.lastOrigin <= maxLostValueCount {
			return nil
		}
		sequence.next = sequence.lastOrigin
		entry, err := sequence.cluster.Metadata.Get(ctx, sequence.makeCounterKey())
		if counter, _ := metakv.DecodeNumber(entry); err != nil || counter != sequence.end || entry.ModRevision != sequence.counterRevision {
			return err
		}
		// The write may apply even after an error. Other gateways may have cached previousCounter.
		sequence.end, sequence.recoveredCounter = max(sequence.next, sequence.previousCounter), 0
		_, err = sequence.writeCounter(ctx, entry, sequence.end)
		return err
	})
}

func (sequence *sequence) writeCounter(ctx context.Context, previous metakv.Entry, value uint64) (metakv.CommitResult, error) {
	return sequence.cluster.Metadata.Commit(ctx,
		[]metakv.Condition{metakv.RequireModifiedAt(previous.Key, previous.ModRevision)}, metakv.Put(previous.Key, metakv.EncodeNumber(value)))
}

// advanceSequence makes this gateway, and every block reserved later, generate values above value.
func (cluster *Cluster) advanceSequence(ctx context.Context, schema *Schema, columnIndex int, value uint64) error {
	sequence, minimum := cluster.getSequence(schema, columnIndex), addSaturating(value, 1)
	for known := uint64(0); known < minimum && !sequence.requestedMinimum.CompareAndSwap(known, minimum); {
		known = sequence.requestedMinimum.Load()
	}
	_, err := sequence.takeValues(ctx, schema, minimum, 0)
	// A statement that was killed while it waited must not raise a later block.
	sequence.requestedMinimum.CompareAndSwap(minimum, 0)
	return err
}

func addSaturating(left, right uint64) uint64 { return left + min(right, math.MaxUint64-left) }

// decayUsedCount precedes each new block. It requires lock.
func (sequence *sequence) decayUsedCount() {
	if time.Since(sequence.reservedAt) > busyBlockDuration {
		sequence.usedCount /= 2
	}
}

// countSpareValues returns how many values from first on may be reserved without a statement that needs them. It requires lock.
func (sequence *sequence) countSpareValues(first uint64) uint64 {
	maxValue := sequence.schema.getMaxValue(sequence.id.getColumnIndex(sequence.schema))
	return min(sequence.usedCount/usedValueDivisor, (maxValue-min(first, maxValue))/remainingValueDivisor)
}

// reserveBlock makes the block hold at least count values from minimum on.
func (sequence *sequence) reserveBlock(ctx context.Context, minimum, count uint64, allowsSpareValues bool) error {
	sequence.decayUsedCount()
	for previousNext, previousEnd := sequence.next, sequence.end; ; {
		entry, counter, err := sequence.readCounter(ctx)
		if err != nil {
			return err
		}
		// The block is extended unless another gateway has reserved the values after it.
		if counter != sequence.end {
			if sequence.end < minimum && minimum <= counter {
				sequence.usedCount -= min(sequence.usedCount, usedValueDivisor*(sequence.end-sequence.next))
			}
			sequence.next, sequence.end = counter, counter
		}
		start := max(sequence.next, minimum)
		end := addSaturating(start, sequence.requestedCount.Load())
		writeCount := sequence.writeCount.Add(1)
		if allowsSpareValues {
			end = max(end, sequence.requestedMinimum.Load())
			end += sequence.countSpareValues(end)
		}
		if entry.Exists() && addSaturating(start, count) <= counter {
			// This gateway caches counter as a lower bound. A new revision keeps returnValues on another from lowering it.
			end = counter
		}
		result, err := sequence.writeCounter(ctx, entry, end)
		if err != nil {
			// An unknown outcome at most skips a block.
			if err := concurrency.Sleep(ctx, concurrency.System, reserveRetryDelay); err != nil {
				return err
			}
		} else if result.IsApplied {
			if err := sequence.persistCounter(ctx, end); err != nil {
				// counter may not be persisted either, so it must not serve as a lower bound.
				sequence.next, sequence.end = previousNext, previousEnd
				return err
			}
			sequence.end, sequence.reservedAt, sequence.blockWriteCount = end, time.Now(), writeCount
			sequence.previousCounter, sequence.counterRevision = counter, result.Revision
			return nil
		}
	}
}

// persistCounter returns once no recovery of meta can issue a value below counter, which has been written. No client sees a row id.
// The live stores do not suffice, since those that meta takes for dead may commit the rows, and later confirm a recovery.
func (sequence *sequence) persistCounter(ctx context.Context, counter uint64) error {
	if counter <= sequence.recoveredCounter || sequence.id.isRowID {
		return nil
	}
	defer concurrency.BeginWait(ctx)()
	stalled := *sequence.stalled.Load()
	stallTimer := time.AfterFunc(stallDelay, func() { close(stalled) })
	defer func() {
		if !stallTimer.Stop() {
			sequence.resetStall()
		}
	}()
	waitContext, cancel := context.WithTimeout(ctx, persistTimeout)
	defer cancel()
	for sequence.cluster.Catalog.PersistOnMajority(waitContext) != nil {
		if concurrency.Sleep(waitContext, concurrency.System, reserveRetryDelay) == nil {
			continue
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		sequence.timeoutCount.Add(1)
		return errCounterNotPersisted
	}
	sequence.recoveredCounter = metakv.AddSequenceMargin(counter)
	return nil
}

// readCounter returns the first unreserved value. A table can have rows but no counter, as after accept-old-meta.
func (sequence *sequence) readCounter(ctx context.Context) (metakv.Entry, uint64, error) {
	key := sequence.makeCounterKey()
	entry, err := sequence.cluster.Metadata.Get(ctx, key)
	if err != nil {
		return entry, 0, err
	}
	minValue := selectValue(sequence.id.isRowID, 0, sequence.schema.Descriptor.MinAutoIncrement)
	if entry.Exists() {
		start, err := metakv.DecodeNumber(entry)
		return entry, max(start, minValue), err
	}
	greatest, err := sequence.readGreatestValue(ctx)
	return metakv.Entry{Key: key}, max(addSaturating(greatest, 1), minValue), err
}

// readGreatestValue reads the column from the end of a key that it leads. CREATE TABLE and DROP
// INDEX ensure that there is one; if it is unverified, all rows are read. It returns 0 if the column has no positive value.
func (sequence *sequence) readGreatestValue(ctx context.Context) (uint64, error) {
	// An autocommit transaction would fail if an index changed just after its start.
	transaction := sequence.cluster.NewTransaction(false, nil)
	defer transaction.Rollback()
	table := sequence.schema.Descriptor
	schema, err := transaction.getSchema(ctx, table.Database, table.Name)
	if err != nil {
		return 0, err
	}
	if schema.Descriptor.KeyspaceId != table.KeyspaceId || schema.Descriptor.SwitchTimestamp != table.SwitchTimestamp {
		return 0, fmt.Errorf("%w: table %s was replaced", catalog.ErrSchemaChanged, table.Name)
	}
	columnIndex := sequence.id.getColumnIndex(schema)
	leadingKeys := schema.FindKeysLedBy(columnIndex)
	if len(leadingKeys) == 0 {
		return 0, sql.ErrWrongAutoKey.New()
	}
	path := accesspath.NewFullScan(schema.primaryKey)
	isUnreadable := func(key *accesspath.Key) bool {
		return schema.isUnverified(key) || !catalog.IsIndexReadable(key.Descriptor, transaction.started.GetMinTimestamp())
	}
	if leadingKeys = slices.DeleteFunc(leadingKeys, isUnreadable); len(leadingKeys) > 0 {
		path = accesspath.NewFullScan(leadingKeys[0])
		path.IsOrdered, path.IsReverse, path.RowLimit = true, !path.Key.Parts[0].Descriptor.IsDescending, 1
	}
	path.IsCovering = true
	// The statement that needs the value checks the table locks, which its own session may hold.
	statement := transaction.NewStatement(StatementKind{})
	statement.permitted = []tableAccess{{tableID: schema.Descriptor.TableId}}
	reader, err := newReader(ctx, statement, &Table{schema: schema}, &Choice{Path: path}, ReadOptions{ColumnIndexes: []int{columnIndex}})
	if err != nil {
		return 0, err
	}
	row := make(sql.Row, len(schema.columnIndexes))
	for greatest := uint64(0); ; greatest = max(greatest, convertToUnsigned(ctx, row[columnIndex])) {
		if _, err := reader.ReadRow(ctx, row); errors.Is(err, io.EOF) {
			return greatest, nil
		} else if err != nil {
			return 0, err
		}
	}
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
	cluster, schema := table.session.GetStatement().transaction.cluster, table.schema
	for attemptCount := 1; schema.generatedColumn >= 0; attemptCount++ {
		// A conflict belongs to the transaction of readGreatestValue, and must not roll back the session's.
		if value, err = cluster.peekNextValue(ctx, schema); !IsRetryable(err) || attemptCount == maxPeekAttemptCount {
			break
		}
		if err := concurrency.Sleep(ctx, concurrency.System, reserveRetryDelay); err != nil {
			return 0, err
		}
		// The table may have a new keyspace, and thus another sequence.
		var current catalog.Table
		if current, err = cluster.Catalog.GetTable(ctx, schema.Descriptor.Database, schema.Descriptor.Name); err != nil {
			break
		}
		if schema, err = cluster.schemas.getSchema(current.Table); err != nil {
			return 0, err
		}
	}
	// information_schema describes a table that has been dropped since it was listed.
	if errors.Is(err, catalog.ErrTableNotFound) || schema.generatedColumn < 0 {
		return 0, nil
	}
	return value, err
}

// peekNextValue returns the next AUTO_INCREMENT value of schema without reserving it.
func (cluster *Cluster) peekNextValue(ctx context.Context, schema *Schema) (value uint64, err error) {
	shared := cluster.getSequence(schema, schema.generatedColumn)
	isStalled, err := shared.runUnlessStalled(ctx, *shared.stalled.Load(), schema, func() error {
		prefetched, err := shared.waitForPrefetch(ctx)
		if err != nil {
			return err
		}
		// A dump needs a value above those of all gateways.
		if _, value, err = shared.readCounter(ctx); value == shared.end || value == prefetched.end && prefetched.first == shared.end && value > shared.end {
			value = shared.next
		}
		return err
	})
	if isStalled {
		// This is the result on a gateway without a block.
		_, value, err = (&sequence{cluster: cluster, id: shared.id, schema: schema}).readCounter(ctx)
	}
	return value, err
}

// GetNextAutoIncrementValue implements sql.AutoIncrementTable, which information_schema requires.
func (table *Table) GetNextAutoIncrementValue(*sql.Context, any) (uint64, error) {
	return 0, errEngineRead
}

// AutoIncrementSetter implements sql.AutoIncrementTable.
func (table *Table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter { return nil }
