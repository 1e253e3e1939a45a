package queue

import (
	"bytes"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// MaxCombineWidth limits the input runs of a combine subtask, which one transaction replaces.
const MaxCombineWidth = 128

// Plan is the content of a job's plan pages. It is immutable.
type Plan struct {
	// PartitionKeys holds the first key of each partition, ascending. It includes the first key of
	// each index, so a partition lies within one index.
	PartitionKeys [][]byte
	// ScanKeys holds the row keys at which scan subtasks are cut, ascending.
	ScanKeys [][]byte
}

// FindPartition returns the partition that contains an entry key.
func (plan *Plan) FindPartition(key []byte) int {
	partition, isFirstKey := slices.BinarySearchFunc(plan.PartitionKeys, key, bytes.Compare)
	if isFirstKey {
		return partition
	}
	return partition - 1
}

// GetPartitionSpan returns the entry keys of a partition.
func (plan *Plan) GetPartitionSpan(partition int) *pb.Span {
	span := keys.MakeKeyspaceSpan(keys.GetKeyspaceID(plan.PartitionKeys[partition]))
	span.StartKey = plan.PartitionKeys[partition]
	if partition+1 < len(plan.PartitionKeys) && span.ContainsKey(plan.PartitionKeys[partition+1]) {
		span.EndKey = plan.PartitionKeys[partition+1]
	}
	return span
}

// GetEntrySpan returns the smallest span that contains all partitions.
func (plan *Plan) GetEntrySpan() *pb.Span {
	return &pb.Span{StartKey: plan.PartitionKeys[0], EndKey: plan.GetPartitionSpan(len(plan.PartitionKeys) - 1).EndKey}
}

// maxPageKeyBytes limits each of the two lists of a page.
const maxPageKeyBytes = 128 << 10

// MakePages returns the operations that store the plan.
func (plan *Plan) MakePages(jobID uint64) (operations []metakv.Operation) {
	partitionKeys, scanKeys := plan.PartitionKeys, plan.ScanKeys
	takeKeys := func(remaining *[][]byte) (taken [][]byte) {
		count := 0
		for sizeBytes := 0; count < len(*remaining) && sizeBytes < maxPageKeyBytes; count++ {
			sizeBytes += len((*remaining)[count])
		}
		taken, *remaining = (*remaining)[:count], (*remaining)[count:]
		return taken
	}
	for len(partitionKeys)+len(scanKeys) > 0 {
		page := &pb.PlanPage{PartitionKeys: takeKeys(&partitionKeys), ScanKeys: takeKeys(&scanKeys)}
		operations = append(operations, metakv.Put(MakePageKey(jobID, uint32(len(operations))), Encode(page)))
	}
	return operations
}

// ListKeyspaceIDs returns the keyspaces of the partitions, ascending.
func (plan *Plan) ListKeyspaceIDs() (keyspaceIDs []uint32) {
	for _, key := range plan.PartitionKeys {
		keyspaceIDs = append(keyspaceIDs, keys.GetKeyspaceID(key))
	}
	return slices.Compact(keyspaceIDs)
}
