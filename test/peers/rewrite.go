package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

// compareRewrites gives MySQL no traffic, because its ALGORITHM=COPY blocks all writes.
func compareRewrites(ctx context.Context, dataset workload.Dataset) error {
	var ownSeconds, peerSeconds []float64
	for range *runCount {
		peer, err := measureMySQLRewrite(ctx, dataset)
		if err != nil {
			return err
		}
		printRow("calm", "MySQL", peer)
		own, err := measureRangefill(ctx, "live")
		if err != nil {
			return err
		}
		printRow("live", "rangefill", own)
		ownSeconds, peerSeconds = append(ownSeconds, own.BuildSeconds), append(peerSeconds, peer.BuildSeconds)
	}
	fmt.Printf("\nrangefill rewrites at %.1fx the rate of MySQL by the medians\n", getMedian(peerSeconds)/getMedian(ownSeconds))
	return nil
}

func measureMySQLRewrite(ctx context.Context, dataset workload.Dataset) (report bench.Report, err error) {
	peer, err := startMySQL(ctx, bufferBytesPerRow*dataset.RowCount)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, peer.destroy()) }()
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(writeOrders(output, dataset)) }()
	mysql.RegisterReaderHandler("orders", func() io.Reader { return input })
	for _, statement := range []string{
		"CREATE DATABASE shop", createOrdersStatement, "LOAD DATA LOCAL INFILE 'Reader::orders' INTO TABLE shop.orders", workload.CreateIndexStatement,
	} {
		if _, err := peer.database.ExecContext(ctx, statement); err != nil {
			return report, fmt.Errorf("%s: %w", statement, err)
		}
	}
	initialCPUSeconds, start := measureCPUSeconds(peer.pid), time.Now()
	_, err = peer.database.ExecContext(ctx, "ALTER TABLE "+workload.QualifiedTableName+" "+*alteration)
	return bench.Report{BuildSeconds: time.Since(start).Seconds(), BuildCPUSeconds: measureCPUSeconds(peer.pid) - initialCPUSeconds}, err
}
