package operation

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/concurrency"
)

// maxOracleSilence is the time without a timestamp after which a client requests no row lock until it has one.
const maxOracleSilence = time.Second

// TransactionID is a start timestamp that names one transaction in locks, versions and cached outcomes. At most one commit
// uses it: the members of a commit group share both. The zero value means that the transaction has none, and has therefore sent no write.
type TransactionID struct{ timestamp uint64 }

// GetTimestamp returns 0 for the zero value.
func (id TransactionID) GetTimestamp() uint64 { return id.timestamp }

// IsZero reports whether id is the zero value.
func (id TransactionID) IsZero() bool { return id.timestamp == 0 }

// Oracle is a client's view of the timestamp oracle. It is safe for concurrent use.
type Oracle struct {
	kv              *kvclient.Client
	runtime         concurrency.Runtime
	newestTimestamp atomic.Uint64
	minRoundTrip    atomic.Int64
	// silenceUptime is 1 ns after the start of the first wait since the last timestamp, or 0.
	silenceUptime atomic.Int64
}

// IssueID returns a timestamp that the oracle has issued to no other caller.
func (oracle *Oracle) IssueID(ctx context.Context) (TransactionID, error) {
	return oracle.ReceiveID(ctx, oracle.kv.GetTimestamp)
}

// ReceiveID is IssueID for a request that may have been sent.
func (oracle *Oracle) ReceiveID(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter) (TransactionID, error) {
	if oracle.silenceUptime.Load() == 0 {
		oracle.silenceUptime.CompareAndSwap(0, int64(oracle.runtime.GetUptime())+1)
	}
	timestamp, err := waitForTimestamp(ctx)
	if err != nil {
		return TransactionID{}, err
	}
	if oracle.silenceUptime.Store(0); timestamp > oracle.newestTimestamp.Load() {
		oracle.newestTimestamp.Store(timestamp)
	}
	return TransactionID{timestamp}, nil
}

// MeasureRoundTrip is IssueID, and updates GetMinRoundTrip.
func (oracle *Oracle) MeasureRoundTrip(ctx context.Context) (TransactionID, error) {
	startUptime := oracle.runtime.GetUptime()
	issued, err := oracle.IssueID(ctx)
	if roundTrip := oracle.runtime.GetUptime() - startUptime; err == nil && roundTrip < cmp.Or(oracle.GetMinRoundTrip(), math.MaxInt64) {
		oracle.minRoundTrip.Store(int64(roundTrip))
	}
	return issued, err
}

// GetMinRoundTrip returns 0 before the first MeasureRoundTrip.
func (oracle *Oracle) GetMinRoundTrip() time.Duration {
	return time.Duration(oracle.minRoundTrip.Load())
}

// GetNewestTimestamp returns one of the last timestamps that the client has received, or 0.
func (oracle *Oracle) GetNewestTimestamp() uint64 { return oracle.newestTimestamp.Load() }

func (oracle *Oracle) isSilent() bool {
	startUptime := oracle.silenceUptime.Load()
	return startUptime != 0 && oracle.runtime.GetUptime()-time.Duration(startUptime-1) >= maxOracleSilence
}
