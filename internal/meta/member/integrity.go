package member

// etcd's database has no checksums, and a read takes its value from one member's file. Each member
// therefore compares a hash of its keys with its peers, before it serves and periodically.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"rangefill/internal/meta/recordstore"
	"rangefill/internal/platform/concurrency"
)

const (
	hashPath             = "/rangefill/hash"
	hashPageLength       = 500
	hashTimeout          = 30 * time.Second
	verificationInterval = 30 * time.Second
	// minVerificationInterval applies while pairs lack their checksums.
	minVerificationInterval = 500 * time.Millisecond
)

var (
	errDamaged  = errors.New("the database differs from that of a majority of the meta nodes; start this node again to rejoin with a copy of theirs")
	errDisputed = errors.New("the database differs from that of another meta node; start the remaining meta nodes, which decide which one is damaged")
)

// hashKeys covers the keys that exist at revision. Unlike etcd's HashKV, it blocks no write and does not
// depend on the revision of the last compaction.
func hashKeys(ctx context.Context, server *etcdserver.EtcdServer, revision int64) (databaseScan, error) {
	hash := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	var checksums []uint64
	for startKey := []byte{0}; ; {
		page, err := server.KV().Range(ctx, startKey, []byte{}, mvcc.RangeOptions{Rev: revision, Limit: hashPageLength})
		if err != nil {
			return databaseScan{}, err
		}
		for _, pair := range page.KVs {
			fmt.Fprintf(hash, "%q %d %d %d %d ", pair.Key, pair.CreateRevision, pair.ModRevision, pair.Lease, len(pair.Value))
			hash.Write(pair.Value)
			checksums = append(checksums, computeChecksum(pair))
		}
		if len(page.KVs) < hashPageLength {
			return databaseScan{revision: revision, hash: hash.Sum32(), checksums: checksums}, nil
		}
		// The second key ensures progress if the last one is damaged.
		startKey = []byte(max(string(page.KVs[len(page.KVs)-2].Key), string(page.KVs[len(page.KVs)-1].Key)) + "\x00")
	}
}

// serveHash takes the revision from the request's query. A file that has changed confirms no peer, which may have a copy of it.
func (member *Member) serveHash(request *http.Request, server *etcdserver.EtcdServer) (uint32, error) {
	revision, err := strconv.ParseInt(request.URL.RawQuery, 10, 64)
	for backoff := (concurrency.Backoff{Limit: promotionInterval}); err == nil && server.KV().Rev() < revision; {
		err = backoff.Wait(request.Context(), concurrency.System)
	}
	if err != nil {
		return 0, err
	}
	scan, err := hashKeys(request.Context(), server, revision)
	if err != nil {
		return 0, err
	}
	return scan.hash, member.checkFile(request.Context(), server, scan)
}

// checkFile returns recordstore.ErrDamagedRecord or errUnknownPair if the file from which scan was read is damaged.
func (member *Member) checkFile(ctx context.Context, server *etcdserver.EtcdServer, scan databaseScan) error {
	if err := server.KV().(*recordstore.Store).CheckRecords(); err != nil {
		return err
	}
	return member.checksums.checkScan(ctx, scan)
}

// compareHashes returns nil once a peer has this member's hash, or if every other voter has a damaged record.
// If the file does not match the checksums, a majority must have that hash. No peer confirms a damaged record.
func (member *Member) compareHashes(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		hash uint32
		err  error
	}
	revision, voters := server.KV().Rev(), slices.DeleteFunc(server.Cluster().Members(), func(peer *membership.Member) bool { return peer.IsLearner })
	answers, peerCount := make(chan answer, len(voters)), 0
	for _, peer := range voters {
		if peer.ID != server.MemberID() {
			peerCount++
			go func() {
				var result answer
				result.err = member.callPeer(ctx, url.URL{Host: getAddress(peer), Path: hashPath, RawQuery: strconv.FormatInt(revision, 10)}, hashTimeout, nil, &result.hash)
				answers <- result
			}()
		}
	}
	scan, err := hashKeys(ctx, server, revision)
	if err != nil {
		return err
	}
	err = member.checkFile(ctx, server, scan)
	hasDamagedRecord := errors.Is(err, recordstore.ErrDamagedRecord)
	hasUnknownPair := hasDamagedRecord || errors.Is(err, errUnknownPair)
	if err != nil && !hasUnknownPair {
		return err
	}
	member.hasUnknownPair.Store(hasUnknownPair)
	member.hasDamagedRecord.Store(hasDamagedRecord)
	if err = nil; hasUnknownPair && (peerCount > 0 || !member.checksums.hasAllPairs()) {
		err = errDisputed
	}
	defer func() {
		// A sole voter trusts its file only for the pairs that it cannot know otherwise.
		member.checksums.addScan(scan, err == nil && (peerCount > 0 || !member.checksums.hasAllPairs()), server.KV().FirstRev())
	}()
	countsByHash, answerCount, damagedPeerCount := map[uint32]int{}, 0, 0
	for range peerCount {
		result := <-answers
		if result.err == nil {
			answerCount++
			countsByHash[result.hash]++
			isMajorityHash := countsByHash[result.hash] > len(voters)/2
			if result.hash == scan.hash && !hasDamagedRecord && (!hasUnknownPair || isMajorityHash || peerCount == 1) {
				return nil
			}
			if isMajorityHash || hasUnknownPair && answerCount > len(voters)/2 {
				return errDamaged
			}
			result.err = errDisputed
		} else if strings.HasSuffix(result.err.Error(), recordstore.ErrDamagedRecord.Error()) {
			if damagedPeerCount++; damagedPeerCount == peerCount && !hasUnknownPair && !member.checksums.hasDamagedRead() {
				return nil
			}
		}
		// A silent peer must not delay the next attempt on the others.
		defer time.AfterFunc(statusTimeout, cancel).Stop() //nolint:gocritic // There is one timer per peer.
		err = errors.Join(err, result.err)
	}
	return err
}

// verifyDatabase calls onVerified after each successful comparison. It returns nil when ctx ends, and an
// error once it has marked the disk as damaged.
func (member *Member) verifyDatabase(ctx context.Context, server *etcdserver.EtcdServer, onVerified func()) error {
	for backoff := (concurrency.Backoff{Limit: time.Second}); ctx.Err() == nil; {
		damageSignal := member.checksums.damageSignal.Load()
		err := member.compareHashes(ctx, server)
		member.isDisputed.Store(errors.Is(err, errDisputed))
		switch {
		case err == nil:
			member.checksums.confirmedSignal.Store(damageSignal)
			onVerified()
			backoff.Reset()
			_ = concurrency.Sleep(ctx, concurrency.System, minVerificationInterval)
			select {
			case <-time.After(verificationInterval - minVerificationInterval):
			case <-member.checksums.scanRequests:
			case <-ctx.Done():
			}
		case errors.Is(err, errDamaged):
			return errors.Join(err, member.identity.updateIdentity(func(next *identity) { next.IsDamaged = true }))
		default:
			if member.isSuspectedOfDamage() {
				member.transferLeadership(server)
			}
			_ = backoff.Wait(ctx, concurrency.System)
		}
	}
	return nil
}

// isSuspectedOfDamage reports whether this member must not lead, since a leader sends its file to the others.
func (member *Member) isSuspectedOfDamage() bool {
	return member.isDisputed.Load() && (!member.isVerified.Load() || member.hasUnknownPair.Load())
}

func (member *Member) describeDispute() string {
	if member.hasDamagedRecord.Load() {
		return recordstore.ErrDamagedRecord.Error()
	}
	if member.isDisputed.Load() {
		return errDisputed.Error()
	}
	return ""
}

// addRecordChecksums replaces the store of server, which has not started. etcd uses no damaged record before onDamagedRead has returned.
func addRecordChecksums(server *etcdserver.EtcdServer, onDamagedRead func()) error {
	store := recordstore.New(server.KV(), onDamagedRead)
	applied := *getEtcdField[cindex.ConsistentIndexer](server, "consistIndex")
	store.GetApplyingIndex = func() uint64 {
		logIndex, _ := applied.ConsistentApplyingIndex()
		return logIndex
	}
	*getEtcdField[mvcc.WatchableKV](server, "kv") = store
	*getEtcdField[apply.UberApplier](server, "uberApply") = server.NewUberApplier()
	return store.Restore(server.Backend())
}
