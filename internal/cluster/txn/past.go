package txn

import (
	"context"
	"fmt"
	"sync"
	"time"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
)

// minSweptLockAge makes one sweep serve all older snapshots, and spares the running commits.
const minSweptLockAge = 10 * time.Second

// OpenPastSnapshot returns a view of the commits up to timestamp, which is below issuedTimestamp. It serves only reads, and those of an index only through PrepareIndexReads.
// Only a commit that is forced after issuedTimestamp can fail them.
// Until release is called, the client's reader hold keeps the safe point from advancing past timestamp.
func (client *Client) OpenPastSnapshot(timestamp, issuedTimestamp uint64) (view View, release func()) {
	transaction := client.newTransaction()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.active[transaction] = timestamp
	return View{transaction: transaction, isSnapshot: true, fixedTimestamp: timestamp, forcedListTimestamp: issuedTimestamp}, transaction.Rollback
}

// sweptRows means that every commit of a table up to maxTimestamp was decided before endTimestamp was issued.
type sweptRows struct{ maxTimestamp, endTimestamp uint64 }

// sweptKeyspaces has the furthest sweep of each table. It is safe for concurrent use.
type sweptKeyspaces struct {
	mutex        sync.Mutex
	byKeyspaceID map[uint32]sweptRows
}

// mergeSweep returns the one of added and the stored sweep that reaches further, and keeps it.
func (swept *sweptKeyspaces) mergeSweep(keyspaceID uint32, added sweptRows) sweptRows {
	swept.mutex.Lock()
	defer swept.mutex.Unlock()
	if added.maxTimestamp > swept.byKeyspaceID[keyspaceID].maxTimestamp {
		if swept.byKeyspaceID == nil {
			swept.byKeyspaceID = map[uint32]sweptRows{}
		}
		swept.byKeyspaceID[keyspaceID] = added
	}
	return swept.byKeyspaceID[keyspaceID]
}

// PrepareIndexReads returns the view in which to read the indexes of the table whose rows are in keyspaceID. For a past snapshot it first decides
// that table's commits: one that lacks the lock of an entry could otherwise be forced later, and a repetition of the read would have another result.
func (view View) PrepareIndexReads(ctx context.Context, keyspaceID uint32) (View, error) {
	if view.forcedListTimestamp == 0 || faults.IsDisabled(faults.PastIndexSweep) {
		return view, nil
	}
	client := view.transaction.client
	swept := client.swept.mergeSweep(keyspaceID, sweptRows{})
	if swept.maxTimestamp < view.fixedTimestamp {
		ctx, cancel := view.transaction.scope.MakeContext(ctx)
		defer cancel()
		maxTimestamp := max(view.fixedTimestamp, keys.AddDuration(view.forcedListTimestamp, -minSweptLockAge))
		var err error
		if swept.maxTimestamp, err = gc.ResolveLocksUpTo(ctx, client.kv, keyspaceID, view.fixedTimestamp, maxTimestamp); err == nil {
			swept.endTimestamp, err = client.kv.GetTimestamp(ctx)
		}
		if err != nil {
			return view, fmt.Errorf("resolve the locks of keyspace_id=%d: %w", keyspaceID, operation.ConvertError(err))
		}
		client.swept.mergeSweep(keyspaceID, swept)
	}
	if !faults.IsDisabled(faults.SweptListTimestamp) {
		view.forcedListTimestamp = max(view.forcedListTimestamp, swept.endTimestamp)
	}
	return view, nil
}

// GetTimestamp returns a new timestamp of the oracle.
func (client *Client) GetTimestamp(ctx context.Context) (uint64, error) {
	return client.kv.GetTimestamp(ctx)
}
