package indexverify

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/verify"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	pendingPollInterval = 200 * time.Millisecond
	// maxConcurrentIndexCount bounds the load, and lets other indexes pass a large one. Unique indexes count separately.
	maxConcurrentIndexCount = 4
	// maxQueuedIndexCount bounds the indexes of unused tables that precede one for which a write waits.
	maxQueuedIndexCount = 32
	retryInterval       = 2 * time.Second
)

// RunPendingVerifications verifies the indexes and rows that wait for it while the worker with workerName is the owner,
// until ctx ends. Two workers that verify one index only repeat work.
func RunPendingVerifications(ctx context.Context, meta *metaclient.Client, workerName string, logger *slog.Logger) {
	var pendingTables atomic.Value
	go catalog.New(concurrency.System, meta.KV, meta).WatchPendingIndexes(ctx, func(tables []catalog.Table) { pendingTables.Store(tables) })
	election := metakv.NewMirror(concurrency.System, meta.KV, metakv.OwnerKey, nil)
	go election.Run(ctx)
	var activeKeyspaceIDs sync.Map
	var group errgroup.Group
	// Writes wait for unique indexes, so those do not queue behind the others.
	slotsByUniqueness := map[bool]*semaphore.Weighted{true: semaphore.NewWeighted(maxConcurrentIndexCount), false: semaphore.NewWeighted(maxConcurrentIndexCount)}
	queueLengths := map[bool]*atomic.Int64{true: {}, false: {}}
	isOwner := func() bool { return string(election.Get(metakv.OwnerKey).Value) == workerName }
	group.Go(func() error { return rowverify.RunPendingVerifications(ctx, meta, isOwner, logger) })
	for concurrency.Sleep(ctx, concurrency.System, pendingPollInterval) == nil {
		tables, _ := pendingTables.Load().([]catalog.Table)
		if len(tables) == 0 || !isOwner() {
			continue
		}
		listLeasedTableIDs := sync.OnceValue(func() map[uint64]bool {
			// After a failure, no table has priority.
			tableIDs, _ := catalog.New(concurrency.System, meta.KV, meta).ListLeasedTableIDs(ctx)
			return tableIDs
		})
		// In a fixed order, indexes that keep failing could fill the queue.
		for _, position := range rand.Perm(len(tables)) {
			table := tables[position]
			for _, index := range table.ListPendingIndexes() {
				queueLength := queueLengths[index.IsUnique]
				if _, isActive := activeKeyspaceIDs.Load(index.KeyspaceId); isActive || queueLength.Load() >= maxQueuedIndexCount && !listLeasedTableIDs()[table.TableId] {
					continue
				}
				activeKeyspaceIDs.Store(index.KeyspaceId, nil)
				queueLength.Add(1)
				group.Go(func() error {
					defer activeKeyspaceIDs.Delete(index.KeyspaceId)
					slot := &verificationSlot{slots: slotsByUniqueness[index.IsUnique]}
					defer slot.releaseIfHeld()
					slot.acquireOrRenew(ctx)
					if queueLength.Add(-1); !isOwner() {
						return nil
					}
					logger := logger.With("table", table.GetQualifiedName(), "index", index.Name)
					if err := checkPendingIndex(ctx, meta, table.TableId, index.KeyspaceId, slot, logger); err != nil && ctx.Err() == nil {
						logger.Warn("the verification of an index will be repeated", "error", err)
						// The pause within the slot limits the rate of failing attempts.
						_ = concurrency.Sleep(ctx, concurrency.System, pendingPollInterval)
						slot.releaseIfHeld()
						return concurrency.Sleep(ctx, concurrency.System, retryInterval)
					}
					return nil
				})
			}
		}
	}
	_ = group.Wait() // Its only error is that of ctx.
}

// checkAvailableIndex is CheckAndMarkIndex, but fails at once during an outage, so that it occupies no slot.
func checkAvailableIndex(ctx context.Context, meta *metaclient.Client, table catalog.Table, index *pb.Index, slot *verificationSlot) (*IndexReport, error) {
	if err := verify.CheckQuorums(ctx, meta, table.KeyspaceId, index.KeyspaceId); err != nil {
		return nil, err
	}
	return checkIndexInSlot(ctx, meta, table, index.Name, slot)
}

// waitForActiveVerification keeps a new owner from repeating the job that its predecessor has submitted.
func waitForActiveVerification(ctx context.Context, meta *metaclient.Client, tableID uint64, keyspaceID uint32) error {
	client := queue.NewClient(concurrency.System, meta.KV)
	jobs, err := client.ListActiveJobs(ctx, tableID)
	for _, job := range jobs {
		if job.Kind == pb.JobKind_JOB_KIND_INDEX_VERIFY && job.Indexes[0].KeyspaceId == keyspaceID {
			return client.Wait(ctx, job.Id)
		}
	}
	return err
}

// checkPendingIndex does nothing if the index no longer waits for a verification.
func checkPendingIndex(ctx context.Context, meta *metaclient.Client, tableID uint64, keyspaceID uint32, slot *verificationSlot, logger *slog.Logger) error {
	if err := waitForActiveVerification(ctx, meta, tableID, keyspaceID); err != nil {
		return err
	}
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTableByID(ctx, tableID)
	if err != nil {
		return err
	}
	for _, index := range table.ListPendingIndexes() {
		if index.KeyspaceId != keyspaceID {
			continue
		}
		switch report, err := checkAvailableIndex(ctx, meta, table, index, slot); {
		case err != nil:
			return err
		case report.IsVerified:
			logger.Info("the index matches its table", "row_count", report.RowCount)
		default:
			logger.Error("the index does not match its table; drop it and create it again", "row_count", report.RowCount, "entry_count", report.EntryCount)
		}
	}
	return nil
}
