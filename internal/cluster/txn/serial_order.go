package txn

// The writes and locking reads of committed transactions have a serial order. A transaction whose recorded reads are unchanged
// at its commit timestamp takes its position there. Any other is backdated to its common timestamp, as if the commits that it
// has missed had waited for it. Prefix markers prove that none of those has missed its writes in turn. See journal/serial-order.md.

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// prefixLengths, which follow the keyspace id, are those of one or two integer key parts with or without a NULL marker.
// A writer marks all of them and a reader one, so all gateways must use the same.
var prefixLengths = [...]int{0, 1, 2, 4, 5, 8, 9}

const (
	// A transaction marks shorter prefixes rather than more than maxReadPrefixCount.
	maxReadPrefixCount = 256
	// maxCommitTimestampCount limits the commit timestamps that backdated writers can make a transaction discard.
	maxCommitTimestampCount = 8
	// Backdating precedes the validation if that would compare over minBackdatedRowCount rows, and comparedRowsPerKey for each written key.
	minBackdatedRowCount, comparedRowsPerKey = 8192, 16
)

var (
	errNoSerialOrder = &ConflictError{
		Reason:        "another transaction has changed rows that a write or a locking read of this one has read, and no serial order explains both",
		needsRowLocks: true, needsReadLocks: true,
	}
	// errMarkerConflict asks for another commit timestamp.
	errMarkerConflict = errors.New("a prefix marker conflicts with the serial timestamp")
)

// HasPrefixMarkers is false while only the common timestamp and the GapRule protect recorded reads. Delete once clusterversion.Oldest is 7.
func (client *Client) HasPrefixMarkers() bool {
	return client.kv.Gate.IsEnabled(clusterversion.PrefixMarkers)
}

// serialOrder is the state of a commit's search for its position.
type serialOrder struct {
	commonTimestamp uint64
	// records are validated at the commit timestamp. readPrefixes cover them, the gaps and a serializable transaction's reads, and ascend.
	records      []*ReadRecord
	readPrefixes [][]byte
	// hasMarked is set once markers may exist, with which a later attempt to backdate would conflict.
	hasMarked bool
}

// RecordOmittedEntry declares that the transaction would have written entry if its index had not been dropped.
func (transaction *Transaction) RecordOmittedEntry(entry []byte) {
	reads, prefix := &transaction.latestReads, string(entry[:min(len(entry), keys.PrefixLength+prefixLengths[len(prefixLengths)-1])])
	if reads.omittedPrefixes == nil {
		reads.omittedPrefixes = map[string]struct{}{}
	}
	if _, isPresent := reads.omittedPrefixes[prefix]; !isPresent {
		reads.omittedPrefixes[prefix], reads.sizeBytes = struct{}{}, reads.sizeBytes+snapshotRowBytes
	}
}

// listChangedKeys returns ascending keys that have the prefixes of all keys that the transaction changes, also in dropped indexes.
func (commit *committer) listChangedKeys() (changedKeys [][]byte) {
	for _, written := range commit.mutations {
		if !isLock(written) {
			changedKeys = append(changedKeys, written.Key)
		}
	}
	for prefix := range commit.transaction.latestReads.omittedPrefixes {
		changedKeys = append(changedKeys, []byte(prefix))
	}
	return sortDistinctKeys(changedKeys)
}

// planSerialOrder follows selectGaps.
func (commit *committer) planSerialOrder(commonTimestamp uint64) {
	transaction := commit.transaction
	if !transaction.client.HasPrefixMarkers() || !transaction.HasReadRecords() && transaction.reads == nil {
		return
	}
	commit.order = serialOrder{commonTimestamp: commonTimestamp, records: transaction.latestReads.listUnlockedRecords()}
	var prefixes [][]byte
	for _, record := range commit.order.records {
		for _, read := range record.spans {
			prefixes = append(prefixes, getSpanPrefix(read.span))
		}
		prefixes = append(prefixes, record.rowKeys...)
	}
	for _, selected := range commit.gaps {
		prefixes = append(prefixes, getSpanPrefix(selected.read.span))
	}
	if transaction.reads != nil {
		for span := range transaction.reads.digests {
			read := &pb.Span{StartKey: []byte(span.startKey), EndKey: []byte(span.endKey)}
			if _, isLocked := slices.BinarySearchFunc(commit.keys, read.StartKey, bytes.Compare); !isLocked || span.endKey != span.startKey+"\x00" {
				prefixes = append(prefixes, getSpanPrefix(read))
			}
		}
	}
	commit.order.readPrefixes = shortenPrefixes(prefixes)
}

// getSpanPrefix returns the longest prefix with one of prefixLengths that all keys of span have. The span is within one keyspace.
func getSpanPrefix(span *pb.Span) []byte {
	prefix := span.StartKey[:keys.PrefixLength]
	for _, length := range prefixLengths {
		if length += keys.PrefixLength; length <= len(span.StartKey) && bytes.Compare(span.EndKey, keys.MakeSpanEnd(span.StartKey[:length])) <= 0 {
			prefix = span.StartKey[:length]
		}
	}
	return prefix
}

// shortenPrefixes gives each of prefixes one of prefixLengths. The result ascends.
func shortenPrefixes(prefixes [][]byte) [][]byte {
	for lengthCount := len(prefixLengths); ; lengthCount-- {
		for index, prefix := range prefixes {
			position, isFound := slices.BinarySearch(prefixLengths[:lengthCount], len(prefix)-keys.PrefixLength)
			if !isFound {
				prefixes[index] = prefix[:keys.PrefixLength+prefixLengths[position-1]]
			}
		}
		if prefixes = sortDistinctKeys(prefixes); len(prefixes) <= maxReadPrefixCount || lengthCount == 1 {
			return prefixes
		}
	}
}

// takeSerialTimestamp returns a commit timestamp at which the transaction, which holds all its locks, has a position in the serial order.
func (commit *committer) takeSerialTimestamp(ctx context.Context, checkTimestamp func(uint64) error) (uint64, error) {
	ctx = kvclient.WithOutageHandler(ctx, commit.transaction.handleOutage)
	for range maxCommitTimestampCount {
		oracleContext, cancel := commit.transaction.makeOperationContext(ctx)
		issued, err := commit.receiveCommitTimestamp(oracleContext, commit.kv.GetTimestamp, checkTimestamp)
		if cancel(); err == nil {
			err = commit.claimPosition(ctx, issued.timestamp)
		}
		if !errors.Is(err, errMarkerConflict) {
			return issued.timestamp, err
		}
	}
	return 0, errNoSerialOrder
}

func (commit *committer) claimPosition(ctx context.Context, commitTimestamp uint64) error {
	order := &commit.order
	if err := commit.validateReads(ctx, commitTimestamp); err != nil || len(order.readPrefixes) == 0 {
		return err
	}
	if order.hasMarked {
		// Marking first leaves a backdated writer less time to intervene.
		err := commit.markPrefixes(ctx, commitTimestamp, commitTimestamp)
		if err == nil {
			err = commit.compareAtCommit(ctx, commitTimestamp)
		}
		return err
	}
	if countComparedRows(order.records, commitTimestamp) > minBackdatedRowCount+comparedRowsPerKey*len(commit.keys) {
		return commit.markPrefixes(ctx, order.commonTimestamp, commitTimestamp)
	}
	switch err := commit.compareAtCommit(ctx, commitTimestamp); {
	case err == nil:
		return commit.markPrefixes(ctx, commitTimestamp, commitTimestamp)
	case errors.Is(err, errNoSerialOrder):
		// After a conflict, the next attempt may find that a pending write was rolled back.
		return commit.markPrefixes(ctx, order.commonTimestamp, commitTimestamp)
	default:
		return err
	}
}

// compareAtCommit waits for no lock, because its owner may be waiting in the same way.
func (commit *committer) compareAtCommit(ctx context.Context, commitTimestamp uint64) error {
	if faults.IsDisabled(faults.CommitValidation) {
		return nil
	}
	comparison := readComparison{transaction: commit.transaction, timestamp: commitTimestamp}.passLocks()
	err := comparison.compareRecords(ctx, commit.order.records)
	if errors.Is(err, errReadChanged) {
		return errNoSerialOrder
	}
	return err
}

// markPrefixes marks the reads at serialTimestamp, and also the writes if that precedes commitTimestamp. It returns errMarkerConflict if
// a read has missed a write that is backdated to before it, or a backdated write would precede a read that has missed it.
func (commit *committer) markPrefixes(ctx context.Context, serialTimestamp, commitTimestamp uint64) error {
	commit.order.hasMarked = true
	marking, page := &pb.PrefixMarking{SerialTimestamp: serialTimestamp, CommitTimestamp: commitTimestamp}, map[string]*pb.Mutation{}
	// Each prefix is sent once, since one command must test both of its markers before it advances either.
	unsentReads := map[string]*pb.Mutation{}
	for _, prefix := range commit.order.readPrefixes {
		unsentReads[string(prefix)] = &pb.Mutation{Key: prefix, IsPrefixRead: true}
	}
	var previousKey []byte
	var changedKeys [][]byte
	if serialTimestamp != commitTimestamp {
		changedKeys = commit.listChangedKeys()
	}
	for _, changedKey := range changedKeys {
		for _, length := range prefixLengths {
			if length += keys.PrefixLength; length <= len(changedKey) && !bytes.HasPrefix(previousKey, changedKey[:length]) {
				prefix := changedKey[:length]
				page[string(prefix)] = &pb.Mutation{Key: prefix, IsPrefixWritten: true, IsPrefixRead: unsentReads[string(prefix)] != nil}
				delete(unsentReads, string(prefix))
			}
		}
		if previousKey = changedKey; len(page) >= pageKeyCount {
			if err := commit.sendMarkers(ctx, page, marking); err != nil {
				return err
			}
			clear(page)
		}
	}
	maps.Copy(page, unsentReads)
	return commit.sendMarkers(ctx, page, marking)
}

func (commit *committer) sendMarkers(ctx context.Context, mutationByPrefix map[string]*pb.Mutation, marking *pb.PrefixMarking) error {
	ctx, cancel := commit.transaction.makeOperationContext(ctx)
	defer cancel()
	mutations := slices.SortedFunc(maps.Values(mutationByPrefix), func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	prefixes := make([][]byte, len(mutations))
	for index, mutation := range mutations {
		prefixes[index] = mutation.Key
	}
	return convertError(commit.kv.SendForKeys(ctx, kvclient.KeyOperation{
		Keys: prefixes,
		BuildRequest: func(first, end int) *pb.KVRequest {
			prewrite := &pb.PrewriteRequest{StartTimestamp: commit.transaction.identity.timestamp, Mutations: mutations[first:end], PrefixMarking: marking}
			return &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: prewrite}}
		},
		HandleResponse: func(_ context.Context, _, _ int, response *pb.KVResponse) (bool, error) {
			if len(response.ConflictingKey) > 0 {
				return true, errMarkerConflict
			}
			return true, nil
		},
	}))
}
