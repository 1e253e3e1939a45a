package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
)

const (
	hotRowCount = 2
	// A burst has up to maxBurstLength concurrent statements on one hot row.
	maxBurstLength = 4
	// largeRowCount exceeds the number of secondary keys whose commits travel lazily.
	largeRowCount = 24
)

var errStatementFailed = errors.New("the statement fails after its read")

func (world *world) runGateway(gatewayIndex int, node *nodeProcess) {
	gateway := world.startGateway(node)
	gateway.tasks.Go(gateway.serveForwarding)
	if world.config.RunsRewrites {
		gateway.startRewriteSessions(gatewayIndex)
	}
	if world.config.AddsForeignKeys && !world.config.RacesValidations {
		gateway.startRelatedSessions()
	}
	for range world.config.SessionCount {
		gateway.tasks.Go(func() {
			for node.sleep(node.context, world.drawDuration(0, 2*world.getStatementInterval())) == nil {
				gateway.runRandomTransaction(node.context)
			}
		})
	}
	gateway.tasks.Wait()
}

// getStatementInterval slows the workload once the faults have ended, which keeps long waits cheap.
func (world *world) getStatementInterval() time.Duration {
	if !world.areFaultsActive {
		return 3 * time.Second
	}
	return world.config.StatementInterval
}

// stallSometimes keeps a transaction open across schema changes, and beyond its lease.
func (gateway *gateway) stallSometimes(ctx context.Context) {
	if world := gateway.world; world.drawFault(world.config.StallProbability) {
		_ = gateway.sleep(ctx, world.drawDuration(0, 2*leaseTTL))
	}
}

func (world *world) drawRowIDs(count int) []int {
	rowIDs := world.random.Perm(world.getRowIDCount())
	return rowIDs[:min(count, len(rowIDs))]
}

// runRandomTransaction ignores errors, which the history has recorded.
func (gateway *gateway) runRandomTransaction(ctx context.Context) {
	world := gateway.world
	makeUpdate := func(rowIDs []int) func(*transaction) error {
		return func(attempt *transaction) error { return attempt.updateRows(ctx, rowIDs) }
	}
	readRandomRows := func(attempt *transaction) error {
		_, err := attempt.readRows(ctx, world.drawRowIDs(1+world.random.IntN(8)))
		return err
	}
	switch choice := world.random.IntN(23); {
	case world.config.EnforcesForeignKey:
		gateway.runForeignKeyTransaction(ctx)
	case world.config.BlockScanProbability > 0 && world.drawChance(world.config.BlockScanProbability):
		_ = gateway.compareBlockScans(ctx)
	case world.isReadOnly && world.areFaultsActive:
		_ = gateway.runExplicit(ctx, readRandomRows)
	case world.drawChance(world.config.HotRowProbability):
		burst, rowID := concurrency.NewWaitGroup(gateway), world.random.IntN(hotRowCount)
		for range 1 + world.random.IntN(maxBurstLength) {
			burst.Go(func() {
				if !gateway.tryForwarding(ctx, rowID) {
					_ = gateway.runAutocommit(ctx, makeUpdate([]int{rowID}))
				}
			})
		}
		_ = gateway.runQuery(ctx, rowID)
		burst.Wait()
	case world.drawChance(world.config.LargeTransactionProbability):
		if gateway.runExplicit(ctx, makeUpdate(world.drawRowIDs(largeRowCount))) == nil {
			world.statistics.LargeCommitCount++
		}
	case world.config.CyclesIndexes && world.drawFault(world.config.SpanningProbability):
		gateway.runSpanningTransaction(ctx)
	case world.config.LockingProbability > 0 && world.drawChance(world.config.LockingProbability):
		gateway.runLockingTransaction(ctx)
	case world.config.SerialProbability > 0 && world.drawChance(world.config.SerialProbability):
		gateway.runSerialTransaction(ctx)
	case world.drawChance(world.config.CurrentRowProbability):
		gateway.runCurrentRowStatements(ctx)
	case world.drawChance(world.config.InteractiveProbability):
		gateway.runInteractive(ctx)
	case choice < 7:
		_ = gateway.runAutocommit(ctx, makeUpdate(world.drawRowIDs(1)))
	case choice < 9:
		_ = gateway.runAutocommit(ctx, makeUpdate(world.drawRowIDs(2)))
	case choice < 11:
		_ = gateway.runAutocommit(ctx, func(attempt *transaction) error { return attempt.insertRow(ctx) })
	case choice < 15:
		_ = gateway.runExplicit(ctx, makeUpdate(world.drawRowIDs(1+world.random.IntN(4))))
	case choice < 18:
		_ = gateway.runExplicit(ctx, readRandomRows)
	case choice < 21:
		_ = gateway.runQuery(ctx, world.drawRowIDs(1)[0])
	default:
		_ = gateway.runExplicit(ctx, func(attempt *transaction) error { return attempt.compareIndexesWithTable(ctx) })
	}
}

func (attempt *transaction) insertRow(ctx context.Context) error {
	world := attempt.gateway.world
	rowID := world.random.IntN(world.getRowIDCount())
	for !world.mayInsertRow(rowID) {
		rowID++
	}
	return attempt.writeRow(ctx, rowID, nil, world.drawRow(rowID, nil, attempt.record), false)
}

// readRowsForUpdate reads the rows in a few statements, most of which lock them first.
func (attempt *transaction) readRowsForUpdate(ctx context.Context, rowIDs []int) (rows []row, err error) {
	world := attempt.gateway.world
	for statementRowIDs := range slices.Chunk(rowIDs, max(1+world.random.IntN(2), len(rowIDs)/3)) {
		if world.drawChance(0.8) {
			if err := attempt.LockRows(ctx, world.makeRowKeys(statementRowIDs), txn.LockOptions{}, attempt.checkLease); err != nil {
				return nil, err
			}
		}
		statementRows, err := attempt.readRows(ctx, statementRowIDs)
		if err != nil {
			return nil, err
		}
		rows = append(rows, statementRows...)
	}
	return rows, nil
}

// updateRows reads the rows, and then updates, inserts, deletes, locks or skips each.
func (attempt *transaction) updateRows(ctx context.Context, rowIDs []int) error {
	world := attempt.gateway.world
	rows, err := attempt.readRowsForUpdate(ctx, rowIDs)
	if err != nil {
		return err
	}
	if attempt.record.hasSnapshot {
		attempt.gateway.stallSometimes(ctx)
		attempt.stallsInCommit = world.drawFault(world.config.StallProbability)
	}
	for index, previous := range rows {
		switch rowID, choice := rowIDs[index], world.random.IntN(100); {
		case choice < 5 && index == 0:
			err = errStatementFailed
		case choice < 8:
			err = attempt.Lock(world.makeRowKey(rowID))
		case choice < 11 || previous == nil && !world.mayInsertRow(rowID):
		case choice < 35 && previous != nil && world.mayDeleteRow(rowID):
			err = attempt.writeRow(ctx, rowID, previous, nil, true)
		default:
			err = attempt.writeRow(ctx, rowID, previous, world.drawRow(rowID, previous, attempt.record), true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
