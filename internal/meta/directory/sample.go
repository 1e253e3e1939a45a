package directory

import (
	"bytes"
	"math/rand/v2"

	"rangefill/internal/rpc/pb"
)

const (
	// MaxSampleLength limits the ranges that one SampleRanges returns.
	MaxSampleLength = 32 << 10
	// Splits and merges leave brief holes. More than one per rangesPerHole shows an incomplete directory.
	rangesPerHole = 64
	// Row counts may be out of date, so every range weighs at least the mean divided by minWeightDivisor.
	minWeightDivisor = 8
)

// SampleRanges draws at most limit of the ranges that overlap span, evenly spaced by row count, and
// returns them in key order. scales[i] is the inverse of the probability of drawing reports[i], so a
// sum weighted by scales is unbiased even if the row counts are wrong. It returns nothing if span
// has at most limit ranges, or many holes.
func (snapshot Snapshot) SampleRanges(span *pb.Span, limit int, seed uint64) (reports []*pb.RangeReport, scales []float64) {
	if limit = min(limit, MaxSampleLength); limit <= 0 || span.IsEmpty() {
		return nil, nil
	}
	var rowCounts []float32
	var totalRowCount float64
	holeCount, nextKey := 0, span.StartKey
	for encoded := range snapshot.records.iterateForward(span.StartKey, span.EndKey) {
		if bytes.Compare(encoded.getStartKey(), nextKey) > 0 {
			holeCount++
		}
		rowCount := float32(encoded.getRowCount())
		nextKey, rowCounts, totalRowCount = encoded.getEndKey(), append(rowCounts, rowCount), totalRowCount+float64(rowCount)
	}
	if len(rowCounts) <= limit || holeCount*rangesPerHole > len(rowCounts) {
		return nil, nil
	}
	minWeight, totalWeight := totalRowCount/float64(len(rowCounts)*minWeightDivisor)+1, 0.0
	for _, rowCount := range rowCounts {
		totalWeight += max(float64(rowCount), minWeight)
	}
	step := totalWeight / float64(limit)
	distance := step * rand.New(rand.NewPCG(seed, 0)).Float64()
	for encoded := range snapshot.records.iterateForward(span.StartKey, span.EndKey) {
		weight := min(max(float64(rowCounts[0]), minWeight), step)
		if distance, rowCounts = distance-weight, rowCounts[1:]; distance < 0 {
			distance += step
			reports, scales = append(reports, new(entryBuffer).decodeRecord(encoded, snapshot.baseTime).Report), append(scales, step/weight)
		}
	}
	return reports, scales
}
