package main

import (
	"context"
	cryptorand "crypto/rand"
	"database/sql"
	"flag"
	"math/rand/v2"
	"strings"
)

// The operations of this file use shop.events, which test/scale/append.sh creates.

var (
	intervalCount = flag.Int64("intervals", 1, "number of disjoint id intervals in which appended ids ascend")
	payloadBytes  = flag.Int("payload-bytes", 20, "incompressible bytes in an appended row")
	batchRowCount = flag.Int("batch-rows", 1, "rows in each append, or in each read of events")
	generatesIDs  = flag.Bool("auto-increment", false, "let the gateways generate the appended ids")
)

// intervalShift is the binary logarithm of the distance between two id intervals.
const intervalShift = 40

func appendEvents(ctx context.Context, pool *sql.DB) error {
	batchNumber := insertedCount.Add(1)
	firstID := batchNumber%*intervalCount<<intervalShift + int64(*rowCount) + batchNumber*int64(*batchRowCount)
	var values []any
	for index := range int64(*batchRowCount) {
		payload := make([]byte, *payloadBytes)
		_, _ = cryptorand.Read(payload)
		values = append(values, sql.NullInt64{Int64: firstID + index, Valid: !*generatesIDs}, payload)
	}
	_, err := pool.ExecContext(ctx, "INSERT INTO shop.events (id, payload) VALUES (?, ?)"+strings.Repeat(", (?, ?)", *batchRowCount-1), values...)
	return err
}

func readEventInterval(ctx context.Context, pool *sql.DB) error {
	firstID := rand.IntN(*rowCount)
	_, err := pool.ExecContext(ctx, "SELECT * FROM shop.events WHERE id BETWEEN ? AND ? ORDER BY id", firstID, firstID+*batchRowCount-1)
	return err
}

func readEventPage(ctx context.Context, pool *sql.DB) error {
	_, err := pool.ExecContext(ctx, "SELECT * FROM shop.events WHERE id > ? ORDER BY id LIMIT ?", rand.IntN(*rowCount), *batchRowCount)
	return err
}
