package csvinput

import (
	"errors"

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
		merged.MaxRowBytes = max(merged.MaxRowBytes, findings.GetMaxRowBytes())
	}
	merged.Evidence = evidence.encodeValues()
	return merged
}

// CheckFindings takes the findings of all rows. It rejects the first bad record, or else the first ambiguous value.
func (input *Input) CheckFindings(findings *pb.ImportFindings) error {
	if findings.GetError() != "" {
		return errors.New(findings.Error)
	}
	var evidence formatEvidence
	evidence.mergeStored(findings.GetEvidence())
	return input.checkEvidence(&evidence)
}
