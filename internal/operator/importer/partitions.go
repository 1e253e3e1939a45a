package importer

import (
	"bytes"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/rpc/pb"
)

// maxPartitionBytes limits the memory for sorting one partition, which becomes one range.
const maxPartitionBytes = 64 << 20

func (input *sortedInput) getPartitionBytes() int {
	return min(input.getWorkerBytes(), maxPartitionBytes)
}

// getUniquePrefix returns the part of a key that no other key may start with.
func (stream *stream) getUniquePrefix(key []byte) []byte {
	if stream.encoder != nil && stream.encoder.Descriptor.IsUnique {
		if prefix, hasNull := stream.encoder.GetUniquePrefix(key); !hasNull {
			return prefix
		}
	}
	return key
}

// planPartitions returns boundaries about partitionBytes apart. None separates two duplicates.
func (stream *stream) planPartitions(partitionBytes int) (splitSuffixes [][]byte) {
	var blocks []runBlock
	for _, run := range stream.runs {
		blocks = append(blocks, run.blocks...)
	}
	slices.SortFunc(blocks, func(left, right runBlock) int { return bytes.Compare(left.firstKey, right.firstKey) })
	sizeBytes := 0
	var lastSuffix []byte
	for _, current := range blocks {
		if sizeBytes >= partitionBytes {
			if suffix := stream.getUniquePrefix(current.firstKey)[keys.PrefixLength:]; bytes.Compare(suffix, lastSuffix) > 0 {
				splitSuffixes, lastSuffix, sizeBytes = append(splitSuffixes, suffix), suffix, 0
			}
		}
		sizeBytes += current.memoryBytes
	}
	return splitSuffixes
}

// partitionReader holds the buffers for reading one partition at a time.
type partitionReader struct {
	sorter  sortrun.Sorter
	encoded []byte
	records block.Vector
	// hasLargeBuffers is set once it has read a record of largeRecordBytes.
	hasLargeBuffers bool
}

// loadRun adds the run's records within span to the sorter.
func (reader *partitionReader) loadRun(source run, span *pb.Span) error {
	findBlock := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(source.blocks, key, func(candidate runBlock, key []byte) int { return bytes.Compare(candidate.firstKey, key) })
		return index
	}
	for _, current := range source.blocks[max(findBlock(span.StartKey)-1, 0):findBlock(span.EndKey)] {
		if current.isSingleRecord && !span.ContainsKey(current.firstKey) {
			continue
		}
		reader.hasLargeBuffers = reader.hasLargeBuffers || current.memoryBytes >= largeRecordBytes
		reader.encoded = slices.Grow(reader.encoded[:0], current.length)[:current.length]
		if _, err := source.file.ReadAt(reader.encoded, current.offset); err != nil {
			return err
		}
		if err := block.DecodeKeys(&reader.records, reader.encoded); err != nil {
			return err
		}
		first, _ := reader.records.Search(span.StartKey)
		end, _ := reader.records.Search(span.EndKey)
		if first < end {
			reader.sorter.GetKeys().AppendRange(&reader.records, first, end)
		}
	}
	return nil
}

// visitPartition calls visit with the partition's keys in order, moved to keyspaceID, and with the
// fields of each row. It fails on a duplicate.
func (input *sortedInput) visitPartition(stream *stream, splitSuffixes [][]byte, partitionIndex int, keyspaceID uint32,
	visit func(key []byte, fields [][]byte) error,
) (err error) {
	reader, isReused := input.partitionReaders.Get().(*partitionReader)
	if !isReused {
		reader = new(partitionReader)
	}
	defer input.releaseReader(reader)
	defer reader.sorter.Reset()
	span := bulkload.MakePartitionSpan(stream.keyspaceID, splitSuffixes, partitionIndex)
	for _, source := range stream.runs {
		if err := reader.loadRun(source, span); err != nil {
			return fmt.Errorf("read a temporary file: %w", err)
		}
	}
	checkKey := input.newDuplicateCheck(stream)
	var movedKey []byte
	var fields [][]byte
	reader.sorter.VisitSorted(func(records *block.Vector) {
		for index := 0; index < records.Len() && err == nil; index++ {
			key, tuple, position := splitRecord(records.At(index))
			if err = checkKey(key, position); err != nil {
				return
			}
			movedKey = append(keys.AppendPrefix(movedKey[:0], keyspaceID), key[keys.PrefixLength:]...)
			if fields, err = keys.SplitTuple(fields[:0], tuple); err == nil {
				err = visit(movedKey, fields)
			}
		}
		input.options.Progress.WrittenKeyCount.Add(int64(records.Len()))
	})
	return err
}

// newDuplicateCheck returns a function that takes the keys of stream in order, and fails on a duplicate.
func (input *sortedInput) newDuplicateCheck(stream *stream) func(key []byte, position uint64) error {
	var previousKey []byte
	var previousPosition uint64
	return func(key []byte, position uint64) error {
		if bytes.HasPrefix(previousKey, stream.getUniquePrefix(key)) {
			return input.makeDuplicateError(stream, key, min(position, previousPosition), max(position, previousPosition))
		}
		previousKey, previousPosition = append(previousKey[:0], key...), position
		return nil
	}
}

func (input *sortedInput) makeDuplicateError(stream *stream, key []byte, firstPosition, secondPosition uint64) error {
	description := "duplicate primary key " + input.codec.FormatRowKey(key)
	if stream.encoder != nil {
		description = stream.encoder.FormatDuplicate(key)
	}
	firstPath, firstLine := input.locatePosition(firstPosition)
	path, line := input.locatePosition(secondPosition)
	return &InputError{Path: path, Line: line, Err: fmt.Errorf("%s, also in %s, line %d", description, firstPath, firstLine)}
}
