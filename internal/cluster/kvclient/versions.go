package kvclient

// This file reads versions range by range. See journal/version-reads.md.

import (
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// versionScanParallelism ranges are read at once, each with one page in memory. After a store's failure, many wait for elections.
const versionScanParallelism = 128

// VersionHandler receives versions in any order, and may keep them. Its calls are not concurrent.
type VersionHandler func(versions []*pb.RowVersion) error

// versionRead is one read of the versions in an interval.
type versionRead struct {
	client                     *Client
	fromTimestamp, toTimestamp uint64
	group                      *concurrency.Group
	handlerMutex               concurrency.Mutex
	onVersions                 VersionHandler
}

func (client *Client) startVersionRead(ctx context.Context, fromTimestamp, toTimestamp uint64, onVersions VersionHandler) (*versionRead, context.Context) {
	group, ctx := concurrency.NewGroup(ctx, client.runtime, versionScanParallelism)
	return &versionRead{
		client: client, fromTimestamp: fromTimestamp, toTimestamp: toTimestamp, group: group, handlerMutex: concurrency.NewMutex(client.runtime), onVersions: onVersions,
	}, ctx
}

// ScanVersions passes each version of the rows in span to onVersions once, if its commit timestamp is above fromTimestamp and at most
// toTimestamp. After it has returned nil, no other such version can appear. The oracle has issued toTimestamp, and the safe
// point has not passed fromTimestamp. It wakes every range of span, unlike a VersionReader.
func (client *Client) ScanVersions(ctx context.Context, span *pb.Span, fromTimestamp, toTimestamp uint64, onVersions VersionHandler) error {
	read, ctx := client.startVersionRead(ctx, fromTimestamp, toTimestamp, onVersions)
	read.startSpan(ctx, span)
	return read.group.Wait()
}

// startSpan has the group read the ranges of span.
func (read *versionRead) startSpan(ctx context.Context, span *pb.Span) {
	pieces, err := read.client.CutSpan(ctx, span)
	if err != nil {
		read.group.Go(func() error { return err })
	}
	for _, piece := range pieces {
		read.group.Go(func() error { return read.scanSpan(ctx, piece.Span, read.toTimestamp, nil) })
	}
}

// scanSpan reads the versions up to toTimestamp, page by page. page is nil, or the answer to a request for all of span.
func (read *versionRead) scanSpan(ctx context.Context, span *pb.Span, toTimestamp uint64, page *pb.VersionPage) error {
	var laterTransactions []uint64
	for sentSpan := span; !span.IsEmpty(); page = nil {
		if page == nil {
			response, err := read.client.sendRead(ctx, routingKey{key: span.StartKey}, func(current route) *pb.KVRequest {
				sentSpan = current.clipSpan(span)
				return &pb.KVRequest{Request: &pb.KVRequest_ScanVersions{ScanVersions: &pb.ScanVersionsRequest{
					Span: sentSpan, FromTimestamp: read.fromTimestamp, ToTimestamp: toTimestamp, LaterTransactions: slices.Clip(laterTransactions),
				}}}
			})
			if err != nil {
				return err
			}
			if page = response.VersionPage; page == nil {
				return errIncompleteResponse
			}
		}
		later, isIncomplete, err := read.client.decideLocks(ctx, page.Locks, toTimestamp)
		if err != nil {
			return err
		}
		if laterTransactions = append(laterTransactions, later...); isIncomplete {
			continue
		}
		if err := read.deliverVersions(page.Versions); err != nil {
			return err
		}
		if span = getRemainingSpan(span, sentSpan, page.RemainingSpan, false); page.RemainingTimestamp != 0 {
			keySpan := &pb.Span{StartKey: span.StartKey, EndKey: keys.MakeSuccessor(span.StartKey)}
			if keySpan.ContainsSpan(span) {
				toTimestamp = page.RemainingTimestamp
				continue
			}
			if err := read.scanSpan(ctx, keySpan, page.RemainingTimestamp, nil); err != nil {
				return err
			}
			span = &pb.Span{StartKey: keySpan.EndKey, EndKey: span.EndKey}
		}
	}
	return nil
}

func (read *versionRead) deliverVersions(versions []*pb.RowVersion) error {
	if len(versions) == 0 {
		return nil
	}
	read.handlerMutex.Lock()
	defer read.handlerMutex.Unlock()
	return read.onVersions(versions)
}

// decideLocks waits until the transaction of each lock is known to commit at or below toTimestamp, or never to do so. It commits the
// locks of the first kind, and returns the start timestamps of the second.
func (client *Client) decideLocks(ctx context.Context, locks []*pb.Lock, toTimestamp uint64) (laterTransactions []uint64, hasCommit bool, _ error) {
	if len(locks) == 0 {
		return nil, false, nil
	}
	transactions := groupLocks(locks)
	group, groupContext := concurrency.NewGroup(ctx, client.runtime, resolveParallelism)
	for index := range transactions {
		group.Go(func() error { return client.decideTransaction(groupContext, &transactions[index], toTimestamp) })
	}
	if err := group.Wait(); err != nil {
		return nil, false, err
	}
	for _, transaction := range transactions {
		if commitTimestamp := transaction.status.CommitTimestamp; commitTimestamp != 0 && commitTimestamp <= toTimestamp {
			hasCommit = true
		} else {
			laterTransactions = append(laterTransactions, transaction.locks[0].StartTimestamp)
		}
	}
	return laterTransactions, hasCommit, nil
}

// decideTransaction sets the transaction's status. It leaves the locks of a later commit to their gateway, which saves a log entry.
func (client *Client) decideTransaction(ctx context.Context, transaction *lockingTransaction, toTimestamp uint64) (err error) {
	for backoff := (concurrency.Backoff{Limit: lockPollLimit}); ; {
		transaction.status, err = client.checkTransaction(ctx, transaction.locks[0])
		switch {
		case err != nil:
			return err
		case transaction.isFinished() && transaction.status.CommitTimestamp <= toTimestamp:
			return client.applyOutcome(ctx, transaction)
		case transaction.isFinished() || transaction.status.GetIsPrimaryUnlocked():
			return nil
		}
		if err := backoff.Wait(ctx, client.runtime); err != nil {
			return makeLockWaitError(transaction.locks, err)
		}
	}
}
