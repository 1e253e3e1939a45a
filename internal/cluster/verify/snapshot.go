// Package verify compares the replicas of ranges with each other, and keeps the snapshot of such a long read.
//
// Invariant: a read that waits for dead stores ends, so that its snapshot does not block garbage collection.
package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A running verification is cancelled after maxFailedQuorumCheckCount consecutive failed checks.
	quorumCheckInterval       = 10 * time.Second
	maxFailedQuorumCheckCount = 5
)

// WithSnapshot calls read with a transaction whose snapshot garbage collection keeps.
func WithSnapshot(ctx context.Context, meta *metaclient.Client, kv *kvclient.Client, read func(*txn.Transaction) error) error {
	client := txn.NewClient(kv, meta.KV)
	transaction, err := client.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	runContext, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		client.Run(runContext)
	}()
	err = read(transaction)
	cancel()
	<-stopped
	return err
}

// ErrLongOutage is the result of a read that RunWhileAvailable has cancelled.
var ErrLongOutage = errors.New("a range stays unavailable")

// CheckQuorums returns an error if a scan of the keyspaces would wait for dead stores, and occupy a slot and a snapshot meanwhile.
func CheckQuorums(ctx context.Context, meta *metaclient.Client, keyspaceIDs ...uint32) error {
	response, err := meta.ListStores(ctx)
	if err != nil {
		return err
	}
	isAlive := map[uint64]bool{}
	for _, status := range response.Stores {
		isAlive[status.Store.StoreId] = status.Store.IsAlive
	}
	for _, keyspaceID := range keyspaceIDs {
		remainder := keys.MakeKeyspaceSpan(keyspaceID)
		reports, err := meta.ListRanges(ctx, remainder)
		if err != nil {
			return err
		}
		for _, report := range reports {
			descriptor := report.Route.Range
			if descriptor.Span.ContainsKey(remainder.StartKey) && descriptor.HasQuorum(func(member *pb.Replica) bool { return isAlive[member.StoreId] }) {
				remainder.StartKey = descriptor.Span.EndKey
			}
		}
		if !remainder.IsEmpty() {
			return fmt.Errorf("key=%x is in no range with a quorum of live stores", remainder.StartKey)
		}
	}
	return nil
}

// RunWhileAvailable cancels run with ErrLongOutage if a range of the keyspaces keeps lacking a quorum.
func RunWhileAvailable(ctx context.Context, meta *metaclient.Client, keyspaceIDs []uint32, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for failureCount := 0; concurrency.Sleep(ctx, concurrency.System, quorumCheckInterval) == nil; {
			if err := CheckQuorums(ctx, meta, keyspaceIDs...); err == nil {
				failureCount = 0
			} else if failureCount++; failureCount == maxFailedQuorumCheckCount {
				cancel(fmt.Errorf("%w: %w", ErrLongOutage, err))
			}
		}
	}()
	err := run(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return err
}
