package simulation

// The transactions that record all their reads must have a serial order. The others add only their writes to it.

import (
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/txn/isolation"
)

const maxSerialStatementGap = 40 * time.Millisecond

// runSerialTransaction reads one or two rows without locks, by key or by a scan, and then updates another one.
func (gateway *gateway) runSerialTransaction(ctx context.Context) {
	world := gateway.world
	attempt := &transaction{gateway: gateway, record: world.history.beginTransaction()}
	var err error
	if attempt.Transaction, err = gateway.transactions.BeginInteractive(ctx, attempt.checkLease); err != nil {
		return
	}
	attempt.record.isSerial = true
	rowIDs := world.drawRowIDs(2 + world.random.IntN(2))
	err = attempt.runAndCommit(ctx, func(*transaction) error {
		for _, rowID := range rowIDs[1:] {
			if _, err := attempt.readRecordedRow(ctx, rowID); err != nil {
				return err
			}
		}
		previous, err := attempt.readRecordedRow(ctx, rowIDs[0])
		if err != nil || previous == nil {
			attempt.record.isSerial = false
			return err
		}
		if err := attempt.writeRow(ctx, rowIDs[0], previous, world.drawRow(rowIDs[0], previous, attempt.record), true); err != nil {
			return err
		}
		return gateway.sleep(ctx, world.drawDuration(0, maxSerialStatementGap))
	})
	if err == nil && attempt.record.isSerial {
		world.statistics.SerialCommitCount++
	}
}

// readRecordedRow is a statement of its own.
func (attempt *transaction) readRecordedRow(ctx context.Context, rowID int) (row, error) {
	world, reads := attempt.gateway.world, new(isolation.ReadRecord)
	attempt.BeginStatement()
	if attempt.AddReadRecord(reads); world.drawChance(0.5) {
		reads.AddRowKeys(world.makeRowKey(rowID))
	} else {
		for _, span := range world.listRowSpans(rowID, rowID+1) {
			reads.AddSpan(span, false, false).AdvanceTo(nil)
		}
	}
	return attempt.readRow(ctx, attempt.View, attempt.record, rowID)
}

// checkSerialOrder looks for a cycle among the committed transactions.
func (history *history) checkSerialOrder() error {
	order, err := history.orderVersions()
	if err != nil {
		return err
	}
	graph := make([][]dependency, len(history.transactions))
	for _, record := range history.transactions {
		for index := 0; index < len(record.reads) && order.isCommitted[record]; index++ {
			read := &record.reads[index]
			if creator := order.creators[*read]; creator != nil && creator != record {
				graph[creator.id] = append(graph[creator.id], dependency{record.id, read})
			}
			if replacer := order.replacers[*read]; replacer != nil && replacer != record && record.isSerial {
				graph[record.id] = append(graph[record.id], dependency{replacer.id, read})
			}
		}
	}
	description := ""
	for _, step := range findCycle(graph) {
		description += fmt.Sprintf(" < %d (by the read of %+v)", step.successor, *step.read)
	}
	if description != "" {
		return fmt.Errorf("no serial order explains the transactions%s", description)
	}
	return nil
}
