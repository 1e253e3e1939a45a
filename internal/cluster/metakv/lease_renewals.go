package metakv

// etcd renews and expires leases in its leader's memory, outside Raft. A deposed leader can therefore
// confirm a renewal that its successor never sees, or revoke a lease that its successor has renewed.
// So etcd gets a TTL that never ends, a renewal is a write, and package member expires the leases.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

const (
	// LeaseRenewalPrefix holds one key per live lease, attached to it. Its value is the decimal TTL in
	// nanoseconds, and each renewal rewrites it.
	LeaseRenewalPrefix = "lease-renewals/"
	// unboundedTTLSeconds is about 30 years.
	unboundedTTLSeconds = 1_000_000_000
	// minLeaseTTL lets a holder repeat a renewal that has taken readTimeout.
	minLeaseTTL = 2 * time.Second
)

func makeRenewalKey(lease LeaseID) []byte {
	return fmt.Appendf(nil, "%s%016x", LeaseRenewalPrefix, uint64(lease))
}

// createLease creates a lease and its renewal key. Nothing else creates that key, so its deletion is final.
func createLease(ctx context.Context, connection *grpc.ClientConn, ttl time.Duration) (LeaseID, error) {
	response, err := etcdserverpb.NewLeaseClient(connection).LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{TTL: unboundedTTLSeconds})
	if err != nil {
		return 0, err
	}
	if _, err = etcdserverpb.NewKVClient(connection).Put(ctx, &etcdserverpb.PutRequest{
		Key: makeRenewalKey(LeaseID(response.ID)), Value: EncodeNumber(uint64(max(ttl, minLeaseTTL))), Lease: response.ID,
	}); err != nil {
		return 0, err
	}
	return LeaseID(response.ID), nil
}

// writeRenewal may be repeated. It fails with ErrLeaseNotFound once the expiry has begun.
func writeRenewal(ctx context.Context, connection *grpc.ClientConn, lease LeaseID) error {
	_, err := etcdserverpb.NewKVClient(connection).Put(ctx, &etcdserverpb.PutRequest{Key: makeRenewalKey(lease), IgnoreValue: true, IgnoreLease: true})
	if errors.Is(err, rpctypes.ErrGRPCKeyNotFound) {
		return ErrLeaseNotFound
	}
	return err
}

// MakeConditionalDelete returns the etcd transaction that deletes key if it was last written at revision.
func MakeConditionalDelete(key string, revision int64) *etcdserverpb.TxnRequest {
	return makeTransaction([]Condition{RequireModifiedAt(key, revision)}, []Operation{Delete(key)})
}
