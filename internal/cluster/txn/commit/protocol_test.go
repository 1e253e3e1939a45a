package commit

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/rpc/pb"
)

func makeBatch(t *testing.T, writes ...buffer.Write) *Batch {
	var buffered buffer.Buffer
	for _, added := range writes {
		require.NoError(t, buffered.Add(added))
	}
	committer := Committer{Environment: &operation.Environment{KV: &kvclient.Client{Gate: clusterversion.NewGate(clusterversion.Current)}}}
	batch, err := committer.NewBatch(buffered.Writes, 1)
	require.NoError(t, err)
	return batch
}

func TestChooseProtocol(t *testing.T) {
	const lock = pb.Operation_OPERATION_LOCK
	row, entry, otherKey := buffer.Write{Key: []byte("a"), IsRow: true}, buffer.Write{Key: []byte("m")}, []byte("z")
	var manyEntries []buffer.Write
	for index := range byte(operation.MaxSmallKeyCount) {
		manyEntries = append(manyEntries, buffer.Write{Key: []byte{'n', index}})
	}
	for name, testCase := range map[string]struct {
		otherWrites []buffer.Write
		constraints Constraints
		ranges      routing
		expected    protocol
	}{
		"one range":             {nil, Constraints{}, routing{firstRangeKeyCount: 2}, onePhase},
		"entry in second range": {nil, Constraints{}, routing{firstRangeKeyCount: 1}, parallel},
		"busy leader":           {nil, Constraints{}, routing{firstRangeKeyCount: 1, avoidsStaging: true}, secondariesFirst},
		"after a stall":         {nil, Constraints{hasStagingStalled: true}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"approver":              {nil, Constraints{HasApprovers: true}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"row in second range":   {[]buffer.Write{{Key: otherKey, IsRow: true}}, Constraints{}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"row copy":              {[]buffer.Write{{Key: otherKey, IsRowCopy: true}}, Constraints{}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"unique guard":          {[]buffer.Write{{Key: otherKey, Operation: lock}}, Constraints{}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"shared row":            {[]buffer.Write{{Key: otherKey, Operation: lock, IsRow: true, IsShared: true}}, Constraints{}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"many keys":             {manyEntries, Constraints{}, routing{firstRangeKeyCount: 1}, secondariesFirst},
		"long key":              {[]buffer.Write{{Key: bytes.Repeat(otherKey, maxSecondaryKeyBytes)}}, Constraints{}, routing{firstRangeKeyCount: 1}, secondariesFirst},
	} {
		t.Run(name, func(t *testing.T) {
			batch := makeBatch(t, append(testCase.otherWrites, row, entry)...)
			require.False(t, needsTwoPhases(batch, testCase.constraints))
			require.Equal(t, testCase.expected, chooseProtocol(batch, testCase.constraints, testCase.ranges))
		})
	}
}

func TestNeedsTwoPhases(t *testing.T) {
	row := buffer.Write{Key: []byte("m"), IsRow: true}
	require.True(t, needsTwoPhases(makeBatch(t, row), Constraints{ValidatesReads: true}))
	require.True(t, needsTwoPhases(makeBatch(t, row, buffer.Write{Key: []byte("a")}), Constraints{}), "an entry precedes the first row")
}
