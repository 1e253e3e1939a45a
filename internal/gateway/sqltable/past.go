package sqltable

// A reference with AS OF reads its own snapshot, without a schema lease and without the writes of its transaction.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// maxOracleLag is how long a statement waits for the oracle to reach a time from another clock.
	maxOracleLag   = time.Second
	pastTimeLayout = "2006-01-02 15:04:05.000000"
)

// pastSnapshot is a result of txn.Client.OpenPastSnapshot.
type pastSnapshot struct {
	view    txn.View
	release func()
}

// IsPast reports whether the reference has AS OF.
func (table *Table) IsPast() bool { return table.schema.pastTimestamp != 0 }

// getPastSchema returns a table as it was at the start of a millisecond. It acquires nothing, because a statement that is only described never ends its transaction.
func (statement *Statement) getPastSchema(ctx context.Context, database, name string, instant time.Time) (*Schema, error) {
	transaction, timestamp := statement.transaction, keys.MakeTimestamp(time.UnixMilli(max(instant.UnixMilli(), 1)))-1
	if err := transaction.cluster.waitForInstant(ctx, instant); err != nil {
		return nil, err
	}
	descriptor, err := transaction.cluster.Catalog.GetTableAt(ctx, database, name, timestamp)
	if tooOld, isTooOld := errors.AsType[catalog.SnapshotTooOldError](err); isTooOld {
		return nil, sqlerror.WrongArguments.New("Table '%s' cannot be read AS OF '%s'; the oldest retained time is '%s'",
			name, instant.Format(pastTimeLayout), keys.GetWallTime(tooOld.OldestTimestamp).Add(time.Millisecond).UTC().Format(pastTimeLayout))
	} else if err != nil {
		return nil, err
	}
	schema, err := NewSchema(descriptor)
	if err == nil {
		schema.pastTimestamp = timestamp
	}
	return schema, err
}

// waitForInstant returns once the oracle has issued a timestamp at or after instant, so that no later commit precedes it.
func (cluster *Cluster) waitForInstant(ctx context.Context, instant time.Time) error {
	for {
		issued, err := cluster.Transactions.GetTimestamp(ctx)
		lag := instant.Truncate(time.Millisecond).Sub(keys.GetWallTime(issued))
		if err != nil || lag <= 0 {
			return err
		}
		if lag > maxOracleLag {
			return sqlerror.WrongArguments.New("AS OF '%s' is in the future; the time is '%s'", instant.Format(pastTimeLayout), keys.GetWallTime(issued).UTC().Format(pastTimeLayout))
		}
		if err := concurrency.Sleep(ctx, concurrency.System, lag); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

func (transaction *Transaction) openPastSnapshot(timestamp uint64) *pastSnapshot {
	if transaction.pastSnapshots == nil {
		transaction.pastSnapshots = map[uint64]*pastSnapshot{}
	}
	if transaction.pastSnapshots[timestamp] == nil {
		view, release := transaction.cluster.Transactions.OpenPastSnapshot(timestamp)
		transaction.pastSnapshots[timestamp] = &pastSnapshot{view, release}
	}
	return transaction.pastSnapshots[timestamp]
}

func (transaction *Transaction) releasePastSnapshots() {
	for _, snapshot := range transaction.pastSnapshots {
		snapshot.release()
	}
	transaction.pastSnapshots = nil
}
