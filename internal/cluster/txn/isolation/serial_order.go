package isolation

// The writes and locking reads of committed transactions have a serial order. A transaction whose recorded reads are unchanged
// at its commit timestamp takes its position there. Any other is backdated to its common timestamp, as if the commits that it
// has missed had waited for it. Prefix markers prove that none of those has missed its writes in turn. See journal/serial-order.md.

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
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

var errNoSerialOrder = &operation.ConflictError{
	Reason:        "another transaction has changed rows that a write or a locking read of this one has read, and no serial order explains both",
	NeedsRowLocks: true, NeedsReadLocks: true,
}

// Validator finds the position of one commit in the serial order.
type Validator struct {
	reader Reader
	writes buffer.Writes
	// records and gaps, or else readSet, are validated at the commit timestamp. readPrefixes cover them, and ascend.
	records         []*ReadRecord
	gaps            []gap
	readSet         *ReadSet
	readPrefixes    [][]byte
	omittedPrefixes map[string]struct{}
	commonTimestamp uint64
	// hasMarked is set once markers may exist, with which a later attempt to backdate would conflict.
	hasMarked      bool
	rejectionCount int
}

// NewValidator is given the result of FindCommonTimestamp, and the readSet of a serializable transaction or nil. It returns nil if the prewrites check all reads.
func NewValidator(reader Reader, writes buffer.Writes, reads *Records, readSet *ReadSet, commonTimestamp uint64) *Validator {
	records, gaps := reads.listUnlockedRecords(), reads.selectGaps(writes)
	if len(records) == 0 && len(gaps) == 0 && readSet == nil {
		return nil
	}
	var prefixes [][]byte
	for _, record := range records {
		for _, read := range record.spans {
			prefixes = append(prefixes, getSpanPrefix(read.span))
		}
		prefixes = append(prefixes, record.rowKeys...)
	}
	for _, selected := range gaps {
		prefixes = append(prefixes, getSpanPrefix(selected.read.span))
	}
	if readSet != nil {
		for span := range readSet.digests {
			read := &pb.Span{StartKey: []byte(span.startKey), EndKey: []byte(span.endKey)}
			if buffered, isLocked := writes.Get(read.StartKey); !isLocked || buffered.IsShared || span.endKey != span.startKey+"\x00" {
				prefixes = append(prefixes, getSpanPrefix(read))
			}
		}
	}
	return &Validator{
		reader: reader, writes: writes, records: records, gaps: gaps, readSet: readSet,
		readPrefixes: shortenPrefixes(prefixes), omittedPrefixes: reads.omittedPrefixes, commonTimestamp: commonTimestamp,
	}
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
		if prefixes = buffer.SortDistinctKeys(prefixes); len(prefixes) <= maxReadPrefixCount || lengthCount == 1 {
			return prefixes
		}
	}
}

// Validate runs while the transaction holds all its locks. It returns operation.ErrTimestampRejected if a later commit timestamp may have a position.
func (validator *Validator) Validate(ctx context.Context, commitTimestamp uint64) error {
	err := validator.claimPosition(ctx, commitTimestamp)
	if errors.Is(err, operation.ErrTimestampRejected) {
		if validator.rejectionCount++; validator.rejectionCount == maxCommitTimestampCount {
			return errNoSerialOrder
		}
	}
	return err
}

func (validator *Validator) validateReads(ctx context.Context, commitTimestamp uint64) error {
	if validator.readSet == nil {
		return validator.validateGaps(ctx, commitTimestamp)
	}
	reader := validator.reader
	ctx, cancel := reader.MakeContext(ctx)
	defer cancel()
	// The transaction holds locks, so it waits by the rule of a prewrite, which excludes deadlocks.
	return validator.readSet.Validate(ctx, reader, commitTimestamp, func(ctx context.Context, blockingLocks []*pb.Lock) ([]uint64, error) {
		return nil, reader.WaitForOlderLocks(ctx, reader.Timestamp, blockingLocks)
	})
}

func (validator *Validator) claimPosition(ctx context.Context, commitTimestamp uint64) error {
	if err := validator.validateReads(ctx, commitTimestamp); err != nil || len(validator.readPrefixes) == 0 {
		return err
	}
	if validator.hasMarked {
		// Marking first leaves a backdated writer less time to intervene.
		err := validator.markPrefixes(ctx, commitTimestamp, commitTimestamp)
		if err == nil {
			err = validator.compareAtCommit(ctx, commitTimestamp)
		}
		return err
	}
	if countComparedRows(validator.records, commitTimestamp) > minBackdatedRowCount+comparedRowsPerKey*validator.writes.Len() {
		return validator.markPrefixes(ctx, validator.commonTimestamp, commitTimestamp)
	}
	switch err := validator.compareAtCommit(ctx, commitTimestamp); {
	case err == nil:
		return validator.markPrefixes(ctx, commitTimestamp, commitTimestamp)
	case errors.Is(err, errNoSerialOrder):
		// After a conflict, the next attempt may find that a pending write was rolled back.
		return validator.markPrefixes(ctx, validator.commonTimestamp, commitTimestamp)
	default:
		return err
	}
}

// compareAtCommit waits for no lock, because its owner may be waiting in the same way.
func (validator *Validator) compareAtCommit(ctx context.Context, commitTimestamp uint64) error {
	if faults.IsDisabled(faults.CommitValidation) {
		return nil
	}
	comparison := readComparison{Reader: validator.reader, comparedTimestamp: commitTimestamp}.passLocks()
	err := comparison.compareRecords(ctx, validator.records)
	if errors.Is(err, errReadChanged) {
		return errNoSerialOrder
	}
	return err
}

// markPrefixes marks the reads at serialTimestamp, and also the writes if that precedes commitTimestamp. It returns operation.ErrTimestampRejected if
// a read has missed a write that is backdated to before it, or a backdated write would precede a read that has missed it.
func (validator *Validator) markPrefixes(ctx context.Context, serialTimestamp, commitTimestamp uint64) error {
	validator.hasMarked = true
	marking, page := &pb.PrefixMarking{SerialTimestamp: serialTimestamp, CommitTimestamp: commitTimestamp}, map[string]*pb.Mutation{}
	// Each prefix is sent once, since one command must test both of its markers before it advances either.
	unsentReads := map[string]*pb.Mutation{}
	for _, prefix := range validator.readPrefixes {
		unsentReads[string(prefix)] = &pb.Mutation{Key: prefix, IsPrefixRead: true}
	}
	var previousKey []byte
	var changedKeys [][]byte
	if serialTimestamp != commitTimestamp {
		changedKeys = validator.listChangedKeys()
	}
	for _, changedKey := range changedKeys {
		for _, length := range prefixLengths {
			if length += keys.PrefixLength; length <= len(changedKey) && !bytes.HasPrefix(previousKey, changedKey[:length]) {
				prefix := changedKey[:length]
				page[string(prefix)] = &pb.Mutation{Key: prefix, IsPrefixWritten: true, IsPrefixRead: unsentReads[string(prefix)] != nil}
				delete(unsentReads, string(prefix))
			}
		}
		if previousKey = changedKey; len(page) >= operation.PageKeyCount {
			if err := validator.sendMarkers(ctx, page, marking); err != nil {
				return err
			}
			clear(page)
		}
	}
	maps.Copy(page, unsentReads)
	return validator.sendMarkers(ctx, page, marking)
}

func (validator *Validator) sendMarkers(ctx context.Context, mutationByPrefix map[string]*pb.Mutation, marking *pb.PrefixMarking) error {
	ctx, cancel := validator.reader.MakeContext(ctx)
	defer cancel()
	mutations := slices.SortedFunc(maps.Values(mutationByPrefix), func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	prefixes := make([][]byte, len(mutations))
	for index, mutation := range mutations {
		prefixes[index] = mutation.Key
	}
	return operation.ConvertError(validator.reader.KV.SendForKeys(ctx, kvclient.KeyOperation{
		Keys: prefixes,
		BuildRequest: func(first, end int) *pb.KVRequest {
			prewrite := &pb.PrewriteRequest{StartTimestamp: validator.reader.Timestamp, Mutations: mutations[first:end], PrefixMarking: marking}
			return &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: prewrite}}
		},
		HandleResponse: func(_ context.Context, _, _ int, response *pb.KVResponse) (bool, error) {
			if len(response.ConflictingKey) > 0 {
				return true, operation.ErrTimestampRejected
			}
			return true, nil
		},
	}))
}

// RecordOmittedEntry declares that the transaction would have written entry if its index had not been dropped.
func (reads *Records) RecordOmittedEntry(entry []byte) {
	prefix := string(entry[:min(len(entry), keys.PrefixLength+prefixLengths[len(prefixLengths)-1])])
	if reads.omittedPrefixes == nil {
		reads.omittedPrefixes = map[string]struct{}{}
	}
	if _, isPresent := reads.omittedPrefixes[prefix]; !isPresent {
		reads.omittedPrefixes[prefix], reads.sizeBytes = struct{}{}, reads.sizeBytes+snapshotRowBytes
	}
}

// listChangedKeys returns ascending keys that have the prefixes of all keys that the transaction changes, also in dropped indexes.
func (validator *Validator) listChangedKeys() (changedKeys [][]byte) {
	validator.writes.Ascend(func(buffered buffer.Write) bool {
		if !buffered.IsLock() {
			changedKeys = append(changedKeys, buffered.Key)
		}
		return true
	})
	for prefix := range validator.omittedPrefixes {
		changedKeys = append(changedKeys, []byte(prefix))
	}
	return buffer.SortDistinctKeys(changedKeys)
}
