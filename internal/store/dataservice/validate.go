package dataservice

import (
	"errors"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

const (
	// maxCommandBytes limits one Raft entry. It is above the largest row with its keys.
	maxCommandBytes = 32 << 20
	maxFieldCount   = packedrow.MaxFieldCount
	// maxSampleRowCount and maxSampleBytes limit one SampleRows response.
	maxSampleRowCount = 4 << 20
	maxSampleBytes    = 48 << 20
)

var errMissingHeader = makeInvalidRequestError("header is not set")

func makeInvalidRequestError(format string, arguments ...any) error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, format, arguments...)
}

func validateKeys(requestKeys ...[]byte) error {
	for _, key := range requestKeys {
		if len(key) < keys.PrefixLength || len(key) > keys.MaxKeyBytes {
			return makeInvalidRequestError("key length=%d (expected %d to %d)", len(key), keys.PrefixLength, keys.MaxKeyBytes)
		}
	}
	return nil
}

func validateTransaction(primaryKey []byte, startTimestamp uint64) error {
	if startTimestamp == 0 {
		return makeInvalidRequestError("start_timestamp=0 (expected > 0)")
	}
	return validateKeys(primaryKey)
}

func validateCommandSize(sizeBytes int) error {
	if sizeBytes > maxCommandBytes {
		return makeInvalidRequestError("request size_bytes=%d (expected <= %d)", sizeBytes, maxCommandBytes)
	}
	return nil
}

func validatePrewrite(request *pb.PrewriteRequest) error {
	var buffer [16][]byte
	for _, mutation := range request.Mutations {
		if err := validateKeys(mutation.Key); err != nil {
			return err
		}
		if mutation.Operation < pb.Operation_OPERATION_PUT || mutation.Operation > pb.Operation_OPERATION_PATCH {
			return makeInvalidRequestError("key=%x: unknown operation=%d", mutation.Key, mutation.Operation)
		}
		if len(mutation.Value) > keys.MaxRestoredValueBytes {
			return makeInvalidRequestError("key=%x: value length=%d (expected <= %d)", mutation.Key, len(mutation.Value), keys.MaxRestoredValueBytes)
		}
		if formerKey := mutation.Origin.GetFormerKey(); len(formerKey) > 0 {
			if err := validateKeys(formerKey); err != nil {
				return err
			}
		}
		var err error
		if mutation.Operation == pb.Operation_OPERATION_PATCH {
			err = packedrow.ValidatePatch(mutation.Value)
		} else {
			_, err = keys.SplitTuple(buffer[:0], mutation.Value)
		}
		if err != nil {
			return makeInvalidRequestError("key=%x: %v", mutation.Key, err)
		}
	}
	if marking := request.PrefixMarking; marking != nil {
		if marking.SerialTimestamp == 0 || marking.CommitTimestamp < marking.SerialTimestamp || request.CommitTimestamp != 0 || request.RedoneOutcome != nil {
			return makeInvalidRequestError("prefix_marking has serial_timestamp=%d (expected 1 to %d, in a request that commits nothing)", marking.SerialTimestamp, marking.CommitTimestamp)
		}
		return validateCommandSize(request.SizeVT())
	}
	if request.ShareTimestamp != 0 {
		if request.StartTimestamp == 0 || request.ShareTimestamp < request.StartTimestamp || request.CommitTimestamp != 0 || request.RedoneOutcome != nil {
			return makeInvalidRequestError("share_timestamp=%d (expected >= start_timestamp=%d > 0, in a request that commits nothing)", request.ShareTimestamp, request.StartTimestamp)
		}
		return validateCommandSize(request.SizeVT())
	}
	if request.CommitTimestamp != 0 && request.CommitTimestamp < request.StartTimestamp {
		return makeInvalidRequestError("commit_timestamp=%d (expected 0 or >= start_timestamp=%d)", request.CommitTimestamp, request.StartTimestamp)
	}
	if count := len(request.SecondaryOperations); count != 0 && count != len(request.SecondaryKeys) {
		return makeInvalidRequestError("secondary_operations length=%d (expected 0 or %d)", count, len(request.SecondaryKeys))
	}
	if outcome := request.RedoneOutcome; outcome != nil && (len(request.Mutations) != 1 || outcome.CommitTimestamp < request.StartTimestamp) {
		return makeInvalidRequestError("a redo has mutation count=%d (expected 1) and commit_timestamp=%d (expected >= %d)", len(request.Mutations), outcome.CommitTimestamp, request.StartTimestamp)
	}
	return errors.Join(validateTransaction(request.PrimaryKey, request.StartTimestamp), validateKeys(request.SecondaryKeys...), validateCommandSize(request.SizeVT()))
}

// validateResolve accepts an unset primary_key.
func validateResolve(request *pb.ResolveRequest) error {
	if request.CommitTimestamp != 0 && request.CommitTimestamp < request.StartTimestamp {
		return makeInvalidRequestError("commit_timestamp=%d (expected 0 or >= start_timestamp=%d)", request.CommitTimestamp, request.StartTimestamp)
	}
	return errors.Join(validateKeys(request.Keys...), validateCommandSize(request.SizeVT()))
}

func validateFieldIndexes(fieldIndexes []uint32) error {
	if len(fieldIndexes) > maxFieldCount {
		return makeInvalidRequestError("field count=%d (expected <= %d)", len(fieldIndexes), maxFieldCount)
	}
	return nil
}

func validateIngest(ingest *pb.RangeIngest, claim *pb.Claim) error {
	segment := ingest.Segment
	switch {
	case ingest.Header == nil:
		return errMissingHeader
	case segment.GetSpan().IsEmpty():
		return makeInvalidRequestError("segment span=%s is empty", segment.GetSpan().FormatHex())
	case segment.FencingToken != claim.FencingToken:
		return makeInvalidRequestError("segment fencing_token=%d (expected the claim's %d)", segment.FencingToken, claim.FencingToken)
	case segment.PatchFile != nil:
		return makeInvalidRequestError("segment patch_file is set (expected none in an ingest)")
	case segment.File != nil:
		return files.CheckReference(segment.File).AsError()
	default:
		return nil
	}
}

// getFileJobID returns the files.ID.JobID of a file.
func getFileJobID(kind pb.FileKind, jobID uint64) (uint64, error) {
	switch {
	case kind == pb.FileKind_FILE_KIND_SEGMENT:
		return 0, nil
	case kind == pb.FileKind_FILE_KIND_RUN && jobID != 0:
		return jobID, nil
	default:
		return 0, makeInvalidRequestError("kind=%s with job_id=%d (expected a segment, or a run with job_id > 0)", kind, jobID)
	}
}
