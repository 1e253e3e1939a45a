package catalog

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// startOverlappingWriters runs staggered transactions on shop.orders. stopWriters returns the longest wait for a lease.
func (fixture *fixture) startOverlappingWriters(transactionDuration time.Duration) (stopWriters func() time.Duration) {
	const writerCount = 4
	ctx, cancel := context.WithCancel(fixture.ctx)
	var writers sync.WaitGroup
	var mutex sync.Mutex
	var maxDelay time.Duration
	for writerIndex := range writerCount {
		manager, _ := fixture.startGateway(false)
		writers.Go(func() {
			for ctx.Err() == nil {
				startTime := time.Now()
				writer := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
				mutex.Lock()
				maxDelay = max(maxDelay, time.Since(startTime))
				mutex.Unlock()
				time.Sleep(transactionDuration + time.Duration(writerIndex)*time.Millisecond)
				assert.NoError(fixture.t, writer.CheckTimestamp(fixture.getTimestamp()))
				writer.Release()
			}
		})
		time.Sleep(transactionDuration / writerCount)
	}
	return func() time.Duration {
		cancel()
		writers.Wait()
		return maxDelay
	}
}

// startReader queries shop.orders every 100 ms. stopReader returns the longest wait for a lease.
func (fixture *fixture) startReader() (stopReader func() time.Duration) {
	ctx, cancel := context.WithCancel(fixture.ctx)
	manager, _ := fixture.startGateway(false)
	result := make(chan time.Duration, 1)
	go func() {
		var maxDelay time.Duration
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			startTime := time.Now()
			fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), false).Release()
			maxDelay = max(maxDelay, time.Since(startTime))
		}
		result <- maxDelay
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}

func (fixture *fixture) prepareOrders() Table {
	prepared, err := fixture.PrepareSwitch(fixture.ctx, fixture.readOrders())
	require.NoError(fixture.t, err)
	require.NoError(fixture.t, fixture.WaitForOlderLeases(fixture.ctx, prepared.TableId, prepared.Version))
	return prepared
}

func (fixture *fixture) switchToSameDefinition(ctx context.Context, prepared Table, pause *Pause) error {
	_, err := fixture.SwitchTable(ctx, prepared, Switch{Change: &pb.TableChange{Target: prepared.Table}}, pause)
	return err
}

func TestPauseAdaptsToOverlappingWriters(t *testing.T) {
	for _, testCase := range []struct {
		transactionDuration, maxDelay time.Duration
	}{
		{1500 * time.Millisecond, 1600 * time.Millisecond},
		{3 * time.Second, 3100 * time.Millisecond},
		{9 * time.Second, 9100 * time.Millisecond},
		{time.Minute, time.Minute + 100*time.Millisecond},
	} {
		t.Run(testCase.transactionDuration.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				stopWriters := fixture.startOverlappingWriters(testCase.transactionDuration)
				stopReader := fixture.startReader()
				var pause Pause
				firstError := fixture.switchToSameDefinition(fixture.ctx, fixture.prepareOrders(), &pause)
				secondError := fixture.switchToSameDefinition(fixture.ctx, fixture.prepareOrders(), &pause)
				maxReadDelay := stopReader()
				require.LessOrEqual(t, stopWriters(), testCase.maxDelay)
				require.LessOrEqual(t, maxReadDelay, minPauseTimeout+time.Millisecond)
				require.ErrorIs(t, firstError, ErrConflict)
				require.NoError(t, secondError)
			})
		})
	}
}

func TestFirstAttemptDelaysLongWritersOnlyForItsPause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		stopWriters := fixture.startOverlappingWriters(time.Minute)
		err := fixture.switchToSameDefinition(fixture.ctx, fixture.prepareOrders(), new(Pause))
		require.LessOrEqual(t, stopWriters(), minPauseTimeout+time.Millisecond)
		require.ErrorIs(t, err, ErrConflict)
	})
}

func TestCancelledSwitchEndsItsPause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		prepared := fixture.prepareOrders()
		defer fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true).Release()
		ctx, cancel := context.WithTimeout(fixture.ctx, time.Second)
		defer cancel()
		startTime, result := time.Now(), make(chan error, 1)
		go func() {
			result <- fixture.switchToSameDefinition(ctx, prepared, &Pause{pauseDuration: maxPauseTimeout})
		}()
		time.Sleep(100 * time.Millisecond)
		fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true).Release()
		require.WithinRange(t, time.Now(), startTime.Add(time.Second), startTime.Add(time.Second+minPauseTimeout))
		require.ErrorIs(t, <-result, context.DeadlineExceeded)
	})
}

func TestRetryWaitsForPauseWithoutRowLocks(t *testing.T) {
	for name, hasWaitingReader := range map[string]bool{"first request": false, "behind a reader": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(false)
				prepared, result := fixture.prepareOrders(), make(chan error, 1)
				olderWriter := fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), true)
				go func() { result <- fixture.switchToSameDefinition(fixture.ctx, prepared, new(Pause)) }()
				time.Sleep(100 * time.Millisecond)
				if hasWaitingReader {
					go func() { fixture.useOrders(manager, new(Reference), fixture.getTimestamp(), false).Release() }()
					time.Sleep(100 * time.Millisecond)
				}
				var retry Reference
				access := Access{Database: "shop", Table: "orders", ReadTimestamp: fixture.getTimestamp(), IsPinning: true, IsRetryable: true, MayHoldRowLocks: true}
				err := manager.UpdateReference(fixture.ctx, &retry, access)
				// The older writer needs a row that the retry unlocks only now.
				time.AfterFunc(100*time.Millisecond, olderWriter.Release)
				require.ErrorIs(t, err, ErrSchemaChanged)
				require.NoError(t, manager.WaitForPause(fixture.ctx, err, 0))
				access.ReadTimestamp = fixture.getTimestamp()
				require.NoError(t, manager.UpdateReference(fixture.ctx, &retry, access))
				retry.Release()
				require.NoError(t, <-result)
			})
		})
	}
}
