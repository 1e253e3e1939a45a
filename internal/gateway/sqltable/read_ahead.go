package sqltable

import (
	"context"
	"errors"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
)

// A batch of reads aims at targetBatchBytes, from the sizes in the previous one. No further row is requested beyond maxBatchBytes.
const (
	targetBatchBytes = 1 << 20
	maxBatchBytes    = 4 << 20
)

// readLeadingTuples is BatchGet for as many of the first rowKeys as fit in maxBatchBytes, and for at least one.
func readLeadingTuples(ctx context.Context, view txn.View, rowKeys [][]byte) ([][]byte, error) {
	for ; len(rowKeys) > 1; rowKeys = rowKeys[:max(len(rowKeys)/4, 1)] {
		if tuples, err := view.BatchGet(kvclient.WithResponseLimit(ctx, maxBatchBytes), rowKeys); !errors.Is(err, kvclient.ErrResponseLimit) {
			return tuples, err
		}
	}
	return view.BatchGet(ctx, rowKeys)
}

// countFittingReads returns how many reads fit in targetBatchBytes, if readCount of them took byteCount bytes.
func countFittingReads(readCount, byteCount int) int {
	return max(readCount*targetBatchBytes/max(byteCount, 1), 1)
}

func sumLengths(values [][]byte) (byteCount int) {
	for _, value := range values {
		byteCount += len(value)
	}
	return byteCount
}
