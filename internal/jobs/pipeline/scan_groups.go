package pipeline

// If workers run on the stores' hosts, a scan subtask is a group of spans that have a replica on one host. The groups
// are fixed when the scan starts. A position is a group's index followed by a row key, so checkpoints and runs
// remain spans of positions. A range that has moved since is read over the network. See journal/workers-beside-stores.md.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/locality"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

const (
	groupIndexBytes = 4
	// Above these sizes, as with very long keys, the scan is divided by keys.
	maxScanGroupBytes, maxTotalScanGroupBytes = 256 << 10, 32 << 20
)

func makeGroupPosition(groupIndex uint32, rowKey []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, groupIndex), rowKey...)
}

// listScanCutKeys returns the positions at which scan subtasks are cut.
func listScanCutKeys(driver *owner.Driver) (cutKeys [][]byte) {
	if driver.Job.ScanGroupCount == 0 {
		return driver.Plan.ScanKeys
	}
	for groupIndex := range driver.Job.ScanGroupCount {
		cutKeys = append(cutKeys, makeGroupPosition(groupIndex, nil))
	}
	return cutKeys
}

// groupByHost replaces the subtasks of scan, whose positions are row keys, by one per group. It changes nothing if that would not help.
func (scan *scanDivision) groupByHost(ctx context.Context, driver *owner.Driver) error {
	if driver.Job.Plan.AvoidsScanGroups || !driver.KV.Gate.IsEnabled(clusterversion.ScanGroups) {
		return nil
	}
	topology, err := readTopology(ctx, driver)
	if err != nil || topology.CountSharedHosts() == 0 || len(scan.subtasks) < topology.CountSharedHosts() {
		return err
	}
	var plannedSpans []*pb.Span
	for _, subtask := range scan.subtasks {
		plannedSpans = append(plannedSpans, subtask.Span)
	}
	grouped := scanDivision{shardEndKeys: scan.shardEndKeys}
	assigner, totalBytes := topology.NewAssigner(driver.Job.Plan, pb.SubtaskKind_SUBTASK_KIND_SCAN), 0
	for _, group := range locality.GroupSpans(plannedSpans, locateRanges(ctx, driver, topology, plannedSpans)) {
		record := encodeScanGroup(group.Spans)
		if totalBytes += len(record); len(record) > maxScanGroupBytes || totalBytes > maxTotalScanGroupBytes {
			return nil
		}
		grouped.inputs = append(grouped.inputs, metakv.Put(queue.MakeScanGroupKey(driver.JobID, grouped.groupCount), record))
		grouped.subtasks = append(grouped.subtasks, &pb.Subtask{
			Kind: pb.SubtaskKind_SUBTASK_KIND_SCAN, PreferredWorker: assigner.AssignSubtask(group.Host),
			Span: &pb.Span{StartKey: makeGroupPosition(grouped.groupCount, nil), EndKey: makeGroupPosition(grouped.groupCount+1, nil)},
		})
		grouped.groupCount++
	}
	if err := checkGroupTiling(grouped.inputs, scan.sourceSpan); err != nil {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "%v", err)
	}
	grouped.sourceSpan = &pb.Span{StartKey: makeGroupPosition(0, nil), EndKey: makeGroupPosition(grouped.groupCount, nil)}
	*scan = grouped
	return nil
}

func encodeScanGroup(spans []*pb.Span) []byte {
	group := &pb.ScanGroup{}
	for blockSpans := range slices.Chunk(spans, block.MaxRowCount/2) {
		var rows block.Rows
		for _, span := range blockSpans {
			rows.Keys.Append(span.StartKey)
			rows.Keys.Append(span.EndKey)
		}
		group.KeyBlocks = append(group.KeyBlocks, block.Encode(nil, &rows))
	}
	return queue.Encode(group)
}

// decodeScanGroup returns at least one span. The spans are ascending, disjoint and not empty.
func decodeScanGroup(record []byte) (spans []*pb.Span, err error) {
	var bounds block.Vector
	group := &pb.ScanGroup{}
	err = group.UnmarshalVT(record)
	for index := 0; index < len(group.KeyBlocks) && err == nil; index++ {
		err = block.AppendKeys(&bounds, group.KeyBlocks[index])
	}
	if err != nil {
		return nil, err
	}
	if bounds.Len() == 0 || bounds.Len()%2 != 0 {
		return nil, fmt.Errorf("a scan group has %d keys (expected a positive even number)", bounds.Len())
	}
	for index := 0; index < bounds.Len(); index += 2 {
		span := &pb.Span{StartKey: slices.Clip(bounds.At(index)), EndKey: slices.Clip(bounds.At(index + 1))}
		if span.IsEmpty() || index > 0 && bytes.Compare(bounds.At(index-1), span.StartKey) > 0 {
			return nil, fmt.Errorf("span %s of a scan group is empty or out of order", span.FormatHex())
		}
		spans = append(spans, span)
	}
	return spans, nil
}

// checkGroupTiling fails unless the stored groups cover every key of expected exactly once. Spans that are not
// empty do so exactly if each of their ends but that of expected is the start of another, which a sum of hashes shows.
func checkGroupTiling(records []metakv.Operation, expected *pb.Span) error {
	hashSpan := func(span *pb.Span) uint64 { return xxh3.Hash(span.EndKey) - xxh3.Hash(span.StartKey) }
	var sum uint64
	for _, record := range records {
		spans, err := decodeScanGroup(record.Value)
		if err != nil {
			return err
		}
		for _, span := range spans {
			sum += hashSpan(span)
		}
	}
	if sum != hashSpan(expected) {
		return fmt.Errorf("the %d scan groups have a gap or an overlap in %s", len(records), expected.FormatHex())
	}
	return nil
}

// loadGroupSpans returns the row spans of the positions from span.StartKey to endPosition, which lie in one group.
func (task *execution) loadGroupSpans(ctx context.Context, span *pb.Span) (rowSpans []*pb.Span, endPosition []byte, err error) {
	groupIndex := binary.BigEndian.Uint32(span.StartKey)
	if task.groupSpans == nil || task.groupIndex != groupIndex {
		entry, err := task.Metadata.Get(ctx, queue.MakeScanGroupKey(task.Job.Id, groupIndex))
		if err != nil {
			return nil, nil, err
		}
		if task.groupSpans, err = decodeScanGroup(entry.Value); err != nil {
			return nil, nil, fmt.Errorf("%w: group_index=%d: %w", worker.ErrDefect, groupIndex, err)
		}
		task.groupIndex = groupIndex
	}
	bounds := &pb.Span{StartKey: span.StartKey[groupIndexBytes:], EndKey: task.groupSpans[len(task.groupSpans)-1].EndKey}
	if endPosition = makeGroupPosition(groupIndex+1, nil); bytes.Compare(span.EndKey, endPosition) < 0 {
		endPosition, bounds.EndKey = span.EndKey, span.EndKey[groupIndexBytes:]
	}
	for _, rowSpan := range task.groupSpans {
		if rowSpan.Overlaps(bounds) {
			rowSpans = append(rowSpans, rowSpan.Intersect(bounds))
		}
	}
	return rowSpans, endPosition, nil
}
