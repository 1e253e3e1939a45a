package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/google/btree"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// lockTTL is how long the locks of a dead gateway block other transactions, unless those suspect it.
	lockTTL = 3 * time.Second
	// pageKeyCount is the number of keys of a large transaction that one timeout covers.
	pageKeyCount = 16384
	// maxPageBytes bounds the prewrites that one timeout covers, and that the stores hold in memory at once.
	maxPageBytes = 64 << 20
	// A transaction of up to maxSmallKeyCount keys is cheap to repeat, and its locks are cheap to resolve.
	maxSmallKeyCount = 16
)

var commitCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_txn_commits_total",
	Help: "Commits of transactions with writes, by outcome.",
}, []string{"outcome"})

// Commit makes the writes durable and finishes the transaction, whatever it returns. Once all locks
// are held it calls checkTimestamp, if not nil, whose error aborts the commit and is returned.
//
// It returns a *ConflictError, a *KeyExistsError, an error that wraps ErrOutcomeUnknown, or another
// error. Only after ErrOutcomeUnknown may the transaction be committed.
func (transaction *Transaction) Commit(ctx context.Context, checkTimestamp func(commitTimestamp uint64) error) error {
	writes, wasRunning := transaction.markFinished()
	if !wasRunning {
		return ErrFinished
	}
	defer transaction.releaseSnapshot()
	if transaction.group != nil && !transaction.hasReadNoOtherKey(transaction.retry.RowKeys[0]) {
		return transaction.leaveGroup()
	}
	if writes.sizeBytes == 0 {
		// Statements that match no row must not wait for each other's snapshots.
		transaction.releaseKeys()
		return transaction.validateWithoutWrites(ctx)
	}
	queuedRowKeys := transaction.retry.RowKeys
	err := transaction.finishWrites(ctx, writes, checkTimestamp)
	commitCounter.WithLabelValues(getOutcomeLabel(err)).Inc()
	transaction.recordReadOutcome(err)
	if err == nil && len(queuedRowKeys) > 0 {
		transaction.client.queues.hotRows.recordProgress(queuedRowKeys[0])
	}
	return err
}

func (transaction *Transaction) commitWrites(ctx context.Context, writes *btree.BTreeG[write], checkTimestamp func(uint64) error) error {
	if err := transaction.finishReads(ctx, writes); err != nil {
		return err
	}
	commonTimestamp, err := transaction.findCommonTimestamp(ctx, writes)
	if err != nil {
		return err
	}
	if err := transaction.checkOverwrittenRows(ctx, func(rowKey []byte) bool { return writes.Has(write{key: rowKey}) }); err != nil {
		return err
	}
	commit, err := newCommitter(transaction, writes)
	if err != nil {
		return err
	}
	if commit.planSerialOrder(commonTimestamp); len(commit.keys) == 0 {
		return commit.commitShares(ctx, checkTimestamp)
	}
	if err := transaction.client.links.RecordLinks(ctx, commit.keys[commit.primaryIndex], commit.keys, operationTimeout); err != nil {
		return err
	}
	return commit.runProtocol(ctx, checkTimestamp)
}

// finishReads ends the last statement. A speculative read that writes does not cover needs a timestamp to be compared with.
func (transaction *Transaction) finishReads(ctx context.Context, writes *btree.BTreeG[write]) error {
	reads := &transaction.latestReads
	if reads.finishStatement(transaction.identity.timestamp, writes); len(reads.records) == 0 || transaction.speculation == nil {
		return nil
	}
	err := transaction.confirmSnapshot(ctx)
	for _, record := range reads.records {
		record.timestamp = transaction.identity.timestamp
	}
	return err
}

// GetCommitTimestamp follows a successful Commit. It returns 0 without writes, or if a group has committed them.
// After a lost response, it can precede the last timestamp that Commit has checked.
func (transaction *Transaction) GetCommitTimestamp() uint64 { return transaction.commitTimestamp }

func getOutcomeLabel(err error) string {
	switch {
	case err == nil:
		return "committed"
	case IsRetryable(err):
		return "conflict"
	case errors.Is(err, ErrOutcomeUnknown):
		return "unknown"
	default:
		return "aborted"
	}
}

type committer struct {
	transaction *Transaction
	kv          *kvclient.Client
	// keys and mutations are parallel and ascend.
	keys      [][]byte
	mutations []*pb.Mutation
	// shares are the rows of ShareRows, which keys lacks. They ascend.
	shares []*pb.Mutation
	// primaryIndex and lastRowIndex are the indexes of the first and the last row.
	primaryIndex, lastRowIndex int
	// sendCounts counts, by key, the prewrites that may have locked it.
	sendCounts []int32
	// unlockedKeyCount is the number of first keys that the two-phase protocol has to lock.
	unlockedKeyCount int
	// decidingSendCount counts the one-phase requests, and the staged ones of the primary key, that may have succeeded.
	decidingSendCount int
	// areLockable marks, by key, the rows and the unique guards.
	areLockable []bool
	// approvalWaiters is filled by requestApprovals.
	approvalWaiters []func(context.Context) error
	// staging is set during the prewrites of a parallel commit.
	staging *staging
	// stagedKeyCount is the number of keys in the primary key's range, once all locks are staged.
	stagedKeyCount    int
	hasStagingStalled bool
	// hasRowCopy prevents staging, because a forced commit can redo only index entries.
	hasRowCopy bool
	// minReadTimestamp is that of the primary key's final status.
	minReadTimestamp uint64
	gaps             []gap
	order            serialOrder
}

func newCommitter(transaction *Transaction, writes *btree.BTreeG[write]) (*committer, error) {
	keyCount := writes.Len()
	commit := &committer{
		transaction: transaction, kv: transaction.client.kv, primaryIndex: -1, gaps: transaction.latestReads.selectGaps(writes),
		keys: make([][]byte, 0, keyCount), mutations: make([]*pb.Mutation, 0, keyCount), areLockable: make([]bool, 0, keyCount),
	}
	hasShareMarkers := transaction.client.hasShareMarkers()
	writes.Ascend(func(buffered write) bool {
		mutation := commit.makeMutation(buffered, hasShareMarkers)
		if buffered.isShared && hasShareMarkers {
			commit.shares = append(commit.shares, mutation)
			return true
		}
		if buffered.isRow {
			if commit.lastRowIndex = len(commit.keys); commit.primaryIndex < 0 {
				commit.primaryIndex = commit.lastRowIndex
			}
		}
		commit.keys, commit.areLockable = append(commit.keys, buffered.key), append(commit.areLockable, buffered.isConflictChecked())
		commit.hasRowCopy = commit.hasRowCopy || buffered.isRowCopy
		commit.mutations = append(commit.mutations, mutation)
		return true
	})
	if len(commit.keys) == 0 {
		return commit, nil
	}
	if commit.primaryIndex < 0 {
		return nil, fmt.Errorf("the transaction writes %d index keys and no row", len(commit.keys))
	}
	commit.unlockedKeyCount, commit.sendCounts = len(commit.keys), make([]int32, len(commit.keys))
	commit.shortenPrimaryKey()
	return commit, nil
}

// makeMutation adds the timestamps from which buffered conflicts.
func (commit *committer) makeMutation(buffered write, hasShareMarkers bool) *pb.Mutation {
	mutation, startTimestamp := buffered.makeMutation(), commit.transaction.identity.timestamp
	if buffered.isReplacement && !commit.kv.Gate.IsEnabled(clusterversion.NoRowOrigins) {
		mutation.Origin = &pb.RowOrigin{}
	}
	if hasShareMarkers && buffered.isRow && !buffered.isShared && buffered.exclusiveTimestamp != buffered.readTimestamp {
		mutation.ExclusiveTimestamp = buffered.exclusiveTimestamp
	}
	// Another gateway may already write share markers. Delete with clusterversion.Oldest.
	if !hasShareMarkers && buffered.isRow && buffered.exclusiveTimestamp != 0 {
		buffered.readTimestamp = min(buffered.readTimestamp, buffered.exclusiveTimestamp)
	}
	if faults.IsDisabled(faults.ExclusiveTimestamp) {
		mutation.ExclusiveTimestamp = startTimestamp
	}
	if !buffered.isConflictChecked() || buffered.readTimestamp >= startTimestamp ||
		faults.IsDisabled(faults.ConflictTimestamp) || buffered.isShared && faults.IsDisabled(faults.SharedRowCheck) {
		return mutation
	}
	mutation.ConflictTimestamp = buffered.readTimestamp
	// Delete with clusterversion.Oldest, under which an ingest fails the commit.
	mutation.IgnoresSegment = !buffered.isRow && commit.kv.Gate.IsEnabled(clusterversion.GuardBesideIngest)
	return mutation
}

func (commit *committer) runProtocol(ctx context.Context, checkTimestamp func(uint64) error) error {
	defer commit.transaction.extendedPrimaryKey.Store(nil)
	commitTimestamp, err := commit.tryOnePhase(ctx, checkTimestamp)
	if err == nil && commitTimestamp == 0 {
		commitTimestamp, err = commit.commitInTwoPhases(ctx, checkTimestamp)
	}
	if err != nil && commit.decidingSendCount > 0 && !errors.Is(err, ErrOutcomeUnknown) {
		// Only a rollback of the primary key excludes that an earlier request has committed, or still will.
		var resolveErr error
		if commitTimestamp, resolveErr = commit.resolvePrimary(ctx, 0); commitTimestamp != 0 || resolveErr != nil {
			err = resolveErr
		}
	}
	if !errors.Is(err, ErrOutcomeUnknown) {
		commit.transaction.commitTimestamp = commitTimestamp
		commit.startCleanup(ctx, commitTimestamp)
	}
	if errors.Is(err, errStagingStalled) {
		return commit.repeatWithoutStaging(ctx, checkTimestamp)
	}
	return err
}

func (commit *committer) commitInTwoPhases(ctx context.Context, checkTimestamp func(uint64) error) (commitTimestamp uint64, err error) {
	if commitTimestamp, err = commit.prepareCommit(ctx, checkTimestamp); err != nil {
		if existing, isDuplicate := errors.AsType[*KeyExistsError](err); isDuplicate && commit.transaction.hasSpareIdentity {
			// That prewrite has counted as a read at the start timestamp, which is too old for an answer.
			return 0, &ConflictError{Key: existing.Key, Reason: "the key existed before the transaction began"}
		}
		return 0, err
	}
	if commitTimestamp, err = commit.resolvePrimary(ctx, commitTimestamp); err == nil && commitTimestamp == 0 {
		err = errLocksExpired
	}
	return commitTimestamp, err
}

// prepareCommit locks the remaining keys and returns a valid commit timestamp.
func (commit *committer) prepareCommit(ctx context.Context, checkTimestamp func(uint64) error) (uint64, error) {
	intervals := [][2]int{{0, commit.unlockedKeyCount}}
	if primary := commit.primaryIndex; commit.needsTwoPhases() {
		// Readers pass the other locks for as long as the primary key has none, so an unavailable index blocks no row.
		intervals = [][2]int{{0, primary}, {primary + 1, commit.unlockedKeyCount}, {primary, primary + 1}}
	}
	for _, interval := range intervals {
		for first, end := interval[0], interval[1]; first < end; {
			pageEnd := commit.findPageEnd(first, end)
			pageContext, cancel := commit.transaction.makeOperationContext(ctx)
			err := commit.prewritePage(pageContext, first, pageEnd)
			if cancel(); err != nil {
				return 0, convertError(err)
			}
			first = pageEnd
		}
	}
	return commit.takeSerialTimestamp(ctx, checkTimestamp)
}

// findPageEnd returns the end of the longest prefix of keys[first:end] that fits in one page. That has at least one key.
func (commit *committer) findPageEnd(first, end int) int {
	end, sizeBytes := min(end, first+pageKeyCount), 0
	for index := first; index < end; index++ {
		if sizeBytes += len(commit.keys[index]) + len(commit.mutations[index].Value); sizeBytes > maxPageBytes && index > first {
			return index
		}
	}
	return end
}

// receiveCommitTimestamp returns a timestamp that the transaction may also use as its identity.
func (commit *committer) receiveCommitTimestamp(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter, checkTimestamp func(uint64) error) (identity, error) {
	if err := faults.Reach(ctx, "txn.after_prewrite"); err != nil {
		return identity{}, err
	}
	issued, err := commit.transaction.waitForIdentity(ctx, waitForTimestamp)
	if err != nil {
		return identity{}, fmt.Errorf("get a commit timestamp: %w", err)
	}
	if err := commit.waitForApprovals(ctx, issued); err != nil {
		return identity{}, err
	}
	if err := commit.validateTimestamp(ctx, issued.timestamp, checkTimestamp); err != nil {
		return identity{}, err
	}
	return issued, faults.Reach(ctx, "txn.before_commit_primary")
}

func (commit *committer) validateTimestamp(ctx context.Context, commitTimestamp uint64, checkTimestamp func(uint64) error) error {
	if checkTimestamp != nil {
		if err := checkTimestamp(commitTimestamp); err != nil {
			return err
		}
	}
	return commit.recordShares(ctx, commitTimestamp)
}

// getLockExpiry returns the expiry for locks that are written now.
func (commit *committer) getLockExpiry(ctx context.Context) (uint64, error) {
	transaction := commit.transaction
	if age := transaction.client.runtime.Now().Sub(transaction.beginTime); 0 <= age && age < maintenanceInterval {
		return commit.transaction.client.makeLockExpiry(keys.AddDuration(transaction.identity.timestamp, age)), nil
	}
	currentTimestamp, err := commit.kv.GetTimestamp(ctx)
	return commit.transaction.client.makeLockExpiry(currentTimestamp), err
}

// makeLockExpiry returns an expiry that a suspicion of this gateway anticipates.
func (client *Client) makeLockExpiry(currentTimestamp uint64) uint64 {
	return client.kv.TagExpiry(keys.AddDuration(currentTimestamp, lockTTL))
}

func (commit *committer) prewritePage(ctx context.Context, pageFirst, pageEnd int) error {
	commit.transaction.extendedPrimaryKey.Store(&commit.keys[commit.primaryIndex])
	ctx = kvclient.WithOutageHandler(ctx, commit.transaction.handleOutage)
	expiryTimestamp, err := commit.getLockExpiry(ctx)
	if err != nil {
		return err
	}
	mutations, sendCounts := commit.mutations[pageFirst:pageEnd], commit.sendCounts[pageFirst:pageEnd]
	addSendCount := func(first, end int, delta int32) {
		for index := first; index < end; index++ {
			sendCounts[index] += delta
		}
	}
	return commit.kv.SendForKeys(ctx, kvclient.KeyOperation{
		Keys:          commit.keys[pageFirst:pageEnd],
		GetValueBytes: func(index int) int { return len(mutations[index].Value) },
		BuildRequest: func(first, end int) *pb.KVRequest {
			addSendCount(first, end, 1)
			request := &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
				StartTimestamp: commit.transaction.identity.timestamp, PrimaryKey: commit.keys[commit.primaryIndex],
				ExpiryTimestamp: expiryTimestamp, Mutations: mutations[first:end],
			}}}
			commit.addRowLockCheck(request, pageFirst+first, pageFirst+end)
			if commit.staging != nil {
				commit.stageRequest(request, first, end)
			}
			return request
		},
		HandleResponse: func(ctx context.Context, first, end int, response *pb.KVResponse) (bool, error) {
			err := getPrewriteError(response)
			if commit.staging != nil {
				commit.recordStaging(response, first, end, err)
			}
			if err == nil && len(response.Locks) == 0 {
				return true, nil
			}
			addSendCount(first, end, -1)
			if err == nil {
				err = commit.handleLocks(ctx, response.Locks)
			}
			return false, err
		},
	})
}

// addRowLockCheck keeps the prewrite of keys[first:end] from failing a transaction that holds one of their row locks.
func (commit *committer) addRowLockCheck(request *pb.KVRequest, first, end int) {
	if slices.Contains(commit.areLockable[first:end], true) && commit.kv.Gate.IsEnabled(clusterversion.LockTable) {
		request.ChecksRowLocks, request.RowLockOwner = true, commit.transaction.locks.getOwnerID()
	}
}

func getPrewriteError(response *pb.KVResponse) error {
	switch {
	case len(response.ConflictingKey) > 0:
		return &ConflictError{Key: response.ConflictingKey, Reason: "a concurrent transaction committed first"}
	case len(response.ExistingKey) > 0:
		return &KeyExistsError{Key: response.ExistingKey}
	case response.TransactionStatus.GetState() == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK:
		return errLocksExpired
	default:
		return nil
	}
}

var errLocksExpired = &ConflictError{Reason: "the transaction's locks expired and another transaction rolled it back"}

// handleLocks returns nil if the prewrite that the locks blocked should be sent again. A running transaction
// that started later would commit after this one started, so waiting for it is pointless.
func (commit *committer) handleLocks(ctx context.Context, locks []*pb.Lock) error {
	pendingLocks, err := commit.kv.ResolveLocks(ctx, locks)
	if err != nil || len(pendingLocks) == 0 {
		return err
	}
	for _, lock := range pendingLocks {
		if commit.isYoungerLock(lock) {
			return &ConflictError{Key: lock.Key, Reason: "a concurrent transaction is committing"}
		}
	}
	return commit.kv.PauseForLocks(ctx, pendingLocks)
}

func (commit *committer) isYoungerLock(lock *pb.Lock) bool {
	return lock.StartTimestamp > commit.transaction.identity.timestamp
}

// resolvePrimary commits the primary key, or rolls it back if commitTimestamp is 0, and with it the
// following keys of the same range. It returns the actual commit timestamp, which is 0 after a rollback.
func (commit *committer) resolvePrimary(ctx context.Context, commitTimestamp uint64) (uint64, error) {
	// The client's cancellation must not turn a determinable outcome into an unknown one.
	ctx, cancel := commit.transaction.makeOperationContext(context.WithoutCancel(ctx))
	defer cancel()
	response, keyCount, err := commit.kv.SendForFirstKeys(ctx, commit.keys[commit.primaryIndex:], func(sentKeys [][]byte) *pb.KVRequest {
		return &pb.KVRequest{Request: &pb.KVRequest_Resolve{Resolve: &pb.ResolveRequest{
			StartTimestamp: commit.transaction.identity.timestamp, CommitTimestamp: commitTimestamp, PrimaryKey: sentKeys[0], Keys: sentKeys,
		}}}
	})
	if err != nil {
		return 0, makeUnknownOutcomeError(err)
	}
	if state := response.TransactionStatus.GetState(); state == pb.TransactionState_TRANSACTION_STATE_PENDING {
		return 0, fmt.Errorf("%w: the primary key has state=%s", ErrOutcomeUnknown, state)
	}
	commit.minReadTimestamp = response.TransactionStatus.MinReadTimestamp
	clear(commit.sendCounts[commit.primaryIndex : commit.primaryIndex+keyCount])
	return response.TransactionStatus.CommitTimestamp, nil
}

func makeUnknownOutcomeError(cause error) error {
	return fmt.Errorf("%w: %s", ErrOutcomeUnknown, cause.Error())
}

// startCleanup applies the outcome to the remaining locks in the background. If that fails, the
// next reader or the garbage collector does it.
func (commit *committer) startCleanup(ctx context.Context, commitTimestamp uint64) {
	client, startTimestamp := commit.transaction.client, commit.transaction.identity.timestamp
	// A cached outcome lacks minReadTimestamp, without which this client would redo no entry.
	if commit.minReadTimestamp == 0 || faults.IsDisabled(faults.UncachedForcedOutcome) {
		commit.transaction.recordOutcome(commitTimestamp)
	}
	var lockedKeys [][]byte
	for index, sendCount := range commit.sendCounts {
		if sendCount > 0 {
			lockedKeys = append(lockedKeys, commit.keys[index])
		}
	}
	if len(lockedKeys) == 0 {
		return
	}
	ctx, primaryKey, minReadTimestamp := context.WithoutCancel(ctx), commit.keys[commit.primaryIndex], commit.minReadTimestamp
	// A lost rollback would block its keys until they expire, if the primary key was never locked.
	if commitTimestamp != 0 && len(lockedKeys) <= maxSmallKeyCount && commit.minReadTimestamp == 0 {
		if faults.Reach(ctx, "txn.before_resolve_secondaries") == nil {
			commit.recordStagedCommit(ctx, commitTimestamp)
			client.kv.ResolveKeysLazily(ctx, &pb.ResolveRequest{StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, Keys: lockedKeys[commit.stagedKeyCount:]})
		}
		return
	}
	client.cleanups.addCount(1)
	client.runtime.Go(func() {
		defer client.cleanups.addCount(-1)
		err := faults.Reach(ctx, "txn.before_resolve_secondaries")
		for page := range slices.Chunk(lockedKeys, pageKeyCount) {
			if err != nil {
				break
			}
			pageContext, cancel := client.runtime.WithTimeout(ctx, operationTimeout)
			err = client.kv.ResolveKeys(pageContext, &pb.ResolveRequest{
				StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, PrimaryKey: primaryKey, Keys: page, MinReadTimestamp: minReadTimestamp,
			})
			cancel()
		}
		if err != nil {
			slog.Debug("failed to resolve a transaction's locks", "start_timestamp", startTimestamp, "error", err)
		}
	})
}

// handleOutage keeps a transaction that waits for an unavailable range from blocking the other ranges. Its row locks end, and its locks are
// not extended until its next page of prewrites, so a transaction that needs one of their keys can roll it back.
func (transaction *Transaction) handleOutage() {
	transaction.extendedPrimaryKey.Store(nil)
	if locks := transaction.renewedLocks.Swap(nil); locks != nil {
		transaction.client.kv.ReleaseRowLocks(&locks.owner)
	}
}

// extendLocks postpones the expiry of the commits that are still running.
func (client *Client) extendLocks(ctx context.Context) {
	var requests []*pb.ExtendLockRequest
	client.mutex.Lock()
	for transaction := range client.active {
		if primaryKey := transaction.extendedPrimaryKey.Load(); primaryKey != nil {
			requests = append(requests, &pb.ExtendLockRequest{PrimaryKey: *primaryKey, StartTimestamp: transaction.identity.timestamp})
		}
	}
	client.mutex.Unlock()
	if len(requests) == 0 {
		return
	}
	slices.SortFunc(requests, func(left, right *pb.ExtendLockRequest) int {
		return cmp.Compare(left.StartTimestamp, right.StartTimestamp)
	})
	ctx, cancel := client.runtime.WithTimeout(ctx, maintenanceInterval)
	defer cancel()
	currentTimestamp, err := client.kv.GetTimestamp(ctx)
	if err != nil {
		return
	}
	group, _ := concurrency.NewGroup(ctx, client.runtime, 0)
	for _, request := range requests {
		if keys.AddDuration(request.StartTimestamp, maintenanceInterval/2) > currentTimestamp {
			break
		}
		request.ExpiryTimestamp = client.makeLockExpiry(currentTimestamp)
		group.Go(func() error {
			// After a failure the commit may be rolled back, which it then reports as a conflict.
			_, _ = client.kv.SendForKey(ctx, request.PrimaryKey, &pb.KVRequest{Request: &pb.KVRequest_ExtendLock{ExtendLock: request}})
			return nil
		})
	}
	_ = group.Wait()
}
