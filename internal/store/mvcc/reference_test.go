package mvcc

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// referenceWrite is a lock (commitTimestamp 0), a version, or a base row (startTimestamp 0).
type referenceWrite struct {
	startTimestamp, commitTimestamp, expiryTimestamp uint64
	operation                                        pb.Operation
	value                                            []byte
}

type referenceKey struct {
	base, lock *referenceWrite
	versions   []referenceWrite
	rollbacks  []uint64
	// extensions holds, by start timestamp, the expiries of transactions that have not locked the key.
	extensions map[uint64]uint64
}

// reference is Percolator on maps. It has no ranges and collects no garbage.
type reference map[string]*referenceKey

func (model reference) getKey(key []byte) *referenceKey {
	if model[string(key)] == nil {
		model[string(key)] = &referenceKey{extensions: map[uint64]uint64{}}
	}
	return model[string(key)]
}

func (model reference) listKeys(span *pb.Span) (sortedKeys [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if span.ContainsKey([]byte(key)) {
			sortedKeys = append(sortedKeys, []byte(key))
		}
	}
	return sortedKeys
}

func (history *referenceKey) readValue(timestamp uint64) (value []byte, exists bool) {
	writes := slices.Clone(history.versions)
	if history.base != nil {
		writes = append(writes, *history.base)
	}
	// The order is stable, so base wins a tie.
	slices.SortStableFunc(writes, func(left, right referenceWrite) int { return cmp.Compare(left.commitTimestamp, right.commitTimestamp) })
	for _, write := range writes {
		switch {
		case write.commitTimestamp > timestamp || write.operation == pb.Operation_OPERATION_LOCK:
		case write.operation != pb.Operation_OPERATION_PATCH:
			value, exists = write.value, write.operation == pb.Operation_OPERATION_PUT
		case exists:
			value = applyPatch(value, write.value)
		}
	}
	return value, exists
}

func applyPatch(tuple, head []byte) (patched []byte) {
	var patch packedrow.Row
	fields, err := keys.SplitTuple(nil, tuple)
	if err := cmp.Or(err, patch.MergePacked(head, nil)); err != nil {
		panic(err)
	}
	for index, field := range fields {
		if patch.IsSet(index) {
			field = patch.Fields[index]
		}
		patched = keys.AppendField(patched, field)
	}
	return patched
}

func (history *referenceKey) isBlocked(timestamp uint64) bool {
	return history.lock != nil && history.lock.startTimestamp <= timestamp && history.lock.operation != pb.Operation_OPERATION_LOCK
}

func (history *referenceKey) isLockedBy(startTimestamp uint64) bool {
	return history.lock != nil && history.lock.startTimestamp == startTimestamp
}

// findCommit returns the transaction's commit timestamp on this key, or 0.
func (history *referenceKey) findCommit(startTimestamp uint64) uint64 {
	for _, version := range history.versions {
		if version.startTimestamp == startTimestamp {
			return version.commitTimestamp
		}
	}
	return 0
}

func (model reference) prewrite(request *pb.PrewriteRequest) string {
	start, outcome := request.StartTimestamp, "written"
	var pending []*pb.Mutation
	for _, mutation := range request.Mutations {
		history := model.getKey(mutation.Key)
		_, exists := history.readValue(math.MaxUint64)
		switch {
		case slices.Contains(history.rollbacks, start):
			return "rolled back"
		case history.isLockedBy(start) || history.findCommit(start) != 0:
		case slices.ContainsFunc(history.versions, func(version referenceWrite) bool { return version.commitTimestamp >= start }):
			return "conflict"
		case history.lock != nil:
			outcome = "locked"
		case exists && mutation.IsExpectedAbsent:
			return "exists"
		default:
			pending = append(pending, mutation)
		}
	}
	for _, mutation := range pending {
		if outcome == "written" {
			model.getKey(mutation.Key).lock = &referenceWrite{start, 0, request.ExpiryTimestamp, mutation.Operation, mutation.Value}
		}
	}
	return outcome
}

// resolveLock returns the key's commit timestamp, or 0 if it is rolled back.
func (history *referenceKey) resolveLock(startTimestamp, commitTimestamp uint64, isPrimary bool) uint64 {
	if committed := history.findCommit(startTimestamp); committed != 0 {
		return committed
	}
	if history.isLockedBy(startTimestamp) {
		version := *history.lock
		if history.lock, version.commitTimestamp = nil, commitTimestamp; commitTimestamp != 0 {
			history.versions = append(history.versions, version)
			return commitTimestamp
		}
	}
	if isPrimary || commitTimestamp == 0 {
		history.rollbacks = append(history.rollbacks, startTimestamp)
	}
	return 0
}
