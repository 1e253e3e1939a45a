package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const adoptionPollInterval = 50 * time.Millisecond

// FinalizeUpgrade enables the features of clusterversion.Current. It changes nothing while a registered node is dead
// or runs an older binary. After any other error, such binaries may already be refused, and the call can be repeated.
func (client *Client) FinalizeUpgrade(ctx context.Context) error {
	meta := client.Meta
	version, err := clusterversion.ReadVersion(ctx, meta.KV)
	if meta.Gate.AdvanceVersion(version); err != nil || version >= clusterversion.Current {
		return err
	}
	records, err := client.listParticipants(ctx)
	if err != nil {
		return err
	}
	if names := joinNodeNames(records, func(record node.Record) bool { return record.MaxClusterVersion < clusterversion.Current }); names != "" {
		return fmt.Errorf("these nodes last ran a binary without cluster_version=%d: %s; upgrade or remove them first", clusterversion.Current, names)
	}
	if names := joinNodeNames(records, func(record node.Record) bool { return !record.IsAlive }); names != "" {
		return fmt.Errorf("these nodes are not ready: %s; start or remove them first", names)
	}
	if err := clusterversion.RequestAdoption(ctx, meta.Runtime, meta.KV); err != nil {
		return err
	}
	if err := client.waitForAdoption(ctx); err != nil {
		return err
	}
	// The request precedes the activation, after which a repeated call does nothing.
	if version <= faultyAlterVersion {
		if err := rowverify.RequestAllTables(ctx, meta); err != nil {
			return err
		}
	}
	if err := clusterversion.ActivateVersion(ctx, meta.Runtime, meta.KV); err != nil {
		return err
	}
	return meta.LoadVersion(ctx)
}

func (client *Client) waitForAdoption(ctx context.Context) error {
	for pendingNames := "all"; ; {
		names, err := client.listPendingAdoptions(ctx)
		if err == nil && names == "" {
			return nil
		}
		if err == nil {
			pendingNames, err = names, concurrency.Sleep(ctx, client.Meta.Runtime, adoptionPollInterval)
		}
		if err != nil {
			return fmt.Errorf("these nodes have not adopted cluster_version=%d: %s; run them with this binary or remove them, and repeat the command: %w",
				clusterversion.Current, pendingNames, err)
		}
	}
}

func (client *Client) listPendingAdoptions(ctx context.Context) (names string, err error) {
	hasAdopted, err := clusterversion.ListAdoptions(ctx, client.Meta.KV)
	if err != nil {
		return "", err
	}
	records, err := client.listParticipants(ctx)
	if err != nil {
		return "", err
	}
	// A concurrent finalization deletes the adoptions when it activates the version.
	if version, err := clusterversion.ReadVersion(ctx, client.Meta.KV); err != nil || version >= clusterversion.Current {
		return "", err
	}
	return joinNodeNames(records, func(record node.Record) bool { return !hasAdopted[record.Name] }), nil
}

func (client *Client) listParticipants(ctx context.Context) ([]node.Record, error) {
	stores, err := client.Meta.ListStores(ctx)
	if err != nil {
		return nil, err
	}
	records, err := node.ListRecords(ctx, client.Meta.KV)
	return appendUnreadyStores(records, stores), err
}

// appendUnreadyStores adds to the registry's records the stores that can hold replicas but have never become ready.
func appendUnreadyStores(records []node.Record, stores *pb.ListStoresResponse) []node.Record {
	for _, status := range stores.GetStores() {
		store := status.Store
		if !store.IsLost && !store.IsReplaced && !slices.ContainsFunc(records, func(record node.Record) bool { return record.Name == store.Name }) {
			records = append(records, node.Record{
				Name: store.Name, Role: node.RoleStore, Zone: store.Zone, Address: store.Address, MaxClusterVersion: clusterversion.Current,
			})
		}
	}
	return records
}

func joinNodeNames(records []node.Record, isSelected func(node.Record) bool) string {
	var names []string
	for _, record := range records {
		if isSelected(record) {
			names = append(names, record.Name)
		}
	}
	return strings.Join(names, ", ")
}
