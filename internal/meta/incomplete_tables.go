package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// maxRenameAttemptCount bounds the attempts of one AcceptOldDisk to rename a table.
	maxRenameAttemptCount = 5
	// incompleteTableTimeout bounds each wait for a store or a related table, and is below the timeout of the command's request.
	incompleteTableTimeout = 3 * time.Second
)

// isSealedOnServingVoters reports whether each range of the keyspace has a voter that serves and has all its ingested rows.
// An accepted old disk has no restart proof, so it votes only once it has that voter's log.
func (leader *leader) isSealedOnServingVoters(ctx context.Context, keyspaceID uint32) bool {
	ctx, cancel := leader.runtime.WithTimeout(ctx, incompleteTableTimeout)
	defer cancel()
	if leader.meta.RequireFeature(ctx, clusterversion.ReportedSeals) != nil {
		return false
	}
	var mutex sync.Mutex
	sealedByRangeID := map[uint64][]sealedReplica{}
	requests := concurrency.NewWaitGroup(leader.runtime)
	for _, store := range leader.registry.ListStores() {
		if !store.IsAlive || store.Refusal.Cause != "" {
			continue
		}
		requests.Go(func() {
			var inventory *pb.ListReplicasResponse
			// A store that does not answer shows no seal.
			if client, err := leader.meta.GetRangeAdminClient(ctx, store.StoreId); err == nil {
				inventory, _ = client.ListReplicas(ctx, &pb.ListReplicasRequest{StoreId: store.StoreId, Spans: []*pb.Span{keys.MakeKeyspaceSpan(keyspaceID)}})
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, replica := range inventory.GetReplicas() {
				if !slices.Contains(inventory.UnsealedRangeIds, replica.RangeId) {
					sealedByRangeID[replica.RangeId] = append(sealedByRangeID[replica.RangeId], sealedReplica{store.StoreId, replica.Epoch})
				}
			}
		})
	}
	requests.Wait()
	snapshot := leader.directory.TakeSnapshot()
	for entry := range snapshot.IterateKeyspace(keyspaceID) {
		descriptor := entry.Report.Route.Range
		if rangeadmin.IsMoving(descriptor) || !slices.ContainsFunc(sealedByRangeID[descriptor.RangeId], func(sealed sealedReplica) bool {
			return sealed.epoch == descriptor.Epoch && descriptor.FindReplica(sealed.storeID) != nil
		}) {
			return false
		}
	}
	return len(sealedByRangeID) > 0 && len(snapshot.ListHoles(keyspaceID)) == 0
}

type sealedReplica struct{ storeID, epoch uint64 }

// renameIncompleteTable returns the table's former and new name, once no transaction can use the former. The new one
// starts with namePrefix. It can be repeated, but only the leader that has renamed the table knows the former name.
func (leader *leader) renameIncompleteTable(ctx context.Context, tableID uint64, namePrefix string) (outcome string, _ error) {
	for newName, attemptIndex := namePrefix, 0; ; attemptIndex++ {
		table, err := leader.catalog.GetTableByID(ctx, tableID)
		if err != nil {
			return "", err
		}
		if strings.HasPrefix(table.Name, namePrefix) {
			outcome = table.GetQualifiedName()
			if formerName, isKnown := leader.incompleteTableNames.Load(tableID); isKnown {
				outcome = fmt.Sprint(formerName, " to ", table.Name)
			}
			return outcome, errors.Join(leader.catalog.RenameHistory(ctx, table), leader.catalog.WaitForOlderLeases(ctx, tableID, table.Version))
		}
		leader.incompleteTableNames.Store(tableID, table.GetQualifiedName())
		switch err = leader.renameWithRelatedTables(ctx, table, newName); {
		case err == nil:
		case attemptIndex >= maxRenameAttemptCount:
			return "", err
		case errors.Is(err, catalog.ErrTableExists):
			newName = fmt.Sprint(namePrefix, "_", attemptIndex+2)
		case !errors.Is(err, catalog.ErrConflict):
			return "", err
		}
	}
}

// waitUntilOnline needs neither the stores nor a worker. The command has cancelled the jobs, so the lease of a replacement ends.
func (leader *leader) waitUntilOnline(ctx context.Context, table catalog.Table) error {
	ctx, cancel := leader.runtime.WithTimeout(ctx, incompleteTableTimeout)
	defer cancel()
	err := leader.catalog.ReleaseTable(ctx, table.TableId)
	if err == nil {
		_, err = leader.catalog.WaitUntilOnline(ctx, table.TableId)
	}
	if err != nil && !errors.Is(err, catalog.ErrTableNotFound) {
		return fmt.Errorf("%w; repeat the command in 30 s", err)
	}
	return fmt.Errorf("%w: %s was offline", catalog.ErrConflict, table.GetQualifiedName())
}

// renameWithRelatedTables makes one attempt. The job of a pending change has its own copy of the names, but is cancelled.
func (leader *leader) renameWithRelatedTables(ctx context.Context, table catalog.Table, newName string) error {
	related, err := leader.catalog.ListRelatedTables(ctx, table.Table)
	if err != nil {
		return err
	}
	var tables []catalog.Table
	for _, member := range append([]catalog.Table{table}, related...) {
		if member.IsOffline {
			return leader.waitUntilOnline(ctx, member)
		}
		if !slices.ContainsFunc(tables, func(other catalog.Table) bool { return other.TableId == member.TableId }) {
			tables = append(tables, member)
		}
	}
	return leader.catalog.ForceRename(ctx, tables, newName)
}
