package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
	"rangefill/internal/store/rangestate"
)

// changeSet collects writes for a batch or a table. A nil value is a deletion.
type changeSet map[string][]byte

// Set implements raftlog.Writer.
func (changes changeSet) Set(key, value []byte, _ *pebble.WriteOptions) error {
	changes[string(key)] = append([]byte{}, value...)
	return nil
}

// Delete implements raftlog.Writer.
func (changes changeSet) Delete(key []byte, _ *pebble.WriteOptions) error {
	changes[string(key)] = nil
	return nil
}

func (changes changeSet) replayInOrder(setKey func(key, value []byte) error, deleteKey func(key []byte) error) (err error) {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if value := changes[key]; value == nil {
			err = errors.Join(err, deleteKey([]byte(key)))
		} else {
			err = errors.Join(err, setKey([]byte(key), value))
		}
	}
	return err
}

// snapshotStaging holds a snapshot until it is complete. Pairs stay in memory while they are few,
// because a table that overlaps the memtable forces a flush. Beyond that they go to tables on disk.
type snapshotStaging struct {
	manager       *Manager
	state         *pb.RangeState
	physicalSpans []pebble.KeyRange
	// records holds the changes of the logs and the records of the replaced replicas.
	records changeSet

	// pendingSegments still name the sender's files.
	pendingSegments []*pb.Segment
	segmentData     []byte
	pinnedStates    []*pb.RangeState

	bufferedChunks []*pb.SnapshotChunk
	bufferedBytes  int
	// writers has one table per physical span, or is nil.
	writers    []*sstable.Writer
	tablePaths []string
}

func newSnapshotStaging(manager *Manager, header *pb.SnapshotHeader) *snapshotStaging {
	state := header.Record.State
	// A running garbage collection must notice the new base, also if the sender's id equals that of its view.
	state.DeltaStatistics = rangestate.AddStatistics(state.DeltaStatistics, nil)
	state.DeltaStatistics.RewriteId = manager.runtime.Uint64()
	return &snapshotStaging{
		manager: manager, state: state, records: changeSet{}, physicalSpans: manager.config.StateMachine.GetPhysicalSpans(state.Range.Span),
		pendingSegments: slices.DeleteFunc(slices.Clone(state.Segments), func(segment *pb.Segment) bool { return segment.File == nil }),
	}
}

func (staging *snapshotStaging) addChunk(chunk *pb.SnapshotChunk) error {
	staging.segmentData = append(staging.segmentData, chunk.SegmentData...)
	if chunk.IsSegmentEnd {
		return staging.importSegment()
	}
	if len(chunk.Pairs) == 0 {
		return nil
	}
	if int(chunk.PhysicalSpanIndex) >= len(staging.physicalSpans) {
		return fmt.Errorf("physical_span_index=%d (expected < %d)", chunk.PhysicalSpanIndex, len(staging.physicalSpans))
	}
	staging.bufferedChunks = append(staging.bufferedChunks, chunk)
	if staging.bufferedBytes += len(chunk.Pairs); staging.bufferedBytes <= staging.manager.config.MaxSnapshotBatchBytes {
		return nil
	}
	for _, physicalSpan := range staging.physicalSpans[len(staging.writers):] {
		writer, err := staging.createTable(files.DiscardableCategory)
		if err != nil {
			return err
		}
		staging.writers = append(staging.writers, writer)
		if err := writer.DeleteRange(physicalSpan.Start, physicalSpan.End); err != nil {
			return err
		}
	}
	return staging.drainPairs(func(spanIndex uint32, key, value []byte) error { return staging.writers[spanIndex].Set(key, value) })
}

func (staging *snapshotStaging) drainPairs(visit func(spanIndex uint32, key, value []byte) error) error {
	for _, chunk := range staging.bufferedChunks {
		fields, err := keys.SplitTuple(nil, chunk.Pairs)
		for position := 0; position+1 < len(fields) && err == nil; position += 2 {
			err = visit(chunk.PhysicalSpanIndex, fields[position], fields[position+1])
		}
		if err != nil {
			return err
		}
	}
	staging.bufferedChunks = nil
	return nil
}

func (staging *snapshotStaging) importSegment() (err error) {
	if len(staging.pendingSegments) == 0 {
		return errors.New("snapshot has more files than segments")
	}
	segment := staging.pendingSegments[0]
	// The exported file includes the patches.
	staging.pendingSegments, segment.File, segment.PatchFile = staging.pendingSegments[1:], nil, nil
	if len(staging.segmentData) > 0 {
		segment.File, err = staging.manager.config.StateMachine.ImportSegment(staging.segmentData)
	}
	staging.segmentData = nil
	pinned := &pb.RangeState{Segments: []*pb.Segment{segment}}
	staging.manager.pins.pinState(pinned)
	staging.pinnedStates = append(staging.pinnedStates, pinned)
	return err
}

func (staging *snapshotStaging) createTable(category vfs.DiskWriteCategory) (*sstable.Writer, error) {
	config := staging.manager.config
	path := config.FS.PathJoin(config.ScratchDirectory, fmt.Sprintf("%016x.sst", config.Runtime.Uint64()))
	file, err := config.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	staging.tablePaths = append(staging.tablePaths, path)
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), config.PebbleOptions.MakeWriterOptions(0, config.DB.TableFormat())), nil
}

// finishBody checks that nothing is missing and syncs the tables.
func (staging *snapshotStaging) finishBody() error {
	if len(staging.pendingSegments) > 0 {
		return fmt.Errorf("snapshot lacks the files of %d segments", len(staging.pendingSegments))
	}
	return staging.closeWriters()
}

func (staging *snapshotStaging) closeWriters() (err error) {
	for _, writer := range staging.writers {
		err = errors.Join(err, writer.Close())
	}
	staging.writers = nil
	return err
}

// checkReserve returns ERROR_CODE_DISK_FULL if commit, which must not fail, would leave less than MinReserveBytes.
func (staging *snapshotStaging) checkReserve() *pb.Error {
	config, requiredBytes := staging.manager.config, uint64(MinReserveBytes)
	for _, chunk := range staging.bufferedChunks {
		requiredBytes += uint64(len(chunk.Pairs))
	}
	if usage, err := config.FS.GetDiskUsage(config.ScratchDirectory); err == nil && usage.AvailBytes < requiredBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "store_id=%d: available_bytes=%d (expected >= %d)", config.StoreID, usage.AvailBytes, requiredBytes)
	}
	return nil
}

// commit atomically clears the snapshot's span and writes the pairs and the records.
func (staging *snapshotStaging) commit(ctx context.Context) error {
	if len(staging.tablePaths) > 0 {
		return staging.ingestTables(ctx)
	}
	batch := staging.manager.config.DB.NewBatch()
	defer func() { _ = batch.Close() }()
	err := errors.Join(
		staging.manager.storage.clearSpanInBatch(batch, staging.state.Range.Span),
		staging.drainPairs(func(_ uint32, key, value []byte) error { return batch.Set(key, value, nil) }),
		staging.records.replayInOrder(func(key, value []byte) error { return batch.Set(key, value, nil) }, func(key []byte) error { return batch.Delete(key, nil) }),
	)
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (staging *snapshotStaging) ingestTables(ctx context.Context) error {
	manager := staging.manager
	writeTable := func(fill func(*sstable.Writer) error) error {
		writer, err := staging.createTable(vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(fill(writer), writer.Close())
	}
	err := writeTable(func(writer *sstable.Writer) error { return staging.records.replayInOrder(writer.Set, writer.Delete) })
	if err != nil {
		return err
	}
	return manager.config.WAL.RunIngest(staging.state.Range.RangeId, func(key, value []byte) error {
		if err := writeTable(func(writer *sstable.Writer) error { return writer.Set(key, value) }); err != nil {
			return err
		}
		return manager.config.DB.Ingest(ctx, staging.tablePaths)
	})
}

// release removes what an ingest has not consumed, and unpins the imported files.
func (staging *snapshotStaging) release() {
	_ = staging.closeWriters()
	for _, path := range staging.tablePaths {
		_ = staging.manager.config.FS.Remove(path)
	}
	for _, pinned := range staging.pinnedStates {
		staging.manager.pins.unpinState(pinned)
	}
}
