package sizing

import (
	"bytes"
	"context"
	"math"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

const (
	thinningFactor         = 4
	minExtrapolationFactor = 0.4
	maxShortRecordBytes    = 1 << 10
	// Sizes are measured on trialRunCount real runs, each from at most maxTrialRunBytes of the table.
	trialRunCount    = 3
	maxTrialRunBytes = 128 << 20
	maxTrialKeyBytes = 8 << 20
	// A value is frequent if a run is expected to have it this often.
	minFrequentCountPerRun = 128
	// A run is clustered if the index has at most this many times its entries within its span.
	maxClusteredDensityRatio = 4
)

// measureTrialRuns refines the sizes of the runs and the indexes. It encodes a few runs as a scan would,
// because adjacent rows compress better than a sample of the whole table.
func (layout *Layout) measureTrialRuns(ctx context.Context, client *kvclient.Client, table *pb.Table, indexes []*pb.Index, runRowCount uint64) error {
	encoder, err := entries.NewEncoder(ctx, table, indexes)
	if err != nil {
		return err
	}
	tableRowCount, tableSpan := layout.Plan.EstimatedRowCount, keys.MakeKeyspaceSpan(table.KeyspaceId)
	options := kvclient.ScanOptions{
		FieldIndexes: encoder.GetFieldIndexes(),
		RowLimit:     max(min(runRowCount, maxTrialRunBytes/(layout.sourceBytes/max(tableRowCount, 1)+1)), 1),
	}
	startKeys := append([][]byte{tableSpan.StartKey}, layout.ScanKeys...)
	builders := make([]sortrun.RunBuilder, len(indexes))
	frequent := make([]*frequentValues, len(indexes))
	for position := range indexes {
		frequent[position] = findFrequentValues(encoder.GetIndexEncoder(position), layout.Sample.Records[position], options.RowLimit)
		builders[position].OnSorted = frequent[position].addTrialEntries
	}
	var merger sortrun.Merger
	var rows block.Rows
	var rowCount, sizeBytes uint64
	getKeys := func(position int) *block.Vector { return builders[position].GetKeys() }
	addChunk := func(chunk *pb.ScanChunk) error {
		for _, rowBlock := range chunk.Blocks {
			err := appendEntriesByIndex(ctx, encoder, getKeys, &rows, rowBlock, func(batch *block.Rows) (isFull bool) {
				rowCount += uint64(batch.Len())
				memoryBytes := 0
				for position := range builders {
					builders[position].SortFullBatch()
					memoryBytes += builders[position].GetMemoryBytes()
				}
				return uint64(memoryBytes) >= layout.Plan.ScanSlotBytes
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	for trial, trialCount := 0, min(trialRunCount, len(startKeys)); trial < trialCount; trial++ {
		options.Span = &pb.Span{StartKey: startKeys[(2*trial+1)*len(startKeys)/(2*trialCount)], EndKey: tableSpan.EndKey}
		if options.Timestamp, err = client.GetTimestamp(ctx); err != nil {
			return err
		}
		if _, err := client.ScanBlocks(ctx, options, addChunk); err != nil {
			return err
		}
		for position, suffixes := range layout.PartitionSuffixes {
			var boundaries [][]byte
			for _, suffix := range suffixes {
				boundaries = append(boundaries, append(keys.AppendPrefix(nil, indexes[position].KeyspaceId), suffix...))
			}
			run, _ := builders[position].EncodeRun(nil, boundaries, &merger)
			sizeBytes += uint64(len(run))
			builders[position].Reset()
			frequent[position].finishTrial()
		}
	}
	layout.runBytes, layout.indexBytes = uint64(float64(sizeBytes)/float64(max(rowCount, 1))*float64(tableRowCount)), 0
	for _, values := range frequent {
		layout.indexBytes += values.predictIndexBytes(tableRowCount)
	}
	return nil
}

// frequentValues predicts the size of an index in two parts. The entries of a frequent value, such as
// NULL or a status, are adjacent rows in the index as in a run. Only the others follow compressionModel,
// unless they ascend or descend with the primary key, in which case a run is nearly a section of the index.
type frequentValues struct {
	encoder  *rowcodec.IndexEncoder
	prefixes map[string]bool
	sample   *block.Vector
	// rare holds the sampled entries of other values, and trial the frequent ones of the current run.
	rare, trial                 block.Vector
	trialBytes, trialEntryCount float64
	// rareTrial holds the first other entries of the current run.
	rareTrial block.Vector
	// These are sums over the values of rareTrial. spannedSampleCount counts the entries of rare within their spans.
	rareTrialBytes, rareTrialEntryCount, spannedSampleCount float64
}

func findFrequentValues(encoder *rowcodec.IndexEncoder, sample *block.Vector, runRowCount uint64) *frequentValues {
	values := &frequentValues{encoder: encoder, prefixes: map[string]bool{}, sample: sample}
	for from, to := 0, 0; from < sample.Len(); from = to {
		prefix, _ := encoder.GetUniquePrefix(sample.At(from))
		for to < sample.Len() && bytes.HasPrefix(sample.At(to), prefix) {
			to++
		}
		if to-from > 1 && uint64(to-from)*runRowCount >= minFrequentCountPerRun*uint64(sample.Len()) {
			values.prefixes[string(prefix)] = true
		} else {
			values.rare.AppendRange(sample, from, to)
		}
	}
	return values
}

func (values *frequentValues) addTrialEntries(sorted *block.Vector) {
	for index := range sorted.Len() {
		if prefix, _ := values.encoder.GetUniquePrefix(sorted.At(index)); values.prefixes[string(prefix)] {
			if values.trial.Len() > 0 && !bytes.HasPrefix(values.trial.At(0), prefix) || values.trial.GetSizeBytes() >= maxTrialKeyBytes {
				values.finishValue()
			}
			values.trial.Append(sorted.At(index))
		} else if values.rareTrial.GetSizeBytes() < maxTrialKeyBytes {
			values.rareTrial.Append(sorted.At(index))
		}
	}
}

// finishValue encodes one frequent value alone, because few blocks of the index mix it with others.
func (values *frequentValues) finishValue() {
	if values.trial.Len() > 1 {
		var first block.Vector
		first.Append(values.trial.At(0))
		values.trialBytes += measureEncodedBytes(&values.trial)*float64(values.trial.Len()) - measureEncodedBytes(&first)
		values.trialEntryCount += float64(values.trial.Len() - 1)
	}
	values.trial.Reset()
}

func (values *frequentValues) finishTrial() {
	values.finishValue()
	if trial := &values.rareTrial; trial.Len() > 0 {
		first, _ := values.rare.Search(trial.At(0))
		last, _ := values.rare.Search(trial.At(trial.Len() - 1))
		values.spannedSampleCount += float64(last - first)
		values.rareTrialBytes += measureEncodedBytes(trial) * float64(trial.Len())
		values.rareTrialEntryCount += float64(trial.Len())
		trial.Reset()
	}
}

func (values *frequentValues) predictIndexBytes(rowCount uint64) uint64 {
	rowsPerSampledRow, rare := float64(rowCount)/float64(max(values.sample.Len(), 1)), &values.rare
	if values.trialEntryCount == 0 {
		rare = values.sample
	}
	rareCount := rowsPerSampledRow * float64(rare.Len())
	bytesPerRareEntry := newCompressionModel(rare).predictBytesPerEntry(uint64(rareCount))
	if rowsPerSampledRow*values.spannedSampleCount < maxClusteredDensityRatio*values.rareTrialEntryCount {
		bytesPerRareEntry = values.rareTrialBytes / values.rareTrialEntryCount
	}
	return uint64(rareCount*bytesPerRareEntry + (float64(rowCount)-rareCount)*values.trialBytes/max(values.trialEntryCount, 1))
}

// appendEntriesByIndex decodes a block into rows, and adds each index's entries to its vector. It returns
// kvclient.ErrStopScan once finishBatch reports that the vectors are full.
func appendEntriesByIndex(ctx context.Context, encoder RecordEncoder, getKeys func(position int) *block.Vector, rows *block.Rows, rowBlock *pb.RowBlock,
	finishBatch func(batch *block.Rows) (isFull bool),
) error {
	if err := entries.DecodeRowBlock(rows, rowBlock); err != nil {
		return err
	}
	for batch := range encoder.SplitRows(rows) {
		for position := range encoder.GetIndexCount() {
			// A sampled row may be an old version, so only the scan decides that an entry is invalid.
			_ = encoder.AppendIndexEntries(position, getKeys(position), batch)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if finishBatch(batch) {
			return kvclient.ErrStopScan
		}
	}
	return nil
}

// compressionModel predicts the encoded bytes per entry of a sorted file from a sample of its entries.
//
// Neighbors in a sample share shorter prefixes than in the file, and so compress less. The model
// measures how much a denser sample saves, and extrapolates geometrically.
type compressionModel struct {
	sampleCount int
	sampleBytes float64
	// densityFactor multiplies the bytes per entry each time the density grows by thinningFactor.
	densityFactor float64
}

func newCompressionModel(sorted *block.Vector) compressionModel {
	model := compressionModel{sampleCount: sorted.Len(), sampleBytes: measureEncodedBytes(sorted), densityFactor: 1}
	if sorted.Len() >= firstSampleRowCount/2 {
		var thinned block.Vector
		for index := 0; index < sorted.Len(); index += thinningFactor {
			thinned.Append(sorted.At(index))
		}
		model.densityFactor = min(model.sampleBytes/measureEncodedBytes(&thinned), 1)
	}
	return model
}

func measureEncodedBytes(sorted *block.Vector) float64 {
	var writer segment.Writer
	if sorted.Len() == 0 || writer.AddKeys(sorted) != nil {
		return 0
	}
	return float64(len(writer.Finish())) / float64(sorted.Len())
}

// newCompressionModel also serves records with a payload. A segment's index repeats the first and the last key of each
// block but no payload, so long records are measured as a run, which has no index.
func (sample *Sample) newCompressionModel(sorted *block.Vector) compressionModel {
	if sample.GetKey == nil || sorted.GetSizeBytes() <= maxShortRecordBytes*sorted.Len() {
		return newCompressionModel(sorted)
	}
	var builder sortrun.RunBuilder
	builder.GetKeys().AppendRange(sorted, 0, sorted.Len())
	run, _ := builder.EncodeRun(nil, nil, new(sortrun.Merger))
	return compressionModel{sampleCount: sorted.Len(), sampleBytes: float64(len(run)) / float64(sorted.Len()), densityFactor: 1}
}

func (model compressionModel) predictBytesPerEntry(entryCount uint64) float64 {
	densityRatio := max(float64(entryCount)/float64(max(model.sampleCount, 1)), 1)
	return model.sampleBytes * max(math.Pow(model.densityFactor, math.Log(densityRatio)/math.Log(thinningFactor)), minExtrapolationFactor)
}
