package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestRepeatedReplacementKeepsRenamedIndexes(t *testing.T) {
	restored := &pb.Table{KeyspaceId: 1, Indexes: []*pb.Index{
		{Name: "first", IsUnique: true, KeyspaceId: 2}, {Name: "second", IsUnique: true, KeyspaceId: 3}, {Name: "dropped", KeyspaceId: 4},
	}}
	replaced := &pb.ReplacedTable{KeyspaceId: 5, Indexes: []*pb.ReplacedIndex{
		{DefinitionHash: hashDefinition(&pb.Index{Name: "renamed", IsUnique: true}), KeyspaceId: 6},
		{DefinitionHash: hashDefinition(restored.Indexes[1]), KeyspaceId: 7},
	}}
	require.Equal(t, []uint32{5, 6, 7}, listKeyspaceIDs(applyReplacement(restored, replaced)))
}

func TestOldCopyAdoptsOnlyRowsWhoseColumnsItKnows(t *testing.T) {
	current := &pb.Table{TableId: 1, KeyspaceId: 1, Columns: []*pb.Column{{Name: "old"}}}
	replaced := &pb.ReplacedTable{TableId: 1, KeyspaceId: 2, SwitchTimestamp: 9}
	require.False(t, needsReplacement(current, replaced))

	current.Change = &pb.TableChange{Target: &pb.Table{TableId: 1, KeyspaceId: 2, Columns: []*pb.Column{{Name: "new", MissingValue: []byte("x")}}}}
	require.True(t, needsReplacement(current, replaced))
	next := applyReplacement(current, replaced)
	require.Nil(t, next.Change)
	require.True(t, next.Columns[0].EqualVT(current.Change.Target.Columns[0]))
}
