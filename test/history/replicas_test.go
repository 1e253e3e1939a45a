package history

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompareEntriesRejectsPlantedDifferences(t *testing.T) {
	compareLists := func(actual string) error {
		return compareEntries(bytes.Fields([]byte(actual)), bytes.Fields([]byte("a b c")), func(entry []byte) string { return string(entry) })
	}
	require.NoError(t, compareLists("a b c"))
	for actual, expectedMessage := range map[string]string{
		"a b":     `1 missing ["c"], 0 extra []`,
		"a b c d": `0 missing [], 1 extra ["d"]`,
		"a b b c": `0 missing [], 1 extra ["b"]`,
		"a bb c":  `1 missing ["b"], 1 extra ["bb"]`,
	} {
		require.ErrorIs(t, compareLists(actual), ErrIndexMismatch)
		require.ErrorContains(t, compareLists(actual), expectedMessage)
	}
}

func TestCompareReplicasRejectsPlantedDifferences(t *testing.T) {
	rows := []storedRow{{key: []byte("a"), tuple: []byte("1")}, {key: []byte("b"), tuple: []byte("2")}}
	require.NoError(t, compareReplicas(rows, rows))
	require.ErrorIs(t, compareReplicas(rows, rows[:1]), ErrReplicaMismatch)
	require.ErrorIs(t, compareReplicas(rows[:1], rows[1:]), ErrReplicaMismatch)
	require.ErrorIs(t, compareReplicas(rows[:1], []storedRow{{key: []byte("a"), tuple: []byte("2")}}), ErrReplicaMismatch)
}
