package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestPublicIndexWaitsOnlyForResponsiveGateways(t *testing.T) {
	for name, testCase := range map[string]struct {
		isStalled                   bool
		stallDuration, expectedWait time.Duration
	}{
		"responsive gateway": {false, 0, 0},
		"recent failure":     {true, 0, minResponseTimeout},
		"missed renewal":     {true, DefaultLeaseTTL / 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				previous := fixture.setIndexState(pb.IndexState_INDEX_STATE_WRITE_ONLY)
				local, _ := fixture.startGateway(false)
				other, store := fixture.startGateway(testCase.isStalled)
				getLeasedVersion := func() uint64 {
					lease := fixture.acquireLease(other, "orders")
					defer lease.Release()
					return lease.Table.Version
				}
				require.Equal(t, previous.Version, getLeasedVersion())
				if testCase.isStalled {
					store.commitDelay.Store(int64(DefaultLeaseTTL))
				}
				time.Sleep(testCase.stallDuration)

				public, startTime := fixture.setIndexState(pb.IndexState_INDEX_STATE_PUBLIC), time.Now()
				require.NoError(t, local.WaitForResponsiveGateways(fixture.ctx, public.TableId, public.Version))
				require.Equal(t, testCase.expectedWait, time.Since(startTime))
				require.Equal(t, testCase.isStalled, getLeasedVersion() == previous.Version)

				store.commitDelay.Store(0)
				require.NoError(t, other.RefreshIndexes(fixture.ctx, "shop", "orders", []string{"DECLARED"}))
				require.Equal(t, public.Version, getLeasedVersion())
			})
		})
	}
}

func TestHintOfPublicIndexMakesNoEtcdRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		fixture.acquireLease(manager, "orders").Release()
		requestCount := store.requestCount.Load()
		require.NoError(t, manager.RefreshIndexes(fixture.ctx, "shop", "orders", []string{"declared", "PRIMARY"}))
		require.Equal(t, requestCount, store.requestCount.Load())
	})
}
