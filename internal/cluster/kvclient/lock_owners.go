package kvclient

// The counter bits of a lock's expiry timestamp hold a tag of its owner, so that other gateways need not wait
// for the expiry once the owner has failed. A wrong tag or suspicion equals an early expiry, on which no
// guarantee depends. See journal/failover.md.

import (
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// LockOwners is the failure detector for the processes that write locks. Tags are between 1 and keys.MaxCounter.
type LockOwners interface {
	GetLocalTag() uint64
	// IsOwnerSuspected does not block. It may start a probe that a later call reflects.
	IsOwnerSuspected(tag uint64) bool
}

// SetLockOwners must precede the first transaction. Without it, locks only expire.
func (client *Client) SetLockOwners(owners LockOwners) { client.lockOwners.Store(&owners) }

// TagExpiry returns expiryTimestamp with this process's tag.
func (client *Client) TagExpiry(expiryTimestamp uint64) uint64 {
	expiryTimestamp &^= keys.MaxCounter
	if owners := client.lockOwners.Load(); owners != nil {
		expiryTimestamp |= (*owners).GetLocalTag()
	}
	return expiryTimestamp
}

func (client *Client) isOwnerSuspected(lock *pb.Lock) bool {
	owners, tag := client.lockOwners.Load(), lock.ExpiryTimestamp&keys.MaxCounter
	return lock.IsOwnerSuspected || owners != nil && tag != 0 && client.Gate.IsEnabled(clusterversion.EarlyLockExpiry) && (*owners).IsOwnerSuspected(tag)
}
