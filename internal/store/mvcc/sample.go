package mvcc

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const (
	// A sample takes about sampleRowsPerBlock rows from each block that it reads, and more if it
	// would otherwise read over 1/sampleBlockDivisor of a file's blocks.
	sampleRowsPerBlock  = 8
	sampleBlockDivisor  = 16
	minSampleBlockLimit = 4
	// A sparse sample of delta takes deltaClusterRowCount adjacent rows at a time, which share Pebble's blocks.
	deltaClusterRowCount = 4
	// Fewer than minClusteredRowCount rows are always sampled independently.
	minClusteredRowCount = 256

	rankPropertyName = "rangefill.sample_rank"
	rankCount        = 1 << 28
)

// Sampler accumulates a sample of projected rows.
type Sampler struct {
	Rows         block.Rows
	FieldIndexes []uint32
	Random       *rand.Rand
	// OnRow is called after each row is added, and may reset Rows.
	OnRow func()
}

// drawCount rounds expectedCount up or down at random, without bias.
func (sampler *Sampler) drawCount(expectedCount float64) int {
	return int(expectedCount + sampler.Random.Float64())
}

// spanSampler draws the keys of one span from the layer that added them, and reads their newest rows.
type spanSampler struct {
	*Sampler
	view        View
	probability float64
	// blockCredit is the fraction of a block that the skipped segments have passed on.
	blockCredit float64
	base        segmentCursors
	delta       *keyCursor
	row         packedrow.Row
	fields      [][]byte
}

// SampleSpan adds the newest version of each row of span to the sample with about the given probability.
// Base rows come from evenly spaced blocks.
func (engine *Engine) SampleSpan(view View, span *pb.Span, probability float64, sampler *Sampler) (err error) {
	fields := projection{isPartial: true, fieldIndexes: sampler.FieldIndexes}
	sample := &spanSampler{Sampler: sampler, view: view, probability: probability, base: engine.makeSegmentCursors(fields), row: fields.makeRow()}
	sample.blockCredit = sampler.Random.Float64()
	defer sample.base.close()
	if sample.delta, err = openKeyCursor(view.Reader); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sample.delta.close()) }()
	for _, part := range rangestate.FindSegments(view.State, span) {
		if err := sample.sampleSegment(engine, part, span); err != nil {
			return err
		}
	}
	// Delta may add rows although it deletes as many.
	if view.State.DeltaStatistics.GetVersionCount() == 0 {
		return nil
	}
	return sample.sampleDelta(span)
}

// sampleSegment opens a wide segment only for sampleRowsPerBlock rows, and otherwise passes its share on to the next one.
func (sample *spanSampler) sampleSegment(engine *Engine, part *pb.Segment, span *pb.Span) error {
	size, err := engine.measureSegment(part, span)
	if err != nil {
		return err
	}
	probability := sample.probability
	blockShare := probability * float64(size.RowCount) / sampleRowsPerBlock
	if blockShare < 1 && size.RowCount >= minClusteredRowCount && segment.IsWide(size.RowCount, size.SizeBytes) {
		if sample.blockCredit += blockShare; sample.blockCredit < 1 {
			return nil
		}
		sample.blockCredit, probability = sample.blockCredit-1, probability/blockShare
	}
	sample.base.setSegment(part)
	span = span.Intersect(part.Span)
	return errors.Join(sample.sampleFile(&sample.base.rows, span, probability), sample.sampleFile(&sample.base.patches, span, probability))
}

func (sample *spanSampler) sampleFile(file *fileCursor, span *pb.Span, probability float64) error {
	if isOpen, err := file.openFile(); !isOpen {
		return err
	}
	reader, isPatchFile := file.cursor.GetReader(), file == &sample.base.patches
	first, end := reader.FindBlocks(span)
	rowCount, _ := reader.MeasureBlocks(first, end)
	count := sample.drawCount(probability * float64(rowCount))
	if count == 0 {
		return nil
	}
	blockLimit := max((end-first)/sampleBlockDivisor, minSampleBlockLimit)
	blockCount := min((count+sampleRowsPerBlock-1)/sampleRowsPerBlock, blockLimit, end-first)
	if probability >= 1 {
		blockCount = end - first
	}
	var olderFiles []*fileCursor
	if isPatchFile {
		olderFiles = append(olderFiles, &sample.base.rows)
	}
	for stratum := range blockCount {
		stratumFirst, stratumEnd := first+(end-first)*stratum/blockCount, first+(end-first)*(stratum+1)/blockCount
		stratumRowCount, _ := reader.MeasureBlocks(stratumFirst, stratumEnd)
		drawnRow := sample.Random.Int64N(stratumRowCount)
		blockIndex := stratumFirst + sort.Search(stratumEnd-stratumFirst, func(index int) bool {
			precedingCount, _ := reader.MeasureBlocks(stratumFirst, stratumFirst+index+1)
			return precedingCount > drawnRow
		})
		reader.PrefetchFields(blockIndex, blockIndex+1, sample.FieldIndexes)
		// The lookups of these keys stay within their block, so keys remains valid.
		keys, err := file.cursor.ReadKeys(blockIndex)
		if err != nil {
			return classifyFileError(file.file, err)
		}
		drawCount := min(sample.drawCount(float64(count)*float64(stratumRowCount)/float64(rowCount)), keys.Len())
		offset := sample.Random.IntN(keys.Len())
		for draw := 0; draw < drawCount && err == nil; draw++ {
			if key := keys.At((draw*keys.Len() + offset) / drawCount); span.ContainsKey(key) {
				err = sample.addRow(key, olderFiles...)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sampleDelta draws the keys with the lowest ranks, and their successors. Pebble skips the blocks that have none.
func (sample *spanSampler) sampleDelta(span *pb.Span) error {
	clusterRowCount := 1
	if sample.probability*deltaClusterRowCount*sampleBlockDivisor < 1 && sample.view.State.DeltaStatistics.GetRowCountChange() >= minClusteredRowCount {
		clusterRowCount = deltaClusterRowCount
	}
	cluster, err := openIterator(sample.view.Reader, versionPrefix, span)
	if err != nil {
		return err
	}
	endRank, bounds := uint64(sample.probability*rankCount/float64(clusterRowCount)), makePhysicalSpan(versionPrefix, span)
	iterator, err := sample.view.Reader.NewIter(&pebble.IterOptions{
		LowerBound: bounds.Start, UpperBound: bounds.End,
		PointKeyFilters: []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(rankPropertyName, 0, endRank, nil)},
	})
	if err != nil {
		return errors.Join(err, cluster.Close())
	}
	// A skipped block may hold the deletion of a visited record. cluster skips no block.
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.NextPrefix() {
		prefix := trimTimestamp(iterator.Key())
		if computeRank(iterator.Key()) >= endRank || !cluster.SeekGE(prefix) || !bytes.HasPrefix(cluster.Key(), prefix) {
			continue
		}
		for count := 0; count < clusterRowCount && err == nil && (count == 0 || cluster.NextPrefix()); count++ {
			key := appendLogicalKey(nil, cluster.Key())
			sample.base.setSegment(rangestate.FindSegment(sample.view.State, key))
			err = sample.addRow(key, &sample.base.patches, &sample.base.rows)
		}
	}
	return errors.Join(err, iterator.Close(), cluster.Close())
}

// addRow adds the row of key, unless it is deleted or olderFiles have it, from which it is drawn instead.
func (sample *spanSampler) addRow(key []byte, olderFiles ...*fileCursor) (err error) {
	row := &sample.row
	row.Reset()
	for _, file := range olderFiles {
		if err := file.mergeKey(row, key); err != nil || row.Kind == packedrow.Whole {
			return err
		}
	}
	if row.Reset(); sample.view.State.DeltaStatistics.GetVersionCount() > 0 {
		sample.delta.seek(key, math.MaxUint64)
	}
	if err := sample.base.resolveKey(row, sample.delta, rangestate.FindSegment(sample.view.State, key), key); err != nil || row.Kind != packedrow.Whole {
		return err
	}
	sample.fields = appendProjectedRow(&sample.Rows, sample.fields, key, row, sample.FieldIndexes)
	sample.OnRow()
	return nil
}

// computeRank returns a hash below rankCount that all records of a key share.
func computeRank(physicalKey []byte) uint64 { return xxh3.Hash(trimTimestamp(physicalKey)) % rankCount }

// rankMapper records the ranks of each block's keys in the index of a Pebble table.
type rankMapper struct{}

func newRankCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(rankPropertyName, rankMapper{}, nil)
}

// MapPointKey implements sstable.IntervalMapper.
func (rankMapper) MapPointKey(key sstable.InternalKey, _ []byte) (ranks sstable.BlockInterval, err error) {
	if splitSuffix(key.UserKey) < len(key.UserKey) {
		ranks.Lower = computeRank(key.UserKey)
		ranks.Upper = ranks.Lower + 1
	}
	return ranks, nil
}

// MapRangeKeys implements sstable.IntervalMapper.
func (rankMapper) MapRangeKeys(sstable.Span) (ranks sstable.BlockInterval, err error) {
	return ranks, nil
}
