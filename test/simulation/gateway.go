package simulation

// The gateway stands for the SQL layer: it leases the schema, retries and maintains the indexes by
// that layer's rules, on top of the production transaction client.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	maxAttemptCount     = 6
	overtakeProbability = 0.05
)

var errDuplicateEntry = errors.New("duplicate entry in a unique index")

type gateway struct {
	*nodeProcess
	leases       *catalog.LeaseManager
	transactions *txn.Client
	tasks        *concurrency.WaitGroup
}

// transaction is one attempt.
type transaction struct {
	*txn.Transaction
	gateway      *gateway
	reference    catalog.Reference
	isAutocommit bool
	record       *transactionRecord
	// stallsInCommit makes the commit slow while it holds its locks.
	stallsInCommit bool
	// onCommitTimestamp, if set, runs between a commit timestamp and its first use.
	onCommitTimestamp func()
	// firstCommitTimestamp is the first one that the commit has tried. commitTimestamp is the actual one, or else the last one tried.
	firstCommitTimestamp, commitTimestamp uint64
}

func (world *world) startGateway(node *nodeProcess) *gateway {
	started := &gateway{
		nodeProcess: node, leases: catalog.NewLeaseManager(catalog.New(node, node.metadata, node.meta), leaseTTL),
		transactions: txn.NewClient(node.kv, node.metadata), tasks: concurrency.NewWaitGroup(node),
	}
	started.transactions.SetLockOwners(started)
	started.tasks.Go(func() { started.leases.Run(node.context) })
	started.tasks.Go(func() { started.transactions.Run(node.context) })
	return started
}

// GetLocalTag implements kvclient.LockOwners.
func (*gateway) GetLocalTag() uint64 { return 1 }

// IsOwnerSuspected implements kvclient.LockOwners.
func (gateway *gateway) IsOwnerSuspected(uint64) bool {
	return gateway.world.drawFault(gateway.world.config.WrongSuspicionProbability)
}

// runExplicit runs body once, at a snapshot.
func (gateway *gateway) runExplicit(ctx context.Context, body func(*transaction) error) (err error) {
	attempt := &transaction{gateway: gateway, record: gateway.world.history.beginTransaction()}
	attempt.record.hasSnapshot = true
	if attempt.Transaction, err = gateway.transactions.Begin(ctx); err != nil {
		return err
	}
	// A transaction can take its snapshot long before it first uses the table.
	gateway.stallSometimes(ctx)
	return attempt.runAndCommit(ctx, body)
}

// runQuery reads one row without a timestamp, and sometimes another one.
func (gateway *gateway) runQuery(ctx context.Context, rowID int) (err error) {
	attempt := &transaction{gateway: gateway, record: gateway.world.history.beginTransaction(), isAutocommit: true}
	if attempt.Transaction, err = gateway.transactions.BeginQuery(ctx, attempt.checkLease); err != nil {
		return err
	}
	return attempt.runAndCommit(ctx, func(*transaction) (err error) {
		if _, err = attempt.readRows(ctx, []int{rowID}); err == nil && gateway.world.drawChance(0.1) {
			_, err = attempt.readRows(ctx, gateway.world.drawRowIDs(1))
		}
		return err
	})
}

// overtakeCommit runs while a commit of rowID has its timestamp and is not yet sent. A snapshot above that
// timestamp misses another row's write, after whose acknowledgement a query misses the commit.
func (gateway *gateway) overtakeCommit(ctx context.Context, rowID int) {
	otherIDs, overtaken := gateway.world.drawRowIDs(1), gateway.NewEvent()
	gateway.tasks.Go(func() {
		defer overtaken.Set()
		_ = gateway.runExplicit(ctx, func(reader *transaction) error {
			_ = gateway.runAutocommit(ctx, func(writer *transaction) error { return writer.updateRows(ctx, otherIDs) })
			_ = gateway.runQuery(ctx, rowID)
			overtaken.Set()
			_ = gateway.sleep(ctx, gateway.world.drawDuration(0, 200*time.Millisecond))
			_, err := reader.readRows(ctx, append(otherIDs, rowID))
			return err
		})
	})
	// The statements may need a lock that the commit holds.
	waitContext, cancel := gateway.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = overtaken.Wait(waitContext)
}

// runAutocommit runs body without a snapshot, and repeats it after a conflict.
func (gateway *gateway) runAutocommit(ctx context.Context, body func(*transaction) error) error {
	return gateway.runAttempts(ctx, nil, body)
}

func (gateway *gateway) runAttempts(ctx context.Context, plan *txn.RetryPlan, body func(*transaction) error) (err error) {
	for range maxAttemptCount {
		attempt := &transaction{gateway: gateway, record: gateway.world.history.beginTransaction(), isAutocommit: true}
		if plan == nil {
			attempt.Transaction, err = gateway.transactions.BeginSpeculative(ctx, attempt.checkLease)
		} else {
			attempt.Transaction, err = gateway.transactions.BeginRetry(ctx, *plan, attempt.checkLease)
		}
		if err != nil {
			return err
		}
		attempt.MarkRetryable()
		if err = attempt.runAndCommit(ctx, body); err == nil && plan != nil && plan.IsGroupable {
			gateway.world.statistics.QueuedCommitCount++
		}
		if !txn.IsRetryable(err) && !errors.Is(err, catalog.ErrSchemaChanged) {
			return err
		}
		plan = attempt.GetRetryPlan()
	}
	return err
}

func (attempt *transaction) checkLease(timestamp uint64) error {
	return attempt.reference.CheckTimestamp(timestamp)
}

func (attempt *transaction) runAndCommit(ctx context.Context, body func(*transaction) error) (err error) {
	gateway := attempt.gateway
	if err = attempt.useTable(ctx, attempt.GetMinTimestamp(), false); err == nil {
		defer attempt.reference.Release()
		err = body(attempt)
	}
	if err != nil {
		err = attempt.Abort(err)
	} else {
		err = attempt.Commit(context.WithoutCancel(ctx), func(timestamp uint64) error {
			if gateway.world.drawFault(gateway.world.config.ExpiredLeaseProbability) {
				return catalog.ErrSchemaChanged
			}
			attempt.firstCommitTimestamp, attempt.commitTimestamp = cmp.Or(attempt.firstCommitTimestamp, timestamp), timestamp
			err := attempt.checkLease(timestamp)
			if writes := attempt.record.writes; len(writes) == 1 && gateway.world.drawFault(overtakeProbability) {
				gateway.overtakeCommit(ctx, writes[0].created.rowID)
			}
			if attempt.onCommitTimestamp != nil {
				attempt.onCommitTimestamp()
			}
			if attempt.stallsInCommit {
				attempt.stallsInCommit = false
				_ = gateway.sleep(ctx, gateway.world.drawScaledDuration(2*leaseTTL))
			}
			return err
		})
		attempt.commitTimestamp = cmp.Or(attempt.GetCommitTimestamp(), attempt.commitTimestamp)
	}
	if attempt.recordOutcome(err); !attempt.isAutocommit {
		gateway.world.checkSchemaFailure(err)
	}
	return err
}

func (attempt *transaction) recordOutcome(err error) {
	world, record := attempt.gateway.world, attempt.record
	attempt.gateway.logger.Debug("transaction ends", "id", record.id, "start_timestamp", attempt.GetStartTimestamp(), "writes", record.writes, "error", err)
	switch {
	case attempt.gateway.isCrashed || errors.Is(err, txn.ErrOutcomeUnknown):
		world.statistics.UnknownOutcomeCount++
	case err != nil:
		world.statistics.AbortCount++
		world.finishTransaction(record, outcomeAborted)
	default:
		world.statistics.CommitCount++
		world.finishTransaction(record, outcomeCommitted)
	}
}

func (world *world) makeRowKeys(rowIDs []int) (rowKeys [][]byte) {
	for _, rowID := range rowIDs {
		rowKeys = append(rowKeys, world.makeRowKey(rowID))
	}
	return rowKeys
}

// readRows must precede the transaction's writes of those rows.
func (attempt *transaction) readRows(ctx context.Context, rowIDs []int) (rows []row, err error) {
	world := attempt.gateway.world
	tuples, err := attempt.BatchGet(ctx, world.makeRowKeys(rowIDs))
	for index, tuple := range tuples {
		rows = append(rows, world.decodeRow(rowIDs[index], tuple))
		attempt.record.recordRead(getVersion(rowIDs[index], rows[index]))
	}
	return rows, err
}

func (attempt *transaction) visitSpan(ctx context.Context, span *pb.Span, options txn.ScanOptions, visit func(key, value []byte) error) error {
	return visitPairs(ctx, attempt.Scan(span, options), visit)
}

func visitPairs(ctx context.Context, iterator *txn.Iterator, visit func(key, value []byte) error) error {
	for {
		key, value, err := iterator.Next(ctx)
		if err == nil && key != nil {
			err = visit(key, value)
		}
		if err != nil || key == nil {
			return err
		}
	}
}

func getRowID(rowKey []byte) int {
	if len(rowKey) == keys.ShardedPrefixLength+rowcodec.FixedFieldBytes {
		return int(rowcodec.DecodeInteger(rowKey[keys.ShardedPrefixLength:])) / keycodec.ShardBlockLength
	}
	return int(rowcodec.DecodeInteger(rowKey[keys.PrefixLength:]))
}

// writeRow replaces previous by next. Unless isRead, the row is inserted on the condition that it is absent.
func (attempt *transaction) writeRow(ctx context.Context, rowID int, previous, next row, isRead bool) error {
	world := attempt.gateway.world
	if err := attempt.useTable(ctx, attempt.GetMinTimestamp(), true); err != nil {
		return err
	}
	attempt.record.recordWrite(getVersion(rowID, previous), getVersion(rowID, next))
	switch rowKey := world.makeRowKey(rowID); {
	case next == nil:
		requireNoError(attempt.Delete(rowKey))
	case isRead && previous != nil:
		requireNoError(attempt.Update(rowKey, mustSucceed(world.codec.MakeTuple(next)), previous, next))
	case isRead:
		requireNoError(attempt.PutNewRow(rowKey, mustSucceed(world.codec.MakeTuple(next))))
	default:
		requireNoError(attempt.Insert(rowKey, mustSucceed(world.codec.MakeTuple(next))))
	}
	for _, index := range attempt.getTable().Indexes {
		if err := attempt.writeEntries(ctx, index, rowID, world.makeEntry(index, previous), world.makeEntry(index, next)); err != nil {
			return err
		}
	}
	return nil
}

func (attempt *transaction) writeEntries(ctx context.Context, index *pb.Index, rowID int, oldEntry, newEntry []byte) error {
	if index.IsAbandoned || bytes.Equal(oldEntry, newEntry) {
		return nil
	}
	if oldEntry != nil {
		requireNoError(attempt.DeleteEntry(oldEntry))
	}
	if newEntry == nil || index.State == pb.IndexState_INDEX_STATE_DELETE_ONLY {
		return nil
	}
	requireNoError(attempt.PutEntry(newEntry))
	world := attempt.gateway.world
	encoder := world.getEncoder(index)
	prefix, hasNull := encoder.GetUniquePrefix(newEntry)
	if !index.IsUnique || hasNull {
		return nil
	}
	requireNoError(attempt.LockEntry(prefix))
	options := txn.ScanOptions{IsKeysOnly: true, MinTimestamp: catalog.GetMinSearchTimestamp(attempt.getTable(), index)}
	entries := attempt.Scan(&pb.Span{StartKey: prefix, EndKey: keys.MakePrefixEnd(prefix)}, options)
	return visitPairs(ctx, entries, func(entry, _ []byte) error {
		otherKey := mustSucceed(encoder.AppendRowKey(nil, entry))
		if getRowID(otherKey) == rowID {
			return nil
		}
		// Until the index is public, only the row is authoritative.
		tuple, _, err := attempt.Get(ctx, otherKey)
		if bytes.HasPrefix(world.makeEntry(index, world.decodeRow(getRowID(otherKey), tuple)), prefix) || entries.IsAheadOfView() {
			return errDuplicateEntry
		}
		return err
	})
}
