package sqltable

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// Cluster is one gateway's access to the catalog and the stores. It is safe for concurrent use.
type Cluster struct {
	Runtime      concurrency.Runtime
	Catalog      *catalog.Catalog
	Leases       *catalog.LeaseManager
	Transactions *txn.Client
	Metadata     metakv.Store
	Gate         *clusterversion.Gate
	Binlog       *binlog.Reader
	GetTimestamp func(context.Context) (uint64, error)
	// RequireFeature does not lag behind the cluster version, as Gate may.
	RequireFeature func(context.Context, clusterversion.Feature) error

	schemas   schemaCache
	estimator estimator
	usage     usageTracker
	rollbacks *rollbackCache
	// sequences maps a sequenceID to its *sequence.
	sequences sync.Map
}

// NewCluster returns a Cluster whose schema leases last leaseTTL. The caller runs Leases, Transactions and RecordKeyUsage.
func NewCluster(meta *metaclient.Client, leaseTTL time.Duration) *Cluster {
	tables := catalog.New(concurrency.System, meta.KV, meta)
	client := kvclient.Connect(meta).EnablePrefetch()
	return &Cluster{
		Runtime: concurrency.System, Catalog: tables, Leases: catalog.NewLeaseManager(tables, leaseTTL),
		Transactions: txn.NewClient(client, meta.KV), Metadata: meta.KV, Gate: meta.Gate, RequireFeature: meta.RequireFeature, estimator: estimator{client: client},
		rollbacks: &rollbackCache{meta: meta}, Binlog: binlog.NewReader(client, meta.KV), GetTimestamp: client.GetTimestamp,
	}
}

// Transaction is a transaction with its schema leases. It takes its snapshot when it first needs
// one. It is not safe for concurrent use, and must end with Commit or Rollback.
type Transaction struct {
	// Isolation is set before Start.
	Isolation Isolation
	// ConnectionID names the transaction to an index change that waits for it.
	ConnectionID uint32
	// TableLockTimeout limits the wait of its first write for a schema change.
	TableLockTimeout time.Duration
	// CheckCommit, if set, runs on any goroutine once the commit timestamp is issued. Its error aborts the commit.
	CheckCommit func() error
	// Approver, if set, must approve the commit.
	Approver commit.Approver

	cluster      *Cluster
	isAutocommit bool
	// retry is nil in the first attempt.
	retry       *txn.RetryPlan
	lockTimeout time.Duration
	// renewalContext is set by SetRenewalContext. The leader of a commit group reads it.
	renewalContext atomic.Pointer[context.Context]
	// startTimeoutError keeps a retry from waiting for its row locks again: the planner discards errors, and calls Start several times.
	startTimeoutError error
	// started is nil until Start.
	started    *txn.Transaction
	tables     []leasedTable
	savepoints []savepoint
	// hasUsedTable is reset by a rollback to a savepoint that precedes every use.
	hasUsedTable bool
	// The first checkedKeyCount of releasableKeys belong to earlier statements.
	releasableKeys  [][]byte
	checkedKeyCount int
	// MayBeDump means that the transaction has started WITH CONSISTENT SNAPSHOT.
	MayBeDump bool
	// described is the version of the last SHOW CREATE TABLE, or nil.
	described *pb.Table
	// statement is the most recent statement.
	statement *Statement
	// rowKeysByUniqueHash lists the rows to which a READ COMMITTED transaction has written each unique value.
	rowKeysByUniqueHash map[uint64][][]byte
	// snapshotReads is indexed by table id.
	snapshotReads map[uint64]snapshotReads
	// completeReads has the last one of each table.
	completeReads map[*Schema]completeRead
	// droppedKeys caches the results of findDroppedKeys.
	droppedKeys map[*Schema]droppedKeys
	// needsNewerSnapshot is set by makeNewerKeyError.
	needsNewerSnapshot atomic.Bool
	// pastSnapshots is indexed by timestamp.
	pastSnapshots map[uint64]*pastSnapshot
	// conditionMutex serializes the commit's evaluations of a Condition, whose expressions cache their constants.
	conditionMutex sync.Mutex
}

type savepoint struct {
	name               string
	writes             buffer.Savepoint
	releasableKeyCount int
	hasUsedTable       bool
}

// NewTransaction returns a transaction. An autocommit transaction has one statement, and its caller
// passes the GetRetryPlan of a failed attempt as retry.
func (cluster *Cluster) NewTransaction(isAutocommit bool, retry *txn.RetryPlan) *Transaction {
	return &Transaction{cluster: cluster, isAutocommit: isAutocommit, retry: retry}
}

var errCommitRejected = errors.New("the commit was rejected")

// IsRetryable reports whether err aborted a transaction that may succeed if it runs again.
func IsRetryable(err error) bool {
	return txn.IsRetryable(err) || errors.Is(err, catalog.ErrSchemaChanged) || isLockConflict(err) || errors.Is(err, errCommitRejected)
}

// GetRetryPlan returns how to repeat the transaction after it has failed.
func (transaction *Transaction) GetRetryPlan() *txn.RetryPlan {
	if transaction.started == nil {
		return new(txn.RetryPlan)
	}
	return transaction.started.GetRetryPlan()
}

// SetLockTimeout limits each later wait for a row lock.
func (transaction *Transaction) SetLockTimeout(timeout time.Duration) {
	if transaction.lockTimeout = timeout; transaction.started != nil {
		transaction.started.SetLockTimeout(timeout)
	} else if transaction.retry != nil {
		transaction.retry.LockTimeout = timeout
	}
}

// IsStarted reports whether the transaction has a snapshot.
func (transaction *Transaction) IsStarted() bool { return transaction.started != nil }

// HasWrites reports whether the transaction has written or locked a row.
func (transaction *Transaction) HasWrites() bool {
	return transaction.started != nil && transaction.started.HasWrites()
}

// Start takes the snapshot unless there is one.
func (transaction *Transaction) Start(ctx context.Context) (_ *txn.Transaction, err error) {
	if transaction.started != nil || transaction.startTimeoutError != nil {
		return transaction.started, transaction.startTimeoutError
	}
	defer func() {
		if transaction.SetLockTimeout(transaction.lockTimeout); errors.Is(err, txn.ErrLockTimeout) {
			transaction.startTimeoutError = err
		}
	}()
	transaction.hasUsedTable = true
	client := transaction.cluster.Transactions
	isRetryable := transaction.isAutocommit && transaction.statement != nil && transaction.statement.IsWrite
	switch {
	case transaction.Isolation == Serializable:
		transaction.started, err = client.BeginSerializable(ctx, transaction.retry)
		return transaction.started, err
	case !transaction.isAutocommit:
		transaction.started, err = client.BeginInteractive(ctx, transaction.checkLeases)
	case transaction.retry != nil:
		transaction.started, err = client.BeginRetry(ctx, *transaction.retry, transaction.checkLeases)
	case isRetryable:
		transaction.started, err = client.BeginSpeculative(ctx, transaction.checkLeases)
	case transaction.isAutocommit && transaction.statement != nil && transaction.statement.IsSimpleQuery:
		transaction.started, err = client.BeginQuery(ctx, transaction.checkLeases)
	default:
		transaction.started, err = client.Begin(ctx)
	}
	if err == nil && isRetryable {
		transaction.started.MarkRetryable()
	}
	return transaction.started, err
}

func (transaction *Transaction) checkCommitTimestamp(timestamp uint64) error {
	if transaction.CheckCommit != nil {
		if err := transaction.CheckCommit(); err != nil {
			// The other members of a commit group get this error too, and must retry.
			return fmt.Errorf("%w: %w", errCommitRejected, err)
		}
	}
	return transaction.checkLeases(timestamp)
}

// Commit ends the transaction, whatever it returns. Only after txn.ErrOutcomeUnknown may a failed
// transaction be committed.
func (transaction *Transaction) Commit(ctx context.Context) error {
	defer transaction.Rollback()
	if transaction.started == nil {
		return nil
	}
	if transaction.Approver != nil {
		transaction.started.RequireApproval(transaction.Approver)
	}
	// A killed statement must not interrupt the commit, whose outcome would then be unknown. An interrupted renewal only aborts it.
	defer transaction.SetRenewalContext(ctx)()
	err := transaction.started.Commit(context.WithoutCancel(ctx), transaction.checkCommitTimestamp)
	if existing, ok := errors.AsType[*txn.KeyExistsError](err); ok {
		for _, editor := range transaction.statement.editors {
			if change := editor.byRowKey[string(existing.Key)]; change != nil {
				return editor.makePrimaryKeyError(change)
			}
		}
	}
	return transaction.NameConflict(err)
}

// Abort ends the transaction after its statement has failed with cause, and returns the error to
// report. That is a conflict if cause may rest on the uncommitted writes of a hot row's other users.
func (transaction *Transaction) Abort(cause error) error {
	defer transaction.Rollback()
	if transaction.started == nil {
		return cause
	}
	return transaction.NameConflict(transaction.started.Abort(cause))
}

// Rollback ends the transaction and releases its leases. Further calls have no effect.
func (transaction *Transaction) Rollback() {
	if transaction.started != nil {
		transaction.started.Rollback()
	}
	transaction.releaseLeases()
	transaction.releasePastSnapshots()
}

// CreateSavepoint replaces any savepoint of the same name.
func (transaction *Transaction) CreateSavepoint(name string) {
	created := savepoint{name: name, hasUsedTable: transaction.hasUsedTable, releasableKeyCount: len(transaction.releasableKeys)}
	if transaction.started != nil {
		created.writes = transaction.started.CreateSavepoint()
	}
	isReplaced := func(existing savepoint) bool { return strings.EqualFold(existing.name, name) }
	transaction.savepoints = append(slices.DeleteFunc(transaction.savepoints, isReplaced), created)
}

func (transaction *Transaction) findSavepoint(name string) (int, error) {
	position := slices.IndexFunc(transaction.savepoints, func(existing savepoint) bool { return strings.EqualFold(existing.name, name) })
	if position < 0 {
		return 0, sqlerror.UnknownSavepoint.New("SAVEPOINT %s does not exist", name)
	}
	return position, nil
}

// RollbackToSavepoint discards the writes and the savepoints that follow a savepoint. As in MySQL, rows stay locked.
func (transaction *Transaction) RollbackToSavepoint(name string) error {
	position, err := transaction.findSavepoint(name)
	if err != nil {
		return err
	}
	transaction.savepoints = transaction.savepoints[:position+1]
	if target := &transaction.savepoints[position]; transaction.started != nil {
		err = transaction.started.RollbackKeepingLocks(target.writes)
		transaction.started.UnlockUnusedRows(transaction.releasableKeys[target.releasableKeyCount:])
		transaction.releasableKeys, transaction.checkedKeyCount = transaction.releasableKeys[:target.releasableKeyCount], target.releasableKeyCount
		if transaction.hasUsedTable = target.hasUsedTable; !target.hasUsedTable {
			// InnoDB was not part of the transaction at that savepoint, so MySQL ends its snapshot.
			transaction.started.DiscardSnapshot()
			transaction.started.DiscardReadRecords()
		}
		transaction.completeReads = nil
		// The next rollback then need not lock the same rows again.
		target.writes = transaction.started.CreateSavepoint()
	}
	return err
}

// ReleaseSavepoint removes a savepoint and those that follow it.
func (transaction *Transaction) ReleaseSavepoint(name string) error {
	position, err := transaction.findSavepoint(name)
	if err == nil {
		transaction.savepoints = transaction.savepoints[:position]
	}
	return err
}

// GetSizeBytes returns the size of the buffered writes, also in savepoints, of their commit, and of the recorded reads.
func (transaction *Transaction) GetSizeBytes() int64 {
	if transaction.started == nil {
		return 0
	}
	retainedBytes := transaction.started.GetRetainedBytes(func(yield func(buffer.Savepoint) bool) {
		for _, saved := range slices.Backward(transaction.savepoints) {
			if !yield(saved.writes) {
				return
			}
		}
	})
	return int64(transaction.started.GetMemoryBytes() + retainedBytes + transaction.started.GetReadSetBytes())
}
