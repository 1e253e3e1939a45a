package sqltable

// A reference with AS OF reads its own snapshot, without a schema lease and without the writes of its transaction.

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// EstimatesVariable is the system variable with which AS OF accepts a time in a clockhistory.StallError.
const EstimatesVariable = "as_of_accepts_estimates"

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

// GetPastDatabase serves AS OF in a database that does not exist now, whose dropped tables may be retained.
func (cluster *Cluster) GetPastDatabase(name string) sql.Database {
	return &database{cluster: cluster, descriptor: &pb.Database{Name: name}}
}

// getPastSchema returns a table as it was at the start of a millisecond. It acquires nothing, because a statement that is only described never ends its transaction.
func (statement *Statement) getPastSchema(ctx *sql.Context, database, name string, instant time.Time) (*Schema, error) {
	cluster := statement.transaction.cluster
	timestamp, issuedTimestamp, clock, err := cluster.waitForInstant(ctx, instant)
	if err != nil {
		return nil, err
	}
	descriptor, err := cluster.Catalog.GetTableAt(ctx, database, name, timestamp)
	if tooOld, isTooOld := errors.AsType[catalog.SnapshotTooOldError](err); isTooOld {
		return nil, sqlerror.WrongArguments.New("Table '%s' cannot be read AS OF '%s'; the oldest retained time is '%s'",
			name, formatPastTime(ctx, instant), formatPastTime(ctx, getNextMillisecond(clock.GetWallTime(tooOld.OldestTimestamp))))
	} else if err != nil {
		return nil, err
	}
	schema, err := NewSchema(descriptor)
	if err == nil {
		schema.pastTimestamp, schema.issuedTimestamp = timestamp, issuedTimestamp
	}
	return schema, err
}

// formatPastTime uses the session's time zone, as AS OF does.
func formatPastTime(ctx *sql.Context, instant time.Time) string {
	return instant.In(cmp.Or(scalar.GetTimeZone(ctx), time.UTC)).Format(pastTimeLayout)
}

func getNextMillisecond(instant time.Time) time.Time {
	return instant.Truncate(time.Millisecond).Add(time.Millisecond)
}

// waitForInstant returns the last timestamp before the millisecond of instant, once no later commit can get that or a lower one.
func (cluster *Cluster) waitForInstant(ctx *sql.Context, instant time.Time) (pastTimestamp, issuedTimestamp uint64, _ clockhistory.History, _ error) {
	// A timestamp cannot hold every year.
	const boundPollInterval, maxUnixMilliseconds = 50 * time.Millisecond, 1 << 45
	for {
		issued, err := cluster.Transactions.GetTimestamp(ctx)
		if err != nil {
			return 0, 0, clockhistory.History{}, err
		}
		clock, err := cluster.Catalog.ReadClockHistory(ctx)
		if err != nil {
			return 0, 0, clock, err
		}
		timestamp, err := clock.GetTimestamp(time.UnixMilli(min(max(instant.UnixMilli(), 1), maxUnixMilliseconds)))
		stall, isStall := errors.AsType[clockhistory.StallError](err)
		if isStall {
			if acceptsEstimates, _ := ctx.GetSessionVariable(ctx, EstimatesVariable); acceptsEstimates != int8(1) {
				return 0, 0, clock, makeStallError(ctx, instant, stall)
			}
		}
		if timestamp <= issued && (timestamp <= clock.Bound || isStall) {
			return timestamp - 1, issued, clock, nil
		}
		delay := boundPollInterval
		if timestamp > issued {
			delay = max(keys.GetWallTime(timestamp).Sub(keys.GetWallTime(issued)), time.Millisecond)
		}
		if delay > maxOracleLag {
			return 0, 0, clock, sqlerror.WrongArguments.New("AS OF '%s' is in the future; the time is '%s'", formatPastTime(ctx, instant), formatPastTime(ctx, clock.GetWallTime(issued)))
		}
		if err := concurrency.Sleep(ctx, concurrency.System, delay); err != nil {
			return 0, 0, clock, cmp.Or(context.Cause(ctx), err)
		}
	}
}

func makeStallError(ctx *sql.Context, instant time.Time, stall clockhistory.StallError) error {
	var alternatives []string
	if !stall.StartTime.IsZero() {
		alternatives = append(alternatives, "up to '"+formatPastTime(ctx, stall.StartTime.Truncate(time.Millisecond))+"'")
	}
	if stall.EndTime.IsZero() {
		alternatives = append(alternatives, "after the next meta leader of this release has started")
	} else {
		alternatives = append(alternatives, "from '"+formatPastTime(ctx, getNextMillisecond(stall.EndTime))+"'")
	}
	return sqlerror.WrongArguments.New("AS OF '%s' lies in an interruption of the meta leader, or in a term of release 23a1ea9f; use a time %s, or SET %s = ON for a snapshot that can be seconds early or late",
		formatPastTime(ctx, instant), strings.Join(alternatives, " or "), EstimatesVariable)
}

func (transaction *Transaction) openPastSnapshot(timestamp, issuedTimestamp uint64) *pastSnapshot {
	if transaction.pastSnapshots == nil {
		transaction.pastSnapshots = map[uint64]*pastSnapshot{}
	}
	if transaction.pastSnapshots[timestamp] == nil {
		view, release := transaction.cluster.Transactions.OpenPastSnapshot(timestamp, issuedTimestamp)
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
