package metaclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// rangeIDBatchSize is the number of ids that a client reserves beyond its need.
	rangeIDBatchSize = 256
	// The meta leader bounds its own waits; this timeout only has to exceed them.
	createKeyspaceTimeout = 10 * time.Minute
)

// MaxDirectoryLag is the greatest age of the directory that a new meta leader inherits. A store
// repeats the reports that it has sent within that time before its last heartbeat.
const MaxDirectoryLag = 10 * time.Second

// FollowDirectory returns one page of the changes of the leader's directory after position.
func (client *Client) FollowDirectory(ctx context.Context, position *pb.DirectoryPosition) (*pb.DirectoryChanges, error) {
	return callLeader(ctx, client, attemptTimeout, pb.MetaClient.FollowDirectory, position)
}

// ListRanges returns all of the directory's ranges that overlap span, in key order. The list may
// have holes, and overlaps if ranges change meanwhile.
func (client *Client) ListRanges(ctx context.Context, span *pb.Span) (reports []*pb.RangeReport, err error) {
	for !span.IsEmpty() {
		response, err := client.LookupRanges(ctx, &pb.LookupRangesRequest{Span: span})
		if err != nil {
			return nil, err
		}
		if len(response.Ranges) == 0 {
			break
		}
		reports = append(reports, response.Ranges...)
		span = &pb.Span{StartKey: reports[len(reports)-1].Route.Range.Span.EndKey, EndKey: span.EndKey}
	}
	return reports, nil
}

// ListAllRanges is ListRanges for all keyspaces.
func (client *Client) ListAllRanges(ctx context.Context) ([]*pb.RangeReport, error) {
	return client.ListRanges(ctx, &pb.Span{StartKey: keys.AppendPrefix(nil, 1), EndKey: keys.AppendPrefix(nil, math.MaxUint32)})
}

type rangeIDCache struct {
	mutex         sync.Mutex
	nextID, endID uint64
}

// AllocateRangeIDs reserves the range ids [firstID, firstID + count). It returns once the stores would refuse a copy of etcd
// that issues them again, and so waits while they have not confirmed its history.
func (client *Client) AllocateRangeIDs(ctx context.Context, count int) (firstID uint64, err error) {
	cache := &client.rangeIDs
	cache.mutex.Lock()
	if firstID = cache.nextID; firstID+uint64(count) <= cache.endID {
		cache.nextID += uint64(count)
		cache.mutex.Unlock()
		return firstID, nil
	}
	cache.mutex.Unlock()
	if firstID, err = metakv.AllocateIDs(ctx, client.Runtime, client.KV, metakv.RangeCounterKey, uint64(count)+rangeIDBatchSize); err != nil {
		return 0, err
	}
	counter, err := client.KV.Get(ctx, metakv.RangeCounterKey)
	if err == nil {
		err = client.PersistPosition(ctx, &pb.PersistPositionRequest{Revision: counter.ModRevision})
	}
	if err != nil {
		return 0, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.nextID = firstID + uint64(count)
	cache.endID = cache.nextID + rangeIDBatchSize
	return firstID, nil
}

// SkippedKeyspaceIDCount is the least number of keyspace ids that SkipForgottenIDs leaves out.
const SkippedKeyspaceIDCount = 10_000_000

// SkipForgottenIDs leaves out more keyspace and range ids than can have been issued since a copy of etcd was taken.
// The counters in position include the ids that earlier calls have left out and the copy has forgotten.
func (client *Client) SkipForgottenIDs(ctx context.Context, position *pb.MetaPosition) error {
	const rangeIDCount = 1_000_000_000
	lastKeyspaceID, keyspaceErr := metakv.GetNumber(ctx, client.KV, metakv.KeyspaceCounterKey)
	lastRangeID, rangeErr := metakv.GetNumber(ctx, client.KV, metakv.RangeCounterKey)
	err := errors.Join(keyspaceErr, rangeErr)
	if err == nil {
		_, err = metakv.AllocateIDs(ctx, client.Runtime, client.KV, metakv.KeyspaceCounterKey, max(position.LastKeyspaceId, lastKeyspaceID)-lastKeyspaceID+SkippedKeyspaceIDCount)
	}
	if err == nil {
		_, err = metakv.AllocateIDs(ctx, client.Runtime, client.KV, metakv.RangeCounterKey, max(position.LastRangeId, lastRangeID)-lastRangeID+rangeIDCount)
	}
	client.rangeIDs.mutex.Lock()
	defer client.rangeIDs.mutex.Unlock()
	client.rangeIDs.endID = 0
	return err
}

// CreateKeyspace creates a keyspace with len(splitSuffixes)+1 scattered ranges and returns its id.
// splitSuffixes are ascending, non-empty keys without the keyspace prefix. isSealed is true for a
// keyspace that never ingests.
//
// The keyspace's record is attached to lease, so the keyspace is dropped with the lease unless a
// transaction has put the record again without one. With lease 0 it is permanent at once.
func (client *Client) CreateKeyspace(ctx context.Context, lease metakv.LeaseID, splitSuffixes [][]byte, isSealed bool) (uint32, error) {
	for backoff := (concurrency.Backoff{}); ; {
		token := fmt.Appendf(nil, "%016x", client.Runtime.Uint64())
		keyspaceID, err := client.createKeyspaceRecord(ctx, lease, token)
		if err == nil {
			_, err = callLeader(ctx, client, createKeyspaceTimeout, pb.MetaClient.CreateKeyspace,
				&pb.CreateKeyspaceRequest{KeyspaceId: keyspaceID, SplitSuffixes: splitSuffixes, IsSealed: isSealed})
		}
		if err == nil {
			return keyspaceID, nil
		}
		client.Runtime.Go(func() { client.dropKeyspace(keyspaceID, token) })
		// The leader answers codes.Aborted if an earlier attempt has started on this keyspace id.
		if status.Code(err) != codes.Aborted || backoff.Wait(ctx, client.Runtime) != nil {
			return 0, fmt.Errorf("create keyspace: %w", err)
		}
	}
}

// createKeyspaceRecord allocates an id and writes its record, with the value token, in one transaction.
// After an error, keyspaceID is that of the last attempt, or 0.
func (client *Client) createKeyspaceRecord(ctx context.Context, lease metakv.LeaseID, token []byte) (keyspaceID uint32, err error) {
	for backoff := (concurrency.Backoff{}); err == nil; err = backoff.Wait(ctx, client.Runtime) {
		counter, readError := client.KV.Get(ctx, metakv.KeyspaceCounterKey)
		lastID, decodeError := metakv.DecodeNumber(counter)
		if err := errors.Join(readError, decodeError); err != nil {
			return keyspaceID, err
		}
		// This read follows that of the counter, so an attempt that it misses has the same id as the next.
		if keyspaceID != 0 {
			if record, err := client.KV.Get(ctx, metakv.MakeKeyspaceKey(keyspaceID)); err != nil || bytes.Equal(record.Value, token) {
				return keyspaceID, err
			}
		}
		if lastID+1 >= math.MaxUint32 {
			return keyspaceID, fmt.Errorf("keyspace id %d exceeds 32 bits", lastID+1)
		}
		keyspaceID = uint32(lastID + 1)
		recordKey := metakv.MakeKeyspaceKey(keyspaceID)
		// With a damaged counter, the id could be that of a table.
		result, err := client.KV.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(counter.Key, counter.ModRevision), metakv.RequireAbsent(recordKey)},
			metakv.Put(counter.Key, metakv.EncodeNumber(lastID+1)), metakv.PutWithLease(recordKey, token, lease), metakv.PutTombstone(keyspaceID))
		if result.IsApplied || errors.Is(err, metakv.ErrLeaseNotFound) {
			return keyspaceID, err
		}
	}
	return keyspaceID, err
}

// dropKeyspace deletes the record of a keyspace that nobody uses if its value is token, retrying until
// the client is closed.
func (client *Client) dropKeyspace(keyspaceID uint32, token []byte) {
	for backoff := (concurrency.Backoff{}); ; {
		record, err := client.KV.Get(client.ctx, metakv.MakeKeyspaceKey(keyspaceID))
		if err == nil {
			if !bytes.Equal(record.Value, token) {
				return
			}
			// The next read shows the outcome.
			_, _ = client.KV.Commit(client.ctx, []metakv.Condition{metakv.RequireModifiedAt(record.Key, record.ModRevision)}, metakv.Delete(record.Key))
		}
		if backoff.Wait(client.ctx, client.Runtime) != nil {
			return
		}
	}
}

// GetReportPageLength returns how many range reports a heartbeat may carry. The leader answers a page once it has applied it,
// so this bounds the reports that all stores together have in flight, whose decoding competes with timestamps.
func GetReportPageLength(storeCount int) int {
	const clusterReportCount, minLength, maxLength = 128_000, 128, 1000
	return min(max(clusterReportCount/max(storeCount, 1), minLength), maxLength)
}
