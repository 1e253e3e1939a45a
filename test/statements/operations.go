package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"
)

var operations = map[string]func(context.Context, *sql.DB) error{
	"read":          readRow,
	"update":        updateRow,
	"insert":        func(ctx context.Context, pool *sql.DB) error { return insertRows(ctx, pool, 1) },
	"batch-insert":  func(ctx context.Context, pool *sql.DB) error { return insertRows(ctx, pool, 500) },
	"child-insert":  makeChildInserter(1),
	"child-batch":   makeChildInserter(500),
	"mixed":         runMixedOperation,
	"locking":       runLockingTransaction,
	"index-fetch":   fetchThroughIndex,
	"append":        appendEvents,
	"read-interval": readEventInterval,
	"read-page":     readEventPage,
}

var (
	firstInsertedID = time.Now().UnixNano()
	insertedCount   atomic.Int64
)

// drawSkewedID approximates a Zipf distribution with exponent 1, and scatters its ranks over the table.
func drawSkewedID() int {
	const scatterPrime = 2_654_435_761
	return int(math.Pow(float64(*rowCount), rand.Float64()))*scatterPrime%*rowCount + 1
}

// runMixedOperation has about the shares of `workload run`.
func runMixedOperation(ctx context.Context, pool *sql.DB) error {
	switch choice := rand.IntN(14); {
	case choice < 4:
		return readRow(ctx, pool)
	case choice < 9:
		return updateRow(ctx, pool)
	default:
		return insertRows(ctx, pool, 1)
	}
}

func readRow(ctx context.Context, pool *sql.DB) error {
	return pool.QueryRowContext(ctx, "SELECT status FROM shop.orders WHERE id = ?", drawSkewedID()).Scan(new(int64))
}

func updateRow(ctx context.Context, pool *sql.DB) (err error) {
	if rand.IntN(2) == 0 {
		_, err = pool.ExecContext(ctx, "UPDATE shop.orders SET customer_id = ? WHERE id = ?", rand.IntN(*rowCount), drawSkewedID())
	} else {
		_, err = pool.ExecContext(ctx, "UPDATE shop.orders SET status = status + 1 WHERE id = ?", drawSkewedID())
	}
	return err
}

func insertRows(ctx context.Context, pool *sql.DB, count int) error {
	rows := make([]string, count)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, %d, '2030-01-01', 0, 100)", firstInsertedID+insertedCount.Add(1), rand.IntN(*rowCount))
	}
	_, err := pool.ExecContext(ctx, "INSERT INTO shop.orders (id, customer_id, created_at, status, amount_cents) VALUES "+strings.Join(rows, ", "))
	return err
}

func runLockingTransaction(ctx context.Context, pool *sql.DB) error {
	transaction, err := pool.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }()
	id, status := drawSkewedID(), 0
	if err := transaction.QueryRowContext(ctx, "SELECT status FROM shop.orders WHERE id = ? FOR UPDATE", id).Scan(&status); err != nil && !errors.Is(err, sql.ErrNoRows) {
		return err
	}
	if _, err := transaction.ExecContext(ctx, "UPDATE shop.orders SET status = ? WHERE id = ?", status+1, id); err != nil {
		return err
	}
	return transaction.Commit()
}

// fetchThroughIndex needs an index that starts with customer_id.
func fetchThroughIndex(ctx context.Context, pool *sql.DB) error {
	_, err := pool.ExecContext(ctx, "SELECT * FROM shop.orders WHERE customer_id >= ? ORDER BY customer_id LIMIT 400", rand.IntN(*rowCount/100))
	return err
}
