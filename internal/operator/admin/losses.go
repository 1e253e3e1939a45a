package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/meta/registry"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// removalConfirmationTimeout is far above the time in which a store fences a dead peer.
const removalConfirmationTimeout = 15 * time.Second

func (client *Client) listStores(ctx context.Context) (stores []registry.Store, err error) {
	response, err := client.Meta.ListStores(ctx)
	for _, status := range response.GetStores() {
		stores = append(stores, registry.Store{StoreAddress: status.Store, Statistics: status.Statistics, Refusal: registry.Refusal{Cause: status.Refusal}})
	}
	return stores, err
}

// MarkAllIndexesUnverified must precede the acceptance of a loss. It first ends the running imports, table changes and bulk loads, which
// could publish keyspaces that have lost rows, or keep a table offline while they wait for the recovery.
func (client *Client) MarkAllIndexesUnverified(ctx context.Context) error {
	jobs := queue.NewClient(concurrency.System, client.Meta.KV)
	if err := cmp.Or(jobs.CancelKind(ctx, pb.JobKind_JOB_KIND_IMPORT), jobs.CancelKind(ctx, pb.JobKind_JOB_KIND_TABLE_CHANGE), bulkload.RevokeAll(ctx, client.Meta.KV)); err != nil {
		return fmt.Errorf("cancel the running imports and table changes: %w", err)
	}
	if err := cmp.Or(jobs.CancelKind(ctx, pb.JobKind_JOB_KIND_BACKUP), jobs.CancelKind(ctx, pb.JobKind_JOB_KIND_RESTORE)); err != nil {
		return fmt.Errorf("cancel the running backups and restores: %w", err)
	}
	if err := catalog.New(concurrency.System, client.Meta.KV, catalog.AcceptingCluster{Cluster: client.Meta}).MarkAllIndexesUnverified(ctx); err != nil {
		return fmt.Errorf("mark the indexes as unverified: %w", err)
	}
	return rowverify.RequestAllTables(ctx, client.Meta)
}

// isAwaited reports whether a restarted replica waits for the dead store, which may hold a write that it has forgotten.
func isAwaited(stores []registry.Store, store registry.Store) bool {
	return !store.IsAlive && !store.IsLossAccepted && slices.ContainsFunc(stores, func(other registry.Store) bool {
		return other.IsAlive && slices.Contains(other.Statistics.GetAwaitedStoreIds(), store.StoreId)
	})
}

// canRemovalLoseWrites returns false once all live stores have confirmed that they need nothing from the store with
// the name. Unlike the absence of a waiting replica, that stays true if one of them loses power before the removal.
func (client *Client) canRemovalLoseWrites(ctx context.Context, name string, replicaCount uint64) (bool, error) {
	if err := client.checkDirectoryIsCurrent(ctx); err != nil {
		return false, err
	}
	confirmationContext, cancel := context.WithTimeout(ctx, removalConfirmationTimeout)
	defer cancel()
	for {
		stores, err := client.listStores(ctx)
		if err != nil {
			return false, err
		}
		removed, err := registry.FindByName(stores, name)
		if err != nil || removed.IsLossAccepted || removed.IsAlive && replicaCount == 0 {
			return false, err
		}
		if removed.IsAlive {
			return false, fmt.Errorf("the store has returned with %d replicas; repeat the command to drain it", replicaCount)
		}
		if isAwaited(stores, removed) || confirmationContext.Err() != nil {
			return true, nil
		}
		if client.isRemovalConfirmed(confirmationContext, stores, removed.StoreId) {
			return false, nil
		}
		if err := concurrency.Sleep(ctx, concurrency.System, drainPollInterval); err != nil {
			return false, err
		}
	}
}

func (client *Client) isRemovalConfirmed(ctx context.Context, stores []registry.Store, deadStoreID uint64) bool {
	var isUnconfirmed atomic.Bool
	var group sync.WaitGroup
	for _, store := range stores {
		if !store.IsAlive {
			continue
		}
		group.Go(func() {
			var response *pb.CheckPeerRemovalResponse
			storeClient, err := client.Meta.GetRangeAdminClient(ctx, store.StoreId)
			if err == nil {
				response, err = storeClient.CheckPeerRemoval(ctx, &pb.CheckPeerRemovalRequest{DeadStoreId: deadStoreID})
			}
			if err != nil || !response.IsLossless {
				isUnconfirmed.Store(true)
			}
		})
	}
	group.Wait()
	return !isUnconfirmed.Load()
}

// waitForRegistrations returns the stores once each of names is refused, has sent a heartbeat or counts as dead. A new meta leader presumes
// a store to be alive before it has heard from it.
func (client *Client) waitForRegistrations(ctx context.Context, names []string) ([]registry.Store, error) {
	for {
		stores, err := client.listStores(ctx)
		if err != nil || !slices.ContainsFunc(stores, func(store registry.Store) bool {
			return slices.Contains(names, store.Name) && store.IsAlive && store.Statistics == nil && store.Refusal.Cause == ""
		}) {
			return stores, err
		}
		if err := concurrency.Sleep(ctx, concurrency.System, drainPollInterval); err != nil {
			return nil, err
		}
	}
}

// AcceptOldDisks checks all names, calls onChecked, and lets the stores serve the old disks for which they
// are refused. It skips those that already serve, so it can be repeated after an interruption.
func (client *Client) AcceptOldDisks(ctx context.Context, names []string, onChecked func(), onAccepted func(name string, tables *pb.AcceptOldDiskResponse)) error {
	stores, err := client.waitForRegistrations(ctx, names)
	if err != nil {
		return err
	}
	var refusedNames []string
	for index, name := range names {
		if slices.ContainsFunc(stores, func(store registry.Store) bool {
			return store.Name == name && strings.Contains(store.Refusal.Cause, "accept-old-disk")
		}) {
			refusedNames = append(refusedNames, name)
		} else if store, err := registry.FindByName(stores, name); err != nil || !store.IsAlive || index == len(names)-1 && len(refusedNames) == 0 {
			return fmt.Errorf("nothing was changed: no running store with the name %q is refused for an old data directory", name)
		}
	}
	onChecked()
	if err := client.MarkAllIndexesUnverified(ctx); err != nil {
		return err
	}
	for _, name := range sortDistinct(refusedNames) {
		tables, err := client.Meta.AcceptOldDisk(ctx, name)
		if err != nil {
			return err
		}
		onAccepted(name, tables)
	}
	return nil
}
