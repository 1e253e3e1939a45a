package csvinput

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
)

// MergeFindings returns the findings of the rows of both. Either may be nil.
func MergeFindings(left, right *pb.ImportFindings) *pb.ImportFindings {
	var evidence formatEvidence
	merged := &pb.ImportFindings{}
	for _, findings := range []*pb.ImportFindings{left, right} {
		if findings.GetError() != "" && (merged.Error == "" || findings.ErrorLocation < merged.ErrorLocation) {
			merged.Error, merged.ErrorLocation = findings.Error, findings.ErrorLocation
		}
		evidence.mergeStored(findings.GetEvidence())
		merged.NextAutoIncrement = max(merged.NextAutoIncrement, findings.GetNextAutoIncrement())
		merged.HeaderlessLocation = selectFirstLocation(merged.HeaderlessLocation, findings.GetHeaderlessLocation())
		merged.ReorderedHeaderLocation = selectFirstLocation(merged.ReorderedHeaderLocation, findings.GetReorderedHeaderLocation())
		merged.MaxRowBytes = max(merged.MaxRowBytes, findings.GetMaxRowBytes())
	}
	merged.Evidence = evidence.encodeValues()
	return merged
}

// selectFirstLocation ignores a location of 0.
func selectFirstLocation(left, right uint64) uint64 {
	return min(cmp.Or(left, right), cmp.Or(right, left))
}

// recordLayout notes how the current file assigns its fields to columns.
func (reader *Reader) recordLayout() {
	layout := reader.layout
	location := makeLocation(layout.firstRow.FileIndex, max(int(layout.firstRow.LineCount), 1))
	if tableOrder, _ := listVisibleColumns(reader.input.codec.Descriptor); layout.header == nil {
		reader.headerlessLocation = selectFirstLocation(reader.headerlessLocation, location)
	} else if !slices.Equal(layout.columnIndexes[:layout.requiredFieldCount], tableOrder) {
		reader.reorderedHeaderLocation = selectFirstLocation(reader.reorderedHeaderLocation, location)
	}
}

// CheckFindings takes the findings of all rows. It rejects the first bad record, or else the first ambiguous value.
func (input *Input) CheckFindings(findings *pb.ImportFindings) error {
	if findings.GetError() != "" {
		return errors.New(findings.Error)
	}
	if findings.GetHeaderlessLocation() != 0 && findings.GetReorderedHeaderLocation() != 0 {
		path, _ := input.splitLocation(findings.HeaderlessLocation)
		headerPath, headerLine := input.splitLocation(findings.ReorderedHeaderLocation)
		return &InputError{Path: path, Err: fmt.Errorf(
			"the file has no header, and its fields may follow the table's columns or the header in %s, line %d; give each file a header", headerPath, headerLine)}
	}
	var evidence formatEvidence
	evidence.mergeStored(findings.GetEvidence())
	return input.checkEvidence(&evidence)
}
