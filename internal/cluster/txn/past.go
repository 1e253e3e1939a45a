package txn

import "context"

// OpenPastSnapshot returns a view of the commits up to timestamp, which is below an issued one. It serves only reads.
// Until release is called, the client's reader hold keeps the safe point from advancing past timestamp.
func (client *Client) OpenPastSnapshot(timestamp uint64) (view View, release func()) {
	transaction := client.newTransaction()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.active[transaction] = timestamp
	return View{transaction: transaction, isSnapshot: true, fixedTimestamp: timestamp}, transaction.Rollback
}

// GetTimestamp returns a new timestamp of the oracle.
func (client *Client) GetTimestamp(ctx context.Context) (uint64, error) {
	return client.kv.GetTimestamp(ctx)
}
