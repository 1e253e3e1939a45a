package txn

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

// Every lock holds a copy of the primary key. It is shortened if it exceeds both limits.
const (
	maxPrimaryKeyBytes     = 128
	maxPrimaryKeyCopyBytes = 1 << 20
)

// shortenPrimaryKey replaces a long primary key by a prefix and a hash of it, which the transaction locks.
// That key is in the same table, and conflicts only with transactions that write the same row.
func (commit *committer) shortenPrimaryKey() {
	rowKey := commit.keys[commit.primaryIndex]
	if len(rowKey) <= maxPrimaryKeyBytes || len(rowKey)*len(commit.keys) <= maxPrimaryKeyCopyBytes {
		return
	}
	shortKey := binary.BigEndian.AppendUint64(slices.Clone(rowKey[:maxPrimaryKeyBytes-8]), xxh3.Hash(rowKey))
	index, isWritten := slices.BinarySearchFunc(commit.keys, shortKey, bytes.Compare)
	if commit.primaryIndex = index; isWritten {
		return
	}
	commit.keys = slices.Insert(commit.keys, index, shortKey)
	commit.mutations = slices.Insert(commit.mutations, index, &pb.Mutation{Operation: pb.Operation_OPERATION_LOCK, Key: shortKey})
	commit.areLockable = slices.Insert(commit.areLockable, index, false)
	commit.sendCounts = append(commit.sendCounts, 0)
	commit.unlockedKeyCount++
	commit.lastRowIndex++
}
