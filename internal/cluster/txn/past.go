package txn

import "context"

// OpenPastSnapshot returns a view of the commits up to timestamp, which is below issuedTimestamp. It serves only reads.
// Only a commit that is forced after issuedTimestamp can fail them.
// Until release is called, the client's reader hold keeps the safe point from advancing past timestamp.
func (client *Client) OpenPastSnapshot(timestamp, issuedTimestamp uint64) (view View, release func()) {
	transaction := client.newTransaction()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.active[transaction] = timestamp
	return View{transaction: transaction, isSnapshot: true, fixedTimestamp: timestamp, forcedListTimestamp: issuedTimestamp}, transaction.Rollback
}

// GetTimestamp returns a new timestamp of the oracle.
func (client *Client) GetTimestamp(ctx context.Context) (uint64, error) {
	return client.kv.GetTimestamp(ctx)
}
