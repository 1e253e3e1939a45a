package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// One error per guarantee. Check wraps them with the offending requests.
var (
	ErrNotLinearizable      = errors.New("single-row history is not linearizable")
	ErrSnapshotIsolation    = errors.New("snapshot isolation is violated")
	ErrLostWrite            = errors.New("acknowledged write is lost")
	ErrFailedWriteIsVisible = errors.New("write that reported an error is visible")
	ErrUnwrittenVersion     = errors.New("read returned a version that nobody wrote")
	ErrQueryMismatch        = errors.New("hinted and unhinted queries disagree within one snapshot")
	ErrProbeFailed          = errors.New("index probe failed with an error that is not transient")
	ErrIndexNotPublic       = errors.New("index that is not public is exposed")
	ErrIndexMismatch        = errors.New("index and table differ")
	ErrReplicaMismatch      = errors.New("replicas of a range differ")
	// ErrCheckTooLarge is not a violation: the linearizability search was inconclusive.
	ErrCheckTooLarge = errors.New("linearizability check has too many states")
)

// Check returns the first violation of each guarantee, joined, or nil.
func Check(history *History) error {
	return errors.Join(
		checkReadSources(history),
		checkDurability(history),
		checkLinearizability(history),
		checkSnapshotIsolation(history),
		checkComparisons(history),
		checkProbeErrors(history),
		checkIndexExposure(history),
	)
}

type rowVersion struct {
	rowID   int64
	version Version
}

// write is a request that changed a row, or that may have.
type write struct {
	rowVersion
	effect  Interval
	outcome Outcome
	message string
}

func listWrites(history *History) []write {
	var writes []write
	for _, statement := range history.Statements {
		if statement.Kind == Select {
			continue
		}
		outcome := statement.Outcome
		if statement.IsNoOp {
			outcome = Failed
		}
		writes = append(writes, write{rowVersion{statement.RowID, statement.Version}, statement.getEffectInterval(outcome), outcome, statement.Error})
	}
	for _, transaction := range history.Transactions {
		for rowID, version := range transaction.getFinalWrites() {
			writes = append(writes, write{rowVersion{rowID, version}, transaction.getEffectInterval(transaction.Outcome), transaction.Outcome, transaction.Error})
		}
	}
	return writes
}

// listReads returns every version that a client read and had not written in the same transaction.
func listReads(history *History) []rowVersion {
	var reads []rowVersion
	for _, statement := range history.Statements {
		if statement.Kind == Select && statement.Outcome == Succeeded {
			reads = append(reads, rowVersion{statement.RowID, statement.Version})
		}
	}
	for _, transaction := range history.Transactions {
		for rowID, version := range transaction.getSnapshotReads() {
			reads = append(reads, rowVersion{rowID, version})
		}
	}
	for rowID, version := range history.FinalVersions {
		reads = append(reads, rowVersion{rowID, version})
	}
	return reads
}

// checkReadSources checks that every version read was written, by a request that reported no error.
func checkReadSources(history *History) error {
	writers := map[rowVersion]write{}
	for _, write := range listWrites(history) {
		writers[write.rowVersion] = write
	}
	for _, read := range listReads(history) {
		if read.version == Absent || read.version == getVersion(history.InitialVersions, read.rowID) {
			continue
		}
		writer, exists := writers[read]
		if !exists {
			return fmt.Errorf("%w: row_id=%d version=%d", ErrUnwrittenVersion, read.rowID, read.version)
		}
		if writer.outcome == Failed {
			return fmt.Errorf("%w: row_id=%d version=%d interval=%+v error=%q", ErrFailedWriteIsVisible, read.rowID, read.version, writer.effect, writer.message)
		}
	}
	return nil
}

// checkDurability checks that the final version of each row comes from a write that can have taken
// effect no earlier than every acknowledged write to the row.
func checkDurability(history *History) error {
	if history.FinalDigest != history.InitialDigest {
		return fmt.Errorf("%w: digest of the bulk-loaded rows is %q, expected %q", ErrLostWrite, history.FinalDigest, history.InitialDigest)
	}
	writes := listWrites(history)
	finalWrites := map[int64]write{}
	for _, write := range writes {
		isFinal := write.outcome != Failed && write.version == getVersion(history.FinalVersions, write.rowID)
		if isFinal && write.effect.Return >= finalWrites[write.rowID].effect.Return {
			finalWrites[write.rowID] = write
		}
	}
	for _, write := range writes {
		finalWrite, exists := finalWrites[write.rowID]
		if write.outcome == Succeeded && (!exists || finalWrite.effect.Return < write.effect.Call) {
			return fmt.Errorf("%w: row_id=%d version=%d interval=%+v, final version=%d",
				ErrLostWrite, write.rowID, write.version, write.effect, getVersion(history.FinalVersions, write.rowID))
		}
	}
	return nil
}

func checkComparisons(history *History) error {
	for _, comparison := range history.Comparisons {
		hints := slices.Sorted(maps.Keys(comparison.Results))
		for _, hint := range hints {
			if expected := comparison.Results[hints[0]]; !slices.Equal(comparison.Results[hint], expected) {
				return fmt.Errorf("%w: query=%q interval=%+v results=%q", ErrQueryMismatch, comparison.Query, comparison.Interval, comparison.Results)
			}
		}
	}
	return nil
}

// checkProbeErrors accepts only the errors that a fault or a schema change causes and that a client retries.
func checkProbeErrors(history *History) error {
	for _, probeError := range history.ProbeErrors {
		if !slices.Contains([]uint16{TimeoutErrorNumber, ConflictErrorNumber, InterruptedErrorNumber}, probeError.Number) {
			return fmt.Errorf("%w: %+v", ErrProbeFailed, probeError)
		}
	}
	return nil
}

// checkIndexExposure checks that no index is exposed before it is public or after it is dropped.
func checkIndexExposure(history *History) error {
	firstExposures, lastExposures := map[string]IndexEvent{}, map[string]IndexEvent{}
	for _, event := range history.IndexEvents {
		if event.Kind != IndexExposed {
			continue
		}
		if first, exists := firstExposures[event.Index]; !exists || event.Return < first.Return {
			firstExposures[event.Index] = event
		}
		if event.Call >= lastExposures[event.Index].Call {
			lastExposures[event.Index] = event
		}
	}
	for _, event := range history.IndexEvents {
		first, isExposed := firstExposures[event.Index]
		if isExposed && event.Kind == IndexNotYetPublic && first.Return < event.Call {
			return fmt.Errorf("%w: %+v precedes %+v", ErrIndexNotPublic, first, event)
		}
		if last := lastExposures[event.Index]; isExposed && event.Kind == IndexDropped && event.Return < last.Call {
			return fmt.Errorf("%w: %+v follows %+v", ErrIndexNotPublic, last, event)
		}
	}
	return nil
}
