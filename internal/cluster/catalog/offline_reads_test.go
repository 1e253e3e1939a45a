package catalog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func TestReplacementAdmitsOnlyPlainReadsDuringCheck(t *testing.T) {
	errOrphan := errors.New("orphan")
	for _, checkError := range []error{nil, errOrphan} {
		for _, isWatchStalled := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(isWatchStalled)
				var reader, writer Reference
				defer reader.Release()
				defer writer.Release()
				var access Access
				pinResult := make(chan error, 1)
				checkRows := func(ctx context.Context) error {
					access = Access{Database: "shop", Table: "orders", ReadTimestamp: fixture.getTimestamp()}
					require.NoError(t, manager.UpdateReference(ctx, &reader, access))
					require.NoError(t, manager.UpdateReference(ctx, &writer, access))
					require.Equal(t, fixture.orders.KeyspaceId, reader.Lease.Table.KeyspaceId)
					access.IsPinning = true
					go func() { pinResult <- manager.UpdateReference(fixture.ctx, &writer, access) }()
					time.Sleep(time.Minute)
					require.Empty(t, pinResult, "a transaction that has read the table writes during the check")
					fixture.acquireLease(manager, "orders").Release()
					return checkError
				}
				replaced, err := fixture.withEmptyKeyspaces(fixture.ctx, fixture.orders.Table, func(next *pb.Table, lease metakv.LeaseID) (Table, error) {
					offline, err := fixture.BeginReplacement(fixture.ctx, fixture.orders, lease, true)
					require.NoError(t, err)
					return fixture.FinishReplacement(fixture.ctx, offline, Replacement{Next: next, Check: checkRows})
				})
				require.ErrorIs(t, err, checkError)
				if checkError != nil {
					require.NoError(t, <-pinResult)
					require.False(t, writer.Lease.Table.IsOffline)
					return
				}
				require.ErrorIs(t, reader.CheckTimestamp(replaced.ActivationTimestamp), ErrSchemaChanged, "a lease on the old rows outlasts the publication")
				require.ErrorIs(t, <-pinResult, ErrSchemaChanged)
			})
		}
	}
}

func TestReplacementThatHasStoppedReadsIsUndoneAfterCrash(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		lease, err := fixture.store.GrantLease(fixture.ctx, time.Minute)
		require.NoError(t, err)
		offline, err := fixture.BeginReplacement(fixture.ctx, fixture.orders, lease, true)
		require.NoError(t, err)
		closed, err := fixture.stopReads(fixture.ctx, offline)
		require.NoError(t, err)
		revision, err := fixture.GetReplacementRevision(fixture.ctx, closed)
		require.NoError(t, err)
		require.Equal(t, offline.Revision, revision)

		manager, _ := fixture.startGateway(false)
		readResult := make(chan error, 1)
		go func() {
			_, err := acquireForStatement(fixture.ctx, manager, "shop", "orders", fixture.getTimestamp())
			readResult <- err
		}()
		synctest.Wait()
		require.Empty(t, readResult)
		require.ErrorIs(t, <-readResult, ErrSchemaChanged, "the statement repeats under the online version")
		revision, err = fixture.GetReplacementRevision(fixture.ctx, closed)
		require.NoError(t, err)
		require.Zero(t, revision)
	})
}
