package main

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
)

// makeChildInserter returns an operation that inserts count rows into shop.order_items, each for one of the first -rows orders.
func makeChildInserter(count int) func(context.Context, *sql.DB) error {
	return func(ctx context.Context, pool *sql.DB) error {
		rows := make([]string, count)
		for index := range rows {
			rows[index] = fmt.Sprintf("(%d, %d)", firstInsertedID+insertedCount.Add(1), 1+rand.IntN(*rowCount))
		}
		_, err := pool.ExecContext(ctx, "INSERT INTO shop.order_items (id, order_id) VALUES "+strings.Join(rows, ", "))
		return err
	}
}
