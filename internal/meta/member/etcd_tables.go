package member

// etcd's tables of members and leases have no checksums, and it loads them at a start. It writes the same facts a second time in
// each of their transactions: the members as Raft's configuration, and a lease in its renewal key.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/cluster/metakv"
)

// minLeaseLifetime is far below the TTL with which etcd grants a lease that has a renewal key.
const minLeaseLifetime = 365 * 24 * time.Hour

// reopenEtcd is openEtcd for existing files, and marks the disk as damaged if the tables without checksums are.
func (member *Member) reopenEtcd(ctx context.Context, lastLogIndex uint64) (*etcdserver.EtcdServer, error) {
	log, snapshot, err := member.openLog(wal.OpenForRead)
	if err != nil {
		return nil, err
	}
	_ = log.Close() // It is read-only.
	server, err := member.openEtcd(nil, false, 0)
	if err != nil {
		return nil, err
	}
	resumeIndex, indexErr := checkAppliedIndex(server, snapshot.GetIndex(), lastLogIndex)
	tableErr := errors.Join(checkMemberTable(server, snapshot.GetConfState()), checkLeaseTable(context.WithoutCancel(ctx), server))
	if indexErr == nil && tableErr == nil {
		return server, nil
	}
	server.Cleanup()
	if tableErr == nil && resumeIndex != 0 {
		// etcd has read the index, and keeps its log locked.
		return nil, errors.Join(fmt.Errorf("%w; the next start resumes after that write", indexErr), member.updateAppliedIndex(func(_, _ uint64) uint64 { return resumeIndex }))
	}
	return nil, errors.Join(fmt.Errorf("%w: %w", errors.Join(indexErr, tableErr), errDamaged), member.identity.updateIdentity(func(next *identity) { next.IsDamaged = true }))
}

// checkMemberTable keeps a member from counting a quorum among the wrong voters. etcd can overwrite the configuration in a
// received database with the last one that it has replayed, so snapshotConfiguration, which is from the log, confirms the table too.
func checkMemberTable(server *etcdserver.EtcdServer, snapshotConfiguration *raftpb.ConfState) error {
	transaction := server.Backend().ReadTx()
	transaction.RLock()
	configuration := schema.UnsafeConfStateFromBackend(server.Logger(), transaction)
	transaction.RUnlock()
	expected, actual := mapVoters(configuration), map[uint64]bool{}
	for _, peer := range server.Cluster().Members() {
		actual[uint64(peer.ID)] = !peer.IsLearner
	}
	if configuration == nil || maps.Equal(actual, expected) || snapshotConfiguration != nil && maps.Equal(actual, mapVoters(snapshotConfiguration)) {
		return nil
	}
	return fmt.Errorf("etcd's table of members has is_voter_by_id=%v (expected %v)", actual, expected)
}

func mapVoters(configuration *raftpb.ConfState) (isVoterByID map[uint64]bool) {
	isVoterByID = map[uint64]bool{}
	for _, memberID := range configuration.GetVoters() {
		isVoterByID[memberID] = true
	}
	for _, memberID := range configuration.GetLearners() {
		isVoterByID[memberID] = false
	}
	return isVoterByID
}

// checkLeaseTable keeps a member from rejecting the writes of a live lease, from keeping its keys after the revocation, and from ending it early.
func checkLeaseTable(ctx context.Context, server *etcdserver.EtcdServer) error {
	renewals, err := server.KV().Range(ctx, []byte(metakv.LeaseRenewalPrefix), []byte(metakv.LeaseRenewalPrefix+"\xff"), mvcc.RangeOptions{})
	if err != nil {
		return err
	}
	transaction := server.Backend().ReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	for _, renewal := range renewals.KVs {
		lease := schema.MustUnsafeGetLease(transaction, renewal.Lease)
		if lease.GetID() != renewal.Lease || lease.GetTTL() < int64(minLeaseLifetime.Seconds()) {
			return fmt.Errorf("etcd's table of leases has {%v} for lease_id=%d", lease, renewal.Lease)
		}
	}
	return nil
}
