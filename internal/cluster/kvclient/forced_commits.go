package kvclient

// A parallel commit whose gateway is gone and whose index is unavailable is forced: its rows are committed without
// the index. Meta lists its entries until they have been redone, and a scan first redoes those in its span.
// See journal/indexed-writes.md.

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// A list that was read after a timestamp serves the scans up to forcedListTTL above it. All nodes must agree on this value.
	forcedListTTL = 8 * time.Second
	// forcedListRefreshAge is the age from which a scan has the list read again in the background.
	forcedListRefreshAge = 2 * time.Second
	forcedPollInterval   = 250 * time.Millisecond
)

// forcedList is the content of metakv.ForcedCommitPrefix at some time after timestamp was issued.
type forcedList struct {
	timestamp uint64
	commits   []*pb.ForcedCommit
}

type forcedListCache struct {
	current      atomic.Pointer[forcedList]
	isRefreshing atomic.Bool
}

func makeForcedCommitKey(startTimestamp uint64) string {
	return fmt.Sprintf("%s%020d", metakv.ForcedCommitPrefix, startTimestamp)
}

func (client *Client) listForcedCommits(ctx context.Context, prefix string) (commits []*pb.ForcedCommit, _ error) {
	entries, _, err := client.metadata.List(ctx, prefix)
	for _, entry := range entries {
		commit := new(pb.ForcedCommit)
		if err := commit.UnmarshalVT(entry.Value); err != nil {
			return nil, fmt.Errorf("decode key=%q: %w", entry.Key, err)
		}
		commits = append(commits, commit)
	}
	return commits, err
}

// publishForcedCommit lists a staged transaction in meta. It returns an issued timestamp from which on every scan knows of it,
// or 0 if the transaction has meanwhile been decided.
func (client *Client) publishForcedCommit(ctx context.Context, lock *pb.Lock, staged *pb.TransactionStatus) (minReadTimestamp uint64, err error) {
	key := makeForcedCommitKey(lock.StartTimestamp)
	commit := &pb.ForcedCommit{StartTimestamp: lock.StartTimestamp, PrimaryKey: lock.PrimaryKey}
	for index, entry := range staged.SecondaryKeys {
		commit.Entries = append(commit.Entries, &pb.Mutation{Key: entry, Operation: pb.Operation(staged.SecondaryOperations[index])})
	}
	putCommit := func() error {
		value, err := commit.MarshalVT()
		if err == nil {
			_, err = client.metadata.Commit(ctx, nil, metakv.Put(key, value))
		}
		return err
	}
	if listed, err := client.listForcedCommits(ctx, key); err != nil {
		return 0, err
	} else if len(listed) > 0 {
		commit = listed[0]
	}
	if commit.ListedTimestamp == 0 {
		slog.Warn("committing rows whose gateway is gone and whose index is unavailable", "start_timestamp", lock.StartTimestamp)
		if err = putCommit(); err == nil {
			commit.ListedTimestamp, err = client.GetTimestamp(ctx)
		}
		if err == nil {
			// The next caller then continues the wait, if this one is cancelled.
			err = putCommit()
		}
	}
	defer concurrency.BeginWait(ctx)()
	for ; err == nil; err = concurrency.Sleep(ctx, client.runtime, forcedPollInterval) {
		timestamp, err := client.GetTimestamp(ctx)
		if err != nil || timestamp > keys.AddDuration(commit.ListedTimestamp, forcedListTTL) || faults.IsDisabled(faults.ForcedListWait) {
			return timestamp, err
		}
		status, err := client.readStatus(ctx, &pb.CheckTransactionRequest{PrimaryKey: lock.PrimaryKey, StartTimestamp: lock.StartTimestamp})
		if status.GetStagedTimestamp() == 0 {
			return 0, err
		}
	}
	return 0, err
}

func (client *Client) refreshForcedList(ctx context.Context) (*forcedList, error) {
	timestamp, err := client.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	list := &forcedList{timestamp: timestamp}
	if list.commits, err = client.listForcedCommits(ctx, metakv.ForcedCommitPrefix); err != nil {
		return nil, fmt.Errorf("list the forced commits: %w", err)
	}
	client.forced.current.Store(list)
	return list, nil
}

// getForcedList returns a list that serves a scan at timestamp.
func (client *Client) getForcedList(ctx context.Context, timestamp uint64) (*forcedList, error) {
	list := client.forced.current.Load()
	if list == nil || timestamp > keys.AddDuration(list.timestamp, forcedListTTL) {
		return client.refreshForcedList(ctx)
	}
	if timestamp > keys.AddDuration(list.timestamp, forcedListRefreshAge) && client.forced.isRefreshing.CompareAndSwap(false, true) {
		client.runtime.Go(func() {
			defer client.forced.isRefreshing.Store(false)
			ctx, cancel := client.runtime.WithTimeout(context.Background(), forcedListRefreshAge)
			defer cancel()
			// The next scan repeats a failed refresh.
			_, _ = client.refreshForcedList(ctx)
		})
	}
	return list, nil
}

// redoForcedEntries precedes a scan of span at timestamp. listTimestamp is pb.GetRequest.ForcedListTimestamp.
func (client *Client) redoForcedEntries(ctx context.Context, span *pb.Span, timestamp, listTimestamp uint64) error {
	if client.metadata == nil || faults.IsDisabled(faults.ForcedEntryRedo) {
		return nil
	}
	if !faults.IsDisabled(faults.PastForcedList) {
		timestamp = max(timestamp, listTimestamp)
	}
	list, err := client.getForcedList(ctx, timestamp)
	for index := 0; err == nil && index < len(list.commits); index++ {
		err = client.redoEntries(ctx, list.commits[index], span.ContainsKey)
	}
	return err
}

// redoEntries waits for the outcome of commit, and then makes sure that the selected entries have its versions.
func (client *Client) redoEntries(ctx context.Context, commit *pb.ForcedCommit, isSelected func(key []byte) bool) error {
	if !slices.ContainsFunc(commit.Entries, func(entry *pb.Mutation) bool { return isSelected(entry.Key) }) {
		return nil
	}
	lock := &pb.Lock{PrimaryKey: commit.PrimaryKey, StartTimestamp: commit.StartTimestamp}
	status, err := client.checkTransaction(ctx, lock)
	for err == nil && status.GetState() == pb.TransactionState_TRANSACTION_STATE_PENDING {
		if err = concurrency.Sleep(ctx, client.runtime, forcedPollInterval); err == nil {
			status, err = client.checkTransaction(ctx, lock)
		}
	}
	for _, entry := range commit.Entries {
		// Any other commit has had all its locks.
		if err == nil && status.MinReadTimestamp != 0 && isSelected(entry.Key) {
			err = client.redoEntry(ctx, &pb.PrewriteRequest{
				StartTimestamp: commit.StartTimestamp, PrimaryKey: commit.PrimaryKey, Mutations: []*pb.Mutation{entry}, RedoneOutcome: status,
			})
		}
	}
	return err
}

func (client *Client) redoEntry(ctx context.Context, request *pb.PrewriteRequest) error {
	for {
		response, err := client.SendForKey(ctx, request.Mutations[0].Key, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: request}})
		if code := pb.GetErrorCode(err); code == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED || code == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT {
			// The safe point passes a forced commit only after FinishForcedCommits.
			return nil
		}
		if err != nil || len(response.Locks) == 0 {
			return err
		}
		if err := client.waitForLocks(ctx, response.Locks); err != nil {
			return err
		}
	}
}

// FinishForcedCommits redoes the entries of the listed commits, and removes those from meta. The garbage collector calls
// it after its sweep of the locks. It leaves the commits with a skipped keyspace, whose ranges may be unavailable, and
// returns all keyspaces of those. Their safe points must not advance.
func (client *Client) FinishForcedCommits(ctx context.Context, isSkipped func(keyspaceID uint32) bool) (heldIDs []uint32, _ error) {
	if client.metadata == nil || faults.IsDisabled(faults.ForcedCommitSweep) {
		return nil, nil
	}
	commits, err := client.listForcedCommits(ctx, metakv.ForcedCommitPrefix)
	for index := 0; err == nil && index < len(commits); index++ {
		commit := commits[index]
		keyspaceIDs := []uint32{keys.GetKeyspaceID(commit.PrimaryKey)}
		for _, entry := range commit.Entries {
			keyspaceIDs = append(keyspaceIDs, keys.GetKeyspaceID(entry.Key))
		}
		if slices.ContainsFunc(keyspaceIDs, isSkipped) {
			heldIDs = append(heldIDs, keyspaceIDs...)
		} else if err = client.redoEntries(ctx, commit, func([]byte) bool { return true }); err == nil {
			_, err = client.metadata.Commit(ctx, nil, metakv.Delete(makeForcedCommitKey(commit.StartTimestamp)))
		}
	}
	return heldIDs, err
}
