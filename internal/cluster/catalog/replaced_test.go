package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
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

func TestRewriteWithoutDefinitionMatchesIndexesByKeyspace(t *testing.T) {
	target := &pb.Table{TableId: 1, KeyspaceId: 3, Indexes: []*pb.Index{{Name: "by_code", KeyspaceId: 4, Parts: []*pb.KeyPart{{ColumnIndex: 1}}}}}
	movedIndex := &pb.ReplacedIndex{KeyspaceId: 4, DefinitionHash: hashDefinition(&pb.Index{Parts: []*pb.KeyPart{{ColumnIndex: 2}}})}
	replaced := &pb.ReplacedTable{TableId: 1, KeyspaceId: 3, SwitchTimestamp: 9, Indexes: []*pb.ReplacedIndex{movedIndex}}
	next := applyReplacement(&pb.Table{TableId: 1, KeyspaceId: 1, Change: &pb.TableChange{Target: target}}, replaced)
	require.Equal(t, []uint32{3, 4}, listKeyspaceIDs(next))
}

func TestRowsWithoutDefinitionAreAnnouncedAsOrphaned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		const laterKeyspaceID = 100
		differences, err := fixture.CompareWithStores(fixture.ctx, StoreEvidence{
			IsDroppedByID:  map[uint32]bool{fixture.orders.KeyspaceId: true, laterKeyspaceID: false},
			ReplacedTables: &pb.ReplacedTables{Tables: []*pb.ReplacedTable{{TableId: fixture.orders.TableId, KeyspaceId: laterKeyspaceID, SwitchTimestamp: 9}}},
		})
		require.NoError(t, err)
		require.Equal(t, []string{"shop.orders"}, differences.OrphanedTables)
		require.Equal(t, []uint32{laterKeyspaceID}, differences.UnlistedKeyspaceIds)
	})
}

func TestTablesOfUnfinishedRestoreDoNotBlockAcceptance(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		const keyspaceID = 100
		_, err := fixture.store.Commit(fixture.ctx, nil, metakv.AdoptKeyspace(keyspaceID)...)
		require.NoError(t, err)
		batch := fixture.NewTableBatch()
		require.NoError(t, batch.AddTable(fixture.ctx, CopyForRestore(&pb.Table{Database: "shop", Name: "held"}, keyspaceID, nil)))
		batch.HoldOffline()
		conditions, operations, err := batch.MakeTransaction(fixture.ctx)
		require.NoError(t, err)
		_, err = fixture.store.Commit(fixture.ctx, conditions, operations...)
		require.NoError(t, err)

		require.NoError(t, fixture.ReleaseHeldTables(fixture.ctx))
		held, err := fixture.GetTable(fixture.ctx, "shop", "held")
		require.NoError(t, err)
		require.False(t, held.IsOffline)
	})
}

// The announcement applies the list once, and the acceptance until nothing changes.
func TestIndexWhoseNameLaterIndexHasTakenKeepsItsKeyspace(t *testing.T) {
	next := &pb.Table{KeyspaceId: 1, Indexes: []*pb.Index{{Name: "first", KeyspaceId: 2}, {Name: "second", KeyspaceId: 3}}}
	later := &pb.Table{Indexes: []*pb.Index{{Name: "former", KeyspaceId: 2}, {Name: "first", KeyspaceId: 3}, {Name: "second", KeyspaceId: 4}}}
	new(reconciliation).addLaterIndexes(next, &pb.ReplacedTable{Definition: later})
	for _, index := range later.Indexes {
		require.Equal(t, index.KeyspaceId, next.FindIndex(index.Name).GetKeyspaceId(), index.Name)
	}
}
