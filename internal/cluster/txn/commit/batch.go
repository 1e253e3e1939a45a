package commit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// maxPageBytes bounds the prewrites that one timeout covers, and that the stores hold in memory at once.
	maxPageBytes = 64 << 20
	// Every lock holds a copy of the primary key. It is shortened if it exceeds both of these limits.
	maxPrimaryKeyBytes, maxPrimaryKeyCopyBytes = 128, 1 << 20
)

// Batch holds the mutations of a commit. It does not change once it is part of a Request.
type Batch struct {
	// keys, mutations and areLockable are parallel, and ascend. areLockable marks the rows and the unique guards.
	keys        [][]byte
	mutations   []*pb.Mutation
	areLockable []bool
	// shares are the rows that the transaction only shares, which keys lacks. They ascend.
	shares []*pb.Mutation
	// primaryIndex is the index of the primary key, which is usually the first row. lastRowIndex is that of the last row.
	primaryIndex, lastRowIndex int
	hasRowCopy                 bool
}

// NewBatch converts the writes of a transaction with startTimestamp, which is 0 if it has none yet.
func (committer *Committer) NewBatch(writes buffer.Writes, startTimestamp uint64) (*Batch, error) {
	keyCount, needsOrigins := writes.Len(), !committer.KV.Gate.IsEnabled(clusterversion.NoRowOrigins)
	batch := &Batch{primaryIndex: -1, keys: make([][]byte, 0, keyCount), mutations: make([]*pb.Mutation, 0, keyCount), areLockable: make([]bool, 0, keyCount)}
	writes.Ascend(func(buffered buffer.Write) bool {
		mutation := makeMutation(buffered, startTimestamp)
		if buffered.IsShared {
			batch.shares = append(batch.shares, mutation)
			return true
		}
		if buffered.IsReplacement && needsOrigins {
			mutation.Origin = &pb.RowOrigin{}
		}
		if buffered.IsRow {
			if batch.lastRowIndex = len(batch.keys); batch.primaryIndex < 0 {
				batch.primaryIndex = batch.lastRowIndex
			}
		}
		batch.keys, batch.areLockable = append(batch.keys, buffered.Key), append(batch.areLockable, buffered.IsConflictChecked())
		batch.mutations, batch.hasRowCopy = append(batch.mutations, mutation), batch.hasRowCopy || buffered.IsRowCopy
		return true
	})
	if len(batch.keys) == 0 {
		return batch, nil
	}
	if batch.primaryIndex < 0 {
		return nil, fmt.Errorf("the transaction writes %d index keys and no row", len(batch.keys))
	}
	batch.shortenPrimaryKey()
	return batch, nil
}

// makeMutation adds the timestamps from which buffered conflicts.
func makeMutation(buffered buffer.Write, startTimestamp uint64) *pb.Mutation {
	mutation := buffered.MakeMutation()
	if buffered.IsRow && !buffered.IsShared && buffered.ExclusiveTimestamp != buffered.ReadTimestamp {
		mutation.ExclusiveTimestamp = buffered.ExclusiveTimestamp
	}
	if faults.IsDisabled(faults.ExclusiveTimestamp) {
		mutation.ExclusiveTimestamp = startTimestamp
	}
	if !buffered.IsConflictChecked() || buffered.ReadTimestamp >= startTimestamp ||
		faults.IsDisabled(faults.ConflictTimestamp) || buffered.IsShared && faults.IsDisabled(faults.SharedRowCheck) {
		return mutation
	}
	// An index build ingests a segment beside a unique guard.
	mutation.ConflictTimestamp, mutation.IgnoresSegment = buffered.ReadTimestamp, !buffered.IsRow
	return mutation
}

// shortenPrimaryKey replaces a long primary key by a prefix and a hash of it, which the transaction locks.
// That key is in the same table, and conflicts only with transactions that write the same row.
func (batch *Batch) shortenPrimaryKey() {
	rowKey := batch.keys[batch.primaryIndex]
	if len(rowKey) <= maxPrimaryKeyBytes || len(rowKey)*len(batch.keys) <= maxPrimaryKeyCopyBytes {
		return
	}
	shortKey := binary.BigEndian.AppendUint64(slices.Clone(rowKey[:maxPrimaryKeyBytes-8]), xxh3.Hash(rowKey))
	index, isWritten := slices.BinarySearchFunc(batch.keys, shortKey, bytes.Compare)
	if batch.primaryIndex = index; isWritten {
		return
	}
	batch.keys = slices.Insert(batch.keys, index, shortKey)
	batch.mutations = slices.Insert(batch.mutations, index, &pb.Mutation{Operation: pb.Operation_OPERATION_LOCK, Key: shortKey})
	batch.areLockable = slices.Insert(batch.areLockable, index, false)
	batch.lastRowIndex++
}

// findPageEnd returns the end of the longest prefix of keys[first:end] that fits in one page. That has at least one key.
func (batch *Batch) findPageEnd(first, end int) int {
	end, sizeBytes := min(end, first+operation.PageKeyCount), 0
	for index := first; index < end; index++ {
		if sizeBytes += len(batch.keys[index]) + len(batch.mutations[index].Value); sizeBytes > maxPageBytes && index > first {
			return index
		}
	}
	return end
}

// VerifyRead makes the commit fail if key has a version from conflictTimestamp on. It returns false if the commit cannot verify that read.
func (batch *Batch) VerifyRead(key []byte, conflictTimestamp uint64) bool {
	index, isWritten := slices.BinarySearchFunc(batch.keys, key, bytes.Compare)
	// An insert can fail before the read is verified, and its key may depend on that read.
	if !isWritten || slices.ContainsFunc(batch.mutations, (*pb.Mutation).GetIsExpectedAbsent) {
		return false
	}
	batch.mutations[index].ConflictTimestamp = conflictTimestamp
	return true
}

func (batch *Batch) getPrimaryKey() []byte { return batch.keys[batch.primaryIndex] }
