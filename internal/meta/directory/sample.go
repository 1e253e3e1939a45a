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
	var candidates []record
	var buffer entryBuffer
	var rowCounts []float64
	var totalRowCount float64
	holeCount, nextKey := 0, span.StartKey
	for encoded := range snapshot.records.iterateForward(span.StartKey, span.EndKey) {
		entry := buffer.decodeRecord(encoded, snapshot.baseTime)
		if bytes.Compare(entry.GetRange().Span.StartKey, nextKey) > 0 {
			holeCount++
		}
		nextKey = entry.GetRange().Span.EndKey
		candidates, rowCounts = append(candidates, encoded), append(rowCounts, float64(entry.Report.RowCount))
		totalRowCount += float64(entry.Report.RowCount)
	}
	if len(candidates) <= limit || holeCount*rangesPerHole > len(candidates) {
		return nil, nil
	}
	minWeight, totalWeight := totalRowCount/float64(len(candidates)*minWeightDivisor)+1, 0.0
	for _, rowCount := range rowCounts {
		totalWeight += max(rowCount, minWeight)
	}
	step := totalWeight / float64(limit)
	distance := step * rand.New(rand.NewPCG(seed, 0)).Float64()
	for index, rowCount := range rowCounts {
		weight := min(max(rowCount, minWeight), step)
		if distance -= weight; distance < 0 {
			distance += step
			reports, scales = append(reports, new(entryBuffer).decodeRecord(candidates[index], snapshot.baseTime).Report), append(scales, step/weight)
		}
	}
	return reports, scales
}
