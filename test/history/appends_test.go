package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckAppendsAcceptsLegalAndRejectsPlantedHistories(t *testing.T) {
	makeWrite := func(token int64, call, end time.Duration, outcome Outcome, rowIDs ...int) AppendOperation {
		return AppendOperation{Interval: Interval{Call: call, Return: end}, Outcome: outcome, Token: token, AppendedRowIDs: rowIDs}
	}
	// makeRead observes the lengths of rows 1, 2, ...
	makeRead := func(call, end time.Duration, lengths ...int) AppendOperation {
		read := makeWrite(0, call, end, Succeeded)
		for index, length := range lengths {
			read.Observations = append(read.Observations, LengthBounds{RowID: index + 1, Min: length, Max: length})
		}
		return read
	}
	first, second, both := makeWrite(1, 1, 2, Succeeded, 1), makeWrite(2, 3, 4, Succeeded, 1), makeWrite(1, 1, 9, Succeeded, 1, 2)
	lostUpdate, wrongToken := makeWrite(2, 0, 4, Succeeded, 1), makeRead(3, 4, 1)
	lostUpdate.Observations, wrongToken.Observations[0].LastToken = []LengthBounds{{RowID: 1}}, 7
	type lists = map[int][]int64
	for name, test := range map[string]struct {
		operations    []AppendOperation
		finalLists    lists
		expectedError string
	}{
		"serial":           {[]AppendOperation{first, makeRead(2, 3, 1), second}, lists{1: {1, 2}}, ""},
		"late_unknown":     {[]AppendOperation{makeWrite(1, 1, 2, Unknown, 1), second}, lists{1: {2, 1}}, ""},
		"absent_unknown":   {[]AppendOperation{makeWrite(1, 1, 2, Unknown, 1)}, nil, ""},
		"lost_write":       {[]AppendOperation{first}, nil, "is lost"},
		"visible_failure":  {[]AppendOperation{makeWrite(1, 1, 2, Failed, 1)}, lists{1: {1}}, "failed operation is visible"},
		"repeated_write":   {[]AppendOperation{first}, lists{1: {1, 1}}, "repeated or partial"},
		"partial_write":    {[]AppendOperation{both}, lists{1: {1}}, "repeated or partial"},
		"invented_write":   {nil, lists{1: {1}}, "no client sent"},
		"reordered_writes": {[]AppendOperation{first, second}, lists{1: {2, 1}}, "real time"},
		"stale_read":       {[]AppendOperation{first, makeRead(3, 4, 0)}, lists{1: {1}}, "real time"},
		"aborted_read":     {[]AppendOperation{makeRead(3, 4, 1)}, nil, "contradicts the final list"},
		"wrong_token":      {[]AppendOperation{first, wrongToken}, lists{1: {1}}, "contradicts the final list"},
		"torn_snapshot":    {[]AppendOperation{both, makeRead(3, 4, 1, 0)}, lists{1: {1}, 2: {1}}, "no serial order"},
		"lost_update":      {[]AppendOperation{first, lostUpdate}, lists{1: {1, 2}}, "no serial order"},
		"long_fork": {
			[]AppendOperation{first, makeWrite(2, 1, 2, Succeeded, 2), makeRead(0, 4, 1, 0), makeRead(0, 4, 0, 1)}, lists{1: {1}, 2: {2}}, "no serial order",
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := CheckAppends(test.operations, test.finalLists); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
