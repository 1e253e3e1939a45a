package dataservice

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/store/replica"
)

type excisionCounter struct {
	replica.Ranges
	callCount int
}

func (counter *excisionCounter) ExciseDroppedKeyspaces(context.Context) error {
	counter.callCount++
	return nil
}

func TestOnlyStoreWithLowSpaceExcisesDroppedKeyspaces(t *testing.T) {
	store := startStores(t)[0]
	counter, reclaimer := &excisionCounter{Ranges: store.ranges}, &spaceReclaimer{Service: store.Service}
	store.SetRanges(counter)
	require.NoError(t, reclaimer.reclaimSpace(t.Context()))
	require.Zero(t, counter.callCount)
	store.fileSystem.availableBytes.Store(1 << 20)
	require.NoError(t, reclaimer.reclaimSpace(t.Context()))
	require.Equal(t, 1, counter.callCount)
}
