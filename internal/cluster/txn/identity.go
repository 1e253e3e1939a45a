package txn

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/faults"
)

// identity is a start timestamp that names one transaction in locks, versions and cached outcomes.
// Only a response of the oracle creates one, and at most one commit uses it: the members of a commit group share
// both. The zero value means that the transaction has none, and has therefore sent no write.
type identity struct{ timestamp uint64 }

// lowerBound precedes the snapshot that a speculative transaction has yet to take. Its value is usually
// the identity of another transaction.
type lowerBound uint64

// issueIdentity returns a timestamp that the oracle has issued to no other caller.
func (client *Client) issueIdentity(ctx context.Context) (identity, error) {
	return client.receiveIdentity(ctx, client.kv.GetTimestamp)
}

func (client *Client) receiveIdentity(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter) (identity, error) {
	client.oracleSilence.recordWait(client.runtime)
	timestamp, err := waitForTimestamp(ctx)
	if err == nil {
		client.oracleSilence.recordResponse()
	}
	if err == nil && timestamp > client.newestTimestamp.Load() {
		client.newestTimestamp.Store(timestamp)
	}
	return identity{timestamp}, err
}

// GetStartTimestamp returns the timestamp of the snapshot, or 0 while a speculative transaction has none.
func (transaction *Transaction) GetStartTimestamp() uint64 { return transaction.identity.timestamp }

// GetMinTimestamp returns an issued timestamp at or below that at which the transaction reads.
func (transaction *Transaction) GetMinTimestamp() uint64 {
	if transaction.interactive != nil {
		return transaction.interactive.minTimestamp
	}
	return cmp.Or(transaction.identity.timestamp, uint64(transaction.lowerBound))
}

// hotRowOracleTimeout limits each wait for the oracle in the retry of a hot row. Its commit cannot be
// interrupted, and the gateway that has forwarded the statement may be able to reach the oracle.
const hotRowOracleTimeout = 3 * time.Second

func (transaction *Transaction) waitForIdentity(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter) (identity, error) {
	if !transaction.retry.IsGroupable {
		return transaction.client.receiveIdentity(ctx, waitForTimestamp)
	}
	waitContext, cancel := transaction.client.runtime.WithTimeout(ctx, hotRowOracleTimeout)
	defer cancel()
	issued, err := transaction.client.receiveIdentity(waitContext, waitForTimestamp)
	if err != nil && waitContext.Err() != nil && ctx.Err() == nil {
		err = &ConflictError{Reason: fmt.Sprintf("the oracle has issued no timestamp within timeout=%s", hotRowOracleTimeout)}
	}
	return issued, err
}

func (transaction *Transaction) takeSnapshot(ctx context.Context) error {
	issued, err := transaction.waitForIdentity(ctx, transaction.client.kv.GetTimestamp)
	if err != nil {
		return fmt.Errorf("get a start timestamp: %w", err)
	}
	transaction.setIdentity(issued)
	return nil
}

func (transaction *Transaction) setIdentity(issued identity) {
	client := transaction.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	transaction.identity, client.active[transaction] = issued, issued.timestamp
}

// recordOutcome tells this client's readers how to resolve the transaction's locks. commitTimestamp
// is 0 if the transaction can never commit.
func (transaction *Transaction) recordOutcome(commitTimestamp uint64) {
	if startTimestamp := transaction.identity.timestamp; startTimestamp != 0 {
		transaction.client.kv.RecordOutcome(startTimestamp, commitTimestamp)
	} else if faults.IsDisabled(faults.TransactionIdentity) {
		transaction.client.kv.RecordOutcome(uint64(transaction.lowerBound), commitTimestamp)
	}
}
