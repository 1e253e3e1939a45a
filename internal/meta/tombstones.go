package meta

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

const initialKeyspacesKey = "meta/initial-keyspaces"

// initialKeyspaces stands for the tombstones that formats 2 and 3 did not write: the ids up to LastID
// that LiveIDs lacks were dropped before the upgrade.
type initialKeyspaces struct {
	LastID uint64 `json:"last_id"`
	// LiveIDs is sorted.
	LiveIDs []uint32 `json:"live_ids"`
}

func (initial initialKeyspaces) isDropped(keyspaceID uint32) bool {
	_, isLive := slices.BinarySearch(initial.LiveIDs, keyspaceID)
	return uint64(keyspaceID) <= initial.LastID && !isLive
}

func loadInitialKeyspaces(ctx context.Context, store metakv.Store, isRecovered bool) (initial initialKeyspaces, err error) {
	for err == nil {
		var entry metakv.Entry
		if entry, err = store.Get(ctx, initialKeyspacesKey); entry.Exists() {
			err = json.Unmarshal(entry.Value, &initial)
			return initial, err
		}
		if err == nil {
			err = writeInitialKeyspaces(ctx, store, isRecovered)
		}
	}
	return initial, fmt.Errorf("load etcd key %q: %w", initialKeyspacesKey, err)
}

// writeInitialKeyspaces first writes the tombstones of the keyspaces that are retired or not adopted.
// If isRecovered, neither a peer nor a digest has shown that the records are complete.
func writeInitialKeyspaces(ctx context.Context, store metakv.Store, isRecovered bool) error {
	lastID, counterError := metakv.GetNumber(ctx, store, metakv.KeyspaceCounterKey)
	retired, _, retiredError := store.List(ctx, gc.RetiredKeyspacePrefix)
	records, _, recordError := store.List(ctx, metakv.KeyspacePrefix)
	lossMark, markError := store.Get(ctx, metakv.LostRecordsKey)
	if err := errors.Join(counterError, retiredError, recordError, markError); err != nil {
		return err
	}
	if isRecovered || lossMark.Exists() {
		lastID = 0 // An absent record does not show a drop.
	}
	isRetired := map[string]bool{}
	for _, entry := range retired {
		isRetired[metakv.KeyspacePrefix+strings.TrimPrefix(entry.Key, gc.RetiredKeyspacePrefix)] = true
	}
	initial := initialKeyspaces{LastID: lastID}
	for _, record := range records {
		keyspaceID, isValid := parseKeyspaceKey(record.Key)
		if !isValid {
			continue
		}
		initial.LiveIDs = append(initial.LiveIDs, keyspaceID)
		if record.Lease != 0 || isRetired[record.Key] {
			// The conditions fail only after an adoption. If the lease has ended meanwhile, the keyspace is orphaned.
			if _, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(record.Key, record.ModRevision)}, metakv.PutTombstone(keyspaceID)); err != nil {
				return err
			}
		}
	}
	value, err := json.Marshal(initial)
	if err == nil {
		_, err = store.Commit(ctx, []metakv.Condition{metakv.RequireAbsent(initialKeyspacesKey)}, metakv.Put(initialKeyspacesKey, value))
	}
	return err
}

// DeleteOrphanedKeyspaces omits a keyspace to which a table refers: its record is then absent through damage.
func (service service) DeleteOrphanedKeyspaces(ctx context.Context, request *pb.DeleteOrphanedKeyspacesRequest) (*pb.DeleteOrphanedKeyspacesResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	referencedIDs, err := leader.catalog.ListReferencedKeyspaces(ctx)
	response := &pb.DeleteOrphanedKeyspacesResponse{}
	for _, keyspaceID := range leader.directory.TakeSnapshot().ListKeyspaceIDs() {
		if _, isOrphaned := leader.orphanedKeyspaces.Load(keyspaceID); err != nil || !isOrphaned || slices.Contains(referencedIDs, keyspaceID) {
			continue
		}
		if response.KeyspaceIds = append(response.KeyspaceIds, keyspaceID); request.IsDataLossAccepted {
			_, err = leader.meta.KV.Commit(ctx, []metakv.Condition{metakv.RequireAbsent(metakv.MakeKeyspaceKey(keyspaceID))}, metakv.PutTombstone(keyspaceID))
			leader.orphanedKeyspaces.Delete(keyspaceID)
		}
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}
