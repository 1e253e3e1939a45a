package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryCheckFindsEachAnomaly(t *testing.T) {
	updateRow := func(record *transactionRecord, rowID, previousWriterID int) {
		record.recordWrite(rowVersion{rowID, previousWriterID}, rowVersion{rowID, record.id})
	}
	for name, test := range map[string]struct {
		// The first transaction has updated rows 0 and 1.
		firstOutcome  outcome
		isConcurrent  bool
		runSecond     func(second *transactionRecord)
		expectedError string
	}{
		"serial updates": {outcomeCommitted, false, func(second *transactionRecord) { updateRow(second, 0, 1) }, ""},
		"write skew": {outcomeCommitted, true, func(second *transactionRecord) {
			second.recordRead(rowVersion{0, 0})
			updateRow(second, 2, 0)
		}, ""},
		"unknown outcome without effect": {outcomeUnknown, false, func(second *transactionRecord) { updateRow(second, 0, 0) }, ""},
		"lost update":                    {outcomeCommitted, true, func(second *transactionRecord) { updateRow(second, 0, 0) }, "lost update"},
		"stale read":                     {outcomeCommitted, false, func(second *transactionRecord) { second.reads = []rowVersion{{0, 0}} }, "cycle"},
		"aborted read":                   {outcomeAborted, true, func(second *transactionRecord) { second.reads = []rowVersion{{0, 1}} }, "no transaction has committed"},
		"partial commit":                 {outcomeUnknown, true, func(second *transactionRecord) { second.reads = []rowVersion{{0, 1}, {1, 0}} }, "cycle"},
	} {
		t.Run(name, func(t *testing.T) {
			var recorded history
			initial := recorded.beginTransaction()
			for rowID := range 3 {
				initial.recordInitialState(rowID, true)
			}
			recorded.finishTransaction(initial, outcomeCommitted)
			first := recorded.beginTransaction()
			first.recordRead(rowVersion{2, 0})
			updateRow(first, 0, 0)
			updateRow(first, 1, 0)
			recorded.finishTransaction(first, test.firstOutcome)
			second := recorded.beginTransaction()
			if test.isConcurrent {
				second.precedingCommitCount = first.precedingCommitCount
			}
			test.runSecond(second)
			recorded.finishTransaction(second, outcomeCommitted)
			if err := recorded.checkSnapshotIsolation(); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
