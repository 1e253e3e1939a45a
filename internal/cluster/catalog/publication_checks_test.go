package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

func TestEveryTableFieldHasOneClass(t *testing.T) {
	fields := new(pb.Table).ProtoReflect().Descriptor().Fields()
	for position := range fields.Len() {
		name := fields.Get(position).Name()
		class := classByFieldName[name]
		require.True(t, class != 0 && class&(class-1) == 0, "classByFieldName needs one class for the field %s", name)
	}
	require.Len(t, classByFieldName, fields.Len())
}

func TestSwitchRespectsTableLocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		tableChange := &pb.TableChange{Target: fixture.orders.CloneVT()}
		locks, err := fixture.NewTableLocks(fixture.ctx, map[uint64]bool{fixture.orders.TableId: true})
		require.NoError(t, err)
		defer locks.Release()
		require.NoError(t, locks.AcquireAll(fixture.ctx))
		getCurrent := func() Table {
			current, err := fixture.GetTableByID(fixture.ctx, fixture.orders.TableId)
			require.NoError(t, err)
			return current
		}
		_, err = fixture.SwitchTable(fixture.ctx, getCurrent(), Switch{Change: tableChange}, &Pause{})
		require.ErrorAs(t, err, new(*LockConflictError))
		// This path has no check of its own.
		rename := func(ctx context.Context) error {
			return fixture.RenameTables(ctx, []Rename{{Table: getCurrent(), Database: "shop", Name: "renamed"}}, &Pause{})
		}
		require.ErrorAs(t, rename(fixture.ctx), new(*LockConflictError))
		require.NoError(t, rename(WithLockClient(fixture.ctx, LockClient{Held: locks})))
	})
}

// createChild creates a table whose primary key references that of parentName.
func (fixture *fixture) createChild(ctx context.Context, name, parentName, keyName string) (Table, error) {
	column, err := rowcodec.MakeColumn("id", "int", false)
	require.NoError(fixture.t, err)
	return fixture.CreateTable(ctx, &pb.Table{Database: "shop", Name: name, Columns: []*pb.Column{column}, PrimaryKey: []*pb.KeyPart{{}}, ForeignKeys: []*pb.ForeignKey{
		{Name: keyName, ColumnNames: []string{"id"}, Parent: &pb.TableName{Database: "shop", Name: parentName}, ParentColumnNames: []string{"id"}},
	}})
}

func TestForeignKeyNameIsClaimedOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		// Both calls list the tables before either commits.
		fixture.faulty.commitDelay.Store(int64(time.Second))
		results := make(chan error)
		for _, name := range []string{"first", "second"} {
			go func() {
				_, err := fixture.createChild(fixture.ctx, name, name, "taken")
				results <- err
			}()
		}
		firstErr, secondErr := <-results, <-results
		require.True(t, (firstErr == nil) != (secondErr == nil), "%v", errors.Join(firstErr, secondErr))
		_, err := fixture.createChild(fixture.ctx, "third", "third", "TAKEN")
		require.ErrorContains(t, err, "Duplicate foreign key constraint name")
	})
}

func TestDropSparesParentOfRenamedChild(t *testing.T) {
	for _, referencedName := range []string{"parent", "child"} {
		runWithFixture(t, func(t *testing.T, fixture *fixture) {
			_, parentErr := fixture.createChild(WithOrphanPolicy(fixture.ctx, true), "parent", referencedName, "up")
			_, childErr := fixture.createChild(fixture.ctx, "child", "parent", "down")
			if errors.Is(childErr, ErrConflict) {
				// In a cycle, the first attempt has changed a table that it depends on.
				_, childErr = fixture.createChild(fixture.ctx, "child", "parent", "down")
			}
			require.NoError(t, errors.Join(parentErr, childErr))
			parent, parentErr := fixture.GetTable(fixture.ctx, "shop", "parent")
			child, childErr := fixture.GetTable(fixture.ctx, "shop", "child")
			require.NoError(t, errors.Join(parentErr, childErr))
			require.NoError(t, fixture.RenameTables(fixture.ctx, []Rename{{child, "shop", "saved"}, {parent, "shop", "parent"}}, &Pause{}))
			_, err := fixture.DropTables(fixture.ctx, []Table{parent, child})
			require.ErrorContains(t, err, "Cannot drop table 'parent'")
			_, err = fixture.GetTable(fixture.ctx, "shop", "parent")
			require.NoError(t, err)
		})
	}
}

func TestSwitchDoesNotAliasPreviousVersion(t *testing.T) {
	current := &pb.Table{UnverifiedIndexes: []*pb.UnverifiedIndex{{KeyspaceId: 7}}}
	pruneUnverifiedMarks(Switch{Change: &pb.TableChange{Target: &pb.Table{}}}.makeVersion(current))
	require.EqualValues(t, 7, current.UnverifiedIndexes[0].GetKeyspaceId())
}

func TestReplacementKeepsNewerRetention(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		_, err := fixture.UpdateTable(fixture.ctx, fixture.orders.TableId, func(next *pb.Table) error {
			next.RetentionSeconds = 60
			return nil
		})
		require.NoError(t, err)
		replaced, err := fixture.withEmptyKeyspaces(fixture.ctx, fixture.orders.Table, func(next *pb.Table, lease metakv.LeaseID) (Table, error) {
			return fixture.ReplaceKeyspaces(fixture.ctx, fixture.orders, Replacement{Next: next, Lease: lease})
		})
		require.NoError(t, err)
		require.EqualValues(t, 60, replaced.RetentionSeconds)
	})
}

func TestNewTableNeedsItsParent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		_, err := fixture.createChild(fixture.ctx, "child", "renamed", "up")
		require.ErrorContains(t, err, "Failed to open the referenced table")
	})
}

func TestDropOfManyTablesStartsWithChildren(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		for number := range 2 * maxDropConditionCount {
			_, err := fixture.createChild(fixture.ctx, fmt.Sprintf("t%03d", number), fmt.Sprintf("t%03d", max(number-1, 0)), fmt.Sprint("up", number))
			require.NoError(t, err)
		}
		require.NoError(t, fixture.DropDatabase(fixture.ctx, "shop"))
		entries, _, err := fixture.store.List(fixture.ctx, missingParentPrefix)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}
