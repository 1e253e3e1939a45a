package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func (fixture *fixture) commitOperation(operation metakv.Operation) (revision int64) {
	result, err := fixture.store.Commit(fixture.ctx, nil, operation)
	require.NoError(fixture.t, err)
	return result.Revision
}

func (fixture *fixture) describeSchemaChanges(afterRevision int64) (descriptions []string) {
	changes, _, err := fixture.ReadSchemaChanges(fixture.ctx, afterRevision)
	require.NoError(fixture.t, err)
	for _, record := range changes {
		description := record.GetCreatedDatabase().GetName() + record.DroppedDatabase
		for _, difference := range record.Tables {
			description += fmt.Sprintf("%s>%s index_count=%d has_bulk_rows=%t", difference.Before.GetName(), difference.After.GetName(), len(difference.After.GetIndexes()), difference.HasBulkRows)
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func TestSchemaLogHasOnlyVisibleChanges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		startRevision := fixture.commitOperation(RetainSchemaChanges(0))
		initial, err := fixture.ListTablesAtRevision(fixture.ctx, startRevision)
		require.NoError(t, err)
		require.Len(t, initial, 1)
		table := fixture.publishNext(fixture.orders)
		table, err = fixture.TruncateTable(fixture.ctx, table)
		require.NoError(t, err)
		for _, state := range []pb.IndexState{pb.IndexState_INDEX_STATE_WRITE_ONLY, pb.IndexState_INDEX_STATE_DELETE_ONLY} {
			table, err = fixture.UpdateTable(fixture.ctx, table.TableId, func(next *pb.Table) error {
				next.Indexes[0].State = state
				return nil
			})
			require.NoError(t, err)
		}
		_, err = fixture.RenameTable(fixture.ctx, table, "shop", "renamed")
		require.NoError(t, err)
		require.NoError(t, fixture.DropDatabase(fixture.ctx, "SHOP"))
		require.NoError(t, fixture.CreateDatabase(fixture.ctx, &pb.Database{Name: "other"}))
		_, err = fixture.CreateTable(fixture.ctx, &pb.Table{Database: "other", Name: "later"})
		require.NoError(t, err)
		require.Equal(t, []string{
			"orders>orders index_count=1 has_bulk_rows=true", "orders>orders index_count=0 has_bulk_rows=false", "orders>renamed index_count=0 has_bulk_rows=false",
			"renamed> index_count=0 has_bulk_rows=false", "shop", "other", ">later index_count=0 has_bulk_rows=true",
		}, fixture.describeSchemaChanges(startRevision))

		reconstructed, err := fixture.ListTablesAtRevision(fixture.ctx, startRevision)
		require.NoError(t, err)
		require.Len(t, reconstructed, 1)
		require.True(t, hasEqualFields(initial[0], reconstructed[0], ^versionFields), "%v", reconstructed[0])
	})
}

func TestLargeDefinitionIsChangedAndDroppedWithoutARecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		startRevision := fixture.commitOperation(RetainSchemaChanges(0))
		table, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "large", Comment: strings.Repeat("x", 3<<20+1)})
		require.NoError(t, err)
		_, err = fixture.ListTablesAtRevision(fixture.ctx, startRevision)
		require.ErrorIs(t, err, ErrSchemaChangeOmitted)
		require.Empty(t, fixture.describeSchemaChanges(table.Revision))

		_, err = fixture.RenameTable(fixture.ctx, table, "shop", "renamed")
		require.NoError(t, err)
		_, _, err = fixture.ReadSchemaChanges(fixture.ctx, table.Revision)
		require.ErrorIs(t, err, ErrSchemaChangeOmitted)
		require.NoError(t, fixture.DropDatabase(fixture.ctx, "shop"))
	})
}

// The safe point has passed every timestamp, as it may for a change whose commit was delayed.
func TestSchemaLogIsPrunedByRevision(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		pruneHistory := func() []string {
			require.NoError(t, fixture.PruneHistory(fixture.ctx, &pb.SafePoints{ClusterSafePoint: fixture.getTimestamp()}))
			return fixture.describeSchemaChanges(0)
		}
		revision := fixture.commitOperation(RetainSchemaChanges(0))
		require.NoError(t, fixture.CreateDatabase(fixture.ctx, &pb.Database{Name: "other"}))
		require.Len(t, pruneHistory(), 3)
		fixture.commitOperation(RetainSchemaChanges(revision))
		require.Equal(t, []string{"other"}, pruneHistory())
		fixture.commitOperation(ReleaseSchemaChanges())
		require.Empty(t, pruneHistory())
	})
}
