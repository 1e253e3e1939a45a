package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortReservationsIgnoreTemporaryDirectory(t *testing.T) {
	// Two independent draws of blockCount blocks would share about 6.
	const blockCount = 300
	isReserved := map[int]bool{}
	for _, directory := range []string{t.TempDir(), t.TempDir()} {
		t.Setenv("TMPDIR", directory)
		firstPorts, err := reservePortBlocks(directory, blockCount)
		require.NoError(t, err)
		for _, firstPort := range firstPorts {
			require.False(t, isReserved[firstPort], "port=%d is reserved twice", firstPort)
			isReserved[firstPort] = true
		}
	}
}
