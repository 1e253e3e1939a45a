package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestRunsOfOneChunkStayWithinMemoryLimit(t *testing.T) {
	table := makeTable(t, "id bigint", "name varbinary(200)")
	for keyspaceID := uint32(2); keyspaceID < 10; keyspaceID++ {
		table.Indexes = append(table.Indexes, &pb.Index{KeyspaceId: keyspaceID, Parts: []*pb.KeyPart{{ColumnIndex: 1}}})
	}
	var contents strings.Builder
	contents.WriteString("id,name\n")
	for id := range 2000 {
		fmt.Fprintf(&contents, "%d,%s\n", id, strings.Repeat("x", 200))
	}
	input, err := newSortedInput(table, writeFiles(t, contents.String()), Options{})
	require.NoError(t, err)
	defer input.closeRuns()
	input.options.MemoryBytes, input.parallelism = 3<<20, 1
	require.NoError(t, input.sortFiles(t.Context()))
	memoryBytes := 0
	for _, stream := range input.streams {
		for _, written := range stream.runs[0].blocks {
			memoryBytes += written.memoryBytes
		}
	}
	require.Less(t, memoryBytes, input.getWorkerBytes()*11/10)
}
