package meta

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// storelessCluster is a catalog.Cluster for one goroutine.
type storelessCluster struct {
	catalog.AcceptingCluster
	store          metakv.Store
	lastTimestamp  uint64
	lastKeyspaceID uint32
}

func (cluster *storelessCluster) GetTimestamp(context.Context) (uint64, error) {
	cluster.lastTimestamp = max(cluster.lastTimestamp+1, keys.MakeTimestamp(time.Now()))
	return cluster.lastTimestamp, nil
}

func (cluster *storelessCluster) CreateKeyspace(ctx context.Context, lease metakv.LeaseID, _ [][]byte, _ bool) (uint32, error) {
	cluster.lastKeyspaceID++
	_, err := cluster.store.Commit(ctx, nil, metakv.PutWithLease(metakv.MakeKeyspaceKey(cluster.lastKeyspaceID), nil, lease))
	return cluster.lastKeyspaceID, err
}

func (*storelessCluster) RequireFeature(context.Context, clusterversion.Feature) error { return nil }

func TestIncompleteTableIsRenamedOnceItsChildIsOnline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		ctx, store := t.Context(), metakvtest.NewMemory(concurrency.System)
		leader := &leader{runtime: concurrency.System, catalog: catalog.New(concurrency.System, store, &storelessCluster{store: store})}
		_, err := store.Commit(ctx, nil, clusterversion.PutInitialVersion()...)
		require.NoError(t, err)
		require.NoError(t, leader.catalog.CreateDatabase(ctx, &pb.Database{Name: "d"}))
		createTable := func(name, parentName, keyName string) catalog.Table {
			column, err := rowcodec.MakeColumn("id", "int", false)
			require.NoError(t, err)
			definition := &pb.Table{Database: "d", Name: name, Columns: []*pb.Column{column}, PrimaryKey: []*pb.KeyPart{{}}}
			if parentName != "" {
				definition.ForeignKeys = []*pb.ForeignKey{{Name: keyName, ColumnNames: []string{"id"}, Parent: &pb.TableName{Database: "d", Name: parentName}, ParentColumnNames: []string{"id"}}}
			}
			table, err := leader.catalog.CreateTable(ctx, definition)
			require.NoError(t, err)
			return table
		}
		createTable("parent", "", "")
		incomplete := createTable("t", "parent", "t_ibfk_1")
		child := createTable("child", "t", "child_ibfk_1")
		lease, err := store.GrantLease(ctx, 30*time.Second)
		require.NoError(t, err)
		_, err = leader.catalog.BeginReplacement(ctx, child, lease, false)
		require.NoError(t, err)

		_, err = leader.renameIncompleteTable(ctx, incomplete.TableId, "incomplete")
		require.ErrorContains(t, err, "repeat the command")
		time.Sleep(time.Minute)
		for range 2 {
			outcome, err := leader.renameIncompleteTable(ctx, incomplete.TableId, "incomplete")
			require.NoError(t, err)
			require.Equal(t, "d.t to incomplete", outcome)
		}
		_, err = leader.catalog.GetTableAt(ctx, "d", "t", incomplete.ActivationTimestamp)
		require.ErrorIs(t, err, catalog.ErrTableNotFound, "AS OF the former name")
		_, err = leader.catalog.GetTableAt(ctx, "d", "incomplete", incomplete.ActivationTimestamp)
		require.NoError(t, err)
		child, err = leader.catalog.GetTableByID(ctx, child.TableId)
		require.NoError(t, err)
		require.Equal(t, "incomplete", child.ForeignKeys[0].Parent.Name)

		outcome, err := leader.renameIncompleteTable(ctx, createTable("other", "", "").TableId, "incomplete")
		require.NoError(t, err)
		require.Equal(t, "d.other to incomplete_2", outcome, "the name is in use")
	})
}
