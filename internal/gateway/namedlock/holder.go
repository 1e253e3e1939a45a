// Package namedlock implements the cluster-wide locks of GET_LOCK as etcd keys under a lease per session.
//
// Invariants:
//   - A holder reports the expiry of its lease before etcd can give its locks to another.
//   - A lock's key is deleted only by FinishStatement, so a statement can be undone and retried.
//   - Every transaction rewrites the holder's key and is conditional on its revision. One with an
//     unknown outcome therefore cannot apply after a later one.
package namedlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// keyPrefix holds locks/QUOTED_NAME with a connection id, locks/QUOTED_NAME/LEASE with the arrival of each waiter, and
	// holders/LEASE with the keys of the awaited locks, one per line.
	keyPrefix     = "sql/named-locks/"
	maxLockCount  = 1024
	retryInterval = 50 * time.Millisecond
	// maxFollowedEdgeCount bounds the single reads that can replace a list of the wait-for graph.
	maxFollowedEdgeCount = 8
)

// Holder is the locks of one session. It is not safe for concurrent use.
type Holder struct {
	Store        metakv.Store
	ReadLimiter  *ReadLimiter
	TTL          time.Duration
	ConnectionID uint32
	// TableLockHolderID identifies the session's table locks, or is 0.
	TableLockHolderID int64
	// OnExpiry must end the session. Another goroutine calls it.
	OnExpiry func()

	// lease is nil between statements unless a lock is held.
	lease *lease
	// counts holds the number of acquisitions by key. With a count of 0 the key may exist until FinishStatement.
	counts map[string]int64
	// awaitsTableLock is set while the wait-for graph has an edge from CheckTableLockWait.
	awaitsTableLock bool
	// hasTableLockKey is set while the wait-for graph may have a key for TableLockHolderID.
	hasTableLockKey bool
}

// makeLockKey quotes name, so that no lock's key is a prefix of another's.
func makeLockKey(name string) string { return fmt.Sprintf("%slocks/%+q", keyPrefix, name) }

func makeHolderKey(lease metakv.LeaseID) string { return fmt.Sprint(keyPrefix, "holders/", lease) }

// HasLease reports whether the session may hold a lock.
func (holder *Holder) HasLease() bool { return holder.lease != nil }

// CheckLease returns ErrLeaseExpired without waiting for OnExpiry, which is late after a pause of the process.
func (holder *Holder) CheckLease() error {
	if holder.lease == nil || !holder.lease.isExpired() {
		return nil
	}
	holder.lease.cancel(ErrLeaseExpired)
	return ErrLeaseExpired
}

// AcquireLock returns false if another session holds the lock after timeout.
func (holder *Holder) AcquireLock(ctx context.Context, name string, timeout time.Duration) (isAcquired bool, err error) {
	key := makeLockKey(name)
	if holder.counts[key] > 0 {
		holder.counts[key]++
		return true, nil
	}
	if len(holder.counts) >= maxLockCount {
		return false, sqlerror.NewNotSupported("more than %d named locks in a session", maxLockCount)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	slot, err := holder.acquireQueueSlot(ctx, waitContext, key)
	if slot == nil {
		return false, err
	}
	defer slot.release()
	if err := holder.ensureLease(ctx); err != nil {
		return false, err
	}
	holder.counts[key] = 0
	waiterKey, mayBeQueued := makeWaiterKey(key, holder.lease.id), false
	defer func() {
		if mayBeQueued && !isAcquired {
			holder.removeWaiter(waiterKey)
		}
	}()
	// Reading a long queue is slow too, and must not delay other statements.
	defer concurrency.BeginWait(ctx)()
	for ctx.Err() == nil && holder.CheckLease() == nil {
		entries, revision, err := holder.ReadLimiter.readQueue(ctx, holder.Store, key)
		switch position := findQueuePosition(entries, key, waiterKey, slot.arrival); {
		case err != nil:
			return false, err
		// No call fails on a lock without an owner, whose waiters may belong to a dead gateway.
		case !position.owner.Exists() && (!position.predecessor.Exists() || waitContext.Err() != nil):
			value := strconv.AppendUint(nil, uint64(holder.ConnectionID), 10)
			holder.tryCommit(ctx, "", []metakv.Condition{metakv.RequireAbsent(key)}, metakv.PutWithLease(key, value, holder.lease.id), metakv.Delete(waiterKey))
		case position.owner.Lease == holder.lease.id:
			holder.counts[key] = 1
			return true, nil
		case waitContext.Err() != nil:
			return false, ctx.Err()
		case !position.waiter.Exists():
			mayBeQueued = true
			holder.tryCommit(ctx, "", nil, metakv.PutWithLease(waiterKey, slot.arrival.encodeValue(), holder.lease.id))
		default:
			// A lock that the running statement has released still blocks other sessions. counts includes the awaited lock.
			if len(holder.counts) > 1 || holder.TableLockHolderID != 0 || holder.awaitsTableLock {
				if err := holder.checkDeadlock(ctx, key); err != nil {
					return false, err
				}
			}
			watchedKey := cmp.Or(position.predecessor.Key, key)
			isUnchanged := func(changes []metakv.Entry) bool {
				return !slices.ContainsFunc(changes, func(change metakv.Entry) bool { return change.Key == watchedKey })
			}
			if holder.Store.Watch(waitContext, watchedKey, revision, isUnchanged) != nil {
				_ = concurrency.Sleep(waitContext, concurrency.System, retryInterval)
			}
		}
	}
	return false, cmp.Or(ctx.Err(), ErrLeaseExpired)
}

func (holder *Holder) ensureLease(ctx context.Context) (err error) {
	if holder.lease == nil {
		holder.lease, err = grantLease(ctx, holder.Store, holder.TTL, holder.OnExpiry)
		holder.counts = map[string]int64{}
	}
	return err
}

// tryCommit reports whether the operations are known to have applied. It also publishes awaitedKey.
func (holder *Holder) tryCommit(ctx context.Context, awaitedKey string, conditions []metakv.Condition, operations ...metakv.Operation) bool {
	holderKey := makeHolderKey(holder.lease.id)
	var result metakv.CommitResult
	current, err := holder.Store.Get(ctx, holderKey)
	if err == nil {
		result, err = holder.Store.Commit(ctx, append(conditions, metakv.RequireModifiedAt(holderKey, current.ModRevision)),
			append(operations, metakv.PutWithLease(holderKey, []byte(awaitedKey), holder.lease.id))...)
	}
	if errors.Is(err, metakv.ErrLeaseNotFound) {
		holder.lease.cancel(ErrLeaseExpired)
	} else if err != nil {
		_ = concurrency.Sleep(ctx, concurrency.System, retryInterval)
	}
	return err == nil && result.IsApplied
}

// checkDeadlock adds edges to the wait-for graph and then reads the graph, so the last session to join a cycle finds it.
func (holder *Holder) checkDeadlock(ctx context.Context, awaitedKeys ...string) error {
	var operations []metakv.Operation
	if holder.TableLockHolderID != 0 {
		holder.hasTableLockKey = true
		operations = append(operations, metakv.PutWithLease(makeTableLockKey(holder.TableLockHolderID), nil, holder.lease.id))
	}
	for !holder.tryCommit(ctx, strings.Join(awaitedKeys, "\n"), nil, operations...) {
		if err := cmp.Or(ctx.Err(), holder.CheckLease()); err != nil {
			return err
		}
	}
	if mayHaveCycle, err := holder.mayHaveCycle(ctx, awaitedKeys); !mayHaveCycle {
		return err
	}
	entries, _, err := holder.Store.List(ctx, keyPrefix)
	byKey := map[string]metakv.Entry{}
	for _, entry := range entries {
		byKey[entry.Key] = entry
	}
	ownRevision := byKey[makeHolderKey(holder.lease.id)].ModRevision
	for index := 0; index < len(awaitedKeys); index++ {
		owner := byKey[awaitedKeys[index]].Lease
		if owner == holder.lease.id {
			return sqlerror.NamedLockDeadlock.New("Deadlock found when trying to get user-level lock; release the session's locks and acquire them again")
		}
		// The session that added later edges reports their cycle. Waiters for table locks rewrite their edges
		// repeatedly, and could defer to each other without end.
		if edges, isUnvisited := byKey[makeHolderKey(owner)]; isUnvisited && (edges.ModRevision < ownRevision || holder.awaitsTableLock) {
			delete(byKey, edges.Key)
			awaitedKeys = append(awaitedKeys, strings.Split(string(edges.Value), "\n")...)
		}
	}
	return err
}

// mayHaveCycle follows the edges from awaitedKeys by single reads, because a list of the graph is as long as all sessions' locks. The
// edges of a deadlock do not change, so it misses none that the session's own edges complete. It is false after an error.
func (holder *Holder) mayHaveCycle(ctx context.Context, awaitedKeys []string) (bool, error) {
	awaitedKeys = slices.Clone(awaitedKeys)
	for index := 0; index < len(awaitedKeys); index++ {
		if len(awaitedKeys) > maxFollowedEdgeCount {
			return true, nil
		}
		owner, err := holder.Store.Get(ctx, awaitedKeys[index])
		if err != nil || owner.Lease == holder.lease.id {
			return err == nil, err
		}
		if !owner.Exists() {
			continue
		}
		edges, err := holder.Store.Get(ctx, makeHolderKey(owner.Lease))
		if err != nil {
			return false, err
		}
		if len(edges.Value) > 0 {
			awaitedKeys = append(awaitedKeys, strings.Split(string(edges.Value), "\n")...)
		}
	}
	return false, nil
}

// ReleaseLock cancels one acquisition. It returns false if the session does not hold the lock.
func (holder *Holder) ReleaseLock(name string) bool {
	key := makeLockKey(name)
	if holder.counts[key] == 0 {
		return false
	}
	holder.counts[key]--
	return true
}

// ReleaseAllLocks returns the number of acquisitions that it has cancelled.
func (holder *Holder) ReleaseAllLocks() int64 {
	defer holder.restoreCounts(nil)
	return holder.countAcquisitions()
}

func (holder *Holder) countAcquisitions() (total int64) {
	for _, count := range holder.counts {
		total += count
	}
	return total
}

// FindOwner returns the connection id of the session that holds a lock, or 0.
func (holder *Holder) FindOwner(ctx context.Context, name string) (uint64, error) {
	key := makeLockKey(name)
	entry, err := holder.Store.Get(ctx, key)
	if err != nil || !entry.Exists() || holder.lease != nil && entry.Lease == holder.lease.id && holder.counts[key] == 0 {
		return 0, err
	}
	return strconv.ParseUint(string(entry.Value), 10, 32)
}

// CreateSavepoint returns a function that undoes the later acquisitions and releases of the running statement.
func (holder *Holder) CreateSavepoint() (rollBack func()) {
	counts := maps.Clone(holder.counts)
	return func() { holder.restoreCounts(counts) }
}

func (holder *Holder) restoreCounts(counts map[string]int64) {
	for key := range holder.counts {
		holder.counts[key] = counts[key]
	}
}

// FinishStatement makes the released locks available to other sessions.
func (holder *Holder) FinishStatement() {
	if holder.lease == nil || holder.CheckLease() != nil {
		return
	}
	if holder.countAcquisitions() == 0 {
		holder.lease.cancel(nil)
		ctx, cancel := context.WithTimeout(context.Background(), holder.TTL)
		defer cancel()
		_ = holder.Store.RevokeLease(ctx, holder.lease.id) // After an error the lease expires.
		holder.lease, holder.counts = nil, nil
		return
	}
	for key, count := range holder.counts {
		for count == 0 && holder.CheckLease() == nil {
			if holder.tryDelete(key) {
				delete(holder.counts, key)
				break
			}
		}
	}
}

// tryDelete commits even if the key is not the holder's, to fence an acquisition with an unknown outcome.
func (holder *Holder) tryDelete(key string) bool {
	entry, err := holder.Store.Get(holder.lease.ctx, key)
	var operations []metakv.Operation
	if entry.Lease == holder.lease.id {
		operations = append(operations, metakv.Delete(key))
	}
	return err == nil && holder.tryCommit(holder.lease.ctx, "", []metakv.Condition{metakv.RequireModifiedAt(key, entry.ModRevision)}, operations...)
}
