package catalog

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Access describes one statement's use of a table.
type Access struct {
	Database, Table string
	// ReadTimestamp is the timestamp of the statement's reads. With IsPinning or IsRetryable it may be a lower bound.
	ReadTimestamp uint64
	// IsPinning means that the commit depends on the table's indexes. The transaction then keeps its version
	// until it ends, and an index change waits for it.
	IsPinning bool
	// IsRetryable means that the transaction is this one statement, which runs again after ErrSchemaChanged.
	IsRetryable bool
	// MayHoldRowLocks marks the retry of such a statement, which locks rows before its leases. Older writers may
	// wait for those, so it fails with ErrSchemaChanged during a pause, and calls WaitForPause after its rollback.
	MayHoldRowLocks bool
	// FirstPinnedTable is a table that the transaction has pinned already, preferably the first, or nil.
	FirstPinnedTable *pb.Table
	// LockWaitTimeout limits the wait for the end of a write delay. 0 = no limit.
	LockWaitTimeout time.Duration
	// ConnectionID names the transaction to an operator.
	ConnectionID uint32
}

// Reference is one transaction's share of the Lease on a table. The zero value holds none.
type Reference struct {
	Lease *Lease
	// access is the last one for which Lease was valid.
	access Access
}

// IsPinning reports whether the transaction has pinned its version.
func (reference *Reference) IsPinning() bool { return reference.access.IsPinning }

// UpdateReference gives reference a version that suits access. Until a transaction pins its version, it moves to the
// current indexes when its read timestamp changes or it starts to pin. The version may be newer than access.ReadTimestamp, so
// the caller reads only indexes for which IsIndexReadable holds. It fails with ErrTableNotFound or ErrSchemaChanged.
func (manager *LeaseManager) UpdateReference(ctx context.Context, reference *Reference, access Access) error {
	if access.IsPinning && !reference.IsPinning() {
		if err := manager.waitForWriteDelay(ctx, access); err != nil {
			return err
		}
	}
	if held := reference.Lease; held != nil && held.Table.IsOffline && access.IsPinning {
		// The replacement waits for this lease. If it succeeds, checkVersionAge fails.
		reference.Release()
	} else if held != nil {
		if reference.access.IsPinning || !access.IsPinning && (access.IsRetryable || access.ReadTimestamp == reference.access.ReadTimestamp) {
			return nil
		}
		err := held.checkAfterRenewal(ctx, access.ReadTimestamp)
		if err == nil && held.admitAccess(access) {
			reference.access = access
			return nil
		}
		if !held.hasOutdatedIndexes.Load() {
			return err
		}
		if access.IsPinning && faults.IsDisabled(faults.CurrentWriteIndexes) || !access.IsPinning && faults.IsDisabled(faults.CurrentReadIndexes) {
			return nil
		}
	}
	for {
		lease, err := manager.acquireLease(ctx, access)
		if err != nil {
			return err
		}
		if err = checkVersionAge(lease.Table, access); err == nil && lease.admitAccess(access) {
			reference.Release()
			*reference = Reference{Lease: lease, access: access}
			return nil
		}
		if lease.Release(); err != nil {
			return err
		}
	}
}

// checkVersionAge requires a version with the rows of the snapshot. A retryable statement also requires all its indexes.
func checkVersionAge(table Table, access Access) error {
	minTimestamp := cmp.Or(table.ReadableTimestamp, table.ActivationTimestamp)
	if access.IsRetryable {
		minTimestamp = table.ActivationTimestamp
	}
	if access.ReadTimestamp < minTimestamp {
		return fmt.Errorf("%w: version %d of %s is newer than the transaction's snapshot", ErrSchemaChanged, table.Version, table.GetQualifiedName())
	}
	return nil
}

// admitAccess adds the pin of access, if any. It returns false once the lease has outdated indexes.
func (lease *Lease) admitAccess(access Access) bool {
	if !access.IsPinning {
		return !lease.hasOutdatedIndexes.Load()
	}
	lease.manager.condition.Lock()
	defer lease.manager.condition.Unlock()
	if lease.hasOutdatedIndexes.Load() {
		return false
	}
	lease.pinCounts[access.ConnectionID]++
	return true
}

// CheckTimestamp fails with ErrSchemaChanged unless the transaction may commit at timestamp, or move a pinning or
// retryable statement's reads to it. Earlier plain reads stay valid through an index change. It renews an expired lease of the current version.
func (reference *Reference) CheckTimestamp(timestamp uint64) error {
	return reference.CheckTimestampContext(context.Background(), timestamp)
}

// CheckTimestampContext is CheckTimestamp with a renewal that ends with ctx. It may then return ctx.Err().
func (reference *Reference) CheckTimestampContext(ctx context.Context, timestamp uint64) error {
	if reference.Lease == nil {
		return nil
	}
	err := reference.Lease.checkAfterRenewal(ctx, timestamp)
	if err != nil && !reference.access.IsPinning && !reference.access.IsRetryable && reference.Lease.hasOutdatedIndexes.Load() {
		return nil
	}
	return err
}

// Release resets the reference. The transaction has finished its commit.
func (reference *Reference) Release() {
	lease, access := reference.Lease, reference.access
	if lease == nil {
		return
	}
	*reference = Reference{}
	lease.manager.condition.Lock()
	defer lease.manager.condition.Unlock()
	if access.IsPinning {
		if lease.pinCounts[access.ConnectionID]--; lease.pinCounts[access.ConnectionID] == 0 {
			delete(lease.pinCounts, access.ConnectionID)
		}
	}
	lease.removeReference()
}
