package workload

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"
)

// Class names a kind of transaction of the production traffic. It is empty in other traffic.
type Class string

// The classes.
const (
	OrderReadClass   Class = "order_read"
	IndexReadClass   Class = "index_read"
	NewOrderClass    Class = "new_order"
	OrderChangeClass Class = "order_change"
	PurgeClass       Class = "purge"
	HotRowClass      Class = "hot_row"
)

// Classes lists the classes, reads first.
var Classes = []Class{OrderReadClass, IndexReadClass, NewOrderClass, OrderChangeClass, PurgeClass, HotRowClass}

// DefaultHotRowRate is the hot row's updates per second in the production scenario.
const DefaultHotRowRate = 2000

const (
	// The purge runs on one connection of the first shard, so its rate does not grow with the traffic. Its row count does.
	purgeRate = 10
	// purgedRowsPerWrite slightly exceeds the canceled orders that the traffic inserts, so the purge works off the loaded ones.
	purgedRowsPerWrite = 0.02
	indexReadRowCount  = 20
	maxOrderLineCount  = 5
	// changedRankOffset flattens the head of the Zipf distribution for transactions that hold a row lock over several round trips.
	changedRankOffset = 100
)

const (
	readByRequestStatement = "SELECT id FROM " + QualifiedTableName + " WHERE request_id = ?"
	readByCarrierStatement = "SELECT carrier_id, pickup_on, order_number, shipper_name, amount_cents FROM " + QualifiedTableName +
		" WHERE carrier_id = ? AND pickup_on >= ? ORDER BY pickup_on LIMIT ?"
	lockOrderStatement   = "SELECT status FROM " + QualifiedTableName + " WHERE id = ? FOR UPDATE"
	changeOrderStatement = "UPDATE " + QualifiedTableName + " SET status = ?, customer_id = ?, " + mutableColumnName + " = ? WHERE id = ?"
	purgeStatement       = "DELETE FROM " + QualifiedTableName + " WHERE canceled_at IS NOT NULL ORDER BY canceled_at LIMIT ?"
	insertLineStatement  = "INSERT INTO " + linesTableName + " VALUES (?, ?, ?, ?)"
	insertEventStatement = "INSERT INTO " + eventsTableName + " (order_id, kind, created_at) VALUES (?, ?, ?)"
	readEventsStatement  = "SELECT kind FROM " + eventsTableName + " WHERE order_id = ? ORDER BY created_at DESC LIMIT 5"
	lockBalanceStatement = "SELECT amount_cents FROM " + balancesTableName + " WHERE customer_id = ? AND carrier_id = ? FOR UPDATE"
	addBalanceStatement  = "INSERT INTO " + balancesTableName + " VALUES (?, ?, ?) ON DUPLICATE KEY UPDATE amount_cents = amount_cents + VALUES(amount_cents)"
	hotRowStatement      = "UPDATE " + countersTableName + " SET total = total + 1 WHERE id = 1"
)

// makeProductionStreams returns the streams of a table with ProductionSchema. totalWriteRate covers all shards.
func (traffic *traffic) makeProductionStreams(totalWriteRate float64) []*stream {
	options, planner, statements := traffic.options, traffic.planner, &traffic.target.statements
	traffic.target.purgedRowCount = max(int(totalWriteRate*purgedRowsPerWrite/purgeRate), 1)
	streams := []*stream{
		{
			rate: options.ReadRate, statements: []string{statements[readOrder], readByRequestStatement, readByCarrierStatement},
			chooseOperation: planner.chooseProductionRead,
		},
		{
			rate: options.WriteRate, chooseOperation: planner.chooseProductionWrite,
			statements: []string{
				statements[insertOrder], lockOrderStatement, changeOrderStatement, insertLineStatement, insertEventStatement,
				readEventsStatement, lockBalanceStatement, addBalanceStatement,
			},
		},
		{
			rate: options.HotRowRate, statements: []string{hotRowStatement},
			chooseOperation: func(scheduledAt time.Time) operation {
				return operation{kind: updateHotRow, class: HotRowClass, scheduledAt: scheduledAt}
			},
		},
	}
	if options.Shard.Index == 0 && options.WriteRate > 0 {
		streams = append(streams, &stream{
			rate: purgeRate, connectionCount: 1, statements: []string{purgeStatement},
			chooseOperation: func(scheduledAt time.Time) operation {
				return operation{kind: purgeOrders, class: PurgeClass, scheduledAt: scheduledAt}
			},
		})
	}
	return streams
}

func (planner *planner) chooseProductionRead(scheduledAt time.Time) operation {
	result := operation{kind: readOrder, class: OrderReadClass, scheduledAt: scheduledAt, random: planner.random.Uint64()}
	if planner.random.IntN(2) == 0 {
		result.kind, result.class = readThroughIndex, IndexReadClass
	}
	result.rank = planner.drawRank()
	result.rowNumber = planner.findPermanentRow(planner.getRankedRow(result.rank))
	return result
}

func (planner *planner) chooseProductionWrite(scheduledAt time.Time) operation {
	result := operation{kind: createOrder, class: NewOrderClass, scheduledAt: scheduledAt, random: planner.random.Uint64()}
	if planner.mix.HasOnlyInserts || !planner.mix.HasOnlyUpdates && planner.random.IntN(100) < insertPercent {
		result.rowNumber = planner.allocateRowNumber(scheduledAt)
		return result
	}
	result.kind, result.class = changeOrder, OrderChangeClass
	for result.rank = planner.drawRank(); result.rank <= min(changedRankOffset, planner.RowCount/2); {
		result.rank = planner.drawRank()
	}
	result.rowNumber = planner.findPermanentRow(planner.getRankedRow(result.rank))
	return result
}

// runTransaction commits unless body fails.
func (session *session) runTransaction(ctx context.Context, body func() error) error {
	if _, err := session.connection.ExecContext(ctx, "BEGIN"); err != nil {
		return err
	}
	if err := body(); err != nil {
		// If this fails, the connection is lost, which rolls back too.
		_, _ = session.connection.ExecContext(ctx, "ROLLBACK")
		return err
	}
	_, err := session.connection.ExecContext(ctx, "COMMIT")
	return err
}

// createOrder runs 5 to 9 statements on four tables.
func (session *session) createOrder(operation operation) error {
	values := session.makeInsertedValues(operation)
	id, customer, amountCents, carrier := values[0], values[1], values[4], values[standardColumnCount+carrierPosition]
	var balanceCents int64
	if err := session.prepared[lockBalanceStatement].QueryRow(customer, carrier).Scan(&balanceCents); err != nil && !errors.Is(err, sql.ErrNoRows) {
		return err
	}
	if err := session.changeOneRow(session.statements[insertOrder], values...); err != nil {
		return err
	}
	for lineNumber := range 1 + mixBits(operation.random)%maxOrderLineCount {
		productID := int64(session.customers.drawRank(mixBits(operation.random + 1 + lineNumber)))
		if err := session.changeOneRow(insertLineStatement, id, int64(lineNumber), productID, amountCents); err != nil {
			return err
		}
	}
	if err := session.changeOneRow(insertEventStatement, id, "created", operation.scheduledAt.UTC()); err != nil {
		return err
	}
	_, err := session.prepared[addBalanceStatement].Exec(customer, carrier, amountCents)
	return err
}

// changeOrder runs 5 statements on three tables. It changes a text column and the keys of idx_status and IndexName.
func (session *session) changeOrder(operation operation) error {
	id, customer := session.makeIDArgument(operation.rowNumber), session.makeCustomerArgument(session.drawCustomerNumber(operation.random))
	var status int64
	if err := session.prepared[lockOrderStatement].QueryRow(id).Scan(&status); errors.Is(err, sql.ErrNoRows) {
		return fmt.Errorf("%w: the row with id=%v is missing", ErrWrongResult, id)
	} else if err != nil {
		return err
	}
	notes := session.extraColumns[notesPosition].makeValue(mixBits(operation.random), time.Time{})
	if err := session.changeOneRow(changeOrderStatement, status+1, customer, notes, id); err != nil {
		return err
	}
	if err := session.changeOneRow(insertEventStatement, id, "changed", operation.scheduledAt.UTC()); err != nil {
		return err
	}
	var kind string
	if err := session.prepared[readEventsStatement].QueryRow(id).Scan(&kind); errors.Is(err, sql.ErrNoRows) {
		return fmt.Errorf("%w: the transaction does not see its event of id=%v", ErrWrongResult, id)
	} else if err != nil {
		return err
	}
	_, err := session.prepared[addBalanceStatement].Exec(customer, session.makeExtraValue(operation.rowNumber, carrierPosition), 1)
	return err
}

func (session *session) changeOneRow(statement string, arguments ...any) error {
	result, err := session.prepared[statement].Exec(arguments...)
	if err != nil {
		return err
	}
	if rowCount, _ := result.RowsAffected(); rowCount != 1 {
		return fmt.Errorf("%w: %.40s changed %d rows, expected 1", ErrWrongResult, statement, rowCount)
	}
	return nil
}

// readThroughIndex finds a loaded row by its request_id or, four times as often, reads its carrier's orders from its pickup date on.
func (session *session) readThroughIndex(operation operation) error {
	if operation.random%5 == 0 {
		var id any
		err := session.prepared[readByRequestStatement].QueryRow(session.makeExtraValue(operation.rowNumber, requestPosition)).Scan(&id)
		if expectedID := session.makeIDArgument(operation.rowNumber); errors.Is(err, sql.ErrNoRows) || err == nil && makeComparable(id) != expectedID {
			return fmt.Errorf("%w: the request_id of id=%v finds id=%v", ErrWrongResult, expectedID, makeComparable(id))
		}
		return err
	}
	carrier := session.makeExtraValue(operation.rowNumber, carrierPosition)
	previousDate, _ := session.makeExtraValue(operation.rowNumber, pickupPosition).(time.Time)
	rows, err := session.prepared[readByCarrierStatement].Query(carrier, previousDate, indexReadRowCount)
	if err != nil {
		return err
	}
	defer rows.Close()
	rowCount := 0
	for ; rows.Next(); rowCount++ {
		var actualCarrier, ignored any
		var date time.Time
		if err := rows.Scan(&actualCarrier, &date, &ignored, &ignored, &ignored); err != nil {
			return err
		}
		// The loaded row itself has the first date.
		if actualCarrier != carrier || date.Before(previousDate) || rowCount == 0 && !date.Equal(previousDate) {
			return fmt.Errorf("%w: row %d has carrier_id=%v pickup_on=%s, expected carrier_id=%v after pickup_on=%s", ErrWrongResult, rowCount, actualCarrier, date, carrier, previousDate)
		}
		previousDate = date
	}
	if rows.Err() == nil && rowCount == 0 {
		return fmt.Errorf("%w: no row has carrier_id=%v and pickup_on=%s", ErrWrongResult, carrier, previousDate)
	}
	return rows.Err()
}

func (target *target) readHotRow(ctx context.Context) (total int64, err error) {
	if err := target.database.QueryRowContext(ctx, "SELECT total FROM "+countersTableName+" WHERE id = 1").Scan(&total); err != nil {
		return 0, fmt.Errorf("read the hot row of %s: %w", countersTableName, err)
	}
	return total, nil
}

// checkHotRow fails if the hot row has lost an acknowledged update since it had initialTotal.
func (target *target) checkHotRow(ctx context.Context, initialTotal int64) error {
	total, err := target.readHotRow(ctx)
	if minTotal := initialTotal + target.acknowledgedHotRowCount.Load(); err == nil && total < minTotal {
		return fmt.Errorf("%w: the hot row has total=%d, expected at least %d", ErrWrongResult, total, minTotal)
	}
	return err
}
