package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/meta/registry"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func (client *Client) listStores(ctx context.Context) (stores []registry.Store, err error) {
	response, err := client.Meta.ListStores(ctx)
	for _, status := range response.GetStores() {
		stores = append(stores, registry.Store{StoreAddress: status.Store, Statistics: status.Statistics, Refusal: registry.Refusal{Cause: status.Refusal}})
	}
	return stores, err
}

// MarkAllIndexesUnverified must precede the acceptance of a loss. It first revokes the running bulk loads, which
// could publish keyspaces that have lost rows, or keep a table offline while they wait for the recovery.
func (client *Client) MarkAllIndexesUnverified(ctx context.Context) error {
	if err := bulkload.RevokeAll(ctx, client.Meta.KV); err != nil {
		return fmt.Errorf("cancel the running imports: %w", err)
	}
	if err := catalog.New(concurrency.System, client.Meta.KV, catalog.AcceptingCluster{Cluster: client.Meta}).MarkAllIndexesUnverified(ctx); err != nil {
		return fmt.Errorf("mark the indexes as unverified: %w", err)
	}
	return nil
}

// isAwaited reports whether a restarted replica waits for the dead store, which may hold a write that it has forgotten.
func isAwaited(stores []registry.Store, store registry.Store) bool {
	return !store.IsAlive && !store.IsLossAccepted && slices.ContainsFunc(stores, func(other registry.Store) bool {
		return other.IsAlive && slices.Contains(other.Statistics.GetAwaitedStoreIds(), store.StoreId)
	})
}

// prepareStoreLoss marks the indexes if the removal of the store with the name is allowed, and can lose a write.
func (client *Client) prepareStoreLoss(ctx context.Context, name string) (isMarked bool, err error) {
	if _, err := client.Meta.RemoveStore(ctx, &pb.RemoveStoreRequest{Name: name, IsCheckOnly: true}); err != nil {
		return false, err
	}
	stores, err := client.listStores(ctx)
	if err != nil {
		return false, err
	}
	if store, err := registry.FindByName(stores, name); err != nil || !isAwaited(stores, store) {
		return false, err
	}
	return true, client.MarkAllIndexesUnverified(ctx)
}

// AcceptOldDisks checks all names, calls onChecked, and lets the stores serve the old disks for which they
// are refused. It skips those that already serve, so it can be repeated after an interruption.
func (client *Client) AcceptOldDisks(ctx context.Context, names []string, onChecked func()) error {
	stores, err := client.listStores(ctx)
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
		if err := client.Meta.AcceptOldDisk(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
